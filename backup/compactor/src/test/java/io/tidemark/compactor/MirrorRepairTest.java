package io.tidemark.compactor;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tidemark.api.GroupId;
import io.tidemark.api.KeyRanges;
import io.tidemark.api.feed.OffsetRange;
import io.tidemark.archive.audit.AuditLog;
import io.tidemark.archive.checkpoint.Checkpoint;
import io.tidemark.archive.checkpoint.CheckpointCodec;
import io.tidemark.archive.checkpoint.CheckpointState;
import io.tidemark.archive.checkpoint.CheckpointStore;
import io.tidemark.archive.checkpoint.CheckpointTransitions;
import io.tidemark.archive.checkpoint.EndCause;
import io.tidemark.catalog.BackupLocation;
import io.tidemark.restore.read.RecoveryPoint;
import io.tidemark.restore.read.RecoveryTarget;
import java.time.Duration;
import java.util.List;
import java.util.UUID;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Repairs a checkpoint beside its copies. The mirror is that of release 0.6.0, and is stale. */
class MirrorRepairTest extends MaintenanceFixture {
  private static final byte[] DAMAGED_CONTENT = new byte[10];

  @ParameterizedTest
  @ValueSource(strings = {"segments", "compacted", "truncated", "continued", "unpublished"})
  void repairRestoresEveryPublishedTimeAndKeepsTheSettings(String history) {
    source.runWorkload(3, 2);
    if (history.equals("continued")) {
      source = source.continueBackup(getTimestamp(2));
      source.runWorkload(1, 2);
    }
    source.updateRetention(Duration.ofDays(9));
    copyCheckpoint(source.layout.getMirrorCheckpointName());
    if (history.equals("unpublished")) {
      overwriteObject(
          source.layout.getMirrorCheckpointName(),
          CheckpointCodec.encodeCheckpoint(Checkpoint.createInitial(readCheckpoint().task())));
    }
    source.runWorkload(15, 2);
    if (history.equals("compacted") || history.equals("truncated")) {
      compactLog();
    }
    if (history.equals("truncated")) {
      source.updateRetention(Duration.ofSeconds(1));
      createMaintainer()
          .collectGarbage(createMaintainer().truncateWindow(source.openBackup(), getTimestamp(7)));
      source.updateRetention(Duration.ofDays(9));
    }
    Checkpoint expected = readCheckpoint();
    overwriteObject(source.layout.getCheckpointName(), null);

    repairCheckpoint(/* isRunByCluster= */ true);

    assertThat(readCheckpoint().findCheckpointTs()).isEqualTo(expected.findCheckpointTs());
    assertThat(readCheckpoint().task()).isEqualTo(expected.task());
    assertThat(readCheckpoint().getState()).isEqualTo(CheckpointState.RUNNING);
    source.assertWindowIsExact();
  }

  @Test
  void mirrorAloneNeverMakesATaskRun() {
    Checkpoint lost = loseCheckpointAfterTheMirrorStalls();

    repairCheckpoint(/* isRunByCluster= */ false);

    assertRemovedAt(lost);
    assertThat(readCheckpoint().lifecycle().endCause()).hasValue(EndCause.REPAIR);
  }

  @Test
  void damagedFinalCopyOutweighsTheCluster() {
    Checkpoint lost = loseCheckpointAfterTheMirrorStalls();
    overwriteObject(source.layout.getFinalCheckpointName(), DAMAGED_CONTENT);

    repairCheckpoint(/* isRunByCluster= */ true);

    assertRemovedAt(lost);
  }

  @Test
  void auditedCloseOfRelease050OutweighsTheCluster() {
    Checkpoint lost = loseCheckpointAfterTheMirrorStalls();
    new AuditLog(store, source.layout).recordClose();

    repairCheckpoint(/* isRunByCluster= */ true);

    assertRemovedAt(lost);
  }

