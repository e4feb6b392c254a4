package io.tidemark.metadata.zookeeper;

import com.google.common.collect.Lists;
import io.tidemark.api.UnavailableException;
import io.tidemark.runtime.config.TlsConfig;
import java.io.Closeable;
import java.io.IOException;
import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import org.apache.curator.CuratorZookeeperClient;
import org.apache.curator.RetryLoop;
import org.apache.curator.framework.CuratorFramework;
import org.apache.curator.framework.CuratorFrameworkFactory;
import org.apache.curator.framework.state.SessionConnectionStateErrorPolicy;
import org.apache.curator.retry.RetryUntilElapsed;
import org.apache.curator.utils.ZKPaths;
import org.apache.zookeeper.KeeperException;
import org.apache.zookeeper.Op;
import org.apache.zookeeper.OpResult;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A connection to ZooKeeper that reconnects, and replaces an expired session, by itself.
 * Thread-safe.
 */
public final class ZooKeeperSession implements AutoCloseable {
  /** How long one operation is retried through a connection loss. */
  static final Duration OPERATION_TIMEOUT = Duration.ofSeconds(5);

  private static final Logger logger = LoggerFactory.getLogger(ZooKeeperSession.class);
  private static final int RETRY_DELAY_MILLIS = 100;
  private static final int CONNECTION_TIMEOUT_MILLIS = 1000;

  /** A blocking sequence of Curator calls. */
  @FunctionalInterface
  public interface Operation<T> {
    T apply(CuratorFramework curator) throws Exception;
  }

  private final ClientFactory clientFactory;
  private final CuratorFramework curator;
  private final String connectString;

  /** Starts to connect to the {@code host:port} addresses in the background. */
  public ZooKeeperSession(
      List<String> addresses, @Nullable TlsConfig tls, Duration sessionTimeout) {
    connectString = String.join(",", addresses);
    clientFactory = new ClientFactory(tls);
    curator =
        CuratorFrameworkFactory.builder()
            .connectString(connectString)
            .zookeeperFactory(clientFactory)
            .authorization(WriteFence.createAuthInfos())
            .namespace("tidemark")
            .sessionTimeoutMs(Math.toIntExact(sessionTimeout.toMillis()))
            .connectionTimeoutMs(CONNECTION_TIMEOUT_MILLIS)
            .retryPolicy(
                new RetryUntilElapsed(
                    Math.toIntExact(OPERATION_TIMEOUT.toMillis()), RETRY_DELAY_MILLIS))
            // The default policy ends every term whenever ZooKeeper's own leader changes.
            .connectionStateErrorPolicy(new SessionConnectionStateErrorPolicy())
            .ensembleTracker(false)
            .dontUseContainerParents()
            .defaultData(new byte[0])
            .build();
    curator.start();
  }

  /**
   * Lets later sessions connect only to a server that has the document {@code path}, and only if
   * {@code check} throws no exception for it.
   */
  public <T> void requireIdentity(String path, Class<T> type, Consumer<T> check) {
    clientFactory.requireIdentity(
        new ClientFactory.IdentityZnode(
            ZKPaths.makePath(curator.getNamespace(), path),
            bytes -> check.accept(DocumentCodec.decodeDocument(path, bytes, type))));
  }

  /** Does no I/O. */
  public boolean isConnected() {
    return curator.getZookeeperClient().isConnected();
  }

  public CuratorFramework getCurator() {
    return curator;
  }

  /**
   * Runs {@code operation} and translates Curator's checked exceptions.
   *
   * @param description completes the message "cannot ..."
   * @throws UnavailableException if ZooKeeper fails; a write may still have taken effect
   */
  public <T> T runOperation(String description, Operation<T> operation) {
    try {
      return operation.apply(curator);
    } catch (RuntimeException e) {
      throw e;
    } catch (Exception e) {
      if (e instanceof InterruptedException) {
        Thread.currentThread().interrupt();
      }
      throw new UnavailableException(
          "cannot %s on the metadata servers %s: %s".formatted(description, connectString, e), e);
    }
  }

  /**
   * Blocks until this session has caught up with ZooKeeper's leader; it never reconnects to a
   * server that is further behind. Curator's own sync runs in the background, where a retried read
   * overtakes it.
   */
  public void awaitSync() {
    CuratorZookeeperClient client = curator.getZookeeperClient();
    runOperation(
        "read the latest state",
        _ ->
            RetryLoop.callWithRetry(
                client,
                () -> {
                  client.getZooKeeper().sync("/");
                  return true;
                }));
  }

  /**
   * Returns the data of those {@code paths} that exist, in their order, with one request. The data
   * must stay below ZooKeeper's packet limit of 1 MiB in total.
   */
  Map<String, byte[]> readZnodes(List<String> paths) {
    CuratorZookeeperClient client = curator.getZookeeperClient();
    List<Op> reads =
        Lists.transform(paths, path -> Op.getData(ZKPaths.makePath(curator.getNamespace(), path)));
    return runOperation(
        "read " + paths.getFirst(),
        _ -> {
          List<OpResult> results =
              RetryLoop.callWithRetry(client, () -> client.getZooKeeper().multi(reads));
          Map<String, byte[]> dataByPath = new LinkedHashMap<>();
          for (int index = 0; index < paths.size(); index++) {
            if (results.get(index) instanceof OpResult.GetDataResult result) {
              dataByPath.put(paths.get(index), result.getData());
            } else if (results.get(index) instanceof OpResult.ErrorResult error
                && error.getErr() != KeeperException.Code.NONODE.intValue()) {
              throw KeeperException.create(
                  KeeperException.Code.get(error.getErr()), paths.get(index));
            }
          }
          return dataByPath;
        });
  }

  /** Lists the names of the children of {@code path}, which need not exist. */
  public List<String> listChildren(String path) {
    awaitSync();
    return runOperation(
        "list " + path,
        _ -> {
          try {
            return curator.getChildren().forPath(path);
          } catch (KeeperException.NoNodeException _) {
            return List.of();
          }
        });
  }

  /**
   * Closes a Curator recipe that owns an ephemeral znode. A failure is only logged, because Curator
   * retries the deletion in the background and the znode ends with the session anyway.
   */
  public static void closeRecipe(Closeable recipe) {
    try {
      recipe.close();
    } catch (IOException | IllegalStateException e) {
      logger.debug("Cannot close {} at once", recipe.getClass().getSimpleName(), e);
    }
  }

  /** Ends the session, which deletes its ephemeral znodes. */
  @Override
  public void close() {
    curator.close();
  }
}
