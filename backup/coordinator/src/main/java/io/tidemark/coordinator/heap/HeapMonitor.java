package io.tidemark.coordinator.heap;

import com.google.common.util.concurrent.Uninterruptibles;
import io.prometheus.metrics.core.metrics.Gauge;
import io.tidemark.api.IncarnationId;
import io.tidemark.api.store.KeyRangeSample;
import io.tidemark.coordinator.context.CoordinatorContext;
import io.tidemark.registry.task.RegistryState;
import io.tidemark.runtime.concurrent.PeriodicTask;
import java.time.Duration;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CountDownLatch;

/**
 * Keeps a recent sample of the regions, and the counted bytes of the owner's tasks. A standby
 * samples too, so that its term starts without a call to the store. Thread-safe.
 */
public final class HeapMonitor implements AutoCloseable {
  private static final Duration SAMPLE_INTERVAL = Duration.ofSeconds(10);
  private static final Duration FIRST_SAMPLE_TIMEOUT = Duration.ofSeconds(5);

  private static final Gauge HEAP_RATIO =
      Gauge.builder()
          .name("tidemark_coordinator_task_heap_ratio")
          .help(
              "The share of this coordinator's heap that all tasks need: counted on the owner, projected on a standby")
          .register();

  private final CoordinatorContext context;
  private final CountDownLatch firstSample = new CountDownLatch(1);
  private final PeriodicTask samplingTask;
  private final Map<IncarnationId, Long> countedBytes = new ConcurrentHashMap<>();
  private volatile Set<IncarnationId> suspendedTasks = Set.of();
  private volatile HeapBudget budget;
  private final Object samplingLock = new Object();

  /** When the latest sample was requested. Guarded by {@code samplingLock}. */
  private long lastSampleNanos = System.nanoTime();

  public HeapMonitor(CoordinatorContext context) {
    this.context = context;
    budget = HeapBudget.create(context, KeyRangeSample.EMPTY);
    samplingTask = PeriodicTask.start("sample-regions", SAMPLE_INTERVAL, this::sampleRegions);
  }

  /**
   * Returns once the sample is newer than this call. Concurrent callers share a sample, because it
   * and its projection take as much heap as a task with 1,000 regions.
   */
  public void sampleRegions() {
    long callNanos = System.nanoTime();
    synchronized (samplingLock) {
      long startNanos = System.nanoTime();
      if (lastSampleNanos - callNanos > 0) {
        return;
      }
      budget = HeapBudget.create(context, context.sourceStore().sampleRegions());
      lastSampleNanos = startNanos;
      firstSample.countDown();
      HEAP_RATIO.set((double) countBytes() / Runtime.getRuntime().maxMemory());
    }
  }

  /** Applies {@link HeapBudget#checkTasks} with the latest sample. */
  public void checkTasks(RegistryState registry) {
    budget.checkTasks(registry);
  }

  /** Records the bytes of a task's complete coverage. */
  public void recordBytes(IncarnationId incarnation, long bytes) {
    countedBytes.put(incarnation, bytes);
  }

  /**
   * Returns the tasks whose coverage the owner must not keep. Waits once for the first sample; if
   * the store is down, a task without coverage counts no regions.
   */
  public Set<IncarnationId> selectSuspendedTasks(RegistryState registry) {
    if (!Uninterruptibles.awaitUninterruptibly(firstSample, FIRST_SAMPLE_TIMEOUT)) {
      firstSample.countDown();
    }
    countedBytes.keySet().removeIf(incarnation -> registry.findTask(incarnation).isEmpty());
    suspendedTasks = budget.selectSuspendedTasks(registry, countedBytes, suspendedTasks);
    return suspendedTasks;
  }

  /** Returns the bytes that all tasks need, or would need if this process were the owner. */
  public long countBytes() {
    return budget.countBytes(context.getRegistry().getCachedState(), countedBytes, suspendedTasks);
  }

  /** Forgets the counts and suspensions of a term that has ended. */
  public void clearTasks() {
    countedBytes.clear();
    suspendedTasks = Set.of();
  }

  @Override
  public void close() {
    samplingTask.close();
    firstSample.countDown();
  }
}
