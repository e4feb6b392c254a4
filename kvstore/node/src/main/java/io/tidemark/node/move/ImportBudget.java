package io.tidemark.node.move;

import com.google.common.collect.Comparators;
import io.prometheus.metrics.core.metrics.Counter;
import io.prometheus.metrics.model.snapshots.Unit;
import io.tidemark.api.UnavailableException;
import io.tidemark.runtime.concurrent.Deadlines;
import java.time.Duration;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.ReentrantLock;

/**
 * Paces the files that moves bring into one group. Thread-safe.
 *
 * <p>Invariant: one file is replicated at a time, and the pause after it is at least as long as it
 * took. Commits share the log, the disk and the links with it, so whatever slows them down also
 * lowers the rate of the files, and they have those resources alone at least half of the time.
 */
final class ImportBudget {
  private static final long MAX_BYTES_PER_SECOND = 32 << 20;

  /** Each waiting file takes space on the heap, or on the disks of the replicas. */
  private static final int MAX_WAITING_FILES = 8;

  private static final Counter FILE_BYTES =
      Counter.builder()
          .name("tidemark_node_move_file_bytes_total")
          .help("Bytes of SST files that this node has replicated for incoming moves.")
          .register();
  private static final Counter PAUSE_SECONDS =
      Counter.builder()
          .name("tidemark_node_move_pause_seconds_total")
          .help("Time for which the files of incoming moves have yielded to commits.")
          .register();

  private final ReentrantLock lock = new ReentrantLock(/* fair= */ true);
  private long nextStartNanos = System.nanoTime();

  /** Runs {@code replication} when it is this file's turn. */
  void runWithinBudget(int fileBytes, Runnable replication) {
    if (lock.getQueueLength() >= MAX_WAITING_FILES) {
      throw new UnavailableException(MAX_WAITING_FILES + " files of other moves are waiting");
    }
    lock.lock(); // Every holder has a timeout.
    try {
      awaitNextStart();
      long startNanos = System.nanoTime();
      replication.run();
      Duration duration = Duration.ofNanos(System.nanoTime() - startNanos);
      nextStartNanos = startNanos + computeInterval(fileBytes, duration).toNanos();
      FILE_BYTES.inc(fileBytes);
    } finally {
      lock.unlock();
    }
  }

  /** Returns the time from the start of a file to the start of the next. */
  static Duration computeInterval(int fileBytes, Duration replicationTime) {
    return Comparators.max(
        replicationTime.multipliedBy(2),
        Duration.ofSeconds(fileBytes).dividedBy(MAX_BYTES_PER_SECOND));
  }

  private void awaitNextStart() {
    long pauseNanos = Math.max(0, nextStartNanos - System.nanoTime());
    PAUSE_SECONDS.inc(Unit.nanosToSeconds(pauseNanos));
    try {
      TimeUnit.NANOSECONDS.sleep(pauseNanos);
    } catch (InterruptedException e) {
      throw Deadlines.propagateInterrupt(e);
    }
  }
}
