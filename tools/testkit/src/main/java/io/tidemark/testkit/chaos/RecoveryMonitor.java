package io.tidemark.testkit.chaos;

import io.tidemark.api.Timestamps;
import io.tidemark.runtime.text.Json;
import io.tidemark.testkit.recording.LifecycleEvent.Task;
import io.tidemark.testkit.storage.StorageRequest;
import io.tidemark.testkit.storage.StorageWrite;
import java.time.Duration;
import java.util.function.LongSupplier;

/** Follows the checkpoint of one destination as storage accepts it. Thread-safe. */
final class RecoveryMonitor {
  /** The lag that a healthy cluster promises, so it also bounds the recovery from a fault. */
  static final Duration RECOVERY_TIMEOUT = Duration.ofSeconds(30);

  static final long NORMAL_LAG_MILLIS = 4000;

  private final Task task;
  private final String checkpointName;
  private long checkpointMillis;
  private long maxLagMillis;

  RecoveryMonitor(Task task) {
    this.task = task;
    this.checkpointName = task.toDirectory() + "checkpoint.json";
    this.checkpointMillis = Timestamps.toMillis(task.startTs());
  }

  /**
   * Returns whether {@code request} is for this destination. A batch delete counts for the first.
   */
  boolean isOwnRequest(StorageRequest request) {
    String uri = request.uri().toString();
    return task.destination().isEmpty()
        ? !uri.contains(TaskCommandWorkload.DESTINATION_PREFIX)
        : uri.contains(task.destination());
  }

  synchronized void observeWrite(StorageWrite write) {
    if (write.isAccepted() && write.request().getObjectName().endsWith(checkpointName)) {
      sampleLagMillis();
      long checkpointTs =
          Json.MAPPER.readTree(write.request().body()).required("checkpoint_ts").asLong(0);
      checkpointMillis = Math.max(checkpointMillis, Timestamps.toMillis(checkpointTs));
    }
  }

  /** Returns whether, in time, payments commit and the checkpoint passes now with a normal lag. */
  boolean waitUntilRecovered(LongSupplier commitCounter) throws InterruptedException {
    long startMillis = System.currentTimeMillis();
    long initialCommitCount = commitCounter.getAsLong();
    for (long elapsedMillis = 0;
        elapsedMillis < RECOVERY_TIMEOUT.toMillis();
        elapsedMillis = System.currentTimeMillis() - startMillis) {
      if (sampleLagMillis() < Math.min(elapsedMillis, NORMAL_LAG_MILLIS)
          && commitCounter.getAsLong() > initialCommitCount) {
        return true;
      }
      Thread.sleep(50);
    }
    return false;
  }

  /** Returns the highest lag since the previous call. */
  synchronized double takeMaxLagSeconds() {
    double seconds = maxLagMillis / 1e3;
    maxLagMillis = 0;
    return seconds;
  }

  private synchronized long sampleLagMillis() {
    long lagMillis = System.currentTimeMillis() - checkpointMillis;
    maxLagMillis = Math.max(maxLagMillis, lagMillis);
    return lagMillis;
  }
}
