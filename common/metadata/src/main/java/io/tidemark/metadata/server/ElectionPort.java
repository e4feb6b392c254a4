package io.tidemark.metadata.server;

import io.tidemark.api.UnavailableException;
import io.tidemark.metadata.server.PeerMessages.Envelope;
import io.tidemark.metadata.server.PeerMessages.GetStatus;
import io.tidemark.metadata.server.PeerMessages.OverrideGate;
import io.tidemark.metadata.server.PeerMessages.Request;
import io.tidemark.runtime.config.ClusterConfig;
import io.tidemark.runtime.rpc.Role;
import io.tidemark.runtime.rpc.TlsCredentials;
import io.tidemark.runtime.text.Addresses;
import io.tidemark.runtime.text.Json;
import java.io.BufferedOutputStream;
import java.io.DataInputStream;
import java.io.DataOutputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.io.PushbackInputStream;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.net.SocketAddress;
import java.net.SocketException;
import java.net.SocketTimeoutException;
import java.nio.ByteBuffer;
import java.util.Optional;
import java.util.function.Function;
import javax.net.ssl.SSLSocket;
import org.apache.commons.io.IOUtils;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import tools.jackson.core.JacksonException;

/**
 * Carries the vote gate's requests over ZooKeeper's election port, whose address every peer knows
 * and which works without a quorum. A connection has one request and one response.
 */
public final class ElectionPort {
  private static final Logger logger = LoggerFactory.getLogger(ElectionPort.class);

  /** ZooKeeper closes a connection that starts with an unknown negative protocol version. */
  private static final long PROTOCOL_VERSION = -0x7469_6465_0001L;

  private static final int PEER_TIMEOUT_MILLIS = 1000;
  private static final int OPERATOR_TIMEOUT_MILLIS = 10_000;

  private final ClusterConfig config;

  public ElectionPort(ClusterConfig config) {
    this.config = config;
  }

  public GateStatus fetchStatus(String address) {
    return sendRequest(address, null, new GetStatus(), GateStatus.class);
  }

  /** Lets a waiting server vote without its silent peers, and returns its resulting status. */
  public GateStatus overrideGate(String address) {
    return sendRequest(address, null, new OverrideGate(), GateStatus.class);
  }

  <T> T sendRequest(
      String address, @Nullable Integer recipientId, Request request, Class<T> responseType) {
    int timeoutMillis = recipientId == null ? OPERATOR_TIMEOUT_MILLIS : PEER_TIMEOUT_MILLIS;
    var connection = new Socket();
    try (connection) {
      var hostAndPort = Addresses.parseAddress(address);
      connection.connect(
          new InetSocketAddress(hostAndPort.getHost(), hostAndPort.getPort()), timeoutMillis);
      connection.setSoTimeout(timeoutMillis);
      Socket socket = secureConnection(connection, hostAndPort.getHost());
      var output = new DataOutputStream(new BufferedOutputStream(socket.getOutputStream()));
      output.writeLong(PROTOCOL_VERSION);
      output.writeUTF(
          Json.MAPPER.writeValueAsString(new Envelope(config.clusterId(), recipientId, request)));
      output.flush();
      return Json.MAPPER.readValue(
          new DataInputStream(socket.getInputStream()).readUTF(), responseType);
    } catch (IOException | JacksonException e) {
      // Plain ZooKeeper accepts the connection, and closes it without a response.
      String advice =
          connection.isConnected() && !(e instanceof SocketTimeoutException)
              ? "; if it runs a release before 0.5.0, stop every server and start them with this release"
              : "";
      throw new UnavailableException(
          "no metadata server of cluster '%s' answers on the election port %s: %s%s"
              .formatted(config.clusterId(), address, e, advice),
          e);
    }
  }

  /** Serves a request of the gate, or returns the unread connection if it is ZooKeeper's own. */
  Optional<Socket> acceptConnection(Socket socket, int localId, Function<Request, Object> handler) {
    try {
      var input = new PushbackInputStream(socket.getInputStream(), Long.BYTES);
      long version = new DataInputStream(input).readLong();
      if (version != PROTOCOL_VERSION) {
        input.unread(ByteBuffer.allocate(Long.BYTES).putLong(version).array());
        return Optional.of(new PeekedSocket(socket, input));
      }
      Thread.startVirtualThread(() -> serveRequest(socket, input, localId, handler));
    } catch (IOException e) {
      logger.debug("Cannot read from {}", socket.getRemoteSocketAddress(), e);
      IOUtils.closeQuietly(socket);
    }
    return Optional.empty();
  }

  private void serveRequest(
      Socket socket, InputStream input, int localId, Function<Request, Object> handler) {
    try (socket) {
      Envelope envelope =
          Json.MAPPER.readValue(new DataInputStream(input).readUTF(), Envelope.class);
      if (!config.clusterId().equals(envelope.clusterId())
          || (envelope.recipientId() != null && envelope.recipientId() != localId)) {
        logger.warn(
            "Refused a request from {} for server {} of cluster '{}'",
            socket.getRemoteSocketAddress(),
            envelope.recipientId(),
            envelope.clusterId());
        return;
      }
      new DataOutputStream(socket.getOutputStream())
          .writeUTF(Json.MAPPER.writeValueAsString(handler.apply(envelope.request())));
    } catch (IOException | JacksonException e) {
      logger.debug("Cannot answer {}", socket.getRemoteSocketAddress(), e);
    }
  }

  private Socket secureConnection(Socket connection, String host) throws IOException {
    if (config.tls() == null) {
      return connection;
    }
    var socket =
        (SSLSocket)
            TlsCredentials.forConfig(config.tls())
                .createSslContext(Role.NODE)
                .getSocketFactory()
                .createSocket(connection, host, connection.getPort(), /* autoClose= */ true);
    var parameters = socket.getSSLParameters();
    parameters.setEndpointIdentificationAlgorithm("HTTPS");
    socket.setSSLParameters(parameters);
    return socket;
  }

  /** Delegates the methods that ZooKeeper calls on an accepted election connection. */
  private static final class PeekedSocket extends Socket {
    private final Socket delegate;
    private final InputStream input;

    PeekedSocket(Socket delegate, InputStream input) {
      this.delegate = delegate;
      this.input = input;
    }

    @Override
    public InputStream getInputStream() {
      return input;
    }

    @Override
    public OutputStream getOutputStream() throws IOException {
      return delegate.getOutputStream();
    }

    @Override
    public SocketAddress getRemoteSocketAddress() {
      return delegate.getRemoteSocketAddress();
    }

    @Override
    public void setSoTimeout(int timeoutMillis) throws SocketException {
      delegate.setSoTimeout(timeoutMillis);
    }

    @Override
    public boolean isClosed() {
      return delegate.isClosed();
    }

    @Override
    public void close() throws IOException {
      delegate.close();
    }
  }
}
