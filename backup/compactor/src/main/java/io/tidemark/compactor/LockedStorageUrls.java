package io.tidemark.compactor;

import com.google.common.collect.ImmutableSortedSet;
import com.google.common.collect.Iterables;
import com.google.common.collect.Lists;
import io.tidemark.api.TidemarkException;
import io.tidemark.metadata.MetadataClient;
import io.tidemark.metadata.zookeeper.Document;
import io.tidemark.metadata.zookeeper.DocumentDirectory;
import io.tidemark.metadata.zookeeper.LocalCopy;
import io.tidemark.registry.task.TaskSpec;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.util.List;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The storage URLs at which a task of this cluster has had Object Lock. The set only grows. The
 * metadata and every compactor's disk have a copy, and each restores the others. Thread-safe.
 */
final class LockedStorageUrls {
  /** {@code urls} is sorted. */
  record Content(List<String> urls) {
    static final Content EMPTY = new Content(List.of());

    Content addUrls(Iterable<String> addedUrls) {
      return new Content(ImmutableSortedSet.copyOf(Iterables.concat(urls, addedUrls)).asList());
    }
  }

  private static final Logger logger = LoggerFactory.getLogger(LockedStorageUrls.class);

  private final Document<Content> document;
  private final LocalCopy<Content> copy;

  /** What release 0.6.0 has recorded instead. Its compactors still read it during an upgrade. */
  private final DocumentDirectory<TaskSpec> lockedTasks;

  LockedStorageUrls(MetadataClient metadata, Path dataDirectory) {
    document =
        new Document<>(metadata.getSession(), "/locked-storage-urls", Content.class, Content.EMPTY);
    copy = new LocalCopy<>(dataDirectory.resolve("locked-storage-urls"), Content.class);
    lockedTasks = new DocumentDirectory<>(metadata.getSession(), "/locked-tasks", TaskSpec.class);
  }

  void addUrl(String url) {
    var _ = mergeCopies(List.of(url));
  }

  /** Returns the URLs, including those of release 0.6.0. */
  List<String> readUrls() {
    return mergeCopies(Lists.transform(lockedTasks.readValues(), TaskSpec::storageUrl));
  }

  /** Makes this compactor's file and the metadata equal. */
  void synchronizeCopies() {
    var _ = mergeCopies(List.of());
  }

  private synchronized List<String> mergeCopies(List<String> addedUrls) {
    Content local = copy.readValue().orElse(Content.EMPTY);
    Content shared = document.readValue();
    Content merged = shared.addUrls(local.urls()).addUrls(addedUrls);
    if (!merged.equals(shared)) {
      document.updateValue(current -> current.addUrls(merged.urls()));
    }
    if (!merged.equals(local)) {
      try {
        copy.writeValue(merged);
      } catch (TidemarkException | UncheckedIOException e) {
        // A full disk must not end the locks.
        logger.warn("Cannot write {}: {}", copy.file(), e.getMessage());
      }
    }
    return merged.urls();
  }
}
