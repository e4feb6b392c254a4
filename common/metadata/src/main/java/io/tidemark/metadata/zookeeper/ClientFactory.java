package io.tidemark.metadata.zookeeper;

import com.google.common.util.concurrent.RateLimiter;
import com.google.common.util.concurrent.Uninterruptibles;
import com.google.protobuf.ByteString;
import io.tidemark.api.TidemarkException;
import io.tidemark.api.UnavailableException;
import io.tidemark.runtime.concurrent.Futures;
import io.tidemark.runtime.config.TlsConfig;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.time.Duration;
import java.util.Collection;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Consumer;
import org.apache.curator.utils.ZookeeperFactory;
import org.apache.zookeeper.KeeperException;
import org.apache.zookeeper.Watcher;
import org.apache.zookeeper.ZooKeeper;
import org.apache.zookeeper.client.ConnectStringParser;
import org.apache.zookeeper.client.HostProvider;
import org.apache.zookeeper.client.StaticHostProvider;
import org.apache.zookeeper.client.ZKClientConfig;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Creates the ZooKeeper client of each session, and keeps it from the servers of another cluster.
 *
 * <p>A session resumes only on the ensemble that created it, and a client sends its queued writes
 * as soon as it connects. So a client without a session never connects. It opens and checks a
 * session with a separate client, and then expires, so that Curator creates one that resumes that
 * session.
 */
final class ClientFactory implements ZookeeperFactory {
  private static final Logger logger = LoggerFactory.getLogger(ClientFactory.class);
  private static final double REFUSAL_LOGS_PER_SECOND = 0.1;

  /** Enough for an election of ZooKeeper's leader. Later attempts keep the client's own delays. */
  private static final int MAX_FAST_ATTEMPTS = 40;

  /** A znode that identifies the cluster; {@code check} throws unless its content is expected. */
  record IdentityZnode(String path, Consumer<byte[]> check) {}

  private record CheckedSession(InetSocketAddress server, long id, ByteString password) {}

  /** The session that the next client resumes. */
  private final AtomicReference<@Nullable CheckedSession> checkedSession = new AtomicReference<>();

  private final @Nullable TlsConfig tls;
  private final ZKClientConfig clientConfig = new ZKClientConfig();
  private final RateLimiter refusalLogLimiter = RateLimiter.create(REFUSAL_LOGS_PER_SECOND);
  private volatile @Nullable IdentityZnode identityZnode;

  ClientFactory(@Nullable TlsConfig tls) {
    this.tls = tls;
    // Even unconfigured, SASL waits for reverse DNS before each connection, which can take longer
    // than the session timeout.
    clientConfig.setProperty(ZKClientConfig.ENABLE_CLIENT_SASL_KEY, "false");
    if (tls != null) {
      ZooKeeperTls.configureClient(tls, clientConfig);
    }
  }

  void requireIdentity(IdentityZnode znode) {
    identityZnode = znode;
  }

  @Override
  public ZooKeeper newZooKeeper(
      String connectString, int sessionTimeoutMillis, Watcher watcher, boolean canBeReadOnly)
      throws IOException {
    List<InetSocketAddress> addresses = new ConnectStringParser(connectString).getServerAddresses();
    CheckedSession session = checkedSession.getAndSet(null);
    var hosts =
        new CheckedHostProvider(
            tls == null
                ? new StaticHostProvider(addresses)
                : new StaticHostProvider(addresses, ZooKeeperTls::resolveKeepingName),
            sessionTimeoutMillis,
            session);
    if (tls != null) {
      ZooKeeperTls.selectCredentials(tls);
    }
    ZooKeeper client =
        session == null
            ? new ZooKeeper(
                connectString, sessionTimeoutMillis, watcher, canBeReadOnly, hosts, clientConfig)
            : new ZooKeeper(
                connectString,
                sessionTimeoutMillis,
                watcher,
                session.id(),
                session.password().toByteArray(),
                canBeReadOnly,
                hosts,
                clientConfig);
    hosts.client.complete(client);
    return client;
  }

