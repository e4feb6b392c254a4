package io.tidemark.runtime.rpc;

import io.grpc.netty.shaded.io.netty.channel.EventLoopGroup;
import java.time.Duration;
import java.util.concurrent.Executor;
import java.util.concurrent.Executors;

/** The limits and threads that all servers and channels of a process share. */
final class Transport {
  /** Holds the largest transaction, 64 MiB, with its framing. */
  static final int MAX_MESSAGE_BYTES = 96 << 20;

  /** Holds an error description that quotes several keys of the maximum size. */
  static final int MAX_METADATA_BYTES = 128 << 10;

  /** The time without inbound data after which a connection is pinged; gRPC's minimum. */
  static final Duration KEEPALIVE_INTERVAL = Duration.ofSeconds(10);

  static final Duration KEEPALIVE_TIMEOUT = Duration.ofSeconds(10);

  static final EventLoopGroup SERVER_EVENT_LOOPS = EventLoops.createGroup("rpc-server-loop");

  /**
   * Separate from the server's, so that a process that clients overload still replicates its log,
   * fetches timestamps and pushes locks without waiting behind their requests.
   */
  static final EventLoopGroup CHANNEL_EVENT_LOOPS = EventLoops.createGroup("rpc-channel-loop");

  static final Executor VIRTUAL_THREADS =
      Executors.newThreadPerTaskExecutor(Thread.ofVirtual().name("rpc").factory());

  private Transport() {}
}
