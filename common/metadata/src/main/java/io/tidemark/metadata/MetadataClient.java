package io.tidemark.metadata;

import com.google.common.collect.Comparators;
import io.tidemark.api.InvalidInputException;
import io.tidemark.api.Names;
import io.tidemark.api.ProtocolVersion;
import io.tidemark.api.UnavailableException;
import io.tidemark.metadata.election.Candidate;
import io.tidemark.metadata.election.Election;
import io.tidemark.metadata.election.ElectionListener;
import io.tidemark.metadata.topology.Member;
import io.tidemark.metadata.topology.MemberRole;
import io.tidemark.metadata.topology.Membership;
import io.tidemark.metadata.topology.ServerRegistration;
import io.tidemark.metadata.zookeeper.Document;
import io.tidemark.metadata.zookeeper.DocumentDirectory;
import io.tidemark.metadata.zookeeper.ZooKeeperSession;
import io.tidemark.runtime.ServerContext;
import io.tidemark.runtime.concurrent.RetryPolicy;
import io.tidemark.runtime.config.ClusterConfig;
import io.tidemark.runtime.rpc.RunProbe;
import java.time.Duration;
import java.time.Instant;
import java.util.Arrays;
import java.util.Locale;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Function;
import org.apache.zookeeper.data.Stat;
import org.jspecify.annotations.Nullable;

/**
 * The entry point to a cluster's metadata; a process needs one. Thread-safe.
 *
 * <p>Throughout this module, {@code get...} and {@code findCached...} methods do no I/O. Other
 * methods block for a bounded time and throw {@link UnavailableException} if ZooKeeper fails; every
 * write is idempotent, so it can then be repeated.
 */
public final class MetadataClient implements AutoCloseable {
  /** For election candidates: a leader that is cut off from ZooKeeper is replaced after this. */
  public static final Duration ELECTION_SESSION_TIMEOUT = Duration.ofSeconds(3);

  /** For processes that join no election, where expiry only marks the member as not live. */
  public static final Duration DEFAULT_SESSION_TIMEOUT = Duration.ofSeconds(10);

  private static final Duration CLIENT_CONNECT_TIMEOUT = Duration.ofSeconds(10);
  private static final Duration CONNECT_RETRY_DELAY = Duration.ofMillis(100);
  private static final Duration SERVER_CONNECT_TIMEOUT = Duration.ofMinutes(10);

  /** After a restart of ZooKeeper, a killed process seems to run for another session timeout. */
  private static final Duration SESSION_EXPIRY_TIMEOUT = DEFAULT_SESSION_TIMEOUT.multipliedBy(3);

  private static final String IDENTITY_PATH = "/cluster";

  private final ZooKeeperSession session;
  private final String clusterId;
  private final Membership membership;
  private final Map<Class<?>, Object> handles = new ConcurrentHashMap<>();
  private final ClusterVersion clusterVersion;
  private volatile boolean hasRegisteredServer;

  private MetadataClient(
      ZooKeeperSession session, String clusterId, Document<ClusterIdentity> identity) {
    this.session = session;
    this.clusterId = clusterId;
    membership = new Membership(session);
    clusterVersion =
        new ClusterVersion(session, identity, membership, getElection(MemberRole.COMPACTOR));
  }

  /** Connects a short-lived client, such as a command, which fails quickly if ZooKeeper is down. */
  public static MetadataClient connect(ClusterConfig config) {
    return connectCommand(config, CLIENT_CONNECT_TIMEOUT);
  }

  /** Connects a command. It never claims new metadata servers, but waits until a server has. */
  public static MetadataClient connectCommand(ClusterConfig config, Duration connectTimeout) {
    return connect(config, DEFAULT_SESSION_TIMEOUT, connectTimeout, /* isServer= */ false);
  }

  /** Connects a server, which may start before ZooKeeper and therefore waits for it. */
  public static MetadataClient connectServer(ClusterConfig config, Duration sessionTimeout) {
    return connect(config, sessionTimeout, SERVER_CONNECT_TIMEOUT);
  }

  /**
   * Connects to the ZooKeeper servers of {@code config}, and claims them for its cluster if they
   * are new.
   *
   * @throws InvalidInputException if they belong to another cluster or to a newer release, or if a
   *     process of an unsupported release runs
   * @throws UnavailableException if they do not answer within about {@code connectTimeout}
   */
  public static MetadataClient connect(
      ClusterConfig config, Duration sessionTimeout, Duration connectTimeout) {
    MetadataClient client = connect(config, sessionTimeout, connectTimeout, /* isServer= */ true);
    // Starts the watch. Otherwise the first use would return the version of the connection time.
    var _ = client.clusterVersion.getActiveVersion();
    return client;
  }

  private static MetadataClient connect(
      ClusterConfig config, Duration sessionTimeout, Duration connectTimeout, boolean isServer) {
    String clusterId = config.clusterId();
    var session = new ZooKeeperSession(config.metadataAddresses(), config.tls(), sessionTimeout);
    var identity =
        new Document<>(
            session,
            IDENTITY_PATH,
            ClusterIdentity.class,
            new ClusterIdentity(ProtocolVersion.LATEST.getNumber(), null));
    RetryPolicy retryPolicy =
        RetryPolicy.ofFixedDelay(CONNECT_RETRY_DELAY)
            .withTimeout(connectTimeout)
            .withCondition(
                (failure, _) ->
                    failure instanceof UnavailableException
                        && !Thread.currentThread().isInterrupted());
    try {
      retryPolicy.runWithRetries(
          () -> {
            checkIdentity(
                isServer ? recordIdentity(identity, clusterId) : readIdentity(identity), clusterId);
            session.requireIdentity(
                IDENTITY_PATH, ClusterIdentity.class, actual -> checkIdentity(actual, clusterId));
            // An unchecked session may have replaced the first one meanwhile.
            checkIdentity(identity.readValue(), clusterId);
          });
      var client = new MetadataClient(session, clusterId, identity);
      Duration expiryTimeout =
          isServer ? Comparators.min(connectTimeout, SESSION_EXPIRY_TIMEOUT) : Duration.ZERO;
      retryPolicy.runWithRetries(
          () -> client.clusterVersion.activateOldestVersion(isServer, expiryTimeout));
      return client;
    } catch (RuntimeException e) {
      session.close();
      throw e;
    }
  }

