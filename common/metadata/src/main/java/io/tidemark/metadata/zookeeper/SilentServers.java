package io.tidemark.metadata.zookeeper;

import java.net.InetSocketAddress;
import java.time.Duration;
import java.util.HashMap;
import java.util.Map;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Skips the servers on which a connection attempt has just timed out. While the others elect a
 * leader they refuse at once, so a client would spend nearly all of that time on a lost server, and
 * notice the new leader up to a timeout late. Not thread-safe.
 */
final class SilentServers {
  /** For how many connection timeouts a server is skipped. */
  private static final int SKIPPED_TIMEOUT_COUNT = 2;

  private final long timeoutNanos;
  private final Map<InetSocketAddress, Long> failureNanosByServer = new HashMap<>();
  private @Nullable InetSocketAddress attemptedServer;
  private long attemptNanos;

  SilentServers(Duration connectionTimeout) {
    timeoutNanos = connectionTimeout.toNanos();
  }

  /** Ends the previous attempt, and returns the server of the next one. */
  InetSocketAddress selectServer(
      Supplier<InetSocketAddress> rotation, int serverCount, long nowNanos) {
    if (attemptedServer != null && nowNanos - attemptNanos >= timeoutNanos) {
      failureNanosByServer.put(attemptedServer, nowNanos);
    }
    failureNanosByServer
        .values()
        .removeIf(nanos -> nowNanos - nanos >= SKIPPED_TIMEOUT_COUNT * timeoutNanos);
    InetSocketAddress server = rotation.get();
    for (int count = 0; count < serverCount && failureNanosByServer.containsKey(server); count++) {
      server = rotation.get();
    }
    attemptedServer = server;
    attemptNanos = nowNanos;
    return server;
  }

  void recordConnection() {
    attemptedServer = null;
  }
}
