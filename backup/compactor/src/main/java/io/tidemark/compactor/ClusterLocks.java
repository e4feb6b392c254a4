package io.tidemark.compactor;

import com.google.common.collect.ImmutableSet;
import io.tidemark.api.DamagedBackupException;
import io.tidemark.api.TaskName;
import io.tidemark.api.TidemarkException;
import io.tidemark.archive.BackupLayout;
import io.tidemark.archive.checkpoint.TaskDescriptor;
import io.tidemark.catalog.BackupCatalog;
import io.tidemark.registry.task.TaskSpec;
import io.tidemark.storage.ObjectStore;
import io.tidemark.storage.ObjectStores;
import java.util.List;
import java.util.Optional;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Extends the Object Lock of a cluster's backups. It finds those of removed tasks in storage, so it
 * needs only their URLs. Thread-safe.
 */
final class ClusterLocks {
  private static final Logger logger = LoggerFactory.getLogger(ClusterLocks.class);

  private final LockExtender extender = new LockExtender(Optional.empty());
  private final String clusterId;
  private final List<String> configuredUrls;
  private final LockedStorageUrls recordedUrls;

  ClusterLocks(String clusterId, List<String> configuredUrls, LockedStorageUrls recordedUrls) {
    this.clusterId = clusterId;
    this.configuredUrls = configuredUrls;
    this.recordedUrls = recordedUrls;
  }

  /** Returns {@code spec}, which is registered. Its URL is recorded even if the pass fails. */
  TaskSpec extendLocksOfTask(TaskSpec spec) {
    try (ObjectStore store = ObjectStores.open(spec.storageUrl())) {
      extender.extendLocks(
          store, spec.storageUrl(), spec.name(), () -> recordedUrls.addUrl(spec.storageUrl()));
    }
    return spec;
  }

  /** Covers the backups in every configured or recorded URL, except those of {@code registered}. */
  void extendLocksOfRemovedTasks(List<TaskSpec> registered) {
    for (String url :
        ImmutableSet.<String>builder()
            .addAll(configuredUrls)
            .addAll(recordedUrls.readUrls())
            .build()) {
      runForUrl(url, () -> extendLocksInUrl(url, registered));
    }
  }

  private void extendLocksInUrl(String url, List<TaskSpec> registered) {
    if (!extender.hasDefaultLock(url)) {
      return;
    }
    try (ObjectStore store = ObjectStores.open(url)) {
      for (TaskName task : new BackupCatalog(store).listTasks()) {
        if (registered.stream()
            .noneMatch(spec -> spec.name().equals(task) && spec.storageUrl().equals(url))) {
          runForUrl(
              url,
              () -> {
                if (hasBackupOfCluster(store, task, clusterId)) {
                  extender.extendLocks(store, url, task);
                }
              });
        }
      }
    }
  }

  /**
   * The bucket of a recorded URL may be gone for good, so only a configured one raises an alert.
   */
  private void runForUrl(String url, Runnable step) {
    try {
      step.run();
    } catch (TidemarkException e) {
      if (Thread.currentThread().isInterrupted()) {
        throw e;
      }
      if (configuredUrls.contains(url)) {
        CompactorMetrics.FAILURES.inc();
      }
      logger.warn("Cannot extend the locks of removed tasks in {}: {}", url, e.getMessage());
    }
  }

  /** Returns whether {@code task} has an undeleted incarnation that may be of this cluster. */
  static boolean hasBackupOfCluster(ObjectStore store, TaskName task, String clusterId) {
    var catalog = new BackupCatalog(store);
    return catalog.listIncarnations(task).stream()
        .filter(
            layout -> store.listObjects(layout.getSnapshotRootDirectory()).findAny().isPresent())
        .anyMatch(layout -> mayBelongToCluster(catalog, layout, clusterId));
  }

  /** An expired lock permits a deletion, so a backup whose cluster is unknown keeps its lock. */
  private static boolean mayBelongToCluster(
      BackupCatalog catalog, BackupLayout layout, String clusterId) {
    try {
      TaskDescriptor task = catalog.readCheckpoint(layout).task();
      return task.isRebuilt() || task.clusterId().equals(clusterId);
    } catch (DamagedBackupException _) {
      return true;
    }
  }
}
