package io.tidemark.restore.rollback;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.Streams;
import io.tidemark.api.GroupId;
import io.tidemark.api.InvalidInputException;
import io.tidemark.api.KeyRanges;
import io.tidemark.api.StateChecksum;
import io.tidemark.api.TidemarkException;
import io.tidemark.api.restore.RollbackTarget;
import io.tidemark.api.restore.RollbackTarget.CommitPlan;
import io.tidemark.api.restore.RollbackTarget.StoredRollbacks;
import io.tidemark.metadata.MetadataClient;
import io.tidemark.registry.task.WriteLosses;
import io.tidemark.restore.operation.Operation;
import io.tidemark.restore.operation.OperationMachine.GroupState;
import io.tidemark.restore.operation.OperationMachine.Outcome;
import io.tidemark.restore.operation.OperationMachine.Phase;
import io.tidemark.restore.operation.OperationMachine.Progress;
import io.tidemark.restore.operation.OperationRequest;
import io.tidemark.restore.read.RecoveryPoint;
import io.tidemark.restore.rollback.RollbackDriver.Event;
import java.time.Duration;
import java.util.Collections;
import java.util.List;
import java.util.Optional;
import java.util.function.BiFunction;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** One rollback. The groups of its plan take part, and the first decides by its prepare. */
public final class RollbackOperation implements Operation {
  private static final Logger logger = LoggerFactory.getLogger(RollbackOperation.class);

  /** What the rollbacks of one process share. */
  record Context(
      MetadataClient metadata,
      RollbackTarget target,
      RollbackDriver.Listener listener,
      BiFunction<PendingRollback, RecoveryPoint, PendingRollback.Staged> stager) {}

  private final Context context;
  private final RollbackTarget target;
  private final RollbackRegistry registry;
  private final String id;
  private final KeyRanges ranges;

  /** The most advanced record that this process has had, or null for a rollback that has none. */
  private @Nullable PendingRollback rollback;

  /** From the record or from a prepared group. */
  private @Nullable CommitPlan plan;

  private Phase phase = Phase.UNRECORDED;
  private boolean hasSeenFence;
  private boolean acceptsLaterWrites;
  private boolean isCommitAnnounced;
  private String abortReason = "another command or a node has aborted it";

  RollbackOperation(Context context, PendingRollback rollback) {
    this(context, rollback.id(), rollback.ranges());
    this.rollback = rollback;
  }

  /** Refers to a rollback that has a fence in {@code ranges}, and may have no record. */
  RollbackOperation(Context context, String id, KeyRanges ranges) {
    this.context = context;
    this.target = context.target();
    this.registry = new RollbackRegistry(context.metadata());
    this.id = id;
    this.ranges = ranges;
  }

  @Override
  public String getId() {
    return id;
  }

  @Override
  public KeyRanges getRanges() {
    return ranges;
  }

  @Override
  public OperationRequest getRequest() {
    return requireNonNull(rollback).toRequest();
  }

  /** Returns the final record of a committed rollback. */
  PendingRollback getResult() {
    if (rollback == null || !rollback.isApplied()) {
      throw createFailure(Outcome.COMMITTED);
    }
    return rollback;
  }

  /** Returns whether another process has committed it and lifted all fences. */
  boolean hasFinished() {
    return readProgress().phase() == Phase.APPLIED
        && Collections.disjoint(readGroups(), List.of(GroupState.FENCED, GroupState.PREPARED));
  }

  /** Permits the removal of the record although clients have written since the commit. */
  void acceptLaterWrites() {
    acceptsLaterWrites = true;
  }

