package io.tidemark.node.health;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.api.GroupId;
import io.tidemark.node.batch.CommandBatcher.EntriesInFlight;
import io.tidemark.node.health.StallDetector.Sample;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class StallDetectorTest {
  private static final GroupId GROUP = new GroupId(1);

  private final StallDetector detector = new StallDetector(Duration.ofSeconds(1));

  @ParameterizedTest(name = "{0}")
  @CsvSource({
    "leader with an overdue entry,     1500,     100, true,  true,  true",
    "leader with a recent entry,        900,     100, true,  true,  false",
    "leader that waits for followers,  9000,     100, true,  false, false",
    "leader that ingests 8 MiB,        8000, 8388608, true,  true,  false",
    "leader that stalls on 8 MiB,     10000, 8388608, true,  true,  true",
    "deposed leader that still stalls, 1500,     100, false, false, true",
    "elected leader that cannot apply,    0,       0, false, true,  true",
    "follower,                            0,       0, false, false, false",
  })
  void decidesOnTheSecondSample(
      String description,
      long ageMillis,
      long byteCount,
      boolean isServing,
      boolean hasSuccessor,
      boolean isStallExpected) {
    var entries = new EntriesInFlight(Duration.ofMillis(ageMillis), byteCount);
    var sample = new Sample(GROUP, entries, isServing, hasSuccessor, /* durableIndex= */ 5);

    assertThat(isStalled(sample)).isFalse();
    assertThat(isStalled(sample)).as(description).isEqualTo(isStallExpected);
  }

  @Test
  void ignoresIsolatedDelaysButNotSustainedOnes() {
    for (int ageMillis : List.of(1400, 0, 400, 1400, 600)) {
      assertThat(isStalled(createLeaderSample(ageMillis, /* isServing= */ true, 5))).isFalse();
    }
    assertThat(isStalled(createLeaderSample(1100, /* isServing= */ true, 5))).isTrue();
  }

  @Test
  void ignoresLeaderThatReplaysItsLog() {
    for (long index = 1; index < 5; index++) {
      assertThat(isStalled(createLeaderSample(0, /* isServing= */ false, index))).isFalse();
    }
  }

  private boolean isStalled(Sample sample) {
    return detector.findStalledGroups(List.of(sample)).contains(GROUP);
  }

  private static Sample createLeaderSample(int ageMillis, boolean isServing, long durableIndex) {
    var entries = new EntriesInFlight(Duration.ofMillis(ageMillis), /* byteCount= */ 0);
    return new Sample(GROUP, entries, isServing, /* hasSuccessor= */ true, durableIndex);
  }
}
