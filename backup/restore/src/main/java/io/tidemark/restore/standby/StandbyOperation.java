package io.tidemark.restore.standby;

import static java.util.Objects.requireNonNull;

import io.tidemark.api.IncarnationId;
import io.tidemark.api.KeyRanges;
import io.tidemark.api.TidemarkException;
import io.tidemark.api.restore.StandbyStore;
import io.tidemark.registry.standby.Promotion;
import io.tidemark.registry.standby.StandbyRecord;
import io.tidemark.registry.standby.StandbySpec;
import io.tidemark.registry.task.OtherChild;
import io.tidemark.registry.task.ParentStorages;
import io.tidemark.restore.driver.Continuation;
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

/**
 * The end of a standby. It is a restore that stages its writes until it is promoted, which commits
 * it, or stopped, which aborts it.
 */
final class StandbyOperation implements Operation {
  private final StandbyCluster cluster;
  private final StandbyStore store;
  private final StandbySpec spec;

  /** The latest record that this command has read. */
  private StandbyRecord record;

  StandbyOperation(StandbyCluster cluster, StandbyRecord record) {
    this.cluster = cluster;
    this.store = cluster.store();
    this.spec = record.spec();
    this.record = record;
  }

  @Override
  public String getId() {
    return spec.id();
  }

  @Override
  public KeyRanges getRanges() {
    return spec.ranges();
  }

  @Override
  public OperationRequest getRequest() {
    return OperationRequest.of(spec.task(), spec.ranges());
  }

  /** The groups record how far each range is written, so a loss of entries cannot go unnoticed. */
  @Override
  public Progress readProgress() {
    Optional<StandbyRecord> stored =
        cluster.getRegistry().findRecord().filter(found -> found.spec().equals(spec));
    record = stored.orElse(record);
    Phase phase =
        switch (record.phase()) {
          case SEEDING, FOLLOWING -> Phase.STAGING;
          case COMMITTING, PROMOTED -> Phase.COMMITTING;
          case STOPPING -> Phase.ABORTING;
        };
    return new Progress(
        stored.isPresent() ? phase : Phase.UNRECORDED,
        /* mayHaveLostWrites= */ false,
        /* isCommitPermitted= */ true);
  }

  @Override
  public void stageWrites(RecoveryPoint point) {
    throw new IllegalStateException("the nodes stage the writes of " + spec.id());
  }

  @Override
  public boolean shouldAbortAfter(RuntimeException failure) {
    return false;
  }

  @Override
  public List<GroupState> readGroups() {
    return store.readGroupStates(spec.toStandby()).stream()
        .map(
            state ->
                switch (state) {
                  case ABSENT -> GroupState.ABSENT;
                  case READ_ONLY -> GroupState.FENCED;
                  case PROMOTED -> GroupState.COMMITTED;
                })
        .toList();
  }

  @Override
  public void recordAbort() {
    cluster.getRegistry().updateRecord(spec.id(), StandbyRecord::beginStop);
  }

  /** Registers the child first, so that it misses no write. */
  @Override
  public void proposeCommit() {
    Promotion promotion = requireNonNull(record.promotion());
    if (promotion.continuesBackup()) {
      cluster
          .getTasks()
          .registerContinuation(
              spec.id(),
              getChild().createSpecs(spec.ranges(), store.fetchTimestamp(), cluster.countNodes()));
    }
    store.proposePromotion(spec.toStandby(), promotion.promotedTs());
  }

  private Continuation getChild() {
    return new Continuation(
        spec.deriveChildId(),
        spec.storageUrl(),
        spec.task(),
        record.childRetention(),
        spec.keysetPath(),
        requireNonNull(record.promotion()).otherChildren());
  }

  @Override
  public void proposeAbort() {
    store.proposeStop(spec.toStandby());
  }

  @Override
  public boolean tryFinishGroups() {
    endEachGroup();
    return true;
  }

  @Override
  public void endEachGroup() {
    store.finishPromotion(spec.toStandby(), record.appliedTs());
  }

  @Override
  public void abortGroups() {
    var seed = new StandbySeed(cluster.config(), store, cluster.getRegistry());
    store.finishStop(spec.toStandby(), () -> seed.endRestore(spec));
  }

  @Override
  public void removeRecord(Outcome outcome) {
    Promotion promotion = record.promotion();
    boolean hasChild = promotion != null && promotion.continuesBackup();
    long endTs = store.fetchTimestamp();
    Map<IncarnationId, String> snapshotUrls =
        hasChild && outcome != Outcome.ABORTED ? getChild().listSnapshotUrls() : Map.of();
    cluster
        .getTasks()
        .updateDestinations(
            destinations -> destinations.finishRestore(spec.id(), endTs, snapshotUrls));
    if (outcome != Outcome.ABORTED) {
      cluster.getRegistry().updateRecord(spec.id(), StandbyRecord::finishPromotion);
      if (promotion != null) {
        StandbyBackup.tryRemovePins(record, hasChild ? promotion.promotedTs() : 0);
      }
      return;
    }
    if (hasChild) {
      cluster
          .getTasks()
          .updateDestinations(
              destinations ->
                  destinations.failTask(spec.deriveChildId(), "its standby was stopped"));
      // The promotion may have stopped after it created a child, and before it recorded that.
      ParentStorages storages = requireNonNull(promotion).request().storages();
      getChild()
          .withOthers(
              storages.otherParents().entrySet().stream()
                  .map(parent -> new OtherChild(parent.getKey(), parent.getValue(), null))
                  .toList())
          .tryCloseChild();
    }
    StandbyBackup.tryRemovePins(record, /* keptTs= */ 0);
    cluster.getRegistry().removeRecord(spec.id());
  }

  @Override
  public TidemarkException createFailure(Outcome outcome) {
    return new TidemarkException(
        switch (outcome) {
          case COMMITTED, COMMITTED_DURING_ABORT, REFUSED ->
              "the standby has been promoted, and its ranges may have taken writes, so they are not erased; if 'tidemark standby status' says promoting, run the promotion again";
          case ABORTED, UNKNOWN -> "another command has stopped the standby";
          case UNVERIFIED, PARTIAL ->
              "some groups have stopped the standby and others have promoted it, so its ranges have only part of its data; restore into another cluster";
        });
  }
}
