package io.tidemark.metadata.zookeeper;

import com.google.common.collect.Lists;
import com.google.common.collect.Sets;
import io.tidemark.api.Names;
import io.tidemark.api.TidemarkException;
import io.tidemark.api.UnavailableException;
import java.util.Collection;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.stream.Gatherers;
import org.apache.curator.utils.ZKPaths;
import org.apache.zookeeper.KeeperException;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Named records of one type, each in its own znode and with a single writer. Thread-safe. Methods
 * that reach ZooKeeper throw {@link UnavailableException} if it fails.
 */
public final class DocumentDirectory<T> {
  private static final int MAX_CONCURRENT_READS = 32;
  private static final Logger logger = LoggerFactory.getLogger(DocumentDirectory.class);

  private final ZooKeeperSession session;
  private final String path;
  private final Class<T> type;
  private final int batchSize;
  private final NavigableMap<String, T> cachedValues = new ConcurrentSkipListMap<>();
  private final List<Runnable> listeners = new CopyOnWriteArrayList<>();
  private final AtomicBoolean watching = new AtomicBoolean();

  public DocumentDirectory(ZooKeeperSession session, String path, Class<T> type) {
    this(session, path, type, /* batchSize= */ 1);
  }

  /** One request reads up to {@code batchSize} records, which must stay below 1 MiB in total. */
  public DocumentDirectory(ZooKeeperSession session, String path, Class<T> type, int batchSize) {
    this.batchSize = batchSize;
    this.session = session;
    this.path = path;
    this.type = type;
  }

  public void putValue(String name, T value) {
    String childPath = resolvePath(name);
    byte[] bytes = DocumentCodec.encodeDocument(childPath, value);
    session.runOperation(
        "write " + childPath,
        curator -> {
          // Most records exist, and a refused creation would be a second quorum write.
          try {
            return curator.setData().forPath(childPath, bytes);
          } catch (KeeperException.NoNodeException _) {
            return curator.create().orSetData().creatingParentsIfNeeded().forPath(childPath, bytes);
          }
        });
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

  /** Reads every record, in name order. */
  public List<T> readValues() {
    return readZnodes(listPaths()).entrySet().stream()
        .map(znode -> DocumentCodec.decodeDocument(znode.getKey(), znode.getValue(), type))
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
      ZnodeWatch.startWatch(session, path, cachedValues::size, this::refreshCache);
    }
  }

  private List<String> listPaths() {
    return Lists.transform(session.listChildren(path), name -> ZKPaths.makePath(path, name));
  }

  private Map<String, byte[]> readZnodes(Collection<String> paths) {
    Map<String, byte[]> dataByPath = new TreeMap<>();
    Lists.partition(List.copyOf(paths), batchSize).stream()
        .gather(Gatherers.mapConcurrent(MAX_CONCURRENT_READS, session::readZnodes))
        .forEach(dataByPath::putAll);
    return dataByPath;
  }

  private void refreshCache(Set<String> changedPaths) {
    Set<String> paths = Sets.newHashSet(changedPaths);
    if (paths.remove(path)) {
      paths.addAll(listPaths());
      cachedValues.keySet().forEach(name -> paths.add(ZKPaths.makePath(path, name)));
    }
    Map<String, byte[]> dataByPath = readZnodes(paths);
    dataByPath.forEach(this::cacheValue);
    Sets.difference(paths, dataByPath.keySet())
        .forEach(deleted -> cachedValues.remove(ZKPaths.getNodeFromPath(deleted)));
    listeners.forEach(Runnable::run);
  }

  private void cacheValue(String childPath, byte[] data) {
    try {
      cachedValues.put(
          ZKPaths.getNodeFromPath(childPath), DocumentCodec.decodeDocument(childPath, data, type));
    } catch (TidemarkException e) {
      logger.warn("Ignoring a record: {}", e.getMessage());
    }
  }
}
