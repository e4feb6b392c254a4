package io.tidemark.restore.rollback;

import com.google.common.collect.HashMultiset;
import com.google.common.collect.Multiset;
import com.google.common.collect.Sets;
import io.tidemark.api.KeyRanges;
import io.tidemark.api.ProtocolVersion;
import io.tidemark.api.TidemarkException;
import io.tidemark.api.restore.RollbackTarget;
import io.tidemark.metadata.MetadataClient;
import io.tidemark.restore.operation.OperationMachine.Intent;
import io.tidemark.restore.operation.OperationMachine.Outcome;
import io.tidemark.restore.operation.OperationRunner;
import io.tidemark.runtime.concurrent.PeriodicTask;
import java.time.Duration;
import java.util.Set;
import java.util.concurrent.Executor;
import java.util.function.Supplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Ends the rollbacks that have a fence on this node and that no process runs. It finishes one that
 * is prepared, and aborts any other. The record stays, so that the next command reports the result.
 *
 * <p>A node without a fence reads no metadata. One that ends a rollback counts as running it, so
 * the other nodes wait.
 */
public final class RollbackReleaser implements PeriodicTask.Action {
  private static final Logger logger = LoggerFactory.getLogger(RollbackReleaser.class);

  public static final Duration POLL_INTERVAL = Duration.ofSeconds(2);

  /** Leaves a script the time to repeat its command, and a command the time to reconnect. */
  public static final int GRACE_POLL_COUNT = 10;

  private final MetadataClient metadata;
  private final Supplier<Set<String>> fencedIds;
  private final Supplier<RollbackTarget> targetFactory;
  private final Executor executor;
  private final Multiset<String> idlePolls = HashMultiset.create();

  /**
   * Creates an action to run at each {@link #POLL_INTERVAL}.
   *
   * @param fencedIds lists the rollbacks of the groups that this node leads
   * @param executor runs each release, which may wait for a group that another does not need
   */
  public RollbackReleaser(
      MetadataClient metadata,
      Supplier<Set<String>> fencedIds,
      Supplier<RollbackTarget> targetFactory,
      Executor executor) {
    this.executor = executor;
    this.metadata = metadata;
    this.fencedIds = fencedIds;
    this.targetFactory = targetFactory;
  }

  @Override
  public void run() {
    Set<String> idleIds = fencedIds.get();
    // Before version 4, a live command may be of release 0.6.0, which does not register itself.
    if (idleIds.isEmpty()
        || !metadata.getClusterVersion().getActiveVersion().isAtLeast(ProtocolVersion.V4)) {
      idlePolls.clear();
      return;
    }
    idleIds = Sets.difference(idleIds, OperationRunner.openRunningIds(metadata).readNames());
    idlePolls.retainAll(idleIds);
    idlePolls.addAll(idleIds);
    for (String id : idleIds) {
      if (idlePolls.setCount(id, GRACE_POLL_COUNT, 0)) {
        executor.execute(() -> releaseRollback(id));
      }
    }
  }

  private void releaseRollback(String id) {
    try (RollbackTarget target = targetFactory.get()) {
      var context =
          new RollbackOperation.Context(
              metadata,
              target,
              (_, _) -> {},
              (_, _) -> {
                throw new IllegalStateException("a node stages no rollback");
              });
      Outcome outcome =
          new OperationRunner(metadata)
              .runSteps(new RollbackOperation(context, id, KeyRanges.of()), Intent.RELEASE);
      if (outcome == Outcome.REFUSED) {
        logger.error(
            "A group may have lost a part of rollback {}, so its ranges stay read-only until its command is run again",
            id);
      } else {
        logger.warn("No command runs rollback {}, so this node has ended it: {}", id, outcome);
      }
    } catch (TidemarkException e) {
      logger.warn("Cannot end rollback {}, which no command runs: {}", id, e.getMessage());
    }
  }
}
