package io.tidemark.runtime.rpc;

import io.grpc.netty.shaded.io.netty.channel.EventLoopGroup;
import io.grpc.netty.shaded.io.netty.channel.IoEventLoop;
import io.grpc.netty.shaded.io.netty.channel.IoHandlerFactory;
import io.grpc.netty.shaded.io.netty.channel.MultiThreadIoEventLoopGroup;
import io.grpc.netty.shaded.io.netty.channel.nio.NioIoHandler;
import io.grpc.netty.shaded.io.netty.util.concurrent.DefaultThreadFactory;
import io.grpc.netty.shaded.io.netty.util.concurrent.Future;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.Executor;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.Semaphore;

/** The network threads of this process. Thread-safe. */
public final class EventLoops {
  private static final List<EventLoopGroup> GROUPS = new CopyOnWriteArrayList<>();

  private EventLoops() {}

  /**
   * Blocks every event loop permanently; call it only immediately before {@link System#exit}.
   * HotSpot delays the exit by 300 ms while a thread is in native code, such as {@code epoll_wait}.
   */
  public static void parkThreads() {
    var exitBarrier = new Semaphore(0);
    for (EventLoopGroup group : GROUPS) {
      group.forEach(eventLoop -> eventLoop.execute(exitBarrier::acquireUninterruptibly));
    }
  }

  /**
   * Waits until the outgoing connections have handled the data that had arrived before this call.
   * Until then, the silence of a connection may be the fault of this process.
   */
  public static void awaitPendingResponses() throws InterruptedException {
    // A task runs after the connections that were ready when the loop's iteration began.
    for (int iteration = 0; iteration < 2; iteration++) {
      List<Future<?>> tasks = new ArrayList<>();
      Transport.CHANNEL_EVENT_LOOPS.forEach(loop -> tasks.add(loop.submit(() -> {})));
      for (Future<?> task : tasks) {
        var _ = task.await();
      }
    }
  }

  /**
   * Returns a thread of the outgoing connections, for timers that usually are canceled and whose
   * tasks never block. It has a resolution of a millisecond.
   */
  public static ScheduledExecutorService getTimer() {
    return Transport.CHANNEL_EVENT_LOOPS.next();
  }

  /** gRPC's default of two threads per core is too many with hundreds of processes per machine. */
  static EventLoopGroup createGroup(String name) {
    var group =
        new MultiThreadIoEventLoopGroup(
            Math.clamp(Runtime.getRuntime().availableProcessors() / 2, 1, 4),
            new DefaultThreadFactory(name, /* daemon= */ true),
            NioIoHandler.newFactory()) {
          @Override
          protected IoEventLoop newChild(
              Executor executor, IoHandlerFactory handlers, Object... arguments) {
            return new MillisecondEventLoop(this, executor, handlers);
          }
        };
    GROUPS.add(group);
    return group;
  }
}
