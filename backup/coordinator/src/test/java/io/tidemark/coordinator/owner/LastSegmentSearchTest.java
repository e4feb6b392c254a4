package io.tidemark.coordinator.owner;

import static io.tidemark.coordinator.Fixtures.SPEC;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.reflect.Reflection;
import io.tidemark.archive.BackupLayout;
import io.tidemark.storage.ObjectStore;
import io.tidemark.storage.ObjectSummary;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.NavigableSet;
import java.util.TreeSet;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class LastSegmentSearchTest {
  private static final Instant START_TIME = Instant.parse("2027-01-01T23:30:00Z");
  private static final BackupLayout LAYOUT = new BackupLayout(SPEC.name(), SPEC.incarnation());

  private final NavigableSet<String> names = new TreeSet<>();
  private final List<String> expectedNames = new ArrayList<>();
  private final AtomicInteger listingCount = new AtomicInteger();
  private final ObjectStore store =
      Reflection.newProxy(
          ObjectStore.class,
          (_, _, arguments) -> {
            listingCount.incrementAndGet();
            return names.tailSet((String) arguments[1], /* inclusive= */ false).stream()
                .map(name -> new ObjectSummary(name, 1, START_TIME));
          });

  @ParameterizedTest
  @ValueSource(ints = {60, 20_000})
  void stallWithoutRestartsCostsTwoListings(int stallSeconds) {
    addRun(0, stallSeconds);
    addRun(0, stallSeconds);
    assertFindsLastSegments(stallSeconds);
    assertThat(listingCount).hasValue(2);
  }

  @Test
  void restartAndOutageCostAFewListingsEach() {
    addRun(0, 50_000);
    addRun(0, 12_345);
    addRun(12_400, 50_000);
    assertFindsLastSegments(80_000);
    assertThat(listingCount).hasValueLessThan(25);
  }

  @Test
  void findsRunsInAPeriodWithMoreObjectsThanAPage() {
    for (int index = 0; index < 2500; index++) {
      addRun(100, 100);
    }
    assertFindsLastSegments(1000);
  }

  private void addRun(int firstSecond, int lastSecond) {
    String name = "";
    for (int second = firstSecond; second <= lastSecond; second++) {
      name =
          LAYOUT.getSegmentName(
              START_TIME.plusSeconds(second), "node-1", expectedNames.size(), second);
      names.add(name);
    }
    expectedNames.add(name);
  }

  private void assertFindsLastSegments(int nowSecond) {
    assertThat(
            new LastSegmentSearch(store, LAYOUT)
                .findLastSegments(START_TIME, START_TIME.plusSeconds(nowSecond)))
        .extracting(ObjectSummary::name)
        .hasSameElementsAs(expectedNames);
  }
}
