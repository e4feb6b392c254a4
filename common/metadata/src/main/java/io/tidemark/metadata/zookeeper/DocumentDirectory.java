package io.tidemark.metadata.zookeeper;

import io.tidemark.api.Names;
import io.tidemark.api.UnavailableException;
import java.util.Collections;
import java.util.List;
import java.util.Optional;
import java.util.SortedMap;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.stream.Gatherers;
import org.apache.curator.framework.recipes.cache.ChildData;
import org.apache.curator.framework.recipes.cache.CuratorCache;
import org.apache.curator.framework.recipes.cache.CuratorCacheListener;
import org.apache.curator.utils.ZKPaths;
import org.apache.zookeeper.KeeperException;

/**
 * Named records of one type, each in its own znode and with a single writer. Thread-safe. Methods
 * that reach ZooKeeper throw {@link UnavailableException} if it fails.
 */
public final class DocumentDirectory<T> {
  private static final int MAX_CONCURRENT_READS = 32;

  private final ZooKeeperSession session;
  private final String path;
  private final Class<T> type;
  private final SortedMap<String, T> cachedValues = new ConcurrentSkipListMap<>();
  private final List<Runnable> listeners = new CopyOnWriteArrayList<>();
  private final AtomicBoolean watching = new AtomicBoolean();

  public DocumentDirectory(ZooKeeperSession session, String path, Class<T> type) {
    this.session = session;
    this.path = path;
    this.type = type;
  }

  public void putValue(String name, T value) {
    String childPath = resolvePath(name);
    byte[] bytes = DocumentCodec.encodeDocument(childPath, value);
    session.runOperation(
        "write " + childPath,
        curator ->
            curator.create().orSetData().creatingParentsIfNeeded().forPath(childPath, bytes));
  }

  /** Deletes the record if it exists. */
  public void deleteValue(String name) {
    String childPath = resolvePath(name);
    session.runOperation(
        "delete " + childPath, curator -> curator.delete().quietly().forPath(childPath));
  }

  public Optional<T> readValue(String name) {
    String childPath = resolvePath(name);
    return session.runOperation(
        "read " + childPath,
        curator -> {
          try {
            return Optional.of(
                DocumentCodec.decodeDocument(
                    childPath, curator.getData().forPath(childPath), type));
          } catch (KeeperException.NoNodeException _) {
            return Optional.empty();
          }
        });
  }

  /** Reads every record, in name order, with one request each. */
  public List<T> readValues() {
    return session.listChildren(path).stream()
        .sorted()
        .gather(Gatherers.mapConcurrent(MAX_CONCURRENT_READS, this::readValue))
        .flatMap(Optional::stream)
        .toList();
  }

  /** Returns a live view by name, without I/O. The first call starts the watch that fills it. */
  public SortedMap<String, T> getCachedValues() {
    startWatch();
    return Collections.unmodifiableSortedMap(cachedValues);
  }

  /** Runs {@code listener}, which must not block, after the cached view changes. */
  public void addListener(Runnable listener) {
    listeners.add(listener);
    startWatch();
  }

  public void removeListener(Runnable listener) {
    listeners.remove(listener);
  }

  private String resolvePath(String name) {
    Names.checkName("name", name);
    return ZKPaths.makePath(path, name);
  }

  /** Starts a watch that lasts until the session is closed. */
  private void startWatch() {
    if (watching.compareAndSet(false, true)) {
      var cache = CuratorCache.build(session.getCurator(), path);
      cache
          .listenable()
          .addListener(
              CuratorCacheListener.builder()
                  .forCreatesAndChanges((_, znode) -> cacheValue(znode))
                  .forDeletes(
                      znode -> cachedValues.remove(ZKPaths.getNodeFromPath(znode.getPath())))
                  .forAll((_, _, _) -> listeners.forEach(Runnable::run))
                  .build());
      cache.start();
    }
  }

  private void cacheValue(ChildData znode) {
    if (!znode.getPath().equals(path)) {
      cachedValues.put(
          ZKPaths.getNodeFromPath(znode.getPath()),
          DocumentCodec.decodeDocument(znode.getPath(), znode.getData(), type));
    }
  }
}
