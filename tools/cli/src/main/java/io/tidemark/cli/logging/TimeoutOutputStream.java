package io.tidemark.cli.logging;

import com.google.common.util.concurrent.Futures;
import com.google.common.util.concurrent.Uninterruptibles;
import java.io.OutputStream;
import java.io.PrintStream;
import java.time.Duration;
import java.util.Arrays;
import java.util.concurrent.ArrayBlockingQueue;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Future;
import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.LongConsumer;

/**
 * Writes on its own thread, so that a target that blocks stops no caller. A write waits for its
 * completion, which keeps the last messages before an exit, but only until a timeout. Later writes
 * are then queued without a wait until the target has caught up, and dropped if the queue is full.
 * Thread-safe.
 */
final class TimeoutOutputStream extends OutputStream {
  static final int MAX_QUEUED_WRITES = 4096;

  private final PrintStream target;
  private final Duration timeout;
  private final LongConsumer dropListener;
  private final AtomicLong droppedCount = new AtomicLong();
  private final ThreadPoolExecutor writer =
      new ThreadPoolExecutor(
          1,
          1,
          0,
          TimeUnit.SECONDS,
          new ArrayBlockingQueue<>(MAX_QUEUED_WRITES),
          Thread.ofPlatform().name("log-writer").daemon().factory());

  private Future<?> lastWrite = Futures.immediateVoidFuture();

  /** {@code dropListener} receives the number of dropped writes once the queue has emptied. */
  TimeoutOutputStream(PrintStream target, Duration timeout, LongConsumer dropListener) {
    this.target = target;
    this.timeout = timeout;
    this.dropListener = dropListener;
    // A process that cannot start another thread must still log that.
    writer.prestartCoreThread();
  }

  @Override
  public void write(int value) {
    write(new byte[] {(byte) value}, 0, 1);
  }

  @Override
  public synchronized void write(byte[] bytes, int offset, int length) {
    byte[] copy = Arrays.copyOfRange(bytes, offset, offset + length);
    boolean hasCaughtUp = lastWrite.isDone();
    try {
      lastWrite = writer.submit(() -> writeToTarget(copy));
      if (hasCaughtUp) {
        var _ = Uninterruptibles.getUninterruptibly(lastWrite, timeout);
      }
    } catch (RejectedExecutionException _) {
      droppedCount.incrementAndGet();
    } catch (ExecutionException | TimeoutException _) {
      // The log is the only place to report this.
    }
  }

  @Override
  public void close() {
    writer.shutdown();
  }

  private void writeToTarget(byte[] bytes) {
    target.writeBytes(bytes);
    target.flush();
    if (writer.getQueue().isEmpty() && droppedCount.get() > 0) {
      dropListener.accept(droppedCount.getAndSet(0));
    }
  }
}
