package io.tidemark.compactor;

import static java.util.concurrent.TimeUnit.NANOSECONDS;

import com.google.common.util.concurrent.Uninterruptibles;
import io.tidemark.api.IncarnationId;
import io.tidemark.api.UnavailableException;
import io.tidemark.archive.BackupLayout;
import io.tidemark.archive.encryption.Encryption;
import io.tidemark.registry.task.TaskSpec;
import io.tidemark.runtime.concurrent.Futures;
import io.tidemark.storage.ObjectStore;
import io.tidemark.storage.ObjectStores;
import io.tidemark.storage.StorageUrl;
import java.time.Duration;
import java.util.Map;
import java.util.concurrent.Callable;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Future;
import java.util.concurrent.FutureTask;
import java.util.concurrent.TimeoutException;

/**
 * Runs one task's step at a time for each caller, and stops waiting for it if the task's mount
 * hangs. A step may take hours, so only a separate small read can show that. A storage that has
 * timed out is skipped until it answers, so that it delays no other. Thread-safe.
 */
final class StepRunner {
  private static final Duration CANCELLATION_TIMEOUT = Duration.ofSeconds(5);

  private final Duration probeTimeout;

  /** A file call ignores interrupts. Its task is skipped until it returns. */
  private final Map<IncarnationId, Future<?>> probes = new ConcurrentHashMap<>();

  /** The latest background read for each incarnation whose storage has been unavailable. */
  private final Map<IncarnationId, Future<?>> outageProbes = new ConcurrentHashMap<>();

  /** {@code probeTimeout} is also the interval between probes. */
  StepRunner(Duration probeTimeout) {
    this.probeTimeout = probeTimeout;
  }

  /**
   * Returns the result of {@code step}, or rethrows its failure.
   *
   * @throws UnavailableException if the files of {@code spec} do not answer, which interrupts the
   *     step
   */
  <T> T runStep(TaskSpec spec, Callable<T> step) {
    Future<?> hungProbe = probes.get(spec.incarnation());
    if (hungProbe != null && !hungProbe.isDone()) {
      throw createTimeoutFailure(spec);
    }
    probes.values().removeIf(Future::isDone);
    checkNoOutage(spec);
    var result = new FutureTask<>(step);
    // A blocked call of a virtual thread would occupy a carrier that other tasks need.
    Thread thread = startThread("maintain-" + spec.name(), result);
    try {
      while (!awaitCompletion(result)) {
        var probe = new FutureTask<Void>(() -> probeFiles(spec), null);
        var _ = startThread("probe-" + spec.name(), probe);
        if (!awaitCompletion(probe) && !result.isDone()) {
          probes.put(spec.incarnation(), probe);
          throw createTimeoutFailure(spec);
        }
      }
      if (isUnavailable(result)) {
        outageProbes.computeIfAbsent(spec.incarnation(), _ -> startOutageProbe(spec));
      }
      return Futures.awaitResult(result);
    } catch (InterruptedException e) {
      result.cancel(/* mayInterruptIfRunning= */ true);
      Uninterruptibles.joinUninterruptibly(thread, CANCELLATION_TIMEOUT);
      Thread.currentThread().interrupt();
      throw new UnavailableException("interrupted while maintaining task " + spec.name(), e);
    } finally {
      result.cancel(/* mayInterruptIfRunning= */ true);
    }
  }

  private void checkNoOutage(TaskSpec spec) {
    Future<?> pending =
        outageProbes.computeIfPresent(
            spec.incarnation(),
            (_, probe) ->
                isUnavailable(probe) ? startOutageProbe(spec) : probe.isDone() ? null : probe);
    if (pending != null) {
      throw new UnavailableException(
          "storage %s has not answered since a step timed out".formatted(spec.storageUrl()));
    }
  }

  private static boolean isUnavailable(Future<?> result) {
    return result.state() == Future.State.FAILED
        && result.exceptionNow() instanceof UnavailableException;
  }

  private static Future<?> startOutageProbe(TaskSpec spec) {
    var probe = new FutureTask<Void>(() -> readCheckpointObject(spec), null);
    var _ = startThread("probe-" + spec.name(), probe);
    return probe;
  }

  private static Thread startThread(String name, Runnable body) {
    return Thread.ofPlatform().name(name).daemon().start(body);
  }

  /** Returns whether {@code future} has ended within the timeout, with a result or a failure. */
  private boolean awaitCompletion(Future<?> future) throws InterruptedException {
    try {
      future.get(probeTimeout.toNanos(), NANOSECONDS);
      return true;
    } catch (ExecutionException _) {
      return true;
    } catch (TimeoutException _) {
      return false;
    }
  }

  /** Requests to S3 have timeouts of their own. */
  private static void probeFiles(TaskSpec spec) {
    var _ = Encryption.load(spec.findKeysetFile().orElse(null));
    if (StorageUrl.parse(spec.storageUrl()) instanceof StorageUrl.Directory) {
      readCheckpointObject(spec);
    }
  }

  private static void readCheckpointObject(TaskSpec spec) {
    try (ObjectStore store = ObjectStores.open(spec.storageUrl())) {
      var _ =
          store.getObject(new BackupLayout(spec.name(), spec.incarnation()).getCheckpointName());
    }
  }

  private UnavailableException createTimeoutFailure(TaskSpec spec) {
    return new UnavailableException(
        "storage %s or the task's keyset file has not answered for over %d ms; its mount may be hung"
            .formatted(spec.storageUrl(), probeTimeout.toMillis()));
  }
}
