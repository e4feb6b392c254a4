package io.tidemark.restore.driver;

import static com.google.common.base.Preconditions.checkArgument;

import io.tidemark.api.KeyRanges;
import io.tidemark.api.StateChecksum;
import io.tidemark.api.TaskName;
import io.tidemark.api.TidemarkException;
import io.tidemark.restore.operation.OperationMachine;
import io.tidemark.restore.read.TargetKind;
import io.tidemark.restore.scan.ScanTotals;
import org.jspecify.annotations.Nullable;

/**
 * The durable progress of one restore, and its pure, idempotent transitions.
 *
 * <p>The phases are READING, LOADING, COMMITTING, or ABORTING after either of the first two. The
 * choice between the last two is final, so no group serves data that another has erased.
 *
 * @param loadedRanges ranges that are completely ingested
 * @param loadedChecksum the checksum of exactly {@code loadedRanges}
 * @param totals the versions that the first complete scan selected
 */
record RestoreState(
    Scope scope,
    Phase phase,
    KeyRanges loadedRanges,
    StateChecksum loadedChecksum,
    ScanTotals totals) {
  /**
   * What identifies the restore to a later command that cannot or need not read the backup.
   *
   * @param storageUrl null if release 0.4.0 or an earlier one began the restore
   * @param targetKind how the restored time was chosen; null in the same case
   * @param continuation null unless the restore continues its backup
   */
  record Scope(
      TaskName task,
      boolean isWholeTask,
      @Nullable String storageUrl,
      @Nullable TargetKind targetKind,
      @Nullable Continuation continuation) {}

  enum Phase {
    /** Nothing is fenced or ingested, so regions can still move. */
    READING,
    LOADING,
    COMMITTING,
    ABORTING
  }

  static RestoreState createInitial(RestoreRequest request, @Nullable Continuation continuation) {
    var scope =
        new Scope(
            request.location().layout().task(),
            request.ranges().equals(KeyRanges.ALL),
            request.location().storageUrl(),
            TargetKind.fromTarget(request.target()),
            continuation);
    return new RestoreState(
        scope, Phase.READING, KeyRanges.of(), StateChecksum.EMPTY, ScanTotals.EMPTY);
  }

  OperationMachine.Phase getOperationPhase() {
    return switch (phase) {
      case READING, LOADING -> OperationMachine.Phase.STAGING;
      case COMMITTING -> OperationMachine.Phase.COMMITTING;
      case ABORTING -> OperationMachine.Phase.ABORTING;
    };
  }

  RestoreState beginLoading(ScanTotals scanTotals) {
    checkNotAborting();
    return phase == Phase.READING
        ? new RestoreState(scope, Phase.LOADING, loadedRanges, loadedChecksum, scanTotals)
        : this;
  }

  /** Adds {@code ranges}, which are disjoint from the loaded ones. Not idempotent. */
  RestoreState addLoaded(KeyRanges ranges, StateChecksum checksum) {
    checkArgument(!loadedRanges.overlaps(ranges), "ranges %s are already loaded", ranges);
    return new RestoreState(
        scope, phase, loadedRanges.union(ranges), loadedChecksum.plus(checksum), totals);
  }

  /** Takes over the loaded ranges of {@code progress}, unless the loading has ended. */
  RestoreState saveProgress(RestoreState progress) {
    checkNotAborting();
    return phase == Phase.LOADING ? progress : this;
  }

  /** Forgets the loaded ranges, unless the loading has ended. */
  RestoreState discardProgress() {
    return phase == Phase.LOADING
        ? new RestoreState(scope, phase, KeyRanges.of(), StateChecksum.EMPTY, totals)
        : this;
  }

  RestoreState beginCommit(KeyRanges ranges, StateChecksum checksum) {
    checkNotAborting();
    return new RestoreState(scope, Phase.COMMITTING, ranges, checksum, totals);
  }

  /** Changes nothing once the restore commits, since its ranges may have taken new writes. */
  RestoreState beginAbort() {
    return phase == Phase.COMMITTING
        ? this
        : new RestoreState(scope, Phase.ABORTING, KeyRanges.of(), StateChecksum.EMPTY, totals);
  }

  void checkNotAborting() {
    if (phase == Phase.ABORTING) {
      throw new TidemarkException(
          "the restore of task '%s' is being aborted; run it with --abort to finish that"
              .formatted(scope.task()));
    }
  }
}
