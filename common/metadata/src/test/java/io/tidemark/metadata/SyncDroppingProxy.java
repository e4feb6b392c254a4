package io.tidemark.metadata;

import java.io.DataInputStream;
import java.io.DataOutputStream;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.atomic.AtomicInteger;
import org.apache.zookeeper.ZooDefs.OpCode;

/**
 * A loopback proxy for ZooKeeper that can close a connection instead of forwarding a sync, or
 * change its server.
 */
final class SyncDroppingProxy implements AutoCloseable {
  private static final InetAddress LOOPBACK = InetAddress.getLoopbackAddress();

  private final ServerSocket listener = new ServerSocket(0, 0, LOOPBACK);
  private final ExecutorService executor = Executors.newVirtualThreadPerTaskExecutor();
  private final AtomicInteger remainingDropCount = new AtomicInteger();
  private final List<Integer> forwardedOpCodes = new CopyOnWriteArrayList<>();

  private final AtomicInteger nextPort;
  private volatile int laterPort;

  SyncDroppingProxy(int serverPort) throws IOException {
    nextPort = new AtomicInteger(serverPort);
    laterPort = serverPort;
    executor.submit(
        () -> {
          while (true) {
            Socket client = listener.accept();
            int port = nextPort.getAndSet(laterPort);
            executor.execute(() -> forwardConnection(client, port));
          }
        });
  }

  String getAddress() {
    return "127.0.0.1:" + listener.getLocalPort();
  }

  /** Drops the next {@code count} syncs, and restarts the record of requests. */
  void dropSyncs(int count) {
    forwardedOpCodes.clear();
    remainingDropCount.set(count);
  }

  /** Forwards the connections after the next one to {@code serverPort}. */
  void redirectLaterConnections(int serverPort) {
    laterPort = serverPort;
  }

  List<Integer> getForwardedOpCodes() {
    return List.copyOf(forwardedOpCodes);
  }

  private void forwardConnection(Socket client, int serverPort) {
    try (client;
        var server = new Socket(LOOPBACK, serverPort)) {
      executor.submit(() -> server.getInputStream().transferTo(client.getOutputStream()));
      var input = new DataInputStream(client.getInputStream());
      var output = new DataOutputStream(server.getOutputStream());
      for (boolean isHandshake = true; ; isHandshake = false) {
        byte[] request = input.readNBytes(input.readInt());
        if (!isHandshake) {
          int opCode = ByteBuffer.wrap(request).getInt(Integer.BYTES);
          if (opCode == OpCode.sync && remainingDropCount.getAndDecrement() > 0) {
            return;
          }
          forwardedOpCodes.add(opCode);
        }
        output.writeInt(request.length);
        output.write(request);
      }
    } catch (IOException _) {
      // One side closed the connection.
    }
  }

  @Override
  public void close() throws IOException {
    listener.close();
    executor.shutdownNow();
  }
}
