package io.tidemark.restore.driver;

import io.tidemark.api.InvalidInputException;
import io.tidemark.api.KeyRanges;
import io.tidemark.api.Timestamps;
import io.tidemark.registry.task.RestoreReservation;
import io.tidemark.restore.operation.OperationRequest;
import java.util.Optional;
import java.util.OptionalLong;

/** The two records of a restore that holds its ranges. Pure. */
record UnfinishedRestore(RestoreReservation reservation, RestoreState state) {
  /** Returns whether all data is loaded, so that the restore needs its backup no more. */
  boolean isCommitting() {
    return state.phase() == RestoreState.Phase.COMMITTING;
  }

  OperationRequest toRequest() {
    RestoreState.Scope scope = state.scope();
    return new OperationRequest(
        scope.task(),
        scope.isWholeTask() ? KeyRanges.ALL : reservation.ranges(),
        /* addedPrefixHex= */ "",
        findContinuation().isPresent(),
        Optional.of(reservation.source()),
        OptionalLong.of(reservation.restoredTs()),
        OperationRequest.Origin.ofNullable(scope.storageUrl(), scope.targetKind()));
  }

  Optional<Continuation> findContinuation() {
    return Optional.ofNullable(state.scope().continuation());
  }

  /** Returns the error for a command that has another request for these ranges. */
  InvalidInputException createConflict() {
    return new InvalidInputException(
        "a restore of task '%s' to %s is in progress in ranges %s; resume it with %s, %s, and %s --continue-backup%s"
            .formatted(
                state.scope().task(),
                Timestamps.format(reservation.restoredTs()),
                reservation.ranges(),
                toRequest().formatResumeOptions(),
                state.scope().isWholeTask() ? "no --range or --prefix" : "the same ranges",
                findContinuation().isPresent() ? "with" : "without",
                isCommitting() ? "" : ", or erase it with --abort"));
  }
}
