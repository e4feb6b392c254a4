package io.tidemark.compactor;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.api.Timestamps;
import io.tidemark.archive.proto.CompactedLogEntry;
import io.tidemark.archive.proto.SnapshotEntry;
import io.tidemark.archive.proto.Window;
import io.tidemark.catalog.window.WindowTransitions;
import java.time.Duration;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** Each log covers an hour. */
class SnapshotPolicyTest {
  private static final long SNAPSHOT_BYTES = 100L << 30;
  private static final long ONE_PERCENT = SNAPSHOT_BYTES / 100;

  private final SnapshotPolicy policy = new SnapshotPolicy(Duration.ofHours(1000));

  @Test
  void snapshotIsDueBySizeOfTheLog() {
    assertThat(policy.listDueTimes(createWindow(32, ONE_PERCENT, 0).build())).isEmpty();
    assertThat(policy.listDueTimes(createWindow(90, ONE_PERCENT, 0).build()))
        .containsExactly(getTimestamp(33), getTimestamp(66));
    assertThat(policy.listDueTimes(createWindow(90, ONE_PERCENT, 0, 33).build()))
        .containsExactly(getTimestamp(66));
  }

  @Test
  void backlogOfSnapshotsKeepsTheBoundOnEveryTime() {
    assertThat(policy.listDueTimes(createWindow(2500, ONE_PERCENT, 0).build()).last())
        .isEqualTo(getTimestamp(198));
  }

  @Test
  void idleTaskGetsASnapshotForEachMaxInterval() {
    assertThat(policy.listDueTimes(createWindow(999, 0, 0).build())).isEmpty();
    assertThat(policy.listDueTimes(createWindow(3500, 0, 0).build()))
        .containsExactly(getTimestamp(1000), getTimestamp(3000));
    assertThat(listRedundantTimes(createWindow(3000, 0, 0, 500, 1000, 2000, 3000)))
        .containsExactly(getTimestamp(500));
  }

  @Test
  void smallSnapshotIsDueByTheNumberOfLogs() {
    Window.Builder window = createWindow(130, 10, 0);
    window.getSnapshotsBuilder(0).setSizeBytes(100);

    assertThat(policy.listDueTimes(window.build())).containsExactly(getTimestamp(128));
  }

  @Test
  void keepsASnapshotForEachLogOfTwiceItsSize() {
    assertThat(listRedundantTimes(createWindow(500, ONE_PERCENT, 0, 100, 200, 300, 401, 440)))
        .containsExactly(getTimestamp(100), getTimestamp(401));
  }

  @Test
  void keepsSnapshotAfterAGapOrAnAbsentSize() {
    Window.Builder window = createWindow(30, ONE_PERCENT, 0, 10, 20);
    assertThat(listRedundantTimes(window)).containsExactly(getTimestamp(10));

    for (int index : List.of(0, 5, 19)) {
      assertThat(listRedundantTimes(window.clone().removeCompactedLogs(index))).isEmpty();
    }
    Window.Builder unsized = window.clone();
    unsized.getCompactedLogsBuilder(5).clearSizeBytes();
    assertThat(listRedundantTimes(unsized)).isEmpty();
    window.getSnapshotsBuilder(0).clearSizeBytes();
    assertThat(listRedundantTimes(window)).isEmpty();
  }

  @Test
  void pruningRetiresOnlyWhatWasCheckedAndIsStillRedundant() {
    Window window = createWindow(40, ONE_PERCENT, 0, 10, 20, 30).build();
    List<SnapshotEntry> checked = List.of(window.getSnapshots(1));

    assertThat(
            WindowTransitions.thinSnapshots(window, policy::listRedundantSnapshots, checked)
                .getSnapshotsList())
        .map(SnapshotEntry::getSnapshotTs)
        .containsExactly(getTimestamp(0), getTimestamp(20), getTimestamp(30));
    Window truncated = WindowTransitions.raiseEarliestTs(window, getTimestamp(10));
    assertThat(WindowTransitions.thinSnapshots(truncated, policy::listRedundantSnapshots, checked))
        .isEqualTo(truncated);
  }

  private List<Long> listRedundantTimes(Window.Builder window) {
    return policy.listRedundantSnapshots(window.build()).stream()
        .map(SnapshotEntry::getSnapshotTs)
        .toList();
  }

  private static Window.Builder createWindow(int logCount, long logBytes, int... snapshotHours) {
    Window.Builder window = Window.newBuilder().setEarliestTs(getTimestamp(0));
    for (int hour : snapshotHours) {
      window
          .addSnapshotsBuilder()
          .setSnapshotTs(getTimestamp(hour))
          .setManifestName("snapshot/" + hour + "/manifest")
          .setSizeBytes(SNAPSHOT_BYTES);
    }
    IntStream.range(0, logCount)
        .mapToObj(
            hour ->
                CompactedLogEntry.newBuilder()
                    .setAfterTs(getTimestamp(hour))
                    .setUntilTs(getTimestamp(hour + 1))
                    .setSizeBytes(logBytes))
        .forEach(window::addCompactedLogs);
    return window;
  }

  private static long getTimestamp(int hour) {
    return Timestamps.plus(AgentWrittenBackup.START_TS, Duration.ofHours(hour));
  }
}
