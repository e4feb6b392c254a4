package io.tidemark.restore.driver;

import static java.util.Objects.requireNonNull;

import io.tidemark.api.DamagedBackupException;
import io.tidemark.api.GroupId;
import io.tidemark.api.KeyRanges;
import io.tidemark.api.TidemarkException;
import io.tidemark.api.restore.RestoreTarget;
import io.tidemark.registry.task.RestoreReservation;
import io.tidemark.registry.task.WriteLosses;
import io.tidemark.restore.driver.RestoreListener.Stage;
import io.tidemark.restore.operation.Operation;
import io.tidemark.restore.operation.OperationMachine.GroupState;
import io.tidemark.restore.operation.OperationMachine.Outcome;
import io.tidemark.restore.operation.OperationMachine.Phase;
import io.tidemark.restore.operation.OperationMachine.Progress;
import io.tidemark.restore.operation.OperationRequest;
import io.tidemark.restore.read.RecoveryPoint;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.BiConsumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** One restore. Every group of the target takes part, and keeps the first end that reaches it. */
final class RestoreOperation implements Operation {
  private static final Logger logger = LoggerFactory.getLogger(RestoreOperation.class);

  /**
   * What the restores of one command share.
   *
   * @param loader loads the remaining ranges, and records the phase {@code COMMITTING}
   */
  record Context(
      TargetCluster cluster,
      RestoreRegistry registry,
      RestoreListener listener,
      BiConsumer<UnfinishedRestore, RecoveryPoint> loader) {}

  private final Context context;
  private final TargetCluster cluster;
  private final RestoreRegistry registry;
  private final String id;
  private final KeyRanges ranges;
  private final boolean isResumed;

  /** The latest record that this command has read, or null for a restore that has none. */
  private @Nullable UnfinishedRestore restore;

  RestoreOperation(Context context, UnfinishedRestore restore, boolean isResumed) {
    this(context, restore.reservation().id(), restore.reservation().ranges(), isResumed);
    this.restore = restore;
  }

  /** Refers to a restore that only the groups know. */
  RestoreOperation(Context context, String id, KeyRanges ranges, boolean isResumed) {
    this.context = context;
    this.cluster = context.cluster();
    this.registry = context.registry();
    this.id = id;
    this.ranges = ranges;
    this.isResumed = isResumed;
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
    return requireNonNull(restore).toRequest();
  }

  /** Returns the result of a committed restore. */
  RestoreResult getResult() {
    UnfinishedRestore loaded = requireNonNull(restore);
    if (!loaded.isCommitting()) {
      throw createFailure(Outcome.COMMITTED_DURING_ABORT);
    }
    return new RestoreResult(
        loaded.reservation().source(),
        loaded.reservation().restoredTs(),
        loaded.state().loadedChecksum(),
        loaded.state().totals(),
        loaded.findContinuation().map(Continuation::child));
  }

  @Override
  public Progress readProgress() {
    Optional<UnfinishedRestore> stored = registry.findRestore(id);
    if (restore == null || !restore.isCommitting()) {
      restore = stored.orElse(restore);
    }
    return new Progress(
        stored.map(it -> it.state().getOperationPhase()).orElse(Phase.UNRECORDED),
        mayHaveLostWrites(),
        /* isCommitPermitted= */ true);
  }

  @Override
  public void stageWrites(RecoveryPoint point) {
    context.loader().accept(requireNonNull(restore), point);
  }

  /** A restore that finds damage discards what this command has loaded, since it cannot end. */
  @Override
  public boolean shouldAbortAfter(RuntimeException failure) {
    boolean isWorthless =
        (failure instanceof DamagedBackupException && !isResumed)
            || registry.findRestore(id).stream()
                .allMatch(stored -> stored.state().loadedRanges().isEmpty());
    if (!isWorthless) {
      logger.warn("The restore keeps its ranges until it is resumed or run with --abort");
    }
    return isWorthless;
  }

  @Override
  public List<GroupState> readGroups() {
    return cluster.listStoredRestores().stream().map(this::getGroupState).toList();
  }

