package io.tidemark.restore.standby;

import io.tidemark.api.Change;
import io.tidemark.api.InvalidInputException;
import io.tidemark.api.Key;
import io.tidemark.api.KeyRanges;
import io.tidemark.api.ProtocolVersion;
import io.tidemark.api.TaskName;
import io.tidemark.api.TidemarkException;
import io.tidemark.api.Timestamps;
import io.tidemark.api.restore.RestoreTarget;
import io.tidemark.api.restore.StandbyStore;
import io.tidemark.api.store.EmbeddedAdapter;
import io.tidemark.api.store.StoreAdapter;
import io.tidemark.archive.encryption.Encryption;
import io.tidemark.catalog.Backup;
import io.tidemark.catalog.BackupLocation;
import io.tidemark.registry.standby.Promotion;
import io.tidemark.registry.standby.StandbyRecord;
import io.tidemark.registry.standby.StandbyRegistry;
import io.tidemark.registry.standby.StandbySpec;
import io.tidemark.registry.standby.StandbyStatus;
import io.tidemark.registry.task.RestoreReservation;
import io.tidemark.registry.task.TaskSpec;
import io.tidemark.restore.operation.OperationMachine;
import io.tidemark.restore.operation.OperationRunner;
import io.tidemark.restore.read.VersionHistory;
import io.tidemark.restore.sort.SortResources;
import io.tidemark.runtime.concurrent.RetryPolicy;
import io.tidemark.runtime.config.ClusterConfig;
import io.tidemark.runtime.text.Durations;
import io.tidemark.storage.ObjectStore;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.UUID;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Runs the commands of one cluster's standby. Each can be repeated after a failure. */
public final class StandbyDriver implements AutoCloseable {
  /** The requests to a cluster's coordinators. */
  public interface Coordinators {
    /** Throws if they cannot run {@code child}. */
    void checkAdmission(ClusterConfig config, TaskSpec child);

    /** Asks for a checkpoint at {@code timestamp} without delay. It may fail silently. */
    void requestFlush(ClusterConfig config, TaskName task, long timestamp);
  }

  /**
   * With neither {@code sourceConfig} nor {@code lostClusterId}, the standby detaches.
   *
   * @param requestedTs 0 for the latest time
   * @param isStorageLost whether the operator states that an unreadable backup will not return
   * @param storageUrls the storages of the task's other destinations
   * @param skippedStorages the destinations that the operator states to be lost
   * @param timeout the longest wait in one step
   */
  public record PromotionOptions(
      @Nullable Path sourceConfig,
      @Nullable String lostClusterId,
      long requestedTs,
      @Nullable String replacedSuccessor,
      boolean isStorageLost,
      List<String> storageUrls,
      List<String> skippedStorages,
      Duration timeout) {
    public Promotion.Mode mode() {
      if (sourceConfig != null) {
        return Promotion.Mode.PLANNED;
      }
      return lostClusterId != null ? Promotion.Mode.LOST_CLUSTER : Promotion.Mode.DETACH;
    }
  }

  /** Receives what a rewind discards. */
  public interface ChangeFile {
    Path getPath();

    /** Throws {@link InvalidInputException} if the file exists or cannot be created. */
    void checkCreatable();

    /** Creates the file durably with the changes of {@code producer}. A commit time can be 0. */
    void writeChanges(Consumer<Consumer<Change>> producer);
  }

  private final StandbyCluster cluster;
  private final StandbyRegistry registry;

  public StandbyDriver(ClusterConfig config) {
    cluster = StandbyCluster.connect(config);
    registry = cluster.getRegistry();
    try {
      recoverLostRecord();
    } catch (RuntimeException e) {
      cluster.close();
      throw e;
    }
  }

  /** Without its record, the ranges of a standby would stay read-only, and could not be erased. */
  private void recoverLostRecord() {
    if (registry.findRecord().isPresent()) {
      return;
    }
    cluster.metadata().getClusterVersion().requireVersion(ProtocolVersion.V4, "a standby");
    cluster
        .store()
        .findStandbySettings()
        .map(StandbySpec::decodeSettings)
        .ifPresent(
            spec -> {
              cluster.getTasks().reserveRestore(spec.toReservation());
              var _ = registry.addRecord(StandbyRecord.createInitial(spec));
            });
  }

