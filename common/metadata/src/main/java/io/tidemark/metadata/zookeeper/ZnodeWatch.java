package io.tidemark.metadata.zookeeper;

import static java.util.concurrent.TimeUnit.NANOSECONDS;

import com.google.common.collect.ImmutableSet;
import com.google.common.collect.Iterables;
import com.google.common.util.concurrent.MoreExecutors;
import java.time.Duration;
import java.util.Queue;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.Executor;
import java.util.concurrent.ThreadLocalRandom;
import java.util.function.Consumer;
import java.util.function.IntSupplier;
import org.apache.curator.framework.recipes.watch.PersistentWatcher;
import org.apache.zookeeper.Watcher.Event.EventType;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Passes the paths of the changed znodes under one path to a reader, in batches, until the session
 * is closed. After each connection, when any of them may have changed, it passes the path itself.
 *
 * <p>Every process of a cluster watches the members, so a large directory is reloaded after a
 * random delay. Single changes do not wait for that. See journal/metadata-reads.md.
 */
final class ZnodeWatch {
  private static final Logger logger = LoggerFactory.getLogger(ZnodeWatch.class);

  /** All sessions reconnect at once after a failure, when elections need the servers most. */
  private static final Duration MAX_RELOAD_DELAY_PER_ZNODE = Duration.ofMillis(20);

  /** This many znodes are reloaded at once. */
  private static final int FREE_ZNODE_COUNT = 100;

  private final String path;
  private final IntSupplier znodeCount;
  private final Consumer<Set<String>> reader;
  private final Queue<String> changedPaths = new ConcurrentLinkedQueue<>();
  private final Executor executor = MoreExecutors.newSequentialExecutor(Thread::startVirtualThread);

  private ZnodeWatch(String path, IntSupplier znodeCount, Consumer<Set<String>> reader) {
    this.path = path;
    this.znodeCount = znodeCount;
    this.reader = reader;
  }

  /**
   * Calls of {@code reader} may block, and never overlap.
   *
   * @param znodeCount returns how many znodes {@code reader} has cached
   */
  static void startWatch(
      ZooKeeperSession session, String path, IntSupplier znodeCount, Consumer<Set<String>> reader) {
    var watch = new ZnodeWatch(path, znodeCount, reader);
    var watcher = new PersistentWatcher(session.getCurator(), path, /* recursive= */ true);
    watcher.getResetListenable().addListener(watch::scheduleReload);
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

  private void scheduleReload() {
    long maxDelayNanos =
        MAX_RELOAD_DELAY_PER_ZNODE.toNanos() * (znodeCount.getAsInt() - FREE_ZNODE_COUNT);
    if (maxDelayNanos <= 0) {
      addChange(path);
    } else {
      CompletableFuture.delayedExecutor(
              ThreadLocalRandom.current().nextLong(maxDelayNanos), NANOSECONDS, Runnable::run)
          .execute(() -> addChange(path));
    }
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
