package io.tidemark.backupadapter.standby;

import com.google.common.collect.Maps;
import com.google.protobuf.ByteString;
import io.tidemark.api.Change;
import io.tidemark.api.GroupId;
import io.tidemark.api.Key;
import io.tidemark.api.KeyRanges;
import io.tidemark.api.Timestamps;
import io.tidemark.api.feed.Lineage;
import io.tidemark.api.proto.ChangeMessage;
import io.tidemark.api.proto.LockInfo;
import io.tidemark.api.proto.LogPosition;
import io.tidemark.api.proto.RangeRole;
import io.tidemark.api.proto.RangeRole.Phase;
import io.tidemark.api.proto.RoleProgress;
import io.tidemark.api.proto.RoleStep;
import io.tidemark.api.proto.StandbyWrite;
import io.tidemark.api.restore.StandbyStore;
import io.tidemark.client.TidemarkClient;
import io.tidemark.metadata.MetadataClient;
import io.tidemark.runtime.concurrent.ConcurrentCalls;
import io.tidemark.runtime.concurrent.RetryPolicy;
import io.tidemark.runtime.config.ClusterConfig;
import io.tidemark.runtime.rpc.ChannelPool;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.stream.Collectors;

/** A Tidemark cluster as a standby, or as a source that one succeeds. */
public final class ClusterStandbyStore implements StandbyStore {
  /** One entry delays the group's reads for as long as it takes to apply. */
  private static final int MAX_ENTRY_BYTES = 512 << 10;

  private static final int CONCURRENT_ROLLBACKS = 64;

  /** How long a fence lets the transactions that hold locks finish by themselves. */
  private static final Duration LOCK_GRACE_PERIOD = Duration.ofMillis(500);

  private static final Duration LOCK_POLL_INTERVAL = Duration.ofMillis(20);

  private final TidemarkClient client;
  private final RoleCaller caller;
  private final RangeRewinder rewinder;
  private final Duration historyWindow;

  public ClusterStandbyStore(ClusterConfig config, MetadataClient metadata, ChannelPool channels) {
    client = TidemarkClient.connect(config, channels);
    caller = new RoleCaller(client, config, metadata, channels);
    rewinder = new RangeRewinder(client, caller);
    historyWindow = config.store().historyWindow();
  }

  @Override
  public long fetchTimestamp() {
    return client.fetchTimestamp();
  }

  @Override
  public void beginStandby(Standby standby, byte[] settings) {
    RangeRole.Builder role =
        createRole(standby, Phase.STANDBY).setSettings(ByteString.copyFrom(settings));
    caller.broadcastRole(role.build());
    // No snapshot that is opened from now on can read the earlier history.
    caller.broadcastRole(role.setBeginTs(fetchTimestamp()).build());
  }

  @Override
  public Optional<byte[]> findStandbySettings() {
    return caller
        .tryRunSteps(
            caller.getDecidingGroup(), KeyRanges.of(), List.of(RoleStep.getDefaultInstance()))
        .map(progress -> progress.getStandbySettings().toByteArray())
        .filter(settings -> settings.length > 0);
  }

  @Override
  public WrittenTimes readWrittenTimes(Standby standby) {
    List<RoleProgress> results = inspectRanges(standby.ranges());
    return new WrittenTimes(
        results.stream().mapToLong(RoleProgress::getMinWrittenTs).min().orElseThrow(),
        results.stream().mapToLong(RoleProgress::getMaxWrittenTs).max().orElseThrow());
  }

  private List<RoleProgress> inspectRanges(KeyRanges ranges) {
    return caller.runInspection(ranges, RoleStep.newBuilder().setInspect(true).build());
  }

  @Override
  public void writeChanges(Standby standby, Batch batch) {
    RangeRole role = createUpdate(standby, batch.afterTs()).build();

    caller.runSteps(
        batch.ranges(),
        batch.changes(),
        changes -> {
          List<RoleStep> steps = new ArrayList<>();
          var write =
              StandbyWrite.newBuilder().setAfterTs(batch.afterTs()).setUntilTs(batch.afterTs());
          int byteCount = 0;
          for (Change change : changes) {
            if (byteCount >= MAX_ENTRY_BYTES) {
              steps.add(RoleStep.newBuilder().setRole(role).setWrite(write).build());
              write.clearChanges();
              byteCount = 0;
            }
            ChangeMessage message = change.toMessage();
            write.addChanges(message);
            byteCount += message.getSerializedSize();
          }
          write.setUntilTs(batch.untilTs());
          steps.add(RoleStep.newBuilder().setRole(role).setWrite(write).build());
          return steps;
        });
  }

  @Override
  public void publishAppliedTs(Standby standby, long appliedTs) {
    caller.mergeRole(
        caller.getDecidingGroup(),
        createUpdate(standby, appliedTs).setAppliedTs(appliedTs).build());
  }

  /** It names the whole role, because a group that has lost its entries has none. */
  private RangeRole.Builder createUpdate(Standby standby, long appliedTs) {
    return createRole(standby, Phase.STANDBY).setGcTs(Timestamps.minus(appliedTs, historyWindow));
  }

  @Override
  public List<GroupState> readGroupStates(Standby standby) {
    return caller.broadcastRole(RangeRole.newBuilder().setId(standby.id()).build()).stream()
        .map(
            role ->
                switch (role.getPhase()) {
                  case STANDBY, STOPPING -> GroupState.READ_ONLY;
                  case PROMOTED -> GroupState.PROMOTED;
                  default -> GroupState.ABSENT;
                })
        .toList();
  }

  @Override
  public void proposePromotion(Standby standby, long promotedTs) {
    caller.mergeRole(caller.getDecidingGroup(), createPromotedRole(standby, promotedTs));
  }