  /**
   * Registers a standby of {@code ranges}, which refuse clients once this returns.
   *
   * @param rewindFile null if the ranges are empty, and otherwise for the writes of a former source
   */
  public StandbyRecord startStandby(
      ObjectStore store,
      BackupLocation location,
      KeyRanges ranges,
      Duration delay,
      @Nullable ChangeFile rewindFile) {
    Backup backup = Backup.open(store, location.layout(), Encryption.load(location.keysetFile()));
    if (VersionHistory.hasVersionRecords(backup.checkpoint())) {
      throw PeriodReader.createUnsupportedSourceException();
    }
    StandbySpec spec = createSpec(backup, location, ranges, delay);
    StandbyRecord record =
        registry
            .findRecord()
            .filter(stored -> stored.phase() != StandbyRecord.Phase.PROMOTED)
            .orElseGet(
                () ->
                    registry.addRecord(
                        StandbyRecord.createInitial(
                            rewindFile == null
                                ? checkEmpty(spec)
                                : new Rewind(cluster, backup)
                                    .saveChanges(spec, rewindFile, SortResources.forProcess()))));
    checkSameRequest(record, spec, rewindFile != null);
    cluster.getTasks().reserveRestore(record.spec().toReservation());
    cluster.store().beginStandby(record.spec().toStandby(), record.spec().encodeSettings());
    return record;
  }

  private StandbySpec createSpec(
      Backup backup, BackupLocation location, KeyRanges requestedRanges, Duration delay) {
    KeyRanges ranges = backup.selectRanges(requestedRanges);
    long delayedTs = Timestamps.minus(cluster.store().fetchTimestamp(), delay);
    return new StandbySpec(
        RestoreReservation.STANDBY_ID_PREFIX + UUID.randomUUID(),
        location.storageUrl(),
        location.layout().task(),
        Objects.toString(location.keysetFile(), null),
        ranges,
        ranges.equals(backup.readTaskRanges()),
        delay,
        location.layout().incarnation(),
        Math.max(backup.getEarliestTs(), Math.min(delayedTs, backup.getCheckpointTs())),
        /* rewind= */ null);
  }

  private StandbySpec checkEmpty(StandbySpec spec) {
    var _ = cluster.getTasks().readState().reserveRestore(spec.toReservation());
    var adapter = (EmbeddedAdapter) StoreAdapter.loadAdapter(cluster.config().source());
    try (RestoreTarget target =
        adapter.openRestoreTarget(cluster.config(), cluster.metadata(), cluster.channels())) {
      target.checkWritable();
      Optional<Key> key = target.findFirstKey(spec.ranges());
      if (key.isPresent()) {
        throw new InvalidInputException(
            "the target is not empty: ranges %s contain key '%s'; a former source needs --rewind"
                .formatted(spec.ranges(), key.get()));
      }
    }
    return spec;
  }

  private static void checkSameRequest(
      StandbyRecord record, StandbySpec requested, boolean isRewind) {
    StandbySpec spec = record.spec();
    if (record.phase() == StandbyRecord.Phase.STOPPING
        || record.promotion() != null
        || !spec.storageUrl().equals(requested.storageUrl())
        || !spec.task().equals(requested.task())
        || isRewind != (spec.rewind() != null)
        || (!isRewind && !record.incarnation().equals(requested.seedIncarnation()))
        || !Objects.equals(spec.keysetPath(), requested.keysetPath())
        || !spec.ranges().equals(requested.ranges())
        || !spec.delay().equals(requested.delay())) {
      throw new InvalidInputException(
          "the cluster already has a standby of task '%s' in ranges %s, with --storage %s and --delay %s; promote or stop it first"
              .formatted(
                  spec.task(),
                  spec.ranges(),
                  spec.storageUrl(),
                  Durations.formatDuration(spec.delay())));
    }
  }