  public String getClusterId() {
    return clusterId;
  }

  public ClusterVersion getClusterVersion() {
    return clusterVersion;
  }

  public Membership getMembership() {
    return membership;
  }

  /** Registers a server that keeps no durable state; see {@link ServerRegistration}. */
  public Membership.Registration registerServer(ServerContext context, MemberRole role) {
    return registerServer(context, role, Map.of(), null);
  }

  /** Registers a server before it serves or calls anything; see {@link ServerRegistration}. */
  public Membership.Registration registerServer(
      ServerContext context, MemberRole role, Map<String, String> labels, @Nullable String diskId) {

    var member = new Member(context.getName(), role, context.getAdvertisedAddress(), labels);
    context
        .getRpcServer()
        .addRelay(context.getChannelPool(), address -> isRelayTarget(context.getConfig(), address));
    hasRegisteredServer = true;
    return new ServerRegistration(context, membership, member, diskId);
  }

  public boolean hasRegisteredServer() {
    return hasRegisteredServer;
  }

  private boolean isRelayTarget(ClusterConfig config, String address) {
    return config.placementAddresses().contains(address)
        || config.coordinatorAddresses().contains(address)
        || Arrays.stream(MemberRole.values())
            .flatMap(role -> membership.getCachedMembers(role).stream())
            .anyMatch(member -> member.address().equals(address));
  }

  /** Returns the session, for the modules that define znodes of their own. */
  public ZooKeeperSession getSession() {
    return session;
  }

  /**
   * Returns this client's only instance of {@code type}, which {@code factory} creates at the first
   * call. The callers thereby share its watches and caches.
   */
  public <T> T getHandle(Class<T> type, Function<MetadataClient, T> factory) {
    return type.cast(handles.computeIfAbsent(type, _ -> factory.apply(this)));
  }

  /** Returns the election among the processes of {@code role}. */
  public Election getElection(MemberRole role) {
    return getElection(role.name().toLowerCase(Locale.ROOT));
  }

  /** Returns an election that another module defines. */
  public Election getElection(String name) {
    Names.checkName("election name", name);
    return new Election(session, "/elections/" + name);
  }

  /** Joins the election of {@code role} as a standby that deposes a leader which has stopped. */
  public Candidate joinElection(ServerContext context, MemberRole role, ElectionListener listener) {
    return joinElection(context, role, getElection(role), listener);
  }

  /** As the other overload, for an election among some processes of {@code role}. */
  public Candidate joinElection(
      ServerContext context, MemberRole role, Election election, ElectionListener listener) {
    // Starts to fill the cache.
    var _ = membership.getCachedMembers(role);
    return election.joinElection(
        context.getName(),
        listener,
        (name, timeout) ->
            membership
                .findChannel(name, context.getChannelPool())
                .map(channel -> RunProbe.isAnswering(channel, timeout))
                .orElse(true));
  }

  /**
   * Returns a new handle to a small record that another module defines. Keep the handle: its watch
   * lasts until this client is closed.
   */
  public <T> Document<T> openDocument(String name, Class<T> type, T initialValue) {
    Names.checkName("document name", name);
    return new Document<>(session, "/documents/" + name, type, initialValue);
  }

  /** As {@link #openDocument}, for a set of named records. */
  public <T> DocumentDirectory<T> openDirectory(String name, Class<T> type) {
    Names.checkName("directory name", name);
    return new DocumentDirectory<>(session, "/documents/" + name, type);
  }

  /** Returns the time on the leading metadata server, which stamps a write with it. */
  public Instant readServerTime() {
    var stat = new Stat();
    session.runOperation(
        "read the time",
        curator ->
            curator
                .create()
                .orSetData()
                .storingStatIn(stat)
                .creatingParentsIfNeeded()
                .forPath("/clock"));
    return Instant.ofEpochMilli(stat.getMtime());
  }

  @Override
  public void close() {
    session.close();
  }

  private static ClusterIdentity readIdentity(Document<ClusterIdentity> identity) {
    ClusterIdentity actual = identity.readValue();
    if (actual.clusterId() == null) {
      throw new UnavailableException(
          "the metadata servers hold no cluster yet; start the cluster's other servers first");
    }
    return actual;
  }

  private static ClusterIdentity recordIdentity(
      Document<ClusterIdentity> identity, String clusterId) {
    return identity.updateValue(
        current ->
            current.clusterId() == null
                ? new ClusterIdentity(current.formatVersion(), clusterId)
                : current);
  }

  private static void checkIdentity(ClusterIdentity actual, String clusterId) {
    if (!clusterId.equals(actual.clusterId())) {
      throw new InvalidInputException(
          "the metadata servers hold cluster '%s'; expected cluster '%s'"
              .formatted(actual.clusterId(), clusterId));
    }
    var _ = ProtocolVersion.fromNumber(actual.formatVersion());
  }
}
