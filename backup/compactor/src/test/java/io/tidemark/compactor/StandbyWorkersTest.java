package io.tidemark.compactor;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.protobuf.ByteString;
import io.tidemark.api.KeyRange;
import io.tidemark.api.KeyRanges;
import io.tidemark.api.UnavailableException;
import io.tidemark.api.feed.OpenLock;
import io.tidemark.catalog.window.Succession;
import io.tidemark.compactor.AgentWrittenBackup.Group;
import io.tidemark.restore.sort.SortResources;
import io.tidemark.restore.standby.TestStandby;
import java.util.List;
import java.util.Optional;
import java.util.Random;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The workers of a standby write exactly the history, however they divide it and fail. */
class StandbyWorkersTest extends MaintenanceFixture {
  private static final int MEMORY_BYTES = 32 << 20;
  private static final ByteString VALUE = ByteString.copyFromUtf8("secondary");

  private final ObservedObjectStore observed = new ObservedObjectStore(store);
  @AutoClose private TestStandby standby;

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void dividesALargePeriodAmongAllWorkers(boolean isCompacted) {
    source.runWorkload(1, 1);
    startStandby(KeyRanges.ALL, MEMORY_BYTES);
    assertFollowsToCheckpoint();

    commitLargeValues(new Random(1), 1500);
    source.runWorkload(12, 2);
    if (isCompacted) {
      compactLog();
    }

    assertFollowsToCheckpoint();
    assertThat(standby.getWriterNames()).hasSize(TestStandby.WORKER_COUNT);
  }

  @Test
  void appliesAPeriodThatExceedsTheWorkersMemory() {
    source.runWorkload(1, 1);
    startStandby(KeyRanges.ALL, 512 << 10);
    standby.readPeriods();

    commitLargeValues(new Random(1), 300);
    source.runWorkload(1, 1);
    assertFollowsToCheckpoint();
    source.runWorkload(1, 1);
    assertFollowsToCheckpoint();
  }

  @Test
  void keepsItsProofWhenAWorkerStops() {
    source.runWorkload(5, 2);
    List<String> oldNames = source.listNames(source.layout.getLogDirectory());
    OpenLock lock = source.highGroup.lockKey("secondary", VALUE);
    source.runWorkload(2, 2);
    startStandby(KeyRanges.ALL, MEMORY_BYTES);
    assertFollowsToCheckpoint();

    standby.stopWorker(0);
    var _ = source.lowGroup.commitPrimary("a-primary", lock);
    source.runWorkload(1, 2);
    assertThatThrownBy(standby::readPeriods).isInstanceOf(UnavailableException.class);
    observed.readNames.clear();
    standby.restartReader();
    standby.readPeriods();
    standby.applyLastPeriod();

    assertThat(observed.readNames).isNotEmpty().doesNotContainAnyElementsOf(oldNames);
    assertFollowsToCheckpoint();
  }

  @Test
  void oneWorkerSufficesAndAsksForMore() {
    source.runWorkload(1, 1);
    startStandby(KeyRanges.ALL, MEMORY_BYTES);
    assertFollowsToCheckpoint();
    assertThat(standby.hasTooFewWorkers()).isFalse();

    IntStream.range(1, TestStandby.WORKER_COUNT).forEach(standby::stopWorker);
    standby.restartReader();
    source.runWorkload(1, 1);

    assertFollowsToCheckpoint();
    assertThat(standby.hasTooFewWorkers()).isTrue();
  }

  @Test
  void pinsTheSuccessorThatItHasYetToRead() {
    source.runWorkload(3, 2);
    startStandby(KeyRanges.ALL, MEMORY_BYTES);
    AgentWrittenBackup parent = source;
    source = parent.continueBackup(parent.openBackup().getCheckpointTs());
    var _ =
        new Succession(store, parent.layout, source.encryption)
            .tryRecordSuccessor(source.layout.incarnation(), "other", Optional.empty());
    standby.renewPins(getTimestamp(3)); // The successor has published nothing.
    source.runWorkload(12, 2);
    compactLog();
    Runnable truncateChild =
        () -> {
          var _ =
              createMaintainer()
                  .truncateWindow(source.openBackup(), source.openBackup().getCheckpointTs());
        };

    standby.renewPins(getTimestamp(30));
    assertThatThrownBy(truncateChild::run).hasMessageContaining("a standby still needs");
    assertThat(standby.canFollow(source.layout.incarnation())).isTrue();

    standby.removePins();
    truncateChild.run();
    assertThat(source.openBackup().dependsOnParent()).isFalse();
    assertThat(standby.canFollow(source.layout.incarnation())).isFalse();
  }

  /** A lock and its decision are in different objects, which different workers tend to read. */
  @ParameterizedTest
  @ValueSource(longs = {1, 2, 3, 4})
  void writesExactlyTheHistoryUnderRandomEvents(long seed) {
    var random = new Random(seed);
    source.runWorkload(1, 1);
    startStandby(
        seed % 2 == 0
            ? KeyRanges.ALL
            : KeyRanges.of(KeyRange.ofUtf8("a1", "a5"), KeyRange.ofUtf8("m", "")),
        MEMORY_BYTES);
    Runnable lateCommit = () -> {};
    for (int round = 0; round < 40; round++) {
      lateCommit.run();
      OpenLock lock = source.highGroup.lockKey("secondary-" + round, VALUE);
      source.runWorkload(random.nextInt(2), 2);
      long commitTs = source.lowGroup.commitPrimary("a-primary", lock);
      lateCommit = () -> source.highGroup.commitLock(lock, commitTs);
      commitLargeValues(random, random.nextInt(8) == 0 ? 400 : 0);
      source.runWorkload(1, 2);
      switch (random.nextInt(10)) {
        case 0 -> compactLog();
        case 1, 2 -> standby.restartWorker(random.nextInt(TestStandby.WORKER_COUNT));
        case 3 -> {} // The standby falls behind.
        default -> runOrRestart(standby::readPeriods);
      }
      standby.assertHistory(source.history);
    }
    runOrRestart(standby::readPeriods);
    runOrRestart(standby::applyLastPeriod);
    assertFollowsToCheckpoint();
  }

  private void runOrRestart(Runnable step) {
    try {
      step.run();
    } catch (UnavailableException _) {
      standby.restartReader();
    }
  }

  /** Most keys get several versions. */
  private void commitLargeValues(Random random, int count) {
    for (int index = 0; index < count; index++) {
      byte[] value = new byte[4 << 10];
      random.nextBytes(value);
      Group group = index % 2 == 0 ? source.lowGroup : source.highGroup;
      group.commitWrite(
          (index % 2 == 0 ? "a" : "n") + random.nextInt(100), ByteString.copyFrom(value));
    }
  }

  private void startStandby(KeyRanges ranges, int memoryBytes) {
    standby =
        new TestStandby(
            observed,
            source.layout,
            ranges,
            AgentWrittenBackup.START_TS,
            new SortResources(directory, memoryBytes, 2));
  }

  private void assertFollowsToCheckpoint() {
    standby.readPeriods();
    standby.applyLastPeriod();
    assertThat(standby.getWrittenTs()).isEqualTo(source.openBackup().getCheckpointTs());
    standby.assertHistory(source.history);
  }
}
