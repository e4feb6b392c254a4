package io.tidemark.storeadapter;

import static java.util.Objects.requireNonNull;

import com.google.protobuf.ByteString;
import io.tidemark.api.GroupId;
import io.tidemark.api.Key;
import io.tidemark.api.Route;
import io.tidemark.api.TidemarkException;
import io.tidemark.api.UnavailableException;
import io.tidemark.api.proto.Mutation;
import io.tidemark.api.proto.RollbackProgress;
import io.tidemark.api.proto.RollbackStep;
import io.tidemark.api.proto.RollbackWrites;
import io.tidemark.api.restore.RollbackTarget;
import io.tidemark.client.admin.RollbackAdmin;
import io.tidemark.runtime.concurrent.Deadlines;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * Sends the writes of a rollback to their groups. Each group has one batch in flight, so its
 * batches arrive in key order. Not thread-safe.
 */
final class RollbackStaging implements RollbackTarget.Staging {
  private static final int MAX_BUFFERED_BYTES = 32 << 20;
  private static final int MAX_BATCH_BYTES = 512 << 10;

  /**
   * The time that a group takes to apply one chunk, with some slack. A group that takes longer
   * holds the checkpoint back by the difference. See journal/rollback.md.
   */
  private static final Duration APPLY_TIME_PER_CHUNK = Duration.ofMillis(15);

  /** Covers a few round trips, and a leader that has to resume the commit. */
  private static final Duration MIN_COMMIT_TIME = Duration.ofSeconds(1);

  private final class GroupQueue {
    private final GroupId group;
    private RollbackWrites.Builder batch = RollbackWrites.newBuilder();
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
      if (batchBytes >= Math.min(MAX_BATCH_BYTES, MAX_BUFFERED_BYTES / queuesByGroup.size())) {
        sendBatch();
      }
    }

    void sendBatch() {
      var _ = awaitProgress();
      var step = RollbackStep.newBuilder().setStage(batch);
      lastCall =
          CompletableFuture.supplyAsync(
              () -> admin.runStep(group, step), Thread::startVirtualThread);
      batch = RollbackWrites.newBuilder();
      batchBytes = 0;
    }

    RollbackProgress awaitProgress() {
      return Deadlines.awaitResult(
              lastCall, Deadlines.createDeadline(admin.timeout().multipliedBy(2)))
          .orElseThrow(() -> new UnavailableException("group " + group + " does not answer"));
    }
  }

  private final RollbackAdmin admin;
  private final List<Route> routes;
  private final Map<GroupId, GroupQueue> queuesByGroup = new TreeMap<>();
  private int routeIndex;

  /** {@code routes} are fenced, and in key order. */
  RollbackStaging(RollbackAdmin admin, List<Route> routes) {
    this.admin = admin;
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
    long maxChunkCount = 0;
    for (GroupQueue queue : queuesByGroup.values()) {
      RollbackProgress progress = queue.awaitProgress();
      if (progress.getStagedWriteCount() != queue.writeCount) {
        throw new TidemarkException(
            "group %s has staged %d writes; expected %d"
                .formatted(queue.group, progress.getStagedWriteCount(), queue.writeCount));
      }
      maxChunkCount = Math.max(maxChunkCount, progress.getPendingChunkCount());
    }
    return new RollbackTarget.CommitPlan(
        List.copyOf(queuesByGroup.keySet()),
        MIN_COMMIT_TIME.plus(APPLY_TIME_PER_CHUNK.multipliedBy(maxChunkCount)));
  }
}
