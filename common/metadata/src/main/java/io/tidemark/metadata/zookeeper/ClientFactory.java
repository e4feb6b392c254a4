package io.tidemark.metadata.zookeeper;

import com.google.common.util.concurrent.RateLimiter;
import com.google.common.util.concurrent.Uninterruptibles;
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
 * <p>A session resumes only on the ensemble that created it, so only new sessions need a check. A
 * client sends its queued writes as soon as it connects, so the check uses a session of its own,
 * before the client is given the server's address.
 */
final class ClientFactory implements ZookeeperFactory {
  private static final Logger logger = LoggerFactory.getLogger(ClientFactory.class);
  private static final double REFUSAL_LOGS_PER_SECOND = 0.1;

  /** Enough for an election of ZooKeeper's leader. Later attempts keep the client's own delays. */
  private static final int MAX_FAST_ATTEMPTS = 40;

  /** A znode that identifies the cluster; {@code check} throws unless its content is expected. */
  record IdentityZnode(String path, Consumer<byte[]> check) {}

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
    var hosts =
        new CheckedHostProvider(
            tls == null
                ? new StaticHostProvider(addresses)
                : new StaticHostProvider(addresses, ZooKeeperTls::resolveKeepingName),
            sessionTimeoutMillis / addresses.size());
    if (tls != null) {
      ZooKeeperTls.selectCredentials(tls);
    }
    return new ZooKeeper(
        connectString, sessionTimeoutMillis, watcher, canBeReadOnly, hosts, clientConfig);
  }

  private byte[] readZnode(InetSocketAddress server, String path, int timeoutMillis)
      throws IOException {
    InetAddress address = server.getAddress();
    if (address == null) {
      throw new UnavailableException("cannot resolve " + server.getHostString());
    }
    var hosts = new StaticHostProvider(List.of(server), _ -> new InetAddress[] {address});
    var client =
        new ZooKeeper(server.getHostString(), timeoutMillis, _ -> {}, false, hosts, clientConfig);
    try {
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
    } finally {
      // Closing waits for the server, which may be the one that does not answer.
      Thread.startVirtualThread(() -> closeClient(client));
    }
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
    private final int timeoutMillis;
    private boolean hasSession;
    private int attemptCount;

    CheckedHostProvider(HostProvider hosts, int timeoutMillis) {
      this.hosts = hosts;
      this.timeoutMillis = timeoutMillis;
    }

    @Override
    public InetSocketAddress next(long spinDelayMillis) {
      if (hasSession && ++attemptCount <= MAX_FAST_ATTEMPTS) {
        return selectServerWithoutDelay();
      }
      InetSocketAddress server = hosts.next(spinDelayMillis);
      IdentityZnode znode = identityZnode;
      if (hasSession || znode == null) {
        return server;
      }
      try {
        znode.check().accept(readZnode(server, znode.path(), timeoutMillis));
        return server;
      } catch (IOException | TidemarkException e) {
        if (refusalLogLimiter.tryAcquire()) {
          logger.warn(
              "Cannot open a session on the metadata server {}: {}", server, e.getMessage());
        }
        throw new UnavailableException("cannot confirm the cluster of " + server, e);
      }
    }

    /**
     * ZooKeeper's client sleeps for up to a second before each attempt, and for another after each
     * round, while its servers elect a leader in a third of a second. It has no setting for that
     * sleep, but an interrupt skips it.
     */
    private InetSocketAddress selectServerWithoutDelay() {
      InetSocketAddress server = hosts.next(/* spinDelay= */ 0);
      Uninterruptibles.sleepUninterruptibly(
          Duration.ofMillis(ThreadLocalRandom.current().nextLong(timeoutMillis / 10 + 1)));
      Thread.currentThread().interrupt();
      return server;
    }

    @Override
    public void onConnected() {
      attemptCount = 0;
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