  @Test
  void damagedAuditEntryBlocksARepairThatKeepsTheTask() {
    var _ = loseCheckpointAfterTheMirrorStalls();
    String name = "%s%015d-%s.json".formatted(source.layout.getAuditDirectory(), 1, new UUID(0, 0));
    overwriteObject(name, DAMAGED_CONTENT);

    assertThatThrownBy(() -> repairCheckpoint(/* isRunByCluster= */ true))
        .hasMessageContainingAll(name, "delete it");

    overwriteObject(name, null);
    new AuditLog(store, source.layout).recordLocalCommand("backup repair", "removed");
    repairCheckpoint(/* isRunByCluster= */ true);
    assertThat(readCheckpoint().getState()).isEqualTo(CheckpointState.RUNNING);
  }

  @ParameterizedTest
  @ValueSource(strings = {"missing", "damaged", "outdated"})
  void finalCopyIsRestoredAsItIs(String defect) {
    source.runWorkload(2, 2);
    byte[] outdated = readObject(source.layout.getCheckpointName());
    source.runWorkload(2, 2);
    Checkpoint removed =
        CheckpointTransitions.closeCheckpoint(
            readCheckpoint(), readCheckpoint(), EndCause.LOST_CLUSTER);
    overwriteObject(
        source.layout.getFinalCheckpointName(), CheckpointCodec.encodeCheckpoint(removed));
    overwriteObject(
        source.layout.getCheckpointName(),
        switch (defect) {
          case "damaged" -> DAMAGED_CONTENT;
          case "outdated" -> outdated;
          default -> null;
        });

    repairCheckpoint(/* isRunByCluster= */ true);

    assertThat(readCheckpoint()).isEqualTo(removed);
  }

  @Test
  void damagedCheckpointIsRebuiltWithoutACopy() {
    source.runWorkload(3, 2);
    Checkpoint lost = readCheckpoint();
    overwriteObject(source.layout.getCheckpointName(), DAMAGED_CONTENT);

    repairCheckpoint(/* isRunByCluster= */ true);

    assertRemovedAt(lost);
    assertThat(readCheckpoint().task().isRebuilt()).isTrue();
  }

  @Test
  void mirrorKeepsATimeThatTheLogNoLongerProves() {
    source.runWorkload(5, 2);
    Checkpoint lost = readCheckpoint();
    copyCheckpoint(source.layout.getMirrorCheckpointName());
    List<String> segments = source.listNames(source.layout.getLogDirectory());
    store.deleteObjects(segments.subList(segments.size() - 2, segments.size()));
    overwriteObject(source.layout.getCheckpointName(), null);

    repairCheckpoint(/* isRunByCluster= */ false);

    assertThat(readCheckpoint().findCheckpointTs()).isEqualTo(lost.findCheckpointTs());
  }

  @Test
  void lostSegmentAfterTheMirrorIsRefused() {
    var _ = loseCheckpointAfterTheMirrorStalls();
    overwriteObject(source.listNames(source.layout.getLogDirectory()).get(8), null);

    assertThatThrownBy(() -> repairCheckpoint(/* isRunByCluster= */ true))
        .hasMessageContaining("--discard-unreadable");
    assertThat(store.containsObject(source.layout.getCheckpointName())).isFalse();
  }

  @Test
  void taskThatIsStillSnapshottingIsRestoredUnpublished() {
    source.runWorkload(1, 2);
    Checkpoint initial = Checkpoint.createInitial(readCheckpoint().task());
    overwriteObject(
        source.layout.getMirrorCheckpointName(), CheckpointCodec.encodeCheckpoint(initial));
    overwriteObject(source.layout.getManifestName(AgentWrittenBackup.START_TS), null);
    overwriteObject(source.layout.getCheckpointName(), null);

    repairCheckpoint(/* isRunByCluster= */ true);

    assertThat(readCheckpoint()).isEqualTo(initial);
  }

