package io.tidemark.runtime.rpc;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import com.google.common.net.HostAndPort;
import com.google.common.reflect.Reflection;
import io.grpc.Channel;
import io.grpc.ChannelCredentials;
import io.grpc.ClientInterceptors;
import io.grpc.ConnectivityState;
import io.grpc.InsecureChannelCredentials;
import io.grpc.LoadBalancerRegistry;
import io.grpc.ManagedChannel;
import io.grpc.NameResolverRegistry;
import io.grpc.netty.shaded.io.grpc.netty.NettyChannelBuilder;
import io.grpc.netty.shaded.io.netty.channel.ChannelOption;
import io.grpc.netty.shaded.io.netty.channel.socket.nio.NioSocketChannel;
import io.tidemark.api.proto.NodeAddress;
import io.tidemark.runtime.concurrent.PeriodicTask;
import io.tidemark.runtime.config.ClusterConfig;
import io.tidemark.runtime.text.Addresses;
import java.time.Duration;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The outgoing connections of a process, one per address. Thread-safe.
 *
 * <p>An address is not an identity, so every call names its cluster and recipient. After a call has
 * reached another process, the connection is replaced and its host name is resolved again.
 *
 * <p>Callbacks of asynchronous stubs run on virtual threads. A stub whose callbacks never block can
 * stay on the event loop with {@code stub.withExecutor(MoreExecutors.directExecutor())}.
 */
public final class ChannelPool implements AutoCloseable {
  private static final Duration RECONNECT_INTERVAL = Duration.ofMillis(250);
  private static final Duration IDLE_TIMEOUT = Duration.ofMinutes(2);
  private static final int CONNECT_TIMEOUT_MILLIS = 3000;

  private final Map<String, ManagedChannel> channels = new ConcurrentHashMap<>();
  private final Set<ManagedChannel> misdirectedChannels = ConcurrentHashMap.newKeySet();
  private final ProcessIdentity identity;
  private final ChannelCredentials credentials;
  private final PeriodicTask reconnectTask;
  private volatile boolean closed;

  /** Creates the pool of a client. A server uses those of its {@code ServerContext}. */
  public ChannelPool(ClusterConfig config) {
    this(config, ProcessIdentity.ofClient(config.clusterId()));
  }

  public ChannelPool(ClusterConfig config, ProcessIdentity identity) {
    this.identity = identity;
    credentials =
        config.tls() == null
            ? InsecureChannelCredentials.create()
            : TlsCredentials.forConfig(config.tls()).createChannelCredentials();
    reconnectTask = PeriodicTask.startOnDemand("rpc-reconnect", this::reconnectFailedChannels);
  }

  /** Initializes gRPC and Netty, which the first connection would otherwise do. */
  public static void loadLibraries() {
    Reflection.initialize(Transport.class, NettyChannelBuilder.class);
    var _ = NameResolverRegistry.getDefaultRegistry();
    var _ = LoadBalancerRegistry.getDefaultRegistry();
  }

  /** Returns a channel to the server {@code name}, which connects on first use. Never blocks. */
  public Channel getChannel(String name, String address) {
    return addIdentity(getManagedChannel(address), name);
  }

  public Channel getChannel(NodeAddress node) {
    return getChannel(node.getName(), node.getAddress());
  }

  /**
   * Returns a channel to whichever server of the cluster is at {@code address}. This is for the
   * configured addresses of a role, all of whose servers are equivalent.
   */
  public Channel getChannel(String address) {
    return addIdentity(getManagedChannel(address), null);
  }

  private Channel addIdentity(ManagedChannel channel, @Nullable String recipient) {
    return ClientInterceptors.intercept(
        channel,
        new ClientIdentityInterceptor(
            identity,
            recipient,
            () -> {
              misdirectedChannels.add(channel);
              reconnectTask.requestRun();
            }));
  }

  private ManagedChannel getManagedChannel(String address) {
    ManagedChannel channel = channels.computeIfAbsent(address, this::createChannel);
    if (closed) {
      channel.shutdownNow();
    }
    return channel;
  }

  /** Starts to connect to {@code address} ahead of the first call. Never blocks. */
  public void requestConnection(String address) {
    var _ = getManagedChannel(address).getState(/* requestConnection= */ true);
  }

  /** Cancels all calls. Later calls fail with UNAVAILABLE. */
  @Override
  public void close() {
    closed = true;
    reconnectTask.close();
    channels.values().forEach(ManagedChannel::shutdownNow);
  }

  private ManagedChannel createChannel(String address) {
    HostAndPort target = Addresses.parseRpcAddress(address);
    ManagedChannel channel =
        NettyChannelBuilder.forAddress(target.getHost(), target.getPort(), credentials)
            .channelType(NioSocketChannel.class)
            .eventLoopGroup(Transport.CHANNEL_EVENT_LOOPS)
            .executor(Transport.VIRTUAL_THREADS)
            .withOption(ChannelOption.CONNECT_TIMEOUT_MILLIS, CONNECT_TIMEOUT_MILLIS)
            .maxInboundMessageSize(Transport.MAX_MESSAGE_BYTES)
            .maxInboundMetadataSize(Transport.MAX_METADATA_BYTES)
            .keepAliveTime(Transport.KEEPALIVE_INTERVAL.toMillis(), MILLISECONDS)
            .keepAliveTimeout(Transport.KEEPALIVE_TIMEOUT.toMillis(), MILLISECONDS)
            .idleTimeout(IDLE_TIMEOUT.toMillis(), MILLISECONDS)
            .disableRetry()
            .disableServiceConfigLookUp()
            .build();
    watchState(channel, ConnectivityState.IDLE);
    return channel;
  }

  private void watchState(ManagedChannel channel, ConnectivityState state) {
    if (state == ConnectivityState.TRANSIENT_FAILURE) {
      reconnectTask.requestRun();
    }
    if (state != ConnectivityState.SHUTDOWN) {
      channel.notifyWhenStateChanged(
          state, () -> watchState(channel, channel.getState(/* requestConnection= */ false)));
    }
  }

  /**
   * gRPC's reconnect backoff is not configurable and grows to two minutes, which would add to the
   * lag after an outage. An address that is no longer called becomes idle and is not retried.
   *
   * <p>A misdirected channel opens a new connection for its next call, and completes its other
   * calls on the old one.
   */
  private void reconnectFailedChannels() throws InterruptedException {
    while (!misdirectedChannels.isEmpty() || streamFailedChannels().findAny().isPresent()) {
      Thread.sleep(RECONNECT_INTERVAL);
      streamFailedChannels().forEach(ManagedChannel::resetConnectBackoff);
      for (ManagedChannel channel : Set.copyOf(misdirectedChannels)) {
        misdirectedChannels.remove(channel);
        channel.enterIdle();
      }
    }
  }

  private Stream<ManagedChannel> streamFailedChannels() {
    return channels.values().stream()
        .filter(
            channel ->
                channel.getState(/* requestConnection= */ false)
                    == ConnectivityState.TRANSIENT_FAILURE);
  }
}
