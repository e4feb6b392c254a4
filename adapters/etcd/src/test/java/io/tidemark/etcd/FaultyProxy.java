package io.tidemark.etcd;

import com.google.common.net.HostAndPort;
import com.google.common.util.concurrent.RateLimiter;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.util.List;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.atomic.AtomicLong;

/** A loopback TCP proxy that can limit its rate, or silently stop forwarding open connections. */
final class FaultyProxy implements AutoCloseable {
  private final ServerSocket server = new ServerSocket(0, 16, InetAddress.getLoopbackAddress());
  private final List<Socket> sockets = new CopyOnWriteArrayList<>();
  private final Set<Socket> droppedSockets = ConcurrentHashMap.newKeySet();
  private final RateLimiter byteLimiter;
  private final AtomicLong forwardedBytes = new AtomicLong();
  private volatile HostAndPort target;

  FaultyProxy(String targetUrl, double bytesPerSecond) throws IOException {
    byteLimiter = RateLimiter.create(bytesPerSecond);
    setTarget(targetUrl);
    Thread.startVirtualThread(this::acceptConnections);
  }

  /** Applies to new connections. */
  void setTarget(String targetUrl) {
    target = EtcdUrl.parse(targetUrl).endpoints().getFirst();
  }

  long getForwardedBytes() {
    return forwardedBytes.get();
  }

  String getUrl() {
    return "etcd://127.0.0.1:" + server.getLocalPort();
  }

  void dropOpenConnections() {
    droppedSockets.addAll(sockets);
  }

  void closeOpenConnections() throws IOException {
    for (Socket socket : sockets) {
      socket.close();
    }
  }

  @Override
  public void close() throws IOException {
    server.close();
    closeOpenConnections();
  }

  private void acceptConnections() {
    try {
      while (true) {
        Socket client = server.accept();
        var upstream = new Socket(target.getHost(), target.getPort());
        sockets.addAll(List.of(client, upstream));
        Thread.startVirtualThread(() -> forwardBytes(client, upstream));
        Thread.startVirtualThread(() -> forwardBytes(upstream, client));
      }
    } catch (IOException _) {
      // The proxy is closed.
    }
  }

  private void forwardBytes(Socket source, Socket destination) {
    byte[] buffer = new byte[16 << 10];
    try {
      for (int count = source.getInputStream().read(buffer);
          count > 0 && !droppedSockets.contains(source);
          count = source.getInputStream().read(buffer)) {
        byteLimiter.acquire(count);
        forwardedBytes.addAndGet(count);
        destination.getOutputStream().write(buffer, 0, count);
      }
    } catch (IOException _) {
      // The connection is closed.
    }
  }
}
