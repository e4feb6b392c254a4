package io.tidemark.backupadapter;

import static java.util.Objects.requireNonNull;

import com.google.common.math.Quantiles;
import com.google.protobuf.ByteString;
import io.tidemark.api.GroupId;
import io.tidemark.api.Key;
import io.tidemark.api.Route;
import io.tidemark.api.TidemarkException;
import io.tidemark.api.UnavailableException;
import io.tidemark.api.feed.Dependency;
import io.tidemark.api.proto.Mutation;
import io.tidemark.api.proto.RollbackProgress;
import io.tidemark.api.proto.RollbackStep;
import io.tidemark.api.proto.RollbackWrites;
import io.tidemark.api.restore.RollbackTarget;
import io.tidemark.runtime.concurrent.Deadlines;
import io.tidemark.runtime.concurrent.Futures;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.Semaphore;
import java.util.function.BiFunction;
import org.jspecify.annotations.Nullable;

/**
 * Sends the writes of a rollback to their groups. Each group has one batch in flight, so its
 * batches arrive in key order. Not thread-safe.
 */
final class RollbackStaging implements RollbackTarget.Staging {
  private static final int MAX_BUFFERED_BYTES = 32 << 20;
  private static final int MAX_BATCH_BYTES = 512 << 10;

  /** Up to two regions, so that the groups of consecutive regions stage at the same time. */
  private static final int MAX_QUEUED_BYTES =
      Math.clamp(Runtime.getRuntime().maxMemory() / 16, 4 << 20, 192 << 20);

  private static final int MUTATION_OVERHEAD_BYTES = 100;

  /** Two full chunks of the store. */
  private static final int MAX_BATCH_WRITES = 2048;

  /**
   * The time to apply a chunk, over the time to stage a batch. Both follow the group's disks,
   * network and load. A group that takes longer holds the checkpoint back by the difference. See
   * journal/rollback.md.
   */
  private static final double APPLY_TIME_RATIO = 1.75;

  /** Covers a few round trips, and a leader that has to resume the commit. */
  private static final Duration MIN_COMMIT_TIME = Duration.ofSeconds(1);

  private final class GroupQueue {
    private final GroupId group;
    private RollbackWrites.Builder batch = RollbackWrites.newBuilder();
    private final Queue<Long> batchNanos = new ConcurrentLinkedQueue<>();
    private int batchBytes;
    private long writeCount;
    private CompletableFuture<RollbackProgress> lastCall =
        CompletableFuture.completedFuture(RollbackProgress.getDefaultInstance());

    GroupQueue(GroupId group) {
      this.group = group;
    }

    void addMutation(Mutation mutation) {
      batch.addMutations(mutation);
      batchBytes += mutation.getSerializedSize();
      writeCount++;
      if (batch.getMutationsCount() == MAX_BATCH_WRITES
          || batchBytes >= Math.min(MAX_BATCH_BYTES, MAX_BUFFERED_BYTES / queuesByGroup.size())) {
        sendBatch();
      }
    }

    void sendBatch() {
      int byteCount = batchBytes + MUTATION_OVERHEAD_BYTES * batch.getMutationsCount();
      if (!Deadlines.tryAcquire(
          queueSpace, byteCount, Deadlines.createDeadline(timeout.multipliedBy(2)))) {
        throw new UnavailableException("the groups accept no more writes of the rollback");
      }
      if (lastCall.isCompletedExceptionally()) {
        var _ = awaitProgress();
      }
      var step = RollbackStep.newBuilder().setStage(batch);
      // After a failure the group's later batches are skipped, because they would leave a gap.
      lastCall =
          lastCall
              .thenApplyAsync(_ -> stageBatch(step), Thread::startVirtualThread)
              .whenComplete((_, _) -> queueSpace.release(byteCount));
      batch = RollbackWrites.newBuilder();
      batchBytes = 0;
    }

    private RollbackProgress stageBatch(RollbackStep.Builder step) {
      long startNanos = System.nanoTime();
      RollbackProgress progress = stepRunner.apply(group, step);
      // Applying a chunk waits neither for a lagging follower nor for disk space.
      batchNanos.add(Math.max(0, System.nanoTime() - startNanos - progress.getAdmissionNanos()));
      return progress;
    }

    /** Every call of the queue has a timeout. */
    RollbackProgress awaitProgress() {
      return Futures.awaitResult(lastCall);
    }
  }

  private final BiFunction<GroupId, RollbackStep.Builder, RollbackProgress> stepRunner;
  private final Duration timeout;
  private final List<Route> routes;
  private final Map<GroupId, GroupQueue> queuesByGroup = new TreeMap<>();
  private final Semaphore queueSpace = new Semaphore(MAX_QUEUED_BYTES);
  private int routeIndex;

  /** {@code routes} are fenced, and in key order. */
  RollbackStaging(
      BiFunction<GroupId, RollbackStep.Builder, RollbackProgress> stepRunner,
      Duration timeout,
      List<Route> routes) {
    this.stepRunner = stepRunner;
    this.timeout = timeout;
    this.routes = routes;
    routes.forEach(route -> queuesByGroup.computeIfAbsent(route.group(), GroupQueue::new));
  }

  @Override
  public void addWrite(Key key, @Nullable ByteString value) {
    while (!routes.get(routeIndex).range().contains(key)) {
      routeIndex++;
    }
    var mutation = Mutation.newBuilder().setKey(key.toByteString());
    if (value != null) {
      mutation.setValue(value);
    }
    requireNonNull(queuesByGroup.get(routes.get(routeIndex).group())).addMutation(mutation.build());
  }

  @Override
  public RollbackTarget.CommitPlan finishStaging() {
    queuesByGroup.values().forEach(GroupQueue::sendBatch);
    double applyNanos = 0;
    List<Dependency> dependencies = new ArrayList<>();
    for (GroupQueue queue : queuesByGroup.values()) {
      RollbackProgress progress = queue.awaitProgress();
      if (progress.getStagedWriteCount() != queue.writeCount) {
        throw new TidemarkException(
            "group %s has staged %d writes; expected %d"
                .formatted(queue.group, progress.getStagedWriteCount(), queue.writeCount));
      }
      if (progress.hasPosition()) {
        dependencies.add(Dependency.of(progress.getPosition(), /* lastTs= */ 0));
      }
      // The median leaves out the batches that waited for an election.
      double chunkNanos = APPLY_TIME_RATIO * Quantiles.median().compute(queue.batchNanos);
      applyNanos = Math.max(applyNanos, chunkNanos * progress.getPendingChunkCount());
    }
    return new RollbackTarget.CommitPlan(
        List.copyOf(queuesByGroup.keySet()),
        MIN_COMMIT_TIME.plusMillis((long) (applyNanos / 1e6)),
        dependencies);
  }
}
