package io.tidemark.backupadapter;

import static java.util.stream.Collectors.toUnmodifiableSet;

import com.google.common.base.Ticker;
import io.tidemark.api.GroupId;
import io.tidemark.api.IncarnationId;
import io.tidemark.api.KeyRanges;
import io.tidemark.api.ProtocolVersion;
import io.tidemark.api.Timestamps;
import io.tidemark.api.feed.ChangeBatch;
import io.tidemark.api.feed.ChangeFeed;
import io.tidemark.api.feed.OffsetRange;
import io.tidemark.api.feed.SnapshotPage;
import io.tidemark.api.feed.SnapshotSource;
import io.tidemark.api.feed.Watermark;
import io.tidemark.api.feed.WatermarkWithLocks;
import io.tidemark.engine.proto.Command;
import io.tidemark.engine.proto.CommitCursor;
import io.tidemark.engine.proto.OpenStream;
import io.tidemark.engine.proto.StreamState;
import io.tidemark.node.batch.ProposalPriority;
import io.tidemark.node.feed.TimestampCloser;
import io.tidemark.node.group.HostedGroup;
import io.tidemark.node.group.HostedGroups;
import java.time.Duration;
import java.util.Map;
import java.util.OptionalLong;
import java.util.Set;
import java.util.function.LongSupplier;
import java.util.function.Supplier;

/** Exposes the changelogs and the data of a node's groups to its backup agent. */
public final class StoreFeed implements ChangeFeed, SnapshotSource {
  /** The destinations of a task flush at the same ticks, and so begin within about this time. */
  private static final Duration MAX_SHARED_CLOSE_AGE = Duration.ofMillis(10);

  private record CloseKey(HostedGroup replica, KeyRanges taskRanges) {}

  private final SharedCalls<CloseKey, WatermarkWithLocks> sharedCloses =
      new SharedCalls<>(MAX_SHARED_CLOSE_AGE, Ticker.systemTicker());
  private final HostedGroups groups;
  private final TimestampCloser closer;
  private final Duration historyWindow;
  private final LongSupplier backlogLimitBytes;
  private final RegistryHooks hooks;
  private final Supplier<ProtocolVersion> activeVersion;

  StoreFeed(
      HostedGroups groups,
      TimestampCloser closer,
      Duration historyWindow,
      LongSupplier backlogLimitBytes,
      RegistryHooks hooks,
      Supplier<ProtocolVersion> activeVersion) {
    this.activeVersion = activeVersion;
    this.hooks = hooks;
    this.historyWindow = historyWindow;
    this.groups = groups;
    this.closer = closer;
    this.backlogLimitBytes = backlogLimitBytes;
  }

  @Override
  public Set<GroupId> listLedGroups() {
    return groups.listLedGroups().stream().map(HostedGroup::getId).collect(toUnmodifiableSet());
  }

  @Override
  public void addLeadershipListener(Runnable listener) {
    groups.addLeadershipListener(listener);
  }

  @Override
  public OffsetRange openStream(
      GroupId group, IncarnationId incarnation, long registryVersion, long baselineTs) {
    var request =
        OpenStream.newBuilder()
            .setIncarnation(incarnation.value())
            .setRegistryVersion(registryVersion)
            .setFloorTs(baselineTs)
            .setStartsAtFloor(true);
    StreamState stream =
        groups
            .getGroup(group)
            .executeCommand(Command.newBuilder().setOpenStream(request), ProposalPriority.IMMEDIATE)
            .getStream();
    return new OffsetRange(stream.getFirstOffset(), stream.getCursor());
  }

  @Override
  public Watermark closeTimestamp(GroupId group) {
    return closer.closeTimestamp(groups.getLedGroup(group), KeyRanges.of()).watermark();
  }

  /** Returns the watermark that the group would have if this task were the only one. */
  @Override
  public Watermark closeTimestamp(GroupId group, long baselineTs) {
    return closeTimestampPastLocks(group, baselineTs, KeyRanges.of()).watermark();
  }

  @Override
  public WatermarkWithLocks closeTimestampPastLocks(
      GroupId group, long baselineTs, KeyRanges taskRanges) {
    HostedGroup replica = groups.getLedGroup(group);
    WatermarkWithLocks closed =
        sharedCloses.runOrJoin(
            new CloseKey(replica, taskRanges), () -> closeAfterRejoin(replica, taskRanges));
    Watermark watermark = closed.watermark();
    long retentionTs = Math.min(baselineTs, Timestamps.minus(watermark.closedTs(), historyWindow));
    return new WatermarkWithLocks(
        replica.getStore().raiseRetention(watermark, retentionTs).dropDependenciesUpTo(baselineTs),
        closed.locks());
  }

  /** Returns a watermark that announces every leaderless rejoin that the leader knows of. */
  private WatermarkWithLocks closeAfterRejoin(HostedGroup group, KeyRanges taskRanges) {
    while (true) {
      long recordedTerm = group.getStore().getRejoinTerm();
      long rejoinTerm = group.getReplica().getRejoinTerm();
      WatermarkWithLocks closed = closer.closeTimestamp(group, taskRanges);
      if (group.getReplica().getRejoinTerm() <= recordedTerm
          || !activeVersion.get().isAtLeast(ProtocolVersion.V4)) {
        return closed;
      }
      group.executeCommand(
          Command.newBuilder().setRecordRejoin(rejoinTerm), ProposalPriority.IMMEDIATE);
    }
  }

  @Override
  public ChangeBatch readChanges(GroupId group, OffsetRange offsets, int maxBytes) {
    return groups.getGroup(group).getStore().readChanges(offsets, maxBytes);
  }

  @Override
  public void commitCursor(GroupId group, IncarnationId incarnation, long offset) {
    var request = CommitCursor.newBuilder().setIncarnation(incarnation.value()).setOffset(offset);
    groups
        .getGroup(group)
        .executeCommand(Command.newBuilder().setCommitCursor(request), ProposalPriority.DEFERRED);
  }

  @Override
  public long estimateBacklogBytes(GroupId group, long offset) {
    return groups.getGroup(group).getStore().estimateBacklogBytes(offset);
  }

  @Override
  public OptionalLong estimateBacklogLimitBytes() {
    return OptionalLong.of(backlogLimitBytes.getAsLong());
  }

  @Override
  public void monitorUploads(Supplier<Map<String, Duration>> uploadAges) {
    hooks.monitorUploads(uploadAges);
  }

  @Override
  public boolean isOverloaded() {
    return hooks.isOverloaded();
  }

  @Override
  public SnapshotPage scanSnapshot(GroupId group, KeyRanges ranges, long snapshotTs, int maxBytes) {
    HostedGroup replica = groups.getGroup(group);
    return replica
        .getStore()
        .scanSnapshot(
            ranges, snapshotTs, closer.requestSnapshotFloors(replica, snapshotTs), maxBytes);
  }
}
