package io.tidemark.runtime.rpc;

import io.grpc.netty.shaded.io.netty.channel.EventLoopGroup;
import io.grpc.netty.shaded.io.netty.channel.MultiThreadIoEventLoopGroup;
import io.grpc.netty.shaded.io.netty.channel.nio.NioIoHandler;
import io.grpc.netty.shaded.io.netty.util.concurrent.DefaultThreadFactory;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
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

  /** gRPC's default of two threads per core is too many with hundreds of processes per machine. */
  static EventLoopGroup createGroup(String name) {
    var group =
        new MultiThreadIoEventLoopGroup(
            Math.clamp(Runtime.getRuntime().availableProcessors() / 2, 1, 4),
            new DefaultThreadFactory(name, /* daemon= */ true),
            NioIoHandler.newFactory());
    GROUPS.add(group);
    return group;
  }
}
