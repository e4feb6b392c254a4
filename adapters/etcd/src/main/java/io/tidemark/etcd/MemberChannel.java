package io.tidemark.etcd;

import com.google.common.net.HostAndPort;
import io.grpc.Grpc;
import io.grpc.ManagedChannel;
import io.grpc.Metadata;
import io.grpc.stub.MetadataUtils;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.TimeUnit;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The channel to one member of etcd. Thread-safe. */
final class MemberChannel implements AutoCloseable {
  private static final Logger logger = LoggerFactory.getLogger(MemberChannel.class);

  /** The interval and the timeout of pings during a call. etcd permits one every 5 s. */
  private static final Duration KEEPALIVE_INTERVAL = Duration.ofSeconds(10);

  private final HostAndPort endpoint;
  private final EtcdUrl url;
  private final ConnectionCounter connections = new ConnectionCounter();
  private volatile ManagedChannel channel;

  /** Those of the TLS files with which {@link #channel} was built. Guarded by this. */
  private List<Long> modificationTimes;

  MemberChannel(HostAndPort endpoint, EtcdUrl url) {
    this.endpoint = endpoint;
    this.url = url;
    modificationTimes = url.readModificationTimes();
    channel = buildChannel();
  }

  HostAndPort getEndpoint() {
    return endpoint;
  }

  ManagedChannel getChannel() {
    return channel;
  }

  long getConnectionNumber() {
    return connections.getConnectionNumber();
  }

  /** Makes the call after a failed one connect without a delay, and with the current TLS files. */
  synchronized void prepareReconnect() {
    channel.resetConnectBackoff();
    List<Long> currentTimes = url.readModificationTimes();
    if (currentTimes.equals(modificationTimes) || channel.isShutdown()) {
      return;
    }
    ManagedChannel previous = channel;
    try {
      channel = buildChannel();
    } catch (RuntimeException e) {
      // A renewal may be in progress. The previous files can still reach this member or another.
      logger.warn("Cannot use the changed TLS files for etcd: {}", e.getMessage());
      return;
    }
    modificationTimes = currentTimes;
    previous.shutdownNow();
  }

  /** A URL's only endpoint may be a load balancer, whose next connection reaches another member. */
  void leaveMember() {
    if (url.endpoints().size() == 1) {
      channel.enterIdle();
    }
  }

  @Override
  public synchronized void close() {
    channel.shutdownNow();
  }

  private ManagedChannel buildChannel() {
    // A member that has no leader then refuses calls and cancels watches, instead of stalling.
    var headers = new Metadata();
    headers.put(Metadata.Key.of("hasleader", Metadata.ASCII_STRING_MARSHALLER), "true");
    return Grpc.newChannelBuilderForAddress(
            endpoint.getHost(), endpoint.getPort(), url.loadCredentials())
        .maxInboundMessageSize(EtcdClient.MAX_WATCH_RESPONSE_BYTES)
        .keepAliveTime(KEEPALIVE_INTERVAL.toSeconds(), TimeUnit.SECONDS)
        .keepAliveTimeout(KEEPALIVE_INTERVAL.toSeconds(), TimeUnit.SECONDS)
        .intercept(MetadataUtils.newAttachHeadersInterceptor(headers), connections)
        .build();
  }
}
