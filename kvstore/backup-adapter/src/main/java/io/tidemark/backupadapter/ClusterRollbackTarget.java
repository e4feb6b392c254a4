package io.tidemark.backupadapter;

import com.google.common.base.Stopwatch;
import com.google.common.collect.AbstractIterator;
import com.google.common.collect.Iterators;
import com.google.protobuf.ByteString;
import io.grpc.Deadline;
import io.tidemark.api.GroupId;
import io.tidemark.api.InvalidInputException;
import io.tidemark.api.Key;
import io.tidemark.api.KeyRange;
import io.tidemark.api.KeyRanges;
import io.tidemark.api.Route;
import io.tidemark.api.TidemarkException;
import io.tidemark.api.Timestamps;
import io.tidemark.api.UnavailableException;
import io.tidemark.api.feed.Dependency;
import io.tidemark.api.proto.LockInfo;
import io.tidemark.api.proto.RollbackFence;
import io.tidemark.api.proto.RollbackInfo;
import io.tidemark.api.proto.RollbackPlan;
import io.tidemark.api.proto.RollbackProgress;
import io.tidemark.api.proto.RollbackStep;
import io.tidemark.api.restore.RollbackTarget;
import io.tidemark.client.KeyValue;
import io.tidemark.client.TidemarkClient;
import io.tidemark.client.admin.RollbackAdmin;
import io.tidemark.metadata.MetadataClient;
import io.tidemark.runtime.concurrent.ConcurrentCalls;
import io.tidemark.runtime.concurrent.Deadlines;
import io.tidemark.runtime.concurrent.ReadAheadIterator;
import io.tidemark.runtime.concurrent.RetryPolicy;
import io.tidemark.runtime.config.ClusterConfig;
import io.tidemark.runtime.rpc.ChannelPool;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/** A live Tidemark cluster as the target of a rollback. */
final class ClusterRollbackTarget implements RollbackTarget {
  private static final int CONCURRENT_CALLS = 64;

  /** Far below {@code store.history_window}, after which a snapshot cannot be read. */
  private static final Duration MAX_SNAPSHOT_AGE = Duration.ofSeconds(5);

  /** As large as a scan's response, so that the next one arrives while a page is staged. */
  private static final int PAGE_BYTES = 4 << 20;

  private static final Duration POLL_INTERVAL = Duration.ofMillis(100);

  private final MetadataClient metadata;
  private final ChannelPool channels;
  private final TidemarkClient client;
  private final Duration timeout;
  private final ClusterRestoreTarget restoreTarget;

  ClusterRollbackTarget(ClusterConfig config, MetadataClient metadata) {
    this.metadata = metadata;
    channels = new ChannelPool(config);
    client = TidemarkClient.connect(config, channels);
    timeout = config.client().operationTimeout();
    restoreTarget = new ClusterRestoreTarget(client, config, metadata, channels);
  }

  @Override
  public void checkWritable() {
    restoreTarget.checkWritable();
  }

  @Override
  public long fetchTimestamp() {
    return client.fetchTimestamp();
  }

  @Override
  public Iterator<Map.Entry<Key, ByteString>> scanRanges(KeyRanges ranges) {
    return Iterators.concat(
        Iterators.transform(new ReadAheadIterator<>(scanPages(ranges)), List::iterator));
  }

  private Iterator<List<Map.Entry<Key, ByteString>>> scanPages(KeyRanges ranges) {
    return new AbstractIterator<>() {
      private final Stopwatch snapshotAge = Stopwatch.createStarted();
      private Iterator<KeyValue> pairs = client.openSnapshot().scan(ranges).iterator();
      private Key lastKey = Key.MINIMUM;

      @Override
      protected @Nullable List<Map.Entry<Key, ByteString>> computeNext() {
        if (snapshotAge.elapsed().compareTo(MAX_SNAPSHOT_AGE) > 0) {
          var unread = new KeyRange(lastKey.getSuccessor(), Key.MAXIMUM);
          pairs = client.openSnapshot().scan(ranges.intersect(unread)).iterator();
          snapshotAge.reset().start();
        }
        List<Map.Entry<Key, ByteString>> page = new ArrayList<>();
        for (int byteCount = 0; byteCount < PAGE_BYTES && pairs.hasNext(); ) {
          KeyValue pair = pairs.next();
          lastKey = pair.key();
          page.add(Map.entry(pair.key(), pair.value()));
          byteCount += pair.key().size() + pair.value().size();
        }
        return page.isEmpty() ? endOfData() : page;
      }
    };
  }

