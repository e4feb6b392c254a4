package io.tidemark.metadata.zookeeper;

import com.google.common.collect.ImmutableSet;
import com.google.common.collect.Iterables;
import com.google.common.util.concurrent.MoreExecutors;
import java.util.Queue;
import java.util.Set;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.Executor;
import java.util.function.Consumer;
import org.apache.curator.framework.recipes.watch.PersistentWatcher;
import org.apache.zookeeper.Watcher.Event.EventType;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Passes the paths of the changed znodes under one path to a reader, in batches, until the session
 * is closed. After each connection, when any of them may have changed, it passes the path itself.
 */
final class ZnodeWatch {
  private static final Logger logger = LoggerFactory.getLogger(ZnodeWatch.class);

  private final String path;
  private final Consumer<Set<String>> reader;
  private final Queue<String> changedPaths = new ConcurrentLinkedQueue<>();
  private final Executor executor = MoreExecutors.newSequentialExecutor(Thread::startVirtualThread);

  private ZnodeWatch(String path, Consumer<Set<String>> reader) {
    this.path = path;
    this.reader = reader;
  }

  /** Calls of {@code reader} may block, and never overlap. */
  static void startWatch(ZooKeeperSession session, String path, Consumer<Set<String>> reader) {
    var watch = new ZnodeWatch(path, reader);
    var watcher = new PersistentWatcher(session.getCurator(), path, /* recursive= */ true);
    watcher.getResetListenable().addListener(() -> watch.addChange(path));
    watcher
        .getListenable()
        .addListener(
            event -> {
              if (event.getType() != EventType.None && event.getPath() != null) {
                watch.addChange(event.getPath());
              }
            });
    watcher.start();
  }

  private void addChange(String changedPath) {
    changedPaths.add(changedPath);
    executor.execute(this::readChanges);
  }

  private void readChanges() {
    Set<String> batch = ImmutableSet.copyOf(Iterables.consumingIterable(changedPaths));
    try {
      if (!batch.isEmpty()) {
        reader.accept(batch);
      }
    } catch (RuntimeException e) {
      // A read fails with its connection, and the next connection starts another.
      logger.debug("Cannot read the changes of {}: {}", path, e.getMessage());
      changedPaths.add(path);
    }
  }
}