  @Override
  public Progress readProgress() {
    Optional<PendingRollback> stored = registry.findRollback(id);
    stored.filter(it -> rollback == null || !rollback.isAfter(it)).ifPresent(it -> rollback = it);
    if (rollback != null && rollback.isDecided()) {
      plan = rollback.requireStaged().plan();
    }
    phase = stored.map(PendingRollback::getOperationPhase).orElse(Phase.UNRECORDED);
    boolean mayHaveLostWrites = WriteLosses.of(context.metadata()).mayAffect(id);
    if (phase == Phase.STAGED && mayHaveLostWrites) {
      abortReason = "a forced node removal may have lost staged writes";
    }
    return new Progress(
        phase, mayHaveLostWrites, phase != Phase.STAGED || canUndo(stored.orElseThrow()));
  }

  private boolean canUndo(PendingRollback staged) {
    long undoTs = staged.requireStaged().undoTs();
    KeyRanges unprotected =
        LiveHistory.read(context.metadata()).findUnprotectedRanges(ranges, undoTs);
    if (staged.scope().addsPrefix() || unprotected.isEmpty()) {
      return true;
    }
    abortReason =
        "no task backs up ranges %s at undo_ts=%d, so it could not be undone"
            .formatted(unprotected, undoTs);
    return false;
  }

  @Override
  public void stageWrites(RecoveryPoint point) {
    PendingRollback.Staged staged = context.stager().apply(requireNonNull(rollback), point);
    if (registry
        .updateRollback(id, stored -> stored.beginCommit(staged))
        .filter(PendingRollback::isDecided)
        .isEmpty()) {
      throw createFailure(Outcome.UNKNOWN);
    }
  }

  @Override
  public boolean shouldAbortAfter(RuntimeException failure) {
    return true;
  }

  @Override
  public List<GroupState> readGroups() {
    if (plan == null) {
      List<StoredRollbacks> groups = target.listRollbacks(target.listGroups());
      plan =
          groups.stream()
              .flatMap(group -> group.findRollback(id).stream())
              .flatMap(stored -> stored.plan().stream())
              .findFirst()
              .orElse(null);
      if (plan == null) {
        return getStates(groups).stream().filter(state -> state != GroupState.ABSENT).toList();
      }
    }
    // Read after the plan, which proves that each of its groups has had the fence.
    return getStates(target.listRollbacks(plan.groups()));
  }

  private List<GroupState> getStates(List<StoredRollbacks> groups) {
    hasSeenFence |= groups.stream().anyMatch(group -> group.findRollback(id).isPresent());
    return groups.stream().map(this::getState).toList();
  }

  private GroupState getState(StoredRollbacks group) {
    return group
        .findRollback(id)
        .map(stored -> stored.plan().isPresent() ? GroupState.PREPARED : GroupState.FENCED)
        .orElse(group.committedIds().contains(id) ? GroupState.COMMITTED : GroupState.ABSENT);
  }

  @Override
  public void recordAbort() {
    var _ =
        registry.updateRollback(
            id, stored -> stored.getOperationPhase() == phase ? stored.beginAbort() : stored);
  }

  @Override
  public void proposeCommit() {
    var _ =
        tryRunSteps(
            () -> {
              checkWriteCount();
              target.prepareRollback(id, requireNonNull(plan));
            });
  }

  /** The target calls the groups in ascending order, so the deciding one answers first. */
  @Override
  public void proposeAbort() {
    abortGroups();
  }

  @Override
  public void abortGroups() {
    var _ = target.tryAbortRollback(id);
  }

  @Override
  public boolean tryApplyWrites() {
    announceCommit();
    return tryRunSteps(
        () -> {
          long commitTs = target.commitRollback(id, requireNonNull(plan));
          if (rollback != null && rollback.isDecided()) {
            checkWriteCount();
            rollback = rollback.beginFinish(commitTs);
            var _ = registry.updateRollback(id, stored -> stored.beginFinish(commitTs));
          } else {
            logger.warn("To undo rollback {}, roll back to {}", id, commitTs - 1);
          }
        });
  }

  @Override
  public boolean tryFinishGroups() {
    announceCommit();
    // Without a plan, no group is prepared any more.
    return plan == null || tryRunSteps(() -> target.finishRollback(id, requireNonNull(plan)));
  }