  private GroupState getGroupState(RestoreTarget.StoredRestores stored) {
    if (stored.rangesByUnfinishedId().containsKey(id)) {
      return GroupState.FENCED;
    }
    return stored.committedIds().contains(id) ? GroupState.COMMITTED : GroupState.ABSENT;
  }

  @Override
  public void recordAbort() {
    registry.updateState(id, RestoreState::beginAbort);
  }

  /** Registers the child first, so that it misses no write to the restored ranges. */
  @Override
  public void proposeCommit() {
    context.listener().onProgress(Stage.COMMITTING, 0);
    UnfinishedRestore loaded = requireNonNull(restore);
    long startTs = cluster.fetchTimestampAfter(loaded.reservation().restoredTs());
    loaded
        .findContinuation()
        .filter(_ -> !mayHaveLostWrites())
        .map(child -> child.createSpecs(ranges, startTs, cluster.countNodes()))
        .ifPresent(children -> registry.registerContinuation(id, children));
    commitGroups(cluster.listGroups().subList(0, 1));
  }

  @Override
  public void proposeAbort() {
    if (restore == null) {
      registry.addLostRestore(id, ranges, cluster.target().fetchTimestamp());
    } else {
      registry.failChild(restore.reservation());
    }
    cluster.target().abortRestore(id, cluster.listGroups().getFirst());
  }

  @Override
  public boolean tryFinishGroups() {
    endEachGroup();
    return true;
  }

  @Override
  public void endEachGroup() {
    commitGroups(cluster.listGroups());
  }

  @Override
  public void abortGroups() {
    TargetCluster.callGroups(
        cluster.listGroups(), group -> cluster.target().abortRestore(id, group));
  }

  /** The child begins with the restored state, so it ends unless the ranges have that state. */
  @Override
  public void removeRecord(Outcome outcome) {
    if (restore == null) {
      return;
    }
    RestoreReservation reservation = restore.reservation();
    boolean lacksState = outcome != Outcome.COMMITTED && outcome != Outcome.COMMITTED_DURING_ABORT;
    if (lacksState) {
      restore.findContinuation().ifPresent(Continuation::tryCloseChild);
    }
    registry.finishRestore(
        id,
        cluster.target().fetchTimestamp(),
        restore
            .findContinuation()
            .filter(_ -> !lacksState)
            .map(Continuation::listSnapshotUrls)
            .orElse(Map.of()));
    if (lacksState) {
      // Until the previous line, a node could register a child that the metadata had lost.
      registry.failChild(reservation);
    }
  }

  @Override
  public TidemarkException createFailure(Outcome outcome) {
    return new TidemarkException(
        switch (outcome) {
          case COMMITTED, COMMITTED_DURING_ABORT ->
              "another command committed restore %s during an abort, so it was finished instead; its ranges have all of its data"
                  .formatted(id);
          case UNVERIFIED ->
              "restore %s is finished, but a forced node removal may have lost a part of its data; %srestore into empty ranges or another cluster"
                  .formatted(
                      id,
                      restore != null && restore.isCommitting()
                          ? "unless 'tidemark kv checksum' prints %s for its ranges, "
                              .formatted(restore.state().loadedChecksum())
                          : "");
          case PARTIAL ->
              "some groups have erased restore %s and others have committed it, so its ranges have only part of its data; restore into empty ranges or another cluster"
                  .formatted(id);
          case ABORTED ->
              "another command has aborted restore %s, so its ranges have none of its data; run the restore again"
                  .formatted(id);
          case REFUSED ->
              "the restore has loaded all data and may already serve it; replace --abort by %s to finish it, which needs no backup storage"
                  .formatted(getRequest().formatResumeOptions());
          case UNKNOWN ->
              "another command has aborted restore %s, or the metadata and the groups have lost its outcome; run with --abort, and then again if its ranges are empty"
                  .formatted(id);
        });
  }

  private void commitGroups(List<GroupId> groups) {
    // A transaction that saw the empty ranges began before they were fenced, and so before endTs.
    long endTs = cluster.target().fetchTimestamp();
    TargetCluster.callGroups(groups, group -> cluster.target().commitRestore(id, group, endTs));
  }

  private boolean mayHaveLostWrites() {
    return WriteLosses.of(cluster.metadata()).mayAffect(id);
  }
}
