package io.tidemark.storage.file;

import com.google.common.cache.CacheBuilder;
import com.google.common.cache.CacheLoader;
import com.google.common.cache.LoadingCache;
import io.tidemark.api.UnavailableException;
import io.tidemark.runtime.concurrent.Futures;
import java.nio.file.Path;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Semaphore;
import java.util.function.Supplier;

/**
 * Moves the file calls of virtual threads to platform threads. A file call occupies its carrier and
 * ignores interrupts, so one hung mount would stop every virtual thread of the process.
 * Thread-safe.
 */
final class BlockingFileCalls {
  private static final int MAX_THREADS_PER_DIRECTORY = 64;

  /** Callers that time out leave their calls behind, and start new ones. */
  private static final int MAX_WAITING_CALLS_PER_DIRECTORY = 4096;

  private static final ExecutorService EXECUTOR =
      Executors.newCachedThreadPool(
          Thread.ofPlatform().name("file-storage-", 0).daemon().factory());

  /** The limits hold for all handles of a directory, because callers reopen it after a failure. */
  private static final LoadingCache<Path, Semaphore> PERMITS_BY_DIRECTORY =
      CacheBuilder.newBuilder()
          .weakValues()
          .build(CacheLoader.from(_ -> new Semaphore(MAX_THREADS_PER_DIRECTORY, /* fair= */ true)));

  private final Path directory;
  private final Semaphore permits;

  BlockingFileCalls(Path directory) {
    this.directory = directory;
    permits = PERMITS_BY_DIRECTORY.getUnchecked(directory);
  }

  /** Throws {@link UnavailableException} on an interrupt; a call that has started continues. */
  <T> T runCall(Supplier<T> call) {
    if (!Thread.currentThread().isVirtual()) {
      return call.get();
    }
    acquirePermit();
    return Futures.awaitResult(
        EXECUTOR.submit(
            () -> {
              try {
                return call.get();
              } finally {
                permits.release();
              }
            }));
  }

  private void acquirePermit() {
    if (permits.getQueueLength() >= MAX_WAITING_CALLS_PER_DIRECTORY) {
      throw new UnavailableException(
          "storage directory %s has %d waiting calls; its mount may be hung"
              .formatted(directory, MAX_WAITING_CALLS_PER_DIRECTORY));
    }
    try {
      permits.acquire();
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
      throw new UnavailableException("interrupted while waiting for directory " + directory, e);
    }
  }
}
