package io.tidemark.client;

import io.grpc.Deadline;
import io.tidemark.api.proto.KvResult;
import java.util.List;
import java.util.Optional;

/** Describes the failed attempts of one request, for its timeout error. Not thread-safe. */
final class FailureDescriber {
  private final Deadline deadline;
  private List<KvResult> previousResults = List.of();

  FailureDescriber(Deadline deadline) {
    this.deadline = deadline;
  }

  /**
   * Returns the first error among {@code results}. An attempt that the deadline has cut short must
   * not hide the lock that took the time, so it is then preceded by that lock.
   */
  Optional<String> describeAttempt(List<KvResult> results) {
    Optional<String> lock =
        deadline.isExpired() && !isLocked(results) && isLocked(previousResults)
            ? describeFirstError(previousResults)
            : Optional.empty();
    previousResults = results;
    Optional<String> error = describeFirstError(results);
    return error
        .map(text -> lock.map(prefix -> prefix + "; then " + text).orElse(text))
        .or(() -> lock);
  }

  private static boolean isLocked(List<KvResult> results) {
    return results.stream().anyMatch(result -> result.getError().getLocksCount() > 0);
  }

  private static Optional<String> describeFirstError(List<KvResult> results) {
    return results.stream()
        .filter(KvResult::hasError)
        .findFirst()
        .map(result -> result.getError().getCode() + " " + result.getError().getMessage());
  }
}
