package io.tidemark.coordinator.statemachine;

import io.tidemark.api.GroupId;
import io.tidemark.api.feed.Lineage;
import io.tidemark.archive.checkpoint.Checkpoint;
import io.tidemark.archive.checkpoint.Owner;
import io.tidemark.archive.proto.SegmentFooter;
import io.tidemark.coverage.RunUploads;
import io.tidemark.registry.task.TaskRecord;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Set;

/** An input of the {@link TaskStateMachine}. */
public sealed interface TaskEvent {
  /** The latest registry record of the incarnation, and the names of all nodes. */
  record TaskUpdated(TaskRecord task, Set<String> nodes) implements TaskEvent {}

  /** A node's latest uploads. These events may be lost, duplicated or reordered. */
  record UploadsReported(RunUploads uploads) implements TaskEvent {}

  /** Storage has answered a {@link TaskEffect.FindObject}. */
  record ObjectChecked(String objectName, boolean isFound) implements TaskEvent {}

  /** Storage has not answered a {@link TaskEffect.FindObject}. */
  record ObjectCheckFailed(String objectName, String error) implements TaskEvent {}

  /** The result of {@link TaskEffect.ScanLog}. */
  record LogScanned(List<SegmentFooter> footers) implements TaskEvent {}

  /** An attempt at {@link TaskEffect.ScanLog} has failed. */
  record LogScanFailed(String error) implements TaskEvent {}

  /**
   * Storage holds {@code checkpoint}, which reflects the pending write or a new claim, or is
   * removed.
   */
  record WriteCompleted(Checkpoint checkpoint) implements TaskEvent {}

  /** Storage has just applied a write, and throttles another one within {@code duration}. */
  record WritesLimited(Duration duration) implements TaskEvent {}

  /** The pending write was rejected, or its outcome is unknown. */
  record WriteFailed(String error) implements TaskEvent {}

  /**
   * The pending write was rejected, because storage names {@code storedOwner}. The election has
   * confirmed this term after that read.
   */
  record HigherEpochFound(Owner storedOwner) implements TaskEvent {}

  /** The pending write was not sent, because another rejoin has followed its barrier. */
  record BarrierOutdated() implements TaskEvent {}

  /** The result of {@link TaskEffect.RecoverLineages}, with the lineages of the segments read. */
  record LineagesRecovered(RejoinBarrier barrier, List<Map<GroupId, Lineage>> lineages)
      implements TaskEvent {}

  /** A later search has read these lineages from the segments before a barrier. */
  record LateLineagesFound(List<Map<GroupId, Lineage>> lineages) implements TaskEvent {}

  /** An attempt at {@link TaskEffect.RecoverLineages} has failed. */
  record RecoveryFailed(String error) implements TaskEvent {}

  /** The base snapshot's manifest is stored, and the owner has found every file that it names. */
  record SnapshotCompleted(String manifestName) implements TaskEvent {}

  /** The pending {@link TaskEffect.RegistryUpdate} has ended, with or without success. */
  record RegistryUpdateEnded() implements TaskEvent {}
}
