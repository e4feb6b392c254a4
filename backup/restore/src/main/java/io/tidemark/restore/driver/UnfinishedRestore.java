package io.tidemark.restore.driver;

import io.tidemark.api.IncarnationId;
import io.tidemark.api.InvalidInputException;
import io.tidemark.api.KeyRanges;
import io.tidemark.api.TaskName;
import io.tidemark.catalog.BackupLocation;
import io.tidemark.registry.task.RestoreReservation;
import io.tidemark.restore.read.PinnedTime;
import io.tidemark.restore.read.RecoveryTarget;
import java.util.Optional;

/** A restore that holds its ranges, and the rules for which commands may continue it. Pure. */
record UnfinishedRestore(RestoreReservation reservation, RestoreState state) {
  /** Returns whether all data is loaded, so that the restore needs its backup no more. */
  boolean isCommitting() {
    return state.phase() == RestoreState.Phase.COMMITTING;
  }

  /** Without an incarnation, only the URL tells apart two backups that have the same task name. */
  boolean hasSource(String storageUrl, TaskName task, Optional<IncarnationId> incarnation) {
    return state.scope().task().equals(task)
        && incarnation
            .map(reservation.source()::equals)
            .orElse(storageUrl.equals(state.scope().storageUrl()));
  }

  boolean hasRanges(KeyRanges requestedRanges) {
    return requestedRanges.equals(KeyRanges.ALL)
        ? state.scope().isWholeTask()
        : reservation.ranges().equals(requestedRanges);
  }

  boolean hasTarget(RecoveryTarget target, String storageUrl) {
    return new PinnedTime(
            reservation.restoredTs(), state.scope().targetKind(), state.scope().storageUrl())
        .isRequestedBy(target, storageUrl);
  }

  /** Returns the target that reads the restored time in the way that {@code target} asks for. */
  RecoveryTarget pinTarget(RecoveryTarget target) {
    return target.pinTimestamp(reservation.restoredTs());
  }

  /** Returns the options with which the restore command continues this restore. */
  String formatResumeOptions() {
    return "--incarnation %s --to %d".formatted(reservation.source(), reservation.restoredTs());
  }

  Optional<Continuation> findContinuation() {
    return Optional.ofNullable(state.scope().continuation());
  }

  /** Throws {@link InvalidInputException} if the child would lack a base in {@code location}. */
  void checkLocation(BackupLocation location) {
    if (!isCommitting()) {
      findContinuation().ifPresent(child -> child.checkLocation(location));
    }
  }

  /** Throws {@link InvalidInputException} if a command asks for a child that was not planned. */
  void checkContinuation(boolean isRequested) {
    if (isRequested && findContinuation().isEmpty()) {
      throw new InvalidInputException(
          "the restore in progress was started without --continue-backup; resume it without that option and then start a task"
              + (isCommitting() ? "" : ", or erase it with --abort"));
    }
  }
}
