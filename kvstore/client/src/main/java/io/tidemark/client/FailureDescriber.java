package io.tidemark.client;

import io.tidemark.api.UnavailableException;
import io.tidemark.api.proto.KvError;
import io.tidemark.api.proto.KvResult;
import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/** Describes the failed attempts of one request, for its timeout error. Not thread-safe. */
final class FailureDescriber {
  private @Nullable KvError lastLockError;

  /** Describes the first error among {@code results}. */
  static Optional<String> describeFirstError(List<KvResult> results) {
    return results.stream()
        .filter(KvResult::hasError)
        .findFirst()
        .map(result -> describeError(result.getError()));
  }

  void recordResults(List<KvResult> results) {
    for (KvResult result : results) {
      if (result.getError().getLocksCount() > 0) {
        lastLockError = result.getError();
        return;
      }
    }
  }

  /**
   * Returns {@code failure} with the last lock that blocked the request. The deadline can expire in
   * any step of the wait for a lock, such as the fetch of a timestamp or of a route, whose own
   * error would then hide what took the time.
   */
  UnavailableException addLastLock(UnavailableException failure) {
    if (lastLockError == null) {
      return failure;
    }
    String lock = describeError(lastLockError);
    return String.valueOf(failure.getMessage()).contains(lock)
        ? failure
        : new UnavailableException(lock + "; then " + failure.getMessage(), failure);
  }

  private static String describeError(KvError error) {
    return error.getCode() + " " + error.getMessage();
  }
}
