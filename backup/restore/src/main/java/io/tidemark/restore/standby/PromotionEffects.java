package io.tidemark.restore.standby;

import static java.util.Objects.requireNonNull;

import io.tidemark.api.InvalidInputException;
import io.tidemark.api.TidemarkException;
import io.tidemark.api.Timestamps;
import io.tidemark.api.restore.StandbyStore;
import io.tidemark.archive.checkpoint.Checkpoint;
import io.tidemark.catalog.Backup;
import io.tidemark.registry.standby.Promotion;
import io.tidemark.registry.standby.StandbyRecord;
import io.tidemark.registry.standby.StandbySpec;
import io.tidemark.registry.task.ParentStorages;
import io.tidemark.registry.task.RestoreReservation;
import io.tidemark.restore.driver.Continuation;
import io.tidemark.restore.driver.Parents;
import io.tidemark.restore.read.RecoveryPoint;
import java.time.Duration;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/** The I/O of one command's promotion, on real clusters and storage. Not thread-safe. */
final class PromotionEffects implements PromotionRunner.Effects, AutoCloseable {
  /** The source is fenced once the standby is at most this far behind the checkpoint. */
  private static final Duration MAX_CATCH_UP_LAG = Duration.ofSeconds(3);

  private final StandbyCluster target;
  private final @Nullable StandbyCluster source;
  private final StandbyRecord initialRecord;
  private final StandbySpec spec;
  private final StandbyDriver.Coordinators coordinators;
  private @Nullable StandbyBackup backup;

  /** {@link #close} closes {@code source}, which is null unless the switchover is planned. */
  PromotionEffects(
      StandbyCluster target,
      @Nullable StandbyCluster source,
      StandbyRecord record,
      StandbyDriver.Coordinators coordinators) {
    this.target = target;
    this.source = source;
    this.initialRecord = record;
    this.spec = record.spec();
    this.coordinators = coordinators;
  }

  StandbyBackup getBackup() {
    if (backup == null) {
      backup = StandbyBackup.open(initialRecord);
    }
    return backup;
  }

  Parents getParents(ParentStorages storages) {
    return new Parents(getBackup().location(), storages);
  }

  StandbyCluster getSource() {
    return requireNonNull(source);
  }

  @Override
  public StandbyRecord updateRecord(UnaryOperator<StandbyRecord> transition) {
    return target.getRegistry().updateRecord(spec.id(), transition);
  }

  @Override
  public boolean tryPinHistory(StandbyRecord record) {
    try {
      getBackup().renewPin(record, target.store().fetchTimestamp());
      return true;
    } catch (InvalidInputException _) {
      return false;
    }
  }

  @Override
  public boolean isCaughtUp(StandbyRecord record) {
    Promotion promotion = requireNonNull(record.promotion());
    long checkpointTs = getBackup().readCheckpoint().getBaselineTs();
    // The source would stay fenced for as long as another destination takes to catch up.
    return Timestamps.plus(record.appliedTs(), MAX_CATCH_UP_LAG)
            >= Math.min(checkpointTs, promotion.getLimitTs())
        && promotion.request().storages().listOtherUrls().stream()
            .allMatch(
                url ->
                    Timestamps.plus(readCheckpointTs(url, promotion), MAX_CATCH_UP_LAG)
                        >= checkpointTs);
  }

  @Override
  public OptionalLong drainSource(Promotion promotion) {
    OptionalLong drainedTs =
        getSource()
            .store()
            .drainWrites(
                createFence(
                    promotion,
                    "a planned switchover to the standby in cluster '%s' is in progress"));
    drainedTs.ifPresent(
        timestamp -> coordinators.requestFlush(getSource().config(), spec.task(), timestamp));
    return drainedTs;
  }

  @Override
  public long readCheckpointTs(String storageUrl, Promotion promotion) {
    Checkpoint checkpoint =
        storageUrl.equals(spec.storageUrl())
            ? getBackup().readCheckpoint()
            : getParents(promotion.request().storages()).readCheckpoint(storageUrl);
    return checkpoint.findCheckpointTs().orElse(0);
  }

  @Override
  public boolean tryFinalizeFence(Promotion promotion) {
    return getSource().store().tryFinalizeFence(createFinalFence(promotion));
  }

  @Override
  public boolean tryRemoveFence(Promotion promotion) {
    return getSource().store().tryRemoveFence(createFinalFence(promotion));
  }

  private StandbyStore.Fence createFinalFence(Promotion promotion) {
    return createFence(promotion, "the standby in cluster '%s' is this cluster's successor");
  }

  private StandbyStore.Fence createFence(Promotion promotion, String reasonFormat) {
    return new StandbyStore.Fence(
        promotion.id(), spec.ranges(), reasonFormat.replace("%s", target.config().clusterId()));
  }

  @Override
  public OptionalLong recordSuccessor(String storageUrl, Promotion promotion) {
    Optional<Checkpoint> ended =
        getParents(promotion.request().storages())
            .tryRecordSuccessor(
                storageUrl,
                spec.deriveChildId(),
                target.config().clusterId(),
                Optional.ofNullable(promotion.request().replacedSuccessor()));
    return ended.stream().mapToLong(Checkpoint::getBaselineTs).findFirst();
  }

  @Override
  public Continuation createChildren(StandbyRecord record, Promotion promotion) {
    long promotedTs = promotion.promotedTs();
    Backup parent = getBackup().openBackup();
    var child =
        Continuation.planChild(spec.deriveChildId(), parent, getBackup().location())
            .withOthers(
                getParents(promotion.request().storages())
                    .planOtherChildren(
                        spec.deriveChildId(), parent, promotedTs, promotion.isDrained()));
    var reservation =
        new RestoreReservation(spec.id(), spec.ranges(), record.incarnation(), promotedTs)
            .withChildName(spec.task());
    target.getTasks().updateRestore(reservation);
    child.pinBase(
        new RecoveryPoint(parent, promotedTs, spec.ranges()),
        reservation,
        target.config().clusterId());

    child.createOtherChildren(reservation, target.config().clusterId());
    return child;
  }

  @Override
  public boolean isApplied(Promotion promotion) {
    StandbyStore.WrittenTimes written = target.store().readWrittenTimes(spec.toStandby());
    if (written.maxTs() > promotion.promotedTs()) {
      throw new TidemarkException(
          "cannot promote at %s: the metadata has lost that the standby has writes up to %s"
              .formatted(
                  Timestamps.format(promotion.promotedTs()), Timestamps.format(written.maxTs())));
    }
    return written.minTs() == promotion.promotedTs()
        && target.store().fetchTimestamp() > promotion.finalTs();
  }

  @Override
  public void close() {
    if (backup != null) {
      backup.close();
    }
    if (source != null) {
      source.close();
    }
  }
}
