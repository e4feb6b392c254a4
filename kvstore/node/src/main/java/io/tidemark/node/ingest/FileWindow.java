package io.tidemark.node.ingest;

import com.google.common.util.concurrent.Monitor;
import java.time.Duration;
import java.util.concurrent.Semaphore;

/**
 * Limits the files that a node replicates at once to what its links deliver in a few seconds. More
 * would wait in a queue until they time out and are sent again. Thread-safe.
 */
final class FileWindow {
  /** Well below the timeouts of an append and of a command. */
  static final Duration TARGET_LATENCY = Duration.ofSeconds(2);

  /** One file of a restore or a move. */
  static final int MIN_BYTES = 4 << 20;

  /** Admits callers in order, so that small files do not starve a large one. */
  private final Semaphore admission = new Semaphore(1, /* fair= */ true);

  private final Monitor monitor = new Monitor();
  private final long maxBytes;
  private long limitBytes = MIN_BYTES;
  private long usedBytes;

  FileWindow(long maxBytes) {
    this.maxBytes = Math.max(MIN_BYTES, maxBytes);
  }

  /** Blocks until {@code byteCount} fits, or the window is empty. */
  void acquireBytes(int byteCount) {
    admission.acquireUninterruptibly();
    monitor.enterWhenUninterruptibly(
        monitor.newGuard(() -> usedBytes == 0 || usedBytes + byteCount <= limitBytes));
    usedBytes += byteCount;
    monitor.leave();
    admission.release();
  }

  /** Ends a file whose entry took {@code latency}, and adapts the limit. */
  void releaseBytes(int byteCount, Duration latency) {
    monitor.enter();
    if (latency.compareTo(TARGET_LATENCY) > 0) {
      limitBytes = Math.max(MIN_BYTES, limitBytes / 2);
    } else if (usedBytes > limitBytes / 3) {
      limitBytes = Math.min(maxBytes, limitBytes + byteCount);
    }
    usedBytes -= byteCount;
    monitor.leave();
  }
}