  @Override
  public SpaceCheck beginSpaceCheck(KeyRanges ranges) {
    return new RollbackSpaceCheck(
        client.getRouteCache().locateRanges(ranges, Deadlines.createDeadline(timeout)),
        metadata,
        channels);
  }

  @Override
  public Staging fenceRanges(String rollbackId, KeyRanges ranges) {
    RollbackAdmin admin = client.getRollbackAdmin(rollbackId);
    Deadline deadline = Deadlines.createDeadline(timeout);
    var backoff = RetryPolicy.ROUTING.startLoop(deadline);
    while (true) {
      List<Route> routes = client.getRouteCache().locateRanges(ranges, deadline);
      Map<GroupId, List<KeyRange>> rangesByGroup = Route.groupRanges(routes);
      List<Boolean> results =
          ConcurrentCalls.mapAll(
              rangesByGroup.entrySet(),
              CONCURRENT_CALLS,
              entry -> tryFenceGroup(admin, entry.getKey(), new KeyRanges(entry.getValue())));
      if (!results.contains(false)) {
        return new RollbackStaging(admin::runStep, admin.timeout(), routes);
      }
      backoff.awaitRetry("the ranges of the rollback keep moving or still have locks");
    }
  }

  /** Returns whether {@code group} has fenced {@code ranges}, and had no lock in them. */
  private boolean tryFenceGroup(RollbackAdmin admin, GroupId group, KeyRanges ranges) {
    var fence = RollbackFence.newBuilder().addAllRanges(ranges.toMessages());
    Optional<RollbackProgress> progress =
        admin.tryRunStep(group, RollbackStep.newBuilder().setFence(fence));
    if (progress.isEmpty() || progress.get().getLocksCount() == 0) {
      return progress.isPresent();
    }
    List<LockInfo> locks = progress.get().getLocksList();
    ConcurrentCalls.runAll(locks, CONCURRENT_CALLS, this::decideTransaction);
    client.getLockResolver().pushLocks(group, locks, client.fetchTimestamp(), timeout);
    return false;
  }

  /** Aborts the transaction of {@code lock} unless it has committed. */
  private void decideTransaction(LockInfo lock) {
    try {
      var _ = client.getLockResolver().rollBackTransaction(lock, Deadlines.createDeadline(timeout));
    } catch (TidemarkException _) {
      // The primary is unavailable, or so old that the push rolls it back. The fence is repeated.
    }
  }

  @Override
  public long countStagedWrites(String rollbackId, CommitPlan plan) {
    return client
        .getRollbackAdmin(rollbackId)
        .runStep(plan.groups(), RollbackStep.newBuilder())
        .stream()
        .mapToLong(RollbackProgress::getStagedWriteCount)
        .sum();
  }

  @Override
  public void prepareRollback(String rollbackId, CommitPlan plan) {
    var _ =
        client
            .getRollbackAdmin(rollbackId)
            .runStep(
                plan.groups().getFirst(), RollbackStep.newBuilder().setPrepare(toMessage(plan)));
  }

  private static RollbackPlan toMessage(CommitPlan plan) {
    return RollbackPlan.newBuilder()
        .addAllGroups(plan.groups().stream().map(GroupId::value).toList())
        .setLeadMillis(plan.expectedDuration().toMillis())
        .addAllStagingPositions(
            plan.dependencies().stream()
                .map(dependency -> dependency.toMessage().getPosition())
                .toList())
        .build();
  }

