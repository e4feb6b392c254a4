package io.tidemark.archive;

import com.google.common.collect.Streams;
import io.tidemark.storage.ObjectStore;
import io.tidemark.storage.ObjectSummary;
import java.util.Comparator;
import java.util.Optional;

/**
 * Notices the uploads of an incarnation's nodes, which continue without a coordinator. It uses no
 * clock, because the names in the log follow the cluster's.
 *
 * @param position no object of the log sorted after it when the watch started
 */
public record UploadWatch(ObjectStore store, BackupLayout layout, String position) {
  /** Lists only the log's last minute. */
  public static UploadWatch start(ObjectStore store, BackupLayout layout) {
    String directory = findLastDirectory(store, layout.getLogDirectory());
    return new UploadWatch(
        store,
        layout,
        Streams.findLast(store.listObjects(directory)).map(ObjectSummary::name).orElse(directory));
  }

  private static String findLastDirectory(ObjectStore store, String parent) {
    return store.listDirectories(parent).stream()
        .max(Comparator.naturalOrder())
        .map(name -> findLastDirectory(store, parent + name + "/"))
        .orElse(parent);
  }

  /** Returns the name of an object that has been added to the log since the start. */
  public Optional<String> findNewObject() {
    return store
        .listObjects(layout.getLogDirectory(), position)
        .findFirst()
        .map(ObjectSummary::name);
  }
}
