package io.tidemark.client;

import com.google.protobuf.ByteString;
import io.grpc.Channel;
import io.tidemark.api.Limits;
import io.tidemark.api.proto.KvOperation;
import io.tidemark.api.proto.KvResult;
import io.tidemark.api.proto.NodeAddress;
import io.tidemark.api.proto.ReleaseKeyRequest;
import io.tidemark.runtime.rpc.ChannelPool;
import java.time.Duration;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Future;

/**
 * The connections of a client, up to three for each node. Each has its own socket, because on a
 * slow link the send buffer of one socket holds several seconds of data. Thread-safe; no method
 * blocks.
 */
final class NodeConnections implements AutoCloseable {
  enum Kind {
    DEFAULT,
    HEARTBEAT,
    /** Carries large prewrites. It is not replaced for its silence, which would repeat them. */
    BULK
  }

  /** A prewrite of this size takes 0.1 s at 5 Mbit/s. */
  static final int MIN_BULK_BYTES = 64 << 10;

  /** A node refuses an operation of a group that it does not have, without any work. */
  private static final int PROBE_GROUP = Integer.MAX_VALUE;

  /** Makes a probe fail on a link that drops large packets. */
  private static final ByteString PROBE_KEY = ByteString.copyFrom(new byte[Limits.MAX_KEY_BYTES]);

  private record ConnectionId(NodeAddress node, Kind kind) {}

  private final ChannelPool channels;
  private final BatchInterval batchInterval;
  private final Map<ConnectionId, NodeConnection> connections = new ConcurrentHashMap<>();
  private volatile boolean closed;

  NodeConnections(ChannelPool channels, Duration minBatchInterval) {
    this.channels = channels;
    this.batchInterval = new BatchInterval(minBatchInterval);
  }

  Kind chooseKind(NodeAddress node, KvOperation.Builder operation) {
    return operation.getPrewrite().getSerializedSize() >= MIN_BULK_BYTES
            && !channels.isRelayed(node)
        ? Kind.BULK
        : Kind.DEFAULT;
  }

  NodeConnection getConnection(NodeAddress node, Kind kind) {
    NodeConnection connection =
        connections.computeIfAbsent(
            new ConnectionId(node, kind),
            _ ->
                new NodeConnection(
                    getChannel(node, kind), channels.getEventLoop(node), batchInterval));
    if (closed) {
      connection.close();
      throw new ClientClosedException();
    }
    return connection;
  }

  /** The answers on the default connection count for every kind, but not the reverse. */
  boolean hasAnsweredWithin(NodeAddress node, Kind kind, Duration period) {
    return getConnection(node, kind).hasAnsweredWithin(period)
        || getConnection(node, Kind.DEFAULT).hasAnsweredWithin(period);
  }

  /** Sends an operation that changes nothing on the default connection. */
  Future<KvResult> sendProbe(NodeAddress node) {
    return getConnection(node, Kind.DEFAULT)
        .submitOperation(
            KvOperation.newBuilder()
                .setGroup(PROBE_GROUP)
                .setReleaseKey(ReleaseKeyRequest.newBuilder().setKey(PROBE_KEY)));
  }

  @Override
  public void close() {
    closed = true;
    connections.values().forEach(NodeConnection::close);
  }

  private Channel getChannel(NodeAddress node, Kind kind) {
    return switch (kind) {
      case DEFAULT -> channels.getChannel(node);
      case HEARTBEAT -> channels.getHeartbeatChannel(node);
      case BULK -> channels.getSessionChannel(node);
    };
  }
}