  @Override
  public long commitRollback(String rollbackId, CommitPlan plan) {
    RollbackAdmin admin = client.getRollbackAdmin(rollbackId);
    long commitTs = admin.commitRollback(toMessage(plan));
    var poller = RetryPolicy.forPolling(timeout, POLL_INTERVAL);
    for (long pendingCount = Long.MAX_VALUE; pendingCount > 0; ) {
      long previousCount = pendingCount;
      pendingCount =
          poller.pollUntil(
              () -> countPendingChunks(admin, plan, commitTs), count -> count < previousCount);
      if (pendingCount >= previousCount) {
        throw new UnavailableException(
            "the groups have stopped with %d chunks to apply".formatted(pendingCount));
      }
    }
    if (!RetryPolicy.forPolling(timeout.plus(plan.expectedDuration()), POLL_INTERVAL)
        .waitUntil(() -> client.fetchTimestamp() > commitTs)) {
      throw new UnavailableException(
          "the cluster's time has not reached " + Timestamps.format(commitTs));
    }
    return commitTs;
  }

  /** A group has another timestamp, or none, only if it or the first group has lost entries. */
  private static long countPendingChunks(RollbackAdmin admin, CommitPlan plan, long commitTs) {
    long chunkCount = 0;
    for (RollbackProgress progress : admin.runStep(plan.groups(), RollbackStep.newBuilder())) {
      if (progress.getCommitTs() != commitTs) {
        throw new InvalidInputException(
            "a group has commit_ts=%d; expected %d".formatted(progress.getCommitTs(), commitTs));
      }
      chunkCount += progress.getPendingChunkCount();
    }
    return chunkCount;
  }

  @Override
  public void finishRollback(String rollbackId, CommitPlan plan) {
    client
        .getRollbackAdmin(rollbackId)
        .runStep(plan.groups(), RollbackStep.newBuilder().setFinish(client.fetchTimestamp()));
  }

  /**
   * Tells every group, so that none accepts a late fence. In ascending order, the first group of
   * any plan answers before another one drops its writes. Once a group has finished, all groups of
   * the plan are prepared and refuse the step, so it only lifts late fences.
   */
  @Override
  public boolean tryAbortRollback(String rollbackId) {
    var abort = RollbackStep.newBuilder().setAbort(true);
    boolean isFinished = false;
    for (GroupId group : listGroups()) {
      Optional<RollbackProgress> progress = offerStep(rollbackId, group, abort);
      if (progress.isEmpty() && !isFinished) {
        return false;
      }
      isFinished |= progress.filter(RollbackProgress::getFinished).isPresent();
    }
    return !isFinished;
  }

  /** Runs {@code step}. Returns empty if the rollback's state in {@code group} forbids it. */
  private Optional<RollbackProgress> offerStep(
      String rollbackId, GroupId group, RollbackStep.Builder step) {
    try {
      return Optional.of(client.getRollbackAdmin(rollbackId).runStep(group, step));
    } catch (InvalidInputException _) {
      return Optional.empty();
    }
  }

  @Override
  public List<GroupId> listGroups() {
    return restoreTarget.listReplicas().keySet().stream().sorted().toList();
  }

  @Override
  public List<StoredRollbacks> listRollbacks(List<GroupId> groups) {
    return ConcurrentCalls.mapAll(
        groups,
        CONCURRENT_CALLS,
        group ->
            new StoredRollbacks(
                client.getAdmin().listRollbacks(group).stream()
                    .map(ClusterRollbackTarget::fromMessage)
                    .toList(),
                restoreTarget.listRestores(group).committedIds()));
  }

  private static StoredRollback fromMessage(RollbackInfo info) {
    RollbackPlan message = info.getPlan();
    var plan =
        new CommitPlan(
            message.getGroupsList().stream().map(GroupId::new).toList(),
            Duration.ofMillis(message.getLeadMillis()),
            message.getStagingPositionsList().stream()
                .map(position -> Dependency.of(position, /* lastTs= */ 0))
                .toList());
    return new StoredRollback(
        info.getRollbackId(),
        KeyRanges.fromMessages(info.getRangesList()),
        info.hasPlan() ? Optional.of(plan) : Optional.empty());
  }

  @Override
  public void close() {
    client.close();
    channels.close();
  }
}
