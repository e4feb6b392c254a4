package io.tidemark.coordinator.status;

import io.tidemark.api.Key;
import io.tidemark.api.proto.KeyRangeMessage;
import io.tidemark.api.proto.TaskBlocker;
import io.tidemark.api.proto.TaskProgress;
import io.tidemark.api.proto.TaskStatus;
import io.tidemark.runtime.text.JsonTimestamp;
import java.time.Duration;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The JSON form of a {@link TaskStatus}. Keys are hexadecimal, and an empty end key is unbounded.
 */
public record StatusDocument(
    String name,
    String incarnation,
    TaskStatus.State state,
    @JsonTimestamp long startTs,
    @JsonTimestamp @Nullable Long checkpointTs,
    double lagSeconds,
    @Nullable String owner,
    @Nullable Long ownerEpoch,
    List<BlockerDocument> blockers,
    @Nullable String damage,
    @JsonTimestamp @Nullable Long verifiedTs,
    @Nullable SnapshotDocument snapshot,
    @Nullable BacklogDocument backlog,
    List<NodeDocument> slowestNodes,
    List<UploadFailureDocument> uploadFailures,
    List<String> warnings,
    List<SourceLogDocument> sourceLogs,
    @Nullable GapDocument gap,
    String storageUrl,
    @Nullable String storageWarning,
    List<RangeDocument> ranges,
    Duration flushInterval,
    boolean encrypted,
    List<DestinationDocument> destinations) {

  /** One destination of the task. {@code newest} is set if no other has a later checkpoint. */
  public record DestinationDocument(
      String storageUrl,
      String incarnation,
      TaskStatus.State state,
      @JsonTimestamp long startTs,
      @JsonTimestamp @Nullable Long checkpointTs,
      double lagSeconds,
      boolean newest,
      List<BlockerDocument> blockers) {
    static DestinationDocument of(TaskStatus destination, TaskStatus task) {
      return new DestinationDocument(
          destination.getStorageUrl(),
          destination.getIncarnation(),
          destination.getState(),
          destination.getStartTs(),
          destination.hasCheckpointTs() ? destination.getCheckpointTs() : null,
          destination.getLagSeconds(),
          TaskSummary.isNewest(destination, task),
          destination.getBlockersList().stream().map(BlockerDocument::of).toList());
    }
  }

  /** A range that holds the checkpoint back. */
  public record BlockerDocument(
      String startKey,
      String endKey,
      @Nullable String node,
      TaskBlocker.Reason reason,
      String detail) {
    static BlockerDocument of(TaskBlocker blocker) {
      RangeDocument range = RangeDocument.of(blocker.getRange());
      return new BlockerDocument(
          range.startKey(),
          range.endKey(),
          blocker.hasNode() ? blocker.getNode() : null,
          blocker.getReason(),
          blocker.getDetail());
    }
  }

  /** The progress of the base snapshot. */
  public record SnapshotDocument(long completedRegionCount, long regionCount, long storedBytes) {
    static SnapshotDocument of(TaskProgress.Snapshot snapshot) {
      return new SnapshotDocument(
          snapshot.getCompletedRegionCount(), snapshot.getRegionCount(), snapshot.getStoredBytes());
    }
  }

  /** The largest backlog of any group. */
  public record BacklogDocument(
      String node, long bytes, long limitBytes, @Nullable Double secondsUntilLimit) {
    static BacklogDocument of(TaskProgress.Backlog backlog) {
      return new BacklogDocument(
          backlog.getNode(),
          backlog.getBytes(),
          backlog.getLimitBytes(),
          backlog.hasSecondsUntilLimit() ? backlog.getSecondsUntilLimit() : null);
    }
  }

  /** The age of a node's oldest flushed watermark. */
  public record NodeDocument(String node, double lagSeconds) {}

  /** How long a shard of the source keeps the log that the task still needs. */
  public record SourceLogDocument(String shard, double remainingSeconds) {}

  /** The times from {@code afterTs} to this incarnation's first, which are not restorable. */
  public record GapDocument(String failedIncarnation, @JsonTimestamp long afterTs, String reason) {
    static GapDocument of(TaskProgress.Gap gap) {
      return new GapDocument(gap.getFailedIncarnation(), gap.getAfterTs(), gap.getReason());
    }
  }

  /** A node that cannot upload. */
  public record UploadFailureDocument(String node, String detail) {}

  /** A half-open key range. */
  public record RangeDocument(String startKey, String endKey) {
    static RangeDocument of(KeyRangeMessage range) {
      return new RangeDocument(
          Key.of(range.getStartKey()).toHex(), Key.of(range.getEndKey()).toHex());
    }
  }

  public static StatusDocument of(TaskStatus status) {
    TaskProgress progress = status.getProgress();
    return new StatusDocument(
        status.getName(),
        status.getIncarnation(),
        status.getState(),
        status.getStartTs(),
        status.hasCheckpointTs() ? status.getCheckpointTs() : null,
        status.getLagSeconds(),
        status.hasOwner() ? status.getOwner() : null,
        status.hasOwnerEpoch() ? status.getOwnerEpoch() : null,
        status.getBlockersList().stream().map(BlockerDocument::of).toList(),
        status.hasDamage() ? status.getDamage() : null,
        status.hasVerifiedTs() ? status.getVerifiedTs() : null,
        progress.hasSnapshot() ? SnapshotDocument.of(progress.getSnapshot()) : null,
        progress.hasBacklog() ? BacklogDocument.of(progress.getBacklog()) : null,
        progress.getSlowestNodesList().stream()
            .map(node -> new NodeDocument(node.getNode(), node.getLagSeconds()))
            .toList(),
        progress.getUploadFailuresList().stream()
            .map(failure -> new UploadFailureDocument(failure.getNode(), failure.getDetail()))
            .toList(),
        progress.getWarningsList(),
        progress.getSourceLogsList().stream()
            .map(log -> new SourceLogDocument(log.getShard(), log.getRemainingSeconds()))
            .toList(),
        progress.hasGap() ? GapDocument.of(progress.getGap()) : null,
        status.getStorageUrl(),
        status.hasStorageWarning() ? status.getStorageWarning() : null,
        status.getRangesList().stream().map(RangeDocument::of).toList(),
        Duration.ofMillis(status.getFlushIntervalMillis()),
        status.getEncrypted(),
        TaskSummary.listDestinations(status).stream()
            .map(destination -> DestinationDocument.of(destination, status))
            .toList());
  }
}
