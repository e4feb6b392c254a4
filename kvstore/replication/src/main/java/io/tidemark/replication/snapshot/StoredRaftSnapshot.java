package io.tidemark.replication.snapshot;

import com.alipay.sofa.jraft.entity.LocalStorageOutter.LocalSnapshotPbMeta;
import com.alipay.sofa.jraft.entity.RaftOutter.SnapshotMeta;
import com.alipay.sofa.jraft.storage.snapshot.Snapshot;
import com.google.common.collect.ImmutableMap;
import com.google.common.collect.Maps;
import io.tidemark.protocol.DamagedFileException;
import io.tidemark.replication.log.MessageFiles;
import io.tidemark.runtime.file.LocalFiles;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.concurrent.atomic.AtomicInteger;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** A complete snapshot on disk. The release of its last reference deletes it. Thread-safe. */
final class StoredRaftSnapshot {
  private static final Logger logger = LoggerFactory.getLogger(StoredRaftSnapshot.class);

  private final Path directory;
  private final LocalSnapshotPbMeta listing;
  private final ImmutableMap<String, LocalSnapshotPbMeta.File> files;
  private final AtomicInteger referenceCount = new AtomicInteger(1);

  /** Creates a snapshot with one reference. */
  StoredRaftSnapshot(Path directory, LocalSnapshotPbMeta listing) {
    this.directory = directory;
    this.listing = listing;
    files = Maps.uniqueIndex(listing.getFilesList(), LocalSnapshotPbMeta.File::getName);
  }

  /** Reads and checks the list of files in {@code directory}. */
  static LocalSnapshotPbMeta readListing(Path directory) throws IOException {
    Path file = directory.resolve(Snapshot.JRAFT_SNAPSHOT_META_FILE);
    if (Files.notExists(file)) {
      throw new DamagedFileException(file + " is missing");
    }
    var listing = MessageFiles.readMessage(file, LocalSnapshotPbMeta.getDefaultInstance());
    if (!directory.endsWith(getDirectoryName(listing.getMeta()))) {
      throw new DamagedFileException(
          "%s has last_included_index=%d, which differs from the name of its directory"
              .formatted(file, listing.getMeta().getLastIncludedIndex()));
    }
    return listing;
  }

  static String getDirectoryName(SnapshotMeta position) {
    return Snapshot.JRAFT_SNAPSHOT_PREFIX + position.getLastIncludedIndex();
  }

  Path getDirectory() {
    return directory;
  }

  LocalSnapshotPbMeta getListing() {
    return listing;
  }

  long getIndex() {
    return listing.getMeta().getLastIncludedIndex();
  }

  /** Returns the entries of the list of files, by name. */
  ImmutableMap<String, LocalSnapshotPbMeta.File> getFiles() {
    return files;
  }

  /** Adds a reference. The caller must hold one. */
  StoredRaftSnapshot retainSnapshot() {
    referenceCount.incrementAndGet();
    return this;
  }

  void releaseSnapshot() {
    if (referenceCount.decrementAndGet() == 0) {
      try {
        LocalFiles.deleteTree(directory);
      } catch (IOException e) {
        logger.warn("Cannot delete {} before the next start: {}", directory, e.toString());
      }
    }
  }
}