  /** A prepared group refuses an abort, so it commits what it has at a timestamp of its own. */
  @Override
  public void endEachGroup() {
    for (GroupId group : requireNonNull(plan).groups()) {
      var ownPlan = new CommitPlan(List.of(group), Duration.ZERO);
      if (getStates(target.listRollbacks(ownPlan.groups())).contains(GroupState.PREPARED)) {
        var _ = target.commitRollback(id, ownPlan);
        target.finishRollback(id, ownPlan);
      }
    }
    abortGroups();
  }

  @Override
  public void removeRecord(Outcome outcome) {
    if (rollback != null) {
      if (outcome == Outcome.ABORTED) {
        context.listener().onEvent(Event.ABORTED, rollback);
      } else if (outcome == Outcome.PARTIAL || outcome == Outcome.UNVERIFIED) {
        context.listener().onEvent(Event.DAMAGED, rollback);
      } else if (rollback.isApplied()) {
        context.listener().onEvent(Event.FINISHED, rollback);
        // The command may repeat one that died, or ask for a second rollback. Both have the same
        // result only while no client has written. Otherwise the record stays, and refuses each
        // further repetition too.
        if (!hasSeenFence
            && !acceptsLaterWrites
            && !computeChecksum().equals(rollback.requireStaged().summary().checksum())) {
          throw rollback.createConflict();
        }
      }
    }
    registry.removeRollback(id);
  }

  @Override
  public TidemarkException createFailure(Outcome outcome) {
    return new TidemarkException(
        switch (outcome) {
          case COMMITTED, COMMITTED_DURING_ABORT ->
              "another command has finished rollback %s, and its ranges are writable; 'tidemark backup audit' shows its undo_ts"
                  .formatted(id);
          case UNVERIFIED ->
              "rollback %s has ended, but a group may have lost a part of its writes; run it again"
                  .formatted(id);
          case PARTIAL ->
              "a group has lost a part of rollback %s, so each group has ended it alone; ranges %s are writable, may have only a part of its writes, and their tasks have failed; start a new task, and run the command again"
                  .formatted(id, ranges);
          case ABORTED ->
              "rollback %s was aborted, with nothing written: %s; run the command again"
                  .formatted(id, abortReason);
          case REFUSED ->
              "the writes are already committing; replace --abort by %s to finish, which needs no backup storage"
                  .formatted(requireNonNull(rollback).formatResumeOptions());
          case UNKNOWN ->
              "another command has finished or aborted rollback %s, or a node has aborted it; 'tidemark backup audit' shows any commit"
                  .formatted(id);
        });
  }

  private StateChecksum computeChecksum() {
    return Streams.stream(target.scanRanges(ranges))
        .map(pair -> StateChecksum.of(pair.getKey().getBytes(), pair.getValue().toByteArray()))
        .reduce(StateChecksum.EMPTY, StateChecksum::plus);
  }

  private void announceCommit() {
    if (!isCommitAnnounced && rollback != null && rollback.isDecided()) {
      context.listener().onEvent(Event.COMMITTING, rollback);
      isCommitAnnounced = true;
    }
  }

  /** A group that has lost its last staging steps accepts the prepare and the commit. */
  private void checkWriteCount() {
    PendingRollback.Staged staged = requireNonNull(rollback).requireStaged();
    long expectedCount = staged.summary().putCount() + staged.summary().deleteCount();
    long actualCount = target.countStagedWrites(id, staged.plan());
    if (actualCount != expectedCount) {
      abortReason = "the groups have %d of its %d writes".formatted(actualCount, expectedCount);
      throw new InvalidInputException(abortReason);
    }
  }

  /** Returns false if the state of the rollback in a group forbids one of {@code steps}. */
  private boolean tryRunSteps(Runnable steps) {
    try {
      steps.run();
      return true;
    } catch (InvalidInputException e) {
      logger.warn("A group has refused a step of rollback {}: {}", id, e.getMessage());
      return false;
    }
  }
}
