package io.tidemark.storage.s3;

import com.google.common.util.concurrent.Uninterruptibles;
import io.tidemark.api.UnavailableException;
import io.tidemark.runtime.concurrent.Futures;
import io.tidemark.storage.WriteResult;
import java.time.Duration;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.RejectedExecutionException;

/**
 * Runs each PUT that replaces an object on its own thread, so that neither a timeout nor an
 * interrupt of the caller closes its connection. A distributed MinIO undoes a write whose
 * connection closes before every drive has answered, and that deletes the previous content too.
 * Thread-safe.
 */
final class PendingReplacements {
  private static final Duration CLOSE_TIMEOUT = Duration.ofSeconds(2);

  private final ExecutorService executor = Executors.newVirtualThreadPerTaskExecutor();

  /** Throws {@link UnavailableException} after {@code timeout}, while the request continues. */
  WriteResult sendRequest(String description, Duration timeout, Callable<WriteResult> request) {
    if (Thread.currentThread().isInterrupted()) {
      throw new UnavailableException("interrupted before " + description);
    }
    try {
      return Futures.awaitResult(executor.submit(request), timeout, description);
    } catch (RejectedExecutionException e) {
      throw new UnavailableException("storage was closed before " + description, e);
    }
  }

  /**
   * Runs {@code clientCloser} after the last request. Waits for that only briefly, which lets the
   * request of an exiting process end unless storage hangs.
   */
  void closeAfterRequests(Runnable clientCloser) {
    executor.shutdown();
    Thread closer =
        Thread.startVirtualThread(
            () -> {
              executor.close();
              clientCloser.run();
            });
    Uninterruptibles.joinUninterruptibly(closer, CLOSE_TIMEOUT);
  }
}