  @Override
  public void finishPromotion(Standby standby, long promotedTs) {
    caller.broadcastRole(createPromotedRole(standby, promotedTs));
  }

  private RangeRole createPromotedRole(Standby standby, long promotedTs) {
    return createUpdate(standby, promotedTs)
        .setPhase(Phase.PROMOTED)
        .setEndTs(fetchTimestamp())
        .build();
  }

  @Override
  public void proposeStop(Standby standby) {
    caller.mergeRole(caller.getDecidingGroup(), createRole(standby, Phase.STOPPING).build());
  }

  @Override
  public void finishStop(Standby standby, Runnable endSeed) {
    RangeRole stopping = createRole(standby, Phase.STOPPING).build();
    if (caller.mergeRole(caller.getDecidingGroup(), stopping).getPhase() == Phase.PROMOTED) {
      return;
    }
    caller.broadcastRole(stopping);
    endSeed.run();
    caller.runStep(
        standby.ranges(), RoleStep.newBuilder().setRole(stopping).setErase(true).build());
    caller.broadcastRole(createRole(standby, Phase.STOPPED).setEndTs(fetchTimestamp()).build());
  }

  private RangeRole.Builder createRole(Standby standby, Phase phase) {
    return RangeRole.newBuilder()
        .setId(standby.id())
        .setPhase(phase)
        .addAllRanges(standby.ranges().toMessages())
        .setSeedTs(standby.seedTs())
        .setIsRewind(standby.isRewind())
        .setDecidingGroup(caller.getDecidingGroup().value());
  }

  @Override
  public OptionalLong drainWrites(Fence fence) {
    if (caller.broadcastRole(createRole(fence, Phase.FENCED)).stream()
        .anyMatch(role -> role.getPhase() == Phase.UNFENCED)) {
      return OptionalLong.empty();
    }
    Supplier<List<LockInfo>> lockReader =
        () ->
            inspectRanges(fence.ranges()).stream()
                .flatMap(progress -> progress.getLocksList().stream())
                .toList();
    List<LockInfo> locks =
        RetryPolicy.forPolling(LOCK_GRACE_PERIOD, LOCK_POLL_INTERVAL)
            .pollUntil(lockReader, List::isEmpty);
    for (; !locks.isEmpty(); locks = lockReader.get()) {
      ConcurrentCalls.runAll(locks, CONCURRENT_ROLLBACKS, this::endTransaction);
      client.openSnapshot().resolveLocks(fence.ranges());
    }
    return OptionalLong.of(fetchTimestamp());
  }

  private void endTransaction(LockInfo lock) {
    var _ = client.getLockResolver().rollBackTransaction(lock, caller.createDeadline());
  }

  @Override
  public boolean tryFinalizeFence(Fence fence) {
    return tryEndFence(fence, Phase.SUPERSEDED);
  }

  @Override
  public void setFinalFence(Fence fence) {
    caller.broadcastRoleIndependently(createRole(fence, Phase.SUPERSEDED));
  }

  @Override
  public Set<Fence> listOpenFences() {
    return caller.broadcastStep(RoleStep.getDefaultInstance()).stream()
        .flatMap(progress -> progress.getOpenFencesList().stream())
        .map(
            role ->
                new Fence(
                    role.getId(), KeyRanges.fromMessages(role.getRangesList()), role.getReason()))
        .collect(Collectors.toSet());
  }

  @Override
  public boolean tryRemoveFence(Fence fence) {
    return tryEndFence(fence, Phase.UNFENCED);
  }

  /** Gives every group the end that the deciding group has kept. */
  private boolean tryEndFence(Fence fence, Phase proposed) {
    Phase decided =
        caller.mergeRole(caller.getDecidingGroup(), createRole(fence, proposed)).getPhase();
    if (decided != Phase.REWOUND) {
      caller.broadcastRole(createRole(fence, decided));
    }
    return decided == proposed;
  }

  private static RangeRole createRole(Fence fence, Phase phase) {
    return RangeRole.newBuilder()
        .setId(fence.id())
        .setPhase(phase)
        .addAllRanges(fence.ranges().toMessages())
        .setReason(fence.reason())
        .build();
  }

  @Override
  public boolean containsLineages(Map<GroupId, Lineage> lineages) {
    Map<GroupId, RoleStep> steps =
        Maps.transformValues(lineages, ClusterStandbyStore::createEntryInspection);
    return Set.copyOf(caller.listGroups()).containsAll(steps.keySet())
        && caller.runGroupSteps(steps).stream().allMatch(RoleProgress::getHasEntry);
  }

  private static RoleStep createEntryInspection(Lineage lineage) {
    var lastEntry =
        LogPosition.newBuilder()
            .setIndex(lineage.index())
            .setEpochId(lineage.epochs().getLast().id());
    return RoleStep.newBuilder().setInspectEntry(lastEntry).build();
  }

  @Override
  public RewindKind planRewind(KeyRanges ranges, long timestamp) {
    return rewinder.planRewind(ranges, timestamp);
  }

  @Override
  public void listLaterWrites(KeyRanges ranges, long afterTs, Consumer<List<Change>> consumer) {
    rewinder.listLaterWrites(ranges, afterTs, consumer);
  }

  @Override
  public Iterator<Map.Entry<Key, ByteString>> scanFencedRanges(KeyRanges ranges) {
    return rewinder.scanFencedRanges(ranges);
  }

  @Override
  public void rewindRanges(Standby standby, RewindKind kind) {
    rewinder.rewindRanges(createRole(standby, Phase.STANDBY).build(), kind);
  }

  @Override
  public void close() {
    client.close();
  }
}
