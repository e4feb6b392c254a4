package io.tidemark.node.move;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.base.Stopwatch;
import com.google.common.util.concurrent.Uninterruptibles;
import java.time.Duration;
import org.junit.jupiter.api.Test;

class ImportBudgetTest {
  @Test
  void limitsBytesPerSecondOfFastGroup() {
    assertThat(ImportBudget.computeInterval(4 << 20, Duration.ofMillis(10))).hasMillis(125);
  }

  @Test
  void pausesAsLongAsTheLastFileTook() {
    var budget = new ImportBudget();
    var stopwatch = Stopwatch.createStarted();

    budget.runWithinBudget(1, () -> Uninterruptibles.sleepUninterruptibly(Duration.ofMillis(100)));
    budget.runWithinBudget(1, stopwatch::stop);

    assertThat(stopwatch.elapsed()).isGreaterThanOrEqualTo(Duration.ofMillis(199));
  }
}
