package io.tidemark.compactor;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tidemark.api.DamagedBackupException;
import io.tidemark.api.GroupId;
import io.tidemark.api.KeyRanges;
import io.tidemark.api.Timestamps;
import io.tidemark.api.feed.Dependency;
import io.tidemark.api.feed.Lineage.LeaderEpoch;
import io.tidemark.archive.checkpoint.CheckpointState;
import io.tidemark.archive.checkpoint.CheckpointStore;
import io.tidemark.archive.checkpoint.Owner;
import io.tidemark.archive.checkpoint.Transition;
import io.tidemark.archive.checkpoint.TransitionResult;
import io.tidemark.archive.format.BlockFileWriter;
import io.tidemark.catalog.Backup;
import io.tidemark.catalog.BackupLocation;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class CheckpointRepairTest extends MaintenanceFixture {
  @ParameterizedTest
  @ValueSource(strings = {"segments", "compacted", "truncated", "no window", "continued"})
  void rebuiltCheckpointRestoresEveryPublishedTime(String history) {
    source.runWorkload(18, 2);
    if (!history.equals("segments")) {
      compactLog();
    }
    switch (history) {
      case "truncated" ->
          createMaintainer()
              .collectGarbage(
                  createMaintainer().truncateWindow(source.openBackup(), getTimestamp(7)));
      case "continued" -> source = source.continueBackup(getTimestamp(9));
      default -> {}
    }
    source.runWorkload(2, 2);
    Backup expected = source.openBackup();
    overwriteObject(source.layout.getCheckpointName(), null);
    if (history.equals("no window")) {
      overwriteObject(source.layout.getWindowName(), null);
    }

    repairCheckpoint();
    WindowRepairer.planRepair(store, source.layout, source.encryption)
        .ifPresent(WindowRepairer::applyRepair);

    assertThat(source.openBackup().getCheckpointTs()).isEqualTo(expected.getCheckpointTs());
    assertThat(source.openBackup().getEarliestTs()).isEqualTo(expected.getEarliestTs());
    source.assertWindowIsExact();
    assertThat(createRepairer().planRepair()).isEmpty();
  }

  @Test
  void childThatHasItsOwnFirstSnapshotIgnoresARemainingPin() {
    source.runWorkload(3, 2);
    AgentWrittenBackup parent = source;
    source = parent.continueBackup(getTimestamp(2));
    byte[] pinnedWindow = readObject(parent.layout.getWindowName());
    source.runWorkload(6, 2);
    long snapshotTs =
        createMaintainer()
            .addSnapshot(createMaintainer().compactLog(source.openBackup()))
            .getCompactedTs();
    source.runWorkload(6, 2);
    Backup compacted = createMaintainer().compactLog(source.openBackup());
    createMaintainer().collectGarbage(createMaintainer().truncateWindow(compacted, snapshotTs));
    overwriteObject(parent.layout.getWindowName(), pinnedWindow);
    overwriteObject(source.layout.getCheckpointName(), null);

    repairCheckpoint();

    assertThat(source.openBackup().checkpoint().task().parent()).isEmpty();
    assertThat(source.openBackup().checkpoint().task().startTs()).isEqualTo(snapshotTs);
    source.assertWindowIsExact();
  }

  @Test
  void childOfRelease050FindsItsParentByThePin() {
    source.runWorkload(3, 2);
    source = source.continueBackup(getTimestamp(2));
    source.runWorkload(2, 2);
    removeParentFromManifest();
    overwriteObject(source.layout.getCheckpointName(), null);

    repairCheckpoint();

    source.assertWindowIsExact();
  }

  @Test
  void rebuiltCheckpointStopsAtTheSlowestGroup() {
    source.runWorkload(3, 2);
    source.advanceTime(Duration.ofSeconds(1));
    source.lowGroup.commitWrite("a");
    source.finishUpload(source.lowGroup.sealSegment());
    long expectedTs = source.openBackup().getCheckpointTs();
    overwriteObject(source.layout.getCheckpointName(), null);

    repairCheckpoint();

    assertThat(source.openBackup().getCheckpointTs()).isEqualTo(expectedTs);
  }

  @Test
  void rebuiltCheckpointKeepsTheLastFlushBeforeAFork() {
    long publishedTs = writeLogUpToALastFlush();
    source.advanceTime(Duration.ofMillis(8));
    source.finishUpload(source.highGroup.sealSegment());
    flushWithNewEpoch(source.lowGroup, /* firstIndex= */ 0);
    overwriteObject(source.layout.getCheckpointName(), null);

    repairCheckpoint();

    assertThat(source.openBackup().getCheckpointTs()).isEqualTo(publishedTs);
    source.assertWindowIsExact();
  }

  /** The high group may have lost its part of a transaction that the low group has uploaded. */
  @Test
  void timesThatOnlyANewLeaderProvesBeforeAForkAreRefusedUnlessDiscarded() {
    long lastFlushTs = writeLogUpToALastFlush();
    long publishedTs = source.openBackup().getCheckpointTs();
    flushWithNewEpoch(
        source.highGroup, /* firstIndex= */ lastFlushTs - AgentWrittenBackup.START_TS);
    flushWithNewEpoch(source.lowGroup, /* firstIndex= */ 0);
    overwriteObject(source.layout.getCheckpointName(), null);

    assertThatThrownBy(this::repairCheckpoint)
        .hasMessageContainingAll("has forked", Timestamps.format(lastFlushTs));

    createRepairer().applyRepair(createRepairer().planRepair().orElseThrow().discardOmissions());
    assertThat(source.openBackup().getCheckpointTs()).isEqualTo(publishedTs);
  }

  @Test
  void timesAfterARejoinAreRefusedWhileAReportOmitsAnEarlierDependency() {
    long publishedTs = writeLogWithADependencyAcrossARejoin(/* isLost= */ true);
    overwriteObject(source.layout.getCheckpointName(), null);

    assertThatThrownBy(this::repairCheckpoint).hasMessageContaining("restarted without a leader");

    createRepairer().applyRepair(createRepairer().planRepair().orElseThrow().discardOmissions());
    assertThat(source.openBackup().getCheckpointTs()).isEqualTo(publishedTs);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void dependencyThatIsListedLaterDecidesTheTimesAfterARejoin(boolean isLost) {
    long publishedTs = writeLogWithADependencyAcrossARejoin(isLost);
    source.highGroup.dependencyListingTs = source.lowGroup.rejoinTs;
    source.advanceTime(Duration.ofSeconds(1));
    source.finishUpload(source.highGroup.sealSegment());
    overwriteObject(source.layout.getCheckpointName(), null);

    repairCheckpoint();

    assertThat(source.openBackup().getCheckpointTs())
        .isEqualTo(isLost ? publishedTs : source.lowGroup.rejoinTs);
  }

  /**
   * The high group omits its dependency on an unreported entry of the low group, which then
   * announces a rejoin. Returns the published time.
   */
  private long writeLogWithADependencyAcrossARejoin(boolean isLost) {
    source.lowGroup.epoch = new LeaderEpoch(1, 0);
    source.highGroup.epoch = new LeaderEpoch(1, 0);
    source.runWorkload(2, 2);
    long publishedTs = source.openBackup().getCheckpointTs();
    long entryIndex = publishedTs - AgentWrittenBackup.START_TS + 1;
    source.highGroup.dependencies =
        List.of(
            new Dependency(
                new Dependency.GroupEpoch(new GroupId(1), 1),
                entryIndex,
                publishedTs,
                publishedTs + 1));
    source.highGroup.commitWrite("z-half-of-a-payment");
    source.advanceTime(Duration.ofSeconds(1));
    AgentWrittenBackup.Upload upload = source.highGroup.sealSegment();
    source.finishUpload(upload);
    source.lowGroup.epoch = new LeaderEpoch(2, isLost ? entryIndex : entryIndex + 1);
    source.lowGroup.rejoinTs = upload.closedTs();
    source.finishUpload(source.lowGroup.sealSegment());
    return publishedTs;
  }

  /** Returns the time of the low group's last flush, which the high group has not reached. */
  private long writeLogUpToALastFlush() {
    source.lowGroup.epoch = new LeaderEpoch(1, 0);
    source.highGroup.epoch = new LeaderEpoch(1, 0);
    source.runWorkload(2, 2);
    source.lowGroup.commitWrite("a-last-payment");
    source.advanceTime(Duration.ofSeconds(1));
    AgentWrittenBackup.Upload upload = source.lowGroup.sealSegment();
    source.finishUpload(upload);
    return upload.closedTs();
  }

  /** The log forks if the group has flushed an entry from {@code firstIndex} on. */
  private void flushWithNewEpoch(AgentWrittenBackup.Group group, long firstIndex) {
    source.advanceTime(Duration.ofSeconds(1));
    group.epoch = new LeaderEpoch(2, firstIndex);
    source.finishUpload(group.sealSegment());
  }

  @Test
  void noOwnerCanClaimARebuiltCheckpoint() {
    source.runWorkload(1, 2);
    overwriteObject(source.layout.getCheckpointName(), null);
    repairCheckpoint();
    var checkpoints = new CheckpointStore(store, source.layout);
    String clusterId = checkpoints.readCheckpoint().task().clusterId();

    assertThat(
            checkpoints.applyTransition(
                new Transition.Claim(source.layout.incarnation(), new Owner("late", 9), clusterId)))
        .isInstanceOf(TransitionResult.Rejected.class);
    assertThat(checkpoints.readCheckpoint().getState()).isEqualTo(CheckpointState.REMOVED);
  }

  @Test
  void repairDoesNotReplaceACheckpointThatHasAppeared() {
    source.runWorkload(1, 2);
    overwriteObject(source.layout.getCheckpointName(), null);
    CheckpointRepairer.Plan planned = createRepairer().planRepair().orElseThrow();
    source.runWorkload(1, 2);

    assertThatThrownBy(() -> createRepairer().applyRepair(planned))
        .hasMessageContaining("was changed concurrently");
    assertThat(source.openBackup().checkpoint().getState()).isEqualTo(CheckpointState.RUNNING);
  }

  @Test
  void incompleteBaseSnapshotProvesNoTime() {
    source.runWorkload(1, 2);
    store.deleteObjects(
        List.of(
            source.layout.getCheckpointName(),
            source.layout.getManifestName(AgentWrittenBackup.START_TS)));

    assertThatThrownBy(createRepairer()::planRepair).isInstanceOf(DamagedBackupException.class);
  }

  @Test
  void childWithAnUnknownParentIsRefused() {
    source.runWorkload(3, 2);
    String parentWindowName = source.layout.getWindowName();
    source = source.continueBackup(getTimestamp(2));
    source.runWorkload(6, 2);
    removeParentFromManifest();
    createMaintainer().addSnapshot(createMaintainer().compactLog(source.openBackup()));
    store.deleteObjects(List.of(parentWindowName, source.layout.getCheckpointName()));

    assertThatThrownBy(this::repairCheckpoint)
        .hasMessageContaining("continues another incarnation");
    assertThat(store.containsObject(source.layout.getCheckpointName())).isFalse();
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void lostSegmentIsRefusedUnlessItsTimesAreDiscarded(boolean isMissing) {
    source.runWorkload(5, 2);
    String segmentName = source.listNames(source.layout.getLogDirectory()).get(4);
    overwriteObject(segmentName, isMissing ? null : new byte[100]);
    overwriteObject(source.layout.getCheckpointName(), null);

    assertThatThrownBy(this::repairCheckpoint).hasMessageContaining("--discard-unreadable");
    assertThat(store.containsObject(source.layout.getCheckpointName())).isFalse();

    createRepairer().applyRepair(createRepairer().planRepair().orElseThrow().discardOmissions());
    assertThat(Timestamps.toInstant(source.openBackup().getCheckpointTs()))
        .isEqualTo(Timestamps.toInstant(getTimestamp(2)));
  }

  private void removeParentFromManifest() {
    long startTs = source.openBackup().getEarliestTs();
    overwriteObject(
        source.layout.getManifestName(startTs),
        new BlockFileWriter(source.layout.incarnation(), source.encryption)
            .sealManifest(startTs, KeyRanges.ALL, List.of())
            .content());
  }

  private void repairCheckpoint() {
    createRepairer().applyRepair(createRepairer().planRepair().orElseThrow());
  }

  private CheckpointRepairer createRepairer() {
    return new CheckpointRepairer(store, new BackupLocation("file:///unused", source.layout, null));
  }
}
