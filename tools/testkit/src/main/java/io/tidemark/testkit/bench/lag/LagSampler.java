package io.tidemark.testkit.bench.lag;

import static java.util.concurrent.TimeUnit.NANOSECONDS;

import io.tidemark.api.TidemarkException;
import io.tidemark.archive.BackupLayout;
import io.tidemark.archive.checkpoint.CheckpointCodec;
import io.tidemark.archive.format.DamagedObjectException;
import io.tidemark.storage.ObjectStore;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.TimeoutException;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/**
 * Samples the stored checkpoint every 100 ms. A read that fails or hangs counts as the previous
 * value, so an outage adds samples of growing lag instead of removing samples. Not thread-safe.
 */
public final class LagSampler implements AutoCloseable {
  private static final Duration SAMPLE_INTERVAL = Duration.ofMillis(100);

  /** A platform thread, so that a workload's virtual threads cannot delay a read. */
  private final ExecutorService reader = Executors.newSingleThreadExecutor();

  private final LongSupplier checkpointReader;
  private long checkpointTs;
  private @Nullable Future<Long> pendingRead;

  LagSampler(LongSupplier checkpointReader) {
    this.checkpointReader = checkpointReader;
    this.checkpointTs = checkpointReader.getAsLong();
  }

  /**
   * Reads the checkpoint once, and throws if that fails or none has been published. A read is one
   * GET: the mirror and the final copy matter only after a deletion of the checkpoint object.
   */
  public static LagSampler open(ObjectStore storage, BackupLayout layout) {
    String name = layout.getCheckpointName();
    return new LagSampler(
        () ->
            storage
                .getObject(name)
                .map(object -> CheckpointCodec.decodeCheckpoint(name, object.content()))
                .orElseThrow(() -> new DamagedObjectException(name, "is missing"))
                .findCheckpointTs()
                .orElseThrow(
                    () ->
                        new TidemarkException(
                            "task '%s' has not published a checkpoint".formatted(layout.task()))));
  }

  /** Samples for {@code duration}, and returns at least one sample. */
  public List<LagSample> collectSamples(Duration duration) throws InterruptedException {
    List<LagSample> samples = new ArrayList<>();
    long tickNanos = System.nanoTime();
    do {
      tickNanos += SAMPLE_INTERVAL.toNanos();
      refreshCheckpoint(tickNanos);
      samples.add(new LagSample(Instant.now(), checkpointTs));
      NANOSECONDS.sleep(tickNanos - System.nanoTime());
    } while (samples.size() < duration.dividedBy(SAMPLE_INTERVAL));
    return samples;
  }

  @Override
  public void close() {
    reader.shutdownNow();
  }

  private void refreshCheckpoint(long deadlineNanos) throws InterruptedException {
    Future<Long> read =
        pendingRead == null ? reader.submit(checkpointReader::getAsLong) : pendingRead;
    pendingRead = null;
    try {
      long storedTs = read.get(deadlineNanos - System.nanoTime(), NANOSECONDS);
      if (storedTs < checkpointTs) {
        throw new TidemarkException(
            "the stored checkpoint decreased from %d to %d".formatted(checkpointTs, storedTs));
      }
      checkpointTs = storedTs;
    } catch (TimeoutException _) {
      pendingRead = read;
    } catch (ExecutionException _) {
      // The previous value stands.
    }
  }
}
