package io.tidemark.metadata.server;

import com.google.common.util.concurrent.Uninterruptibles;
import java.io.Closeable;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.time.Duration;
import java.util.Map;
import java.util.Queue;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.function.BooleanSupplier;
import java.util.function.Supplier;
import org.apache.commons.io.IOUtils;

/** Loopback proxies between numbered processes, with one partition at a time. */
final class TestNetwork implements AutoCloseable {
  record Endpoint(int processId, int port) {}

  private static final InetAddress LOOPBACK = InetAddress.getLoopbackAddress();

  private final Queue<Closeable> sockets = new ConcurrentLinkedQueue<>();
  private final Map<Integer, Duration> delaysBySource = new ConcurrentHashMap<>();
  private volatile Set<Integer> isolatedIds = Set.of();

  /** Drops all bytes between {@code processIds} and the other processes. */
  void isolateProcesses(Integer... processIds) {
    isolatedIds = Set.of(processIds);
  }

  /** Delays the first bytes of each new connection from {@code processId}. */
  void delayConnections(int processId, Duration delay) {
    delaysBySource.put(processId, delay);
  }

  /** Returns a port for {@code sourceId}. Each connection resolves {@code target} again. */
  int openProxy(int sourceId, Supplier<Endpoint> target) throws IOException {
    var listener = new ServerSocket(0, 0, LOOPBACK);
    sockets.add(listener);
    Thread.startVirtualThread(
        () -> {
          try {
            while (true) {
              Socket client = listener.accept();
              sockets.add(client);
              Thread.startVirtualThread(() -> forwardConnection(client, sourceId, target.get()));
            }
          } catch (IOException _) {
            // The network is closed.
          }
        });
    return listener.getLocalPort();
  }

  @Override
  public void close() {
    sockets.forEach(IOUtils::closeQuietly);
  }

  private void forwardConnection(Socket client, int sourceId, Endpoint target) {
    BooleanSupplier isConnected =
        () -> {
          Set<Integer> side = isolatedIds;
          return side.contains(sourceId) == side.contains(target.processId());
        };
    Uninterruptibles.sleepUninterruptibly(delaysBySource.getOrDefault(sourceId, Duration.ZERO));
    try (client;
        var server = new Socket(LOOPBACK, target.port())) {
      Thread.startVirtualThread(() -> forwardBytes(server, client, isConnected));
      forwardBytes(client, server, isConnected);
    } catch (IOException _) {
      // The target is down.
    }
  }

  private static void forwardBytes(Socket source, Socket target, BooleanSupplier isConnected) {
    byte[] buffer = new byte[8192];
    boolean hasGap = false;
    try (source;
        target) {
      for (int count; (count = source.getInputStream().read(buffer)) > 0; ) {
        hasGap |= !isConnected.getAsBoolean();
        if (!hasGap) {
          target.getOutputStream().write(buffer, 0, count);
        }
      }
    } catch (IOException _) {
      // One side closed the connection.
    }
  }
}
