package io.tidemark.runtime.rpc;

import static com.google.common.math.LongMath.saturatedAdd;

import io.grpc.netty.shaded.io.netty.channel.IoEventLoopGroup;
import io.grpc.netty.shaded.io.netty.channel.IoHandlerFactory;
import io.grpc.netty.shaded.io.netty.channel.SingleThreadIoEventLoop;
import java.util.concurrent.Executor;

/**
 * An event loop for frequent timers, which it runs up to a millisecond late. Netty's own NIO loop
 * polls without blocking for the last half millisecond before each timer, and wakes for each timer
 * that another thread adds. See journal/thread-handoffs.md.
 */
class MillisecondEventLoop extends SingleThreadIoEventLoop {
  private static final long RESOLUTION_NANOS = 1_000_000;
  private static final long NOT_SELECTING = Long.MIN_VALUE;

  /** The time by which the selector returns. The loop then takes the new tasks from its queue. */
  private volatile long wakeupDeadlineNanos = NOT_SELECTING;

  MillisecondEventLoop(IoEventLoopGroup group, Executor executor, IoHandlerFactory handlers) {
    super(group, executor, handlers);
  }

  /** The deadline is published before the selector's last check for queued tasks. */
  @Override
  protected int runIo() {
    long deadlineNanos = nextScheduledTaskDeadlineNanos();
    wakeupDeadlineNanos =
        deadlineNanos < 0 ? Long.MAX_VALUE : saturatedAdd(deadlineNanos, RESOLUTION_NANOS);
    try {
      return super.runIo();
    } finally {
      wakeupDeadlineNanos = NOT_SELECTING;
    }
  }

  /** The selector rounds this delay to the nearest millisecond, which is then never too short. */
  @Override
  protected long delayNanos(long nowNanos) {
    long delayNanos = super.delayNanos(nowNanos);
    return delayNanos <= 0 ? delayNanos : saturatedAdd(delayNanos, RESOLUTION_NANOS / 2);
  }

  @Override
  protected boolean beforeScheduledTaskSubmitted(long deadlineNanos) {
    return deadlineNanos < wakeupDeadlineNanos;
  }

  @Override
  protected boolean afterScheduledTaskSubmitted(long deadlineNanos) {
    return deadlineNanos < wakeupDeadlineNanos;
  }
}