  /** Opens a session on {@code server}, and leaves it open only if it passes the check. */
  private CheckedSession openCheckedSession(
      InetSocketAddress server, IdentityZnode znode, int sessionTimeoutMillis, int timeoutMillis)
      throws IOException {
    InetAddress address = server.getAddress();
    if (address == null) {
      throw new UnavailableException("cannot resolve " + server.getHostString());
    }
    var hosts = new StaticHostProvider(List.of(server), _ -> new InetAddress[] {address});
    var client =
        new ZooKeeper(
            server.getHostString(), sessionTimeoutMillis, _ -> {}, false, hosts, clientConfig);
    try {
      znode.check().accept(readZnode(client, znode.path(), timeoutMillis));
      var session =
          new CheckedSession(
              server, client.getSessionId(), ByteString.copyFrom(client.getSessionPasswd()));
      // Stops the client without a request that closes its session.
      client.getTestable().injectSessionExpiration();
      return session;
    } finally {
      // Closing waits for the server, which may be the one that does not answer.
      Thread.startVirtualThread(() -> closeClient(client));
    }
  }

  private static byte[] readZnode(ZooKeeper client, String path, int timeoutMillis) {
    var content = new CompletableFuture<byte[]>();
    client.getData(
        path,
        /* watch= */ false,
        (code, _, _, bytes, _) -> {
          if (code == KeeperException.Code.OK.intValue()) {
            content.complete(bytes);
          } else {
            content.completeExceptionally(
                new UnavailableException(
                    "cannot read %s: %s".formatted(path, KeeperException.Code.get(code))));
          }
        },
        null);
    return Futures.awaitResult(content, Duration.ofMillis(timeoutMillis), "reading " + path);
  }

  private static void closeClient(ZooKeeper client) {
    try {
      client.close();
    } catch (InterruptedException _) {
      Thread.currentThread().interrupt();
    }
  }

  /** Used by the one thread of a client, which treats an exception as a failed connection. */
  private final class CheckedHostProvider implements HostProvider {
    private final HostProvider hosts;
    private final CompletableFuture<ZooKeeper> client = new CompletableFuture<>();
    private final int sessionTimeoutMillis;
    private final int timeoutMillis;
    private final @Nullable CheckedSession resumedSession;
    private boolean hasSession;
    private int attemptCount;
    private final SilentServers silentServers;

    CheckedHostProvider(
        HostProvider hosts, int sessionTimeoutMillis, @Nullable CheckedSession resumedSession) {
      this.hosts = hosts;
      this.sessionTimeoutMillis = sessionTimeoutMillis;
      this.resumedSession = resumedSession;
      timeoutMillis = sessionTimeoutMillis / hosts.size();
      silentServers = new SilentServers(Duration.ofMillis(timeoutMillis));
    }

    @Override
    public InetSocketAddress next(long spinDelayMillis) {
      if (hasSession && ++attemptCount <= MAX_FAST_ATTEMPTS) {
        return selectServerWithoutDelay();
      }
      if (!hasSession && resumedSession != null && ++attemptCount == 1) {
        return resumedSession.server();
      }
      InetSocketAddress server = hosts.next(spinDelayMillis);
      IdentityZnode znode = identityZnode;
      if (hasSession || resumedSession != null || znode == null) {
        return server;
      }
      try {
        checkedSession.set(openCheckedSession(server, znode, sessionTimeoutMillis, timeoutMillis));
      } catch (IOException | TidemarkException e) {
        if (refusalLogLimiter.tryAcquire()) {
          logger.warn(
              "Cannot open a session on the metadata server {}: {}", server, e.getMessage());
        }
        throw new UnavailableException("cannot confirm the cluster of " + server, e);
      }
      client.join().getTestable().injectSessionExpiration();
      throw new UnavailableException("the next client resumes the session on " + server);
    }

    /**
     * ZooKeeper's client sleeps for up to a second before each attempt, and for another after each
     * round, while its servers elect a leader in a third of a second. It has no setting for that
     * sleep, but an interrupt skips it.
     */
    private InetSocketAddress selectServerWithoutDelay() {
      InetSocketAddress server =
          silentServers.selectServer(
              () -> hosts.next(/* spinDelay= */ 0), size(), System.nanoTime());
      Uninterruptibles.sleepUninterruptibly(
          Duration.ofMillis(ThreadLocalRandom.current().nextLong(timeoutMillis / 10 + 1)));
      Thread.currentThread().interrupt();
      return server;
    }

    @Override
    public void onConnected() {
      attemptCount = 0;
      silentServers.recordConnection();
      hasSession = true;
      hosts.onConnected();
    }

    @Override
    public int size() {
      return hosts.size();
    }

    @Override
    public boolean updateServerList(
        Collection<InetSocketAddress> addresses, InetSocketAddress currentHost) {
      return hosts.updateServerList(addresses, currentHost);
    }
  }
}
