package io.tidemark.runtime.rpc;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.stream.Collectors.toCollection;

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
import io.grpc.netty.shaded.io.netty.channel.EventLoop;
import io.grpc.netty.shaded.io.netty.channel.socket.nio.NioSocketChannel;
import io.tidemark.api.proto.NodeAddress;
import io.tidemark.runtime.concurrent.PeriodicTask;
import io.tidemark.runtime.concurrent.RetryPolicy;
import io.tidemark.runtime.config.ClusterConfig;
import io.tidemark.runtime.text.Addresses;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.Semaphore;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The outgoing connections of a process, one per address. Thread-safe.
 *
 * <p>An address is not an identity, so every call names its cluster and recipient. After a call has
 * reached another process, the connection is replaced and its host name is resolved again.
 *
 * <p>A connection that stops answering is replaced, if necessary by one through another server. See
 * {@link PathSelector}.
 *
 * <p>Callbacks of asynchronous stubs run on virtual threads. A stub whose callbacks never block can
 * stay on the event loop with {@code stub.withExecutor(MoreExecutors.directExecutor())}.
 */
public final class ChannelPool implements AutoCloseable {
  private static final Duration RECONNECT_INTERVAL = Duration.ofMillis(250);
  private static final Duration IDLE_TIMEOUT = Duration.ofMinutes(2);
  private static final int CONNECT_TIMEOUT_MILLIS = 3000;

  private static final Duration PATH_CHECK_INTERVAL = Duration.ofMillis(250);
  private static final Duration DIRECT_RETRY_DELAY = Duration.ofSeconds(2);
  private static final Duration RELAY_RESPONSE_AGE = Duration.ofSeconds(10);
  private static final int RANDOM_RELAY_COUNT = 2;

  /**
   * A repair opens a connection, and all links seem to need one while this process is overloaded.
   */
  private static final int MAX_CONCURRENT_REPAIRS = 128;

  private final Map<String, Link> links = new ConcurrentHashMap<>();

  /** The links whose paths are never tested or replaced. */
  private final Map<String, Link> sessionLinks = new ConcurrentHashMap<>();

  private final Map<String, EventLoop> eventLoops = new ConcurrentHashMap<>();

  /** The links whose paths are being tested. */
  private final Set<Link> checkedLinks = ConcurrentHashMap.newKeySet();

  private final Semaphore repairPermits = new Semaphore(MAX_CONCURRENT_REPAIRS, /* fair= */ true);
  private final PathSelector pathSelector = new PathSelector(this::createChannel, this::listRelays);
  private final ClusterConfig config;
  private final Set<ManagedChannel> misdirectedChannels = ConcurrentHashMap.newKeySet();
  private final ProcessIdentity identity;
  private final ChannelCredentials credentials;
  private final PeriodicTask reconnectTask;
  private final PeriodicTask pathTask;
  private volatile boolean closed;

  /** Creates the pool of a client. A server uses those of its {@code ServerContext}. */
  public ChannelPool(ClusterConfig config) {
    this(config, ProcessIdentity.ofClient(config.clusterId()));
  }

  public ChannelPool(ClusterConfig config, ProcessIdentity identity) {
    this.identity = identity;
    this.config = config;
    credentials =
        config.tls() == null
            ? InsecureChannelCredentials.create()
            : TlsCredentials.forConfig(config.tls()).createChannelCredentials();
    reconnectTask = PeriodicTask.startOnDemand("rpc-reconnect", this::reconnectFailedChannels);
    pathTask = PeriodicTask.start("rpc-paths", PATH_CHECK_INTERVAL, this::startPathChecks);
  }

  /** Initializes gRPC and Netty, which the first connection would otherwise do. */
  public static void loadLibraries() {
    Reflection.initialize(Transport.class, NettyChannelBuilder.class);
    var _ = NameResolverRegistry.getDefaultRegistry();
    var _ = LoadBalancerRegistry.getDefaultRegistry();
  }

  /** Returns a channel to the server {@code name}, which connects on first use. Never blocks. */
  public Channel getChannel(String name, String address) {
    return addIdentity(getLink(address), name);
  }

  public Channel getChannel(NodeAddress node) {
    return getChannel(node.getName(), node.getAddress());
  }

  /**
   * As {@link #getChannel}, with a connection of its own, where no call waits behind other data.
   */
  public Channel getHeartbeatChannel(NodeAddress node) {
    String address = node.getAddress();
    return addIdentity(getLink(links, address + "/heartbeats", address), node.getName());
  }

  /** Returns whether the calls of {@link #getChannel} to {@code node} pass through a relay. */
  public boolean isRelayed(NodeAddress node) {
    return getLink(node.getAddress()).findRelayAddress().isPresent();
  }

  /**
   * Returns a direct channel for calls that are expensive to repeat. Only a failed keepalive closes
   * its connection, so it outlasts a stall of a few seconds on a saturated machine.
   */
  public Channel getSessionChannel(NodeAddress node) {
    return addIdentity(getLink(sessionLinks, node.getAddress(), node.getAddress()), node.getName());
  }

  /**
   * Returns a channel to whichever server of the cluster is at {@code address}. This is for the
   * configured addresses of a role, all of whose servers are equivalent.
   */
  public Channel getChannel(String address) {
    return addIdentity(getLink(address), null);
  }