  /** An owner searches only the log after the checkpoint for offsets that are not recorded. */
  @Test
  void repairRaisesTheOffsetsWithTheTime() {
    Checkpoint lost = loseCheckpointAfterTheMirrorStalls();

    repairCheckpoint(/* isRunByCluster= */ true);

    assertThat(readCheckpoint().streams()).isEqualTo(lost.streams());
  }

  @Test
  void repairRecordsNoOffsetAfterAMissingSegment() {
    source.runWorkload(2, 2);
    copyCheckpoint(source.layout.getMirrorCheckpointName());
    source.runWorkload(2, 2);
    var lowGroup = new GroupId(1);
    OffsetRange expected = readCheckpoint().streams().get(lowGroup);
    source.lowGroup.commitWrite("a");
    var _ = source.lowGroup.sealSegment();
    source.runWorkload(2, 2);
    overwriteObject(source.layout.getCheckpointName(), null);

    Checkpoint planned = createRepairer().planRepair(_ -> true).orElseThrow().checkpoint();

    assertThat(planned.streams()).containsEntry(lowGroup, expected);
  }

  @ParameterizedTest
  @CsvSource({"true, true", "true, false", "false, true", "false, false"})
  void repairRefusesWallTimesOnlyOfASidecar(boolean isSidecar, boolean hasMirror) {
    // The offsets of a sidecar are timestamps.
    var group = source.createSingleGroup(isSidecar ? AgentWrittenBackup.START_TS : 0);
    for (int second = 0; second < 8; second++) {
      group.commitWrite("key");
      source.flushGroups(group);
      if (hasMirror && second == 1) {
        copyCheckpoint(source.layout.getMirrorCheckpointName());
      }
    }
    overwriteObject(source.layout.getCheckpointName(), null);

    repairCheckpoint(/* isRunByCluster= */ true);

    for (long timestamp : List.of(getTimestamp(0), getTimestamp(5), getTimestamp(8))) {
      assertThat(resolveTime(timestamp, /* isWallTime= */ false)).isEqualTo(timestamp);
      if (isSidecar) {
        assertThatThrownBy(() -> resolveTime(timestamp, /* isWallTime= */ true))
            .hasMessageContainingAll("is ambiguous", "backup repair");
      } else {
        assertThat(resolveTime(timestamp, /* isWallTime= */ true)).isEqualTo(timestamp);
      }
    }
  }

  private long resolveTime(long timestamp, boolean isWallTime) {
    return RecoveryPoint.resolveTarget(
            store, getLocation(), new RecoveryTarget.At(timestamp, isWallTime), KeyRanges.ALL)
        .timestamp();
  }

  private BackupLocation getLocation() {
    return new BackupLocation("file:///unused", source.layout, null);
  }

  private CheckpointRepairer createRepairer() {
    return new CheckpointRepairer(store, getLocation());
  }

  private Checkpoint loseCheckpointAfterTheMirrorStalls() {
    source.runWorkload(2, 2);
    copyCheckpoint(source.layout.getMirrorCheckpointName());
    source.runWorkload(6, 2);
    Checkpoint lost = readCheckpoint();
    overwriteObject(source.layout.getCheckpointName(), null);
    return lost;
  }

  private void assertRemovedAt(Checkpoint lost) {
    assertThat(readCheckpoint().getState()).isEqualTo(CheckpointState.REMOVED);
    assertThat(readCheckpoint().findCheckpointTs()).isEqualTo(lost.findCheckpointTs());
    source.assertWindowIsExact();
  }

  private void copyCheckpoint(String name) {
    overwriteObject(name, readObject(source.layout.getCheckpointName()));
  }

  private Checkpoint readCheckpoint() {
    return new CheckpointStore(store, source.layout).readCheckpoint();
  }

  private void repairCheckpoint(boolean isRunByCluster) {
    CheckpointRepairer repairer = createRepairer();
    repairer.applyRepair(repairer.planRepair(_ -> isRunByCluster).orElseThrow());
  }
}
