package io.tidemark.restore.driver;

import static com.google.common.base.Preconditions.checkState;

import com.google.common.base.Stopwatch;
import io.tidemark.api.KeyRange;
import io.tidemark.api.KeyRanges;
import io.tidemark.api.StateChecksum;
import io.tidemark.api.UnavailableException;
import io.tidemark.catalog.Backup;
import io.tidemark.catalog.BackupLocation;
import io.tidemark.registry.task.RestoreReservation;
import io.tidemark.registry.task.WriteLosses;
import io.tidemark.restore.driver.RestoreListener.Stage;
import io.tidemark.restore.read.RecoveryPoint;
import java.time.Duration;
import java.util.Map;
import java.util.Optional;

/** Takes a reserved restore from its recorded state to the decision to commit. Not thread-safe. */
final class RestoreAttempt {
  private static final Duration SAVE_INTERVAL = Duration.ofSeconds(1);

  /** Keeps the saved state well within the size of a znode. */
  private static final long MAX_SAVED_BOUND_BYTES = 100_000;

  private final TargetCluster cluster;
  private final RestoreRegistry registry;
  private final RestoreReservation restore;
  private final Stopwatch sinceSave = Stopwatch.createUnstarted();
  private final WriteLosses writeLosses;
  private RestoreState state;
  private long lossCount;

  RestoreAttempt(TargetCluster cluster, RestoreRegistry registry, RestoreReservation restore) {
    this.cluster = cluster;
    this.registry = registry;
    this.restore = restore;
    this.writeLosses = WriteLosses.of(cluster.metadata());
    this.state = registry.readState(restore.id());
  }

  /** Loads the ranges that are not loaded yet, and returns the committing state. */
  RestoreState loadRemainingRanges(
      Backup backup, BackupLocation location, RestoreListener listener) {
    state.checkNotAborting();
    discardLostProgress();
    KeyRanges ranges = restore.ranges().subtract(state.loadedRanges());
    // Even if all ranges are loaded: this fails if the metadata has lost that a group erased them.
    cluster.reserveRanges(restore);
    if (!ranges.isEmpty()) {
      try (var pipeline = new RestorePipeline(cluster, location, listener)) {
        RestorePipeline.SortedInput input =
            pipeline.sortRecords(new RecoveryPoint(backup, restore.restoredTs(), ranges));
        listener.onProgress(Stage.BALANCING, 0);
        if (state.phase() == RestoreState.Phase.READING) {
          cluster.balanceRanges(ranges, input.distribution());
        }
        registry.updateState(restore.id(), stored -> stored.beginLoading(input.totals()));
        state = state.beginLoading(input.totals());
        var progress = new LoadProgress(state);
        pipeline.loadRecords(
            cluster.fenceRanges(restore.id(), ranges),
            input,
            Optional.of(restore.id()),
            checksums -> addLoaded(progress, checksums));
        state = progress.selectState(Long.MAX_VALUE);
      }
    }
    checkState(
        state.loadedRanges().equals(restore.ranges()),
        "loaded %s; expected %s",
        state.loadedRanges(),
        restore.ranges());
    checkNoLoss();
    return registry.updateState(
        restore.id(), stored -> stored.beginCommit(state.loadedRanges(), state.loadedChecksum()));
  }

  /** Loads everything again if a group may have lost files since they were saved as loaded. */
  private void discardLostProgress() {
    WriteLosses.State losses = writeLosses.readState();
    if (losses.mayAffect(restore.id())) {
      state = registry.updateState(restore.id(), RestoreState::discardProgress);
      if (state.phase() != RestoreState.Phase.COMMITTING) {
        losses = writeLosses.recordRestart(restore.id());
      }
    }
    lossCount = losses.lossCount();
  }

  private void checkNoLoss() {
    if (writeLosses.readState().lossCount() != lossCount) {
      throw new UnavailableException("a group may have lost loaded data in a forced node removal");
    }
  }

  private void addLoaded(LoadProgress progress, Map<KeyRange, StateChecksum> checksums) {
    checksums.forEach(progress::addRange);
    if (!sinceSave.isRunning() || sinceSave.elapsed().compareTo(SAVE_INTERVAL) >= 0) {
      checkNoLoss();
      RestoreState saved = progress.selectState(MAX_SAVED_BOUND_BYTES);
      registry.updateState(restore.id(), stored -> stored.saveProgress(saved));
      sinceSave.reset().start();
    }
  }
}