  public StandbyStatus readStatus() {
    StandbyRecord record = registry.readRecord();
    if (record.phase() == StandbyRecord.Phase.FOLLOWING
        && cluster.metadata().getElection(StandbyRegistry.ELECTION_NAME).readLeader().isEmpty()) {
      record =
          record.withBlocker(
              new StandbyRecord.Blocker(
                  StandbyRecord.Reason.NO_READER, null, "no node is elected to read the backup"));
    }
    return StandbyStatus.of(record, Instant.now());
  }

  public long fetchTimestamp() {
    return cluster.store().fetchTimestamp();
  }

  /** Returns the applied time once it has reached {@code untilTs}. */
  public long awaitAppliedTs(long untilTs, Duration timeout) {
    RetryPolicy polling = RetryPolicy.forPolling(timeout);
    StandbyRecord record =
        polling.pollUntil(
            () -> polling.callWithRetries(registry::readRecord),
            it -> it.appliedTs() >= Math.max(1, untilTs) || hasEnded(it));
    if (record.appliedTs() >= Math.max(1, untilTs)) {
      return record.appliedTs();
    }
    String position =
        record.appliedTs() == 0
            ? "is seeding"
            : "has applied " + Timestamps.format(record.appliedTs());
    throw new TidemarkException(
        "%s %s: the standby %s%s"
            .formatted(
                hasEnded(record) ? "the standby has ended before" : "timed out waiting for",
                Timestamps.format(untilTs),
                position,
                record.blocker() == null ? "" : ": " + record.blocker().detail()));
  }

  private static boolean hasEnded(StandbyRecord record) {
    return record.phase() == StandbyRecord.Phase.PROMOTED
        || record.phase() == StandbyRecord.Phase.STOPPING;
  }

  /** Returns the standby that this call has stopped or, in a dry run, would stop. */
  public Optional<StandbyRecord> stopStandby(boolean isDryRun) {
    Optional<StandbyRecord> record = registry.findRecord();
    if (record.isPresent()) {
      var operation = new StandbyOperation(cluster, record.get());
      if (record.get().beginStop().phase() != StandbyRecord.Phase.STOPPING) {
        throw operation.createFailure(OperationMachine.Outcome.REFUSED);
      }
      if (!isDryRun) {
        var runner = new OperationRunner(cluster.metadata());
        if (!OperationRunner.RETRY_POLICY.callWithRetries(() -> runner.abortOperation(operation))
            && registry.findRecord().isPresent()) {
          throw operation.createFailure(OperationMachine.Outcome.COMMITTED);
        }
      }
    }
    return record;
  }

  /** Runs or resumes a promotion, and returns the standby's record. A dry run only checks it. */
  public StandbyRecord promoteStandby(
      PromotionOptions options,
      boolean isDryRun,
      Coordinators coordinators,
      Consumer<String> progress) {
    return new StandbyPromoter(cluster, coordinators, progress).promoteStandby(options, isDryRun);
  }

  /**
   * Aborts a planned switchover to this cluster or else from it, and returns false if none is in
   * progress.
   *
   * @param sourceConfig null for the file with which the switchover began
   */
  public boolean abortPromotion(@Nullable Path sourceConfig, Coordinators coordinators) {
    boolean isTarget =
        sourceConfig != null
            || registry
                .findRecord()
                .filter(
                    record ->
                        record.promotion() != null
                            && record.phase() != StandbyRecord.Phase.PROMOTED)
                .isPresent();
    return (!isTarget && tryRemoveOwnFences())
        || new StandbyPromoter(cluster, coordinators, _ -> {}).abortPromotion(sourceConfig);
  }

  /** It needs no standby, because the source's deciding group orders an abort and a final fence. */
  private boolean tryRemoveOwnFences() {
    Set<StandbyStore.Fence> fences = cluster.store().listOpenFences();
    for (StandbyStore.Fence fence : fences) {
      if (!cluster.store().tryRemoveFence(fence)) {
        throw new InvalidInputException(
            "promotion %s is final; run it again on the standby to finish it"
                .formatted(fence.id()));
      }
    }
    return !fences.isEmpty();
  }

  @Override
  public void close() {
    cluster.close();
  }
}
