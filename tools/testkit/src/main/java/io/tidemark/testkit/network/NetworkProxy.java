package io.tidemark.testkit.network;

import static java.nio.charset.StandardCharsets.US_ASCII;

import com.google.common.net.HostAndPort;
import java.io.BufferedReader;
import java.io.DataInputStream;
import java.io.IOException;
import java.io.InputStreamReader;
import java.io.UncheckedIOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.nio.channels.ServerSocketChannel;
import java.nio.channels.SocketChannel;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.function.BiPredicate;
import java.util.function.IntFunction;

/**
 * Carries loopback TCP connections between named processes, and blocks chosen directions.
 *
 * <p>A blocked connection stays open and silent, and its bytes arrive after the partition ends, as
 * retransmitted packets would.
 */
public final class NetworkProxy implements AutoCloseable {
  private static final Duration POLL_INTERVAL = Duration.ofMillis(20);
  private static final int MAX_PACKET_BYTES = 1400;

  /**
   * Virtual threads are not preempted. If the proxy shared their few carrier threads with a
   * workload, that workload would block every link whenever it computes or loads classes.
   */
  private final ExecutorService executor =
      Executors.newThreadPerTaskExecutor(
          Thread.ofPlatform().name("network-proxy-", 1).daemon().factory());

  private final List<Partition> partitions = new CopyOnWriteArrayList<>();
  private final IntFunction<String> processByPort;

  /** Blocks a connection's direction from its first read of more than {@code maxByteCount}. */
  private record Partition(BiPredicate<String, String> links, int maxByteCount) {
    boolean blocksRead(String sender, String receiver, int byteCount) {
      return byteCount > maxByteCount && links.test(sender, receiver);
    }
  }

  private interface Connector {
    Socket connectUpstream(Socket connection) throws IOException;
  }

  /** Creates a proxy. {@code processByPort} names the process that listens on a port. */
  public NetworkProxy(IntFunction<String> processByPort) {
    this.processByPort = processByPort;
  }

  /** Opens an HTTP CONNECT proxy for the gRPC channels of {@code source}, and returns its port. */
  public int openConnectProxy(String source) {
    return openListener(source, NetworkProxy::acceptConnectRequest);
  }

  /** Opens a SOCKS 5 proxy for the plain sockets of {@code source}, and returns its port. */
  public int openSocksProxy(String source) {
    return openListener(source, NetworkProxy::acceptSocksRequest);
  }

  /** Opens a port through which {@code source} reaches {@code targetPort}, and returns it. */
  public int openForwarder(String source, int targetPort) {
    return openListener(source, _ -> connectLoopback(targetPort));
  }

  /** Blocks the bytes of every (sender, receiver) pair that {@code partition} matches. */
  public void addPartition(BiPredicate<String, String> partition) {
    partitions.add(new Partition(partition, Integer.MIN_VALUE));
  }

  /** As {@link #addPartition}, but a connection works until it needs a packet above 1,400 bytes. */
  public void dropLargePackets(BiPredicate<String, String> partition) {
    partitions.add(new Partition(partition, MAX_PACKET_BYTES));
  }

  public void removePartition(BiPredicate<String, String> partition) {
    partitions.removeIf(existing -> existing.links().equals(partition));
  }

  private int openListener(String source, Connector connector) {
    try {
      ServerSocket listener = ServerSocketChannel.open().bind(getLoopbackAddress(0), 1024).socket();
      executor.submit(
          () -> {
            try (listener) {
              while (true) {
                Socket connection = listener.accept();
                executor.submit(() -> relayConnection(source, connection, connector));
              }
            }
          });
      return listener.getLocalPort();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private static Socket acceptConnectRequest(Socket connection) throws IOException {
    // The client sends nothing after its headers until it is answered, so buffering loses no bytes.
    var reader = new BufferedReader(new InputStreamReader(connection.getInputStream(), US_ASCII));
    String requestLine = reader.lines().takeWhile(line -> !line.isEmpty()).toList().getFirst();
    connection.getOutputStream().write("HTTP/1.1 200 OK\r\n\r\n".getBytes(US_ASCII));
    return connectLoopback(HostAndPort.fromString(requestLine.split(" ")[1]).getPort());
  }

  /** Replies only once it is connected, so that a closed port fails the client's connect call. */
  private static Socket acceptSocksRequest(Socket connection) throws IOException {
    var input = new DataInputStream(connection.getInputStream());
    input.skipNBytes(1); // The version.
    input.skipNBytes(input.readUnsignedByte()); // The authentication methods.
    connection.getOutputStream().write(new byte[] {5, 0});
    input.skipNBytes(8); // The version, the command, a reserved byte and a typed IPv4 address.
    Socket upstream = connectLoopback(input.readUnsignedShort());
    connection.getOutputStream().write(new byte[] {5, 0, 0, 1, 0, 0, 0, 0, 0, 0});
    return upstream;
  }

  private static Socket connectLoopback(int port) throws IOException {
    return SocketChannel.open(getLoopbackAddress(port)).socket();
  }

  private static InetSocketAddress getLoopbackAddress(int port) {
    return new InetSocketAddress(InetAddress.getLoopbackAddress(), port);
  }

  private long relayConnection(String source, Socket connection, Connector connector)
      throws IOException, InterruptedException {
    try (connection;
        var upstream = connector.connectUpstream(connection)) {
      String target = processByPort.apply(upstream.getPort());
      executor.submit(() -> copyBytes(target, upstream, source, connection));
      return copyBytes(source, connection, target, upstream);
    }
  }

  /** Copies until either socket closes, closes both, and returns the byte count. */
  private long copyBytes(String sender, Socket input, String receiver, Socket output)
      throws IOException, InterruptedException {
    try (input;
        output) {
      output.setTcpNoDelay(true);
      byte[] buffer = new byte[32 << 10];
      long byteCount = 0;
      while (true) {
        int length = input.getInputStream().read(buffer);
        while (partitions.stream()
            .anyMatch(partition -> partition.blocksRead(sender, receiver, length))) {
          Thread.sleep(POLL_INTERVAL);
        }
        if (length < 0) {
          return byteCount;
        }
        output.getOutputStream().write(buffer, 0, length);
        byteCount += length;
      }
    }
  }

  /** Closes every listener and connection: interrupting a thread closes its channel. */
  @Override
  public void close() {
    executor.shutdownNow();
  }
}
