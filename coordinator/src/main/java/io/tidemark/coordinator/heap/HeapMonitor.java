package io.tidemark.coordinator.heap;

import com.google.common.util.concurrent.Uninterruptibles;
import io.prometheus.metrics.core.metrics.Gauge;
import io.tidemark.api.proto.RegionSample;
import io.tidemark.coordinator.context.CoordinatorContext;
import io.tidemark.runtime.concurrent.PeriodicTask;
import java.time.Duration;
import java.util.concurrent.CountDownLatch;

/**
 * Keeps a recent sample of the regions. A standby does too, so that its term starts without a call
 * to placement. Thread-safe.
 */
public final class HeapMonitor implements AutoCloseable {
  private static final Duration SAMPLE_INTERVAL = Duration.ofSeconds(10);
  private static final Duration FIRST_SAMPLE_TIMEOUT = Duration.ofSeconds(5);

  private static final Gauge HEAP_RATIO =
      Gauge.builder()
          .name("tidemark_coordinator_task_heap_ratio")
          .help(
              "The estimated share of this coordinator's heap that all tasks need if it is the owner")
          .register();

  private final CoordinatorContext context;
  private final CountDownLatch firstSample = new CountDownLatch(1);
  private final PeriodicTask samplingTask;
  private volatile RegionSample sample = RegionSample.getDefaultInstance();

  public HeapMonitor(CoordinatorContext context) {
    this.context = context;
    samplingTask = PeriodicTask.start("sample-regions", SAMPLE_INTERVAL, this::sampleRegions);
  }

  /** Waits once for the first sample. If placement is down, the budget counts no regions. */
  public HeapBudget awaitBudget() {
    if (!Uninterruptibles.awaitUninterruptibly(firstSample, FIRST_SAMPLE_TIMEOUT)) {
      firstSample.countDown();
    }
    return HeapBudget.create(context, sample);
  }

  @Override
  public void close() {
    samplingTask.close();
    firstSample.countDown();
  }

  private void sampleRegions() {
    sample = context.sourceStore().sampleRegions();
    firstSample.countDown();
    HeapBudget budget = HeapBudget.create(context, sample);
    HEAP_RATIO.set(
        (double) budget.estimateBytes(context.getRegistry().getCachedState())
            / budget.maxHeapBytes());
  }
}