  /** Returns the relay's address for each address that this process cannot call directly. */
  public Map<String, String> listRelayedAddresses() {
    Map<String, String> relays = new TreeMap<>();
    links.forEach(
        (_, link) ->
            link.findRelayAddress().ifPresent(relay -> relays.put(link.getAddress(), relay)));
    return relays;
  }

  /** Returns the channel for relayed calls. It is direct, so that no call travels in a cycle. */
  Optional<Channel> findDirectChannel(String address) {
    Link link = getLink(address);
    return link.findRelayAddress().isEmpty() ? Optional.of(link) : Optional.empty();
  }

  /**
   * Returns the thread of the direct connection to {@code address}. A message that is sent from it
   * needs no thread switch. Its tasks must never block.
   */
  public ScheduledExecutorService getEventLoop(String address) {
    return assignEventLoop(address);
  }

  public ScheduledExecutorService getEventLoop(NodeAddress node) {
    return getEventLoop(node.getAddress());
  }

  private EventLoop assignEventLoop(String address) {
    return eventLoops.computeIfAbsent(address, _ -> Transport.CHANNEL_EVENT_LOOPS.next());
  }

  private Channel addIdentity(Link link, @Nullable String recipient) {
    return ClientInterceptors.intercept(
        link,
        new ClientIdentityInterceptor(
            identity,
            recipient,
            () -> {
              misdirectedChannels.add(link.getConnection());
              reconnectTask.requestRun();
            }));
  }

  private Link getLink(String address) {
    return getLink(links, address, address);
  }

  private Link getLink(Map<String, Link> linksById, String id, String address) {
    Link link = linksById.computeIfAbsent(id, _ -> new Link(address, createChannel(address)));
    closeIfPoolClosed(link);
    return link;
  }

  private void closeIfPoolClosed(Link link) {
    if (closed) {
      link.getConnection().shutdownNow();
    }
  }

  /** Starts to connect to {@code address} ahead of the first call. Never blocks. */
  public void requestConnection(String address) {
    var _ = getLink(address).getConnection().getState(/* requestConnection= */ true);
  }

  /** Cancels all calls. Later calls fail with UNAVAILABLE. */
  @Override
  public void close() {
    closed = true;
    reconnectTask.close();
    pathTask.close();
    streamAllLinks().forEach(this::closeIfPoolClosed);
  }

  private Stream<Link> streamAllLinks() {
    return Stream.concat(links.values().stream(), sessionLinks.values().stream());
  }

  private void startPathChecks() {
    for (Link link : links.values()) {
      if ((link.hasWaitedFor(PathSelector.RESPONSE_TIMEOUT) || link.findRelayAddress().isPresent())
          && checkedLinks.add(link)) {
        Thread.startVirtualThread(() -> checkPath(link));
      }
    }
  }

  private void checkPath(Link link) {
    try {
      if (link.hasWaitedFor(PathSelector.RESPONSE_TIMEOUT)) {
        repairLink(link);
      } else if (!RetryPolicy.forPolling(DIRECT_RETRY_DELAY, PATH_CHECK_INTERVAL)
          .waitUntil(() -> closed || link.hasWaitedFor(PathSelector.RESPONSE_TIMEOUT))) {
        pathSelector.restoreDirectPath(link);
      }
    } catch (InterruptedException _) {
      Thread.currentThread().interrupt();
    } finally {
      closeIfPoolClosed(link);
      checkedLinks.remove(link);
    }
  }

  private void repairLink(Link link) throws InterruptedException {
    repairPermits.acquire();
    try {
      EventLoops.awaitPendingResponses();
      if (!closed && link.hasWaitedFor(PathSelector.RESPONSE_TIMEOUT)) {
        pathSelector.repairLink(link);
      }
    } finally {
      repairPermits.release();
    }
  }

  /**
   * Prefers random servers that have answered recently. A placement server comes last, because it
   * is the only candidate of a new client, and may be cut off from fewer servers than the others.
   */
  private List<Link> listRelays(String address) {
    if (!config.client().relayedCalls()) {
      return List.of();
    }
    List<Link> responsiveLinks =
        links.values().stream()
            .filter(link -> link.hasRespondedWithin(RELAY_RESPONSE_AGE))
            .filter(link -> !link.hasWaitedFor(PathSelector.RESPONSE_TIMEOUT))
            .toList();
    return Stream.concat(
            sampleRelays(responsiveLinks.stream(), address, RANDOM_RELAY_COUNT),
            sampleRelays(config.placementAddresses().stream().map(this::getLink), address, 1))
        .distinct()
        .toList();
  }

  private static Stream<Link> sampleRelays(Stream<Link> candidates, String address, int count) {
    List<Link> relays =
        candidates
            .filter(link -> !link.getAddress().equals(address) && link.findRelayAddress().isEmpty())
            .collect(toCollection(ArrayList::new));
    Collections.shuffle(relays);
    return relays.stream().limit(count);
  }

  private ManagedChannel createChannel(String address) {
    HostAndPort target = Addresses.parseRpcAddress(address);
    ManagedChannel channel =
        NettyChannelBuilder.forAddress(target.getHost(), target.getPort(), credentials)
            .channelType(NioSocketChannel.class)
            .eventLoopGroup(assignEventLoop(address))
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
    return streamAllLinks()
        .map(Link::getConnection)
        .filter(
            channel ->
                channel.getState(/* requestConnection= */ false)
                    == ConnectivityState.TRANSIENT_FAILURE);
  }
}
