package io.tidemark.metadata.zookeeper;

import com.google.common.base.Stopwatch;
import com.google.errorprone.annotations.CanIgnoreReturnValue;
import io.tidemark.api.UnavailableException;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.UnaryOperator;
import org.apache.curator.framework.CuratorFramework;
import org.apache.zookeeper.KeeperException;
import org.apache.zookeeper.data.Stat;
import org.jspecify.annotations.Nullable;

/**
 * An immutable record in one znode, which is changed by compare-and-set and never deleted.
 * Thread-safe. Methods that reach ZooKeeper throw {@link UnavailableException} if it fails.
 */
public final class Document<T> {
  private final ZooKeeperSession session;
  private final String path;
  private final Class<T> type;
  private final T initialValue;
  private final @Nullable PatchLog<T> patchLog;
  private final List<Runnable> listeners = new CopyOnWriteArrayList<>();
  private final AtomicBoolean watching = new AtomicBoolean();
  private volatile @Nullable Revision<T> newestRevision;

  /**
   * Creates a handle without I/O. The document equals {@code initialValue} until its first update.
   */
  public Document(ZooKeeperSession session, String path, Class<T> type, T initialValue) {
    this(session, path, type, initialValue, /* differ= */ null);
  }

  /**
   * With a {@code differ}, a handle downloads the document once, and afterward only its changes.
   */
  public Document(
      ZooKeeperSession session,
      String path,
      Class<T> type,
      T initialValue,
      @Nullable DocumentDiffer<T> differ) {
    this.patchLog = differ == null ? null : new PatchLog<>(path, type, differ);
    this.session = session;
    this.path = path;
    this.type = type;
    this.initialValue = initialValue;
  }

  /** Reads the value after the connected server has caught up with ZooKeeper's leader. */
  public T readValue() {
    return session
        .runOperation("read " + path, this::readRevision)
        .map(Revision::value)
        .orElse(initialValue);
  }

  /**
   * Returns the newest value that this handle has seen, without I/O. It may be stale, or the
   * initial value, but it goes back to an older one only if a read proves that the metadata has
   * lost the newer. The first call starts a watch.
   */
  public T getCachedValue() {
    startWatch();
    Revision<T> revision = newestRevision;
    return revision == null ? initialValue : revision.value();
  }

  /**
   * Atomically replaces the value by {@code update} of it, and returns the result. An exception
   * from {@code update} changes nothing. An unchanged result is also confirmed by a quorum, because
   * a deposed ZooKeeper leader can answer a read, even after a sync.
   *
   * @param update must be pure and idempotent: it runs again after a conflict, and after a lost
   *     reply it receives a value that already includes its own effect
   */
  @CanIgnoreReturnValue
  public T updateValue(UnaryOperator<T> update) {
    var stopwatch = Stopwatch.createStarted();
    return session.runOperation(
        "update " + path,
        curator -> {
          while (true) {
            try {
              return compareAndSet(curator, update);
            } catch (KeeperException.BadVersionException
                | KeeperException.NodeExistsException conflict) {
              if (stopwatch.elapsed().compareTo(ZooKeeperSession.OPERATION_TIMEOUT.multipliedBy(2))
                  > 0) {
                throw conflict;
              }
            }
          }
        });
  }

  /**
   * Runs {@code listener}, which must not block, after the cached value changes. Notifications are
   * hints: callers also call {@link #readValue} periodically.
   */
  public void addListener(Runnable listener) {
    listeners.add(listener);
    startWatch();
  }

  public void removeListener(Runnable listener) {
    listeners.remove(listener);
  }

  private T compareAndSet(CuratorFramework curator, UnaryOperator<T> update) throws Exception {
    Optional<Revision<T>> current = readRevision(curator);
    T oldValue = current.map(Revision::value).orElse(initialValue);
    T newValue = update.apply(oldValue);
    if (current.isPresent() && newValue.equals(oldValue)) {
      confirmRevision(curator, current.get());
      return oldValue;
    }
    byte[] bytes = DocumentCodec.encodeDocument(path, newValue);
    var stat = new Stat();
    if (current.isPresent() && patchLog != null) {
      stat =
          curator
              .transaction()
              .forOperations(
                  curator
                      .transactionOp()
                      .setData()
                      .withVersion(current.get().version())
                      .forPath(path, bytes),
                  patchLog.createWrite(curator, current.get(), newValue))
              .getFirst()
              .getResultStat();
    } else if (current.isPresent()) {
      stat = curator.setData().withVersion(current.get().version()).forPath(path, bytes);
    } else {
      curator.create().storingStatIn(stat).creatingParentsIfNeeded().forPath(path, bytes);
    }
    cacheRevision(new Revision<>(newValue, stat));
    return newValue;
  }

  private Optional<Revision<T>> readRevision(CuratorFramework curator) throws Exception {
    Revision<T> cached = newestRevision;
    session.awaitSync();
    try {
      Revision<T> revision = fetchRevision(curator, cached);
      if (cached != null && revision.getZxid() < cached.getZxid()) {
        discardLostRevision(curator, cached, revision);
      }
      cacheRevision(revision);
      return Optional.of(revision);
    } catch (KeeperException.NoNodeException _) {
      return Optional.empty();
    }
  }

  private Revision<T> fetchRevision(CuratorFramework curator, @Nullable Revision<T> cached)
      throws Exception {
    Optional<Revision<T>> patched =
        patchLog == null || cached == null ? Optional.empty() : patchLog.catchUp(curator, cached);
    if (patched.isPresent()) {
      return patched.get();
    }
    var stat = new Stat();
    byte[] bytes = curator.getData().storingStatIn(stat).forPath(path);
    return new Revision<>(DocumentCodec.decodeDocument(path, bytes, type), stat);
  }

  /** Throws {@link KeeperException.BadVersionException} unless a quorum has {@code revision}. */
  private void confirmRevision(CuratorFramework curator, Revision<T> revision) throws Exception {
    int version = revision.version();
    curator
        .transaction()
        .forOperations(curator.transactionOp().check().withVersion(version).forPath(path));
  }

  /** A read is older than the cache if ZooKeeper has an old disk, or a deposed leader answered. */
  private void discardLostRevision(CuratorFramework curator, Revision<T> cached, Revision<T> read)
      throws Exception {
    try {
      confirmRevision(curator, read);
    } catch (KeeperException.BadVersionException _) {
      return;
    }
    synchronized (this) {
      if (cached.equals(newestRevision)) {
        newestRevision = read;
      }
    }
    listeners.forEach(Runnable::run);
  }

  private void cacheRevision(Revision<T> revision) {
    synchronized (this) {
      Revision<T> cached = newestRevision;
      if (cached != null && cached.getZxid() >= revision.getZxid()) {
        return;
      }
      newestRevision = revision;
    }
    listeners.forEach(Runnable::run);
  }

  /** Starts a watch that lasts until the session is closed. */
  private void startWatch() {
    if (watching.compareAndSet(false, true)) {
      ZnodeWatch.startWatch(
          session, path, () -> 1, _ -> session.runOperation("read " + path, this::refreshCache));
    }
  }

  private boolean refreshCache(CuratorFramework curator) throws Exception {
    try {
      cacheRevision(fetchRevision(curator, newestRevision));
      return true;
    } catch (KeeperException.NoNodeException _) {
      return false;
    }
  }
}
