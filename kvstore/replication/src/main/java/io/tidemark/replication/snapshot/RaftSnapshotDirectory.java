package io.tidemark.replication.snapshot;

import static java.nio.file.StandardCopyOption.ATOMIC_MOVE;
import static java.util.Comparator.comparingLong;

import com.alipay.sofa.jraft.entity.LocalStorageOutter.LocalSnapshotPbMeta;
import com.alipay.sofa.jraft.entity.RaftOutter.SnapshotMeta;
import com.alipay.sofa.jraft.storage.snapshot.Snapshot;
import com.google.common.io.MoreFiles;
import io.tidemark.replication.log.MessageFiles;
import io.tidemark.runtime.file.LocalFiles;
import java.io.IOException;
import java.nio.file.FileVisitResult;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.SimpleFileVisitor;
import java.nio.file.attribute.BasicFileAttributes;
import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/**
 * The snapshots of one replica: the current one, older ones that are still being sent, the one that
 * is being assembled, and the files of unfinished downloads. Thread-safe, but SOFAJRaft assembles
 * one snapshot at a time.
 */
final class RaftSnapshotDirectory {
  private final Path path;
  private final FileChecker checker;
  private @Nullable StoredRaftSnapshot current;

  RaftSnapshotDirectory(Path path, FileChecker checker) {
    this.path = path;
    this.checker = checker;
  }

  /** Checks the newest snapshot, then deletes the others. Returns its index, or 0 without one. */
  synchronized long recoverSnapshot() throws IOException {
    discardAssembly();
    List<Path> directories = listSnapshots(path);
    if (directories.isEmpty()) {
      return 0;
    }
    Path newest = directories.getLast();
    LocalSnapshotPbMeta listing = StoredRaftSnapshot.readListing(newest);
    for (LocalSnapshotPbMeta.File file : listing.getFilesList()) {
      checker.verifyListedChecksum(file, newest.resolve(file.getName()));
    }
    for (Path older : directories.subList(0, directories.size() - 1)) {
      LocalFiles.deleteTree(older);
    }
    current = new StoredRaftSnapshot(newest, listing);
    return current.getIndex();
  }

  /** Returns the directories of the snapshots in {@code path}, oldest first. */
  static List<Path> listSnapshots(Path path) throws IOException {
    return MoreFiles.listFiles(path).stream()
        .filter(child -> parseIndex(child) > 0)
        .sorted(comparingLong(RaftSnapshotDirectory::parseIndex))
        .toList();
  }

  /** Returns the current snapshot, which the caller must release. */
  synchronized Optional<StoredRaftSnapshot> retainCurrent() {
    return Optional.ofNullable(current).map(StoredRaftSnapshot::retainSnapshot);
  }

  Path getDownloadPath() {
    return path.resolve("download");
  }

  /** Returns an empty directory for the files of the next snapshot. */
  Path startAssembly() throws IOException {
    discardAssembly();
    return Files.createDirectory(getAssemblyPath());
  }

  void discardAssembly() throws IOException {
    LocalFiles.deleteTree(getAssemblyPath());
  }

  /** Makes the assembled files the current snapshot, durably, and then releases the old one. */
  void commitAssembly(SnapshotMeta position) throws IOException {
    Optional<StoredRaftSnapshot> previous = retainCurrent();
    try {
      if (previous.filter(old -> old.getIndex() >= position.getLastIncludedIndex()).isPresent()) {
        discardAssembly();
        return;
      }
      LocalSnapshotPbMeta listing = syncAndListFiles(previous).setMeta(position).build();
      MessageFiles.writeMessage(
          getAssemblyPath().resolve(Snapshot.JRAFT_SNAPSHOT_META_FILE), listing);
      Path directory = path.resolve(StoredRaftSnapshot.getDirectoryName(position));
      Files.move(getAssemblyPath(), directory, ATOMIC_MOVE);
      LocalFiles.syncPath(path);
      synchronized (this) {
        current = new StoredRaftSnapshot(directory, listing);
      }
      previous.ifPresent(StoredRaftSnapshot::releaseSnapshot);
      LocalFiles.deleteTree(getDownloadPath());
    } finally {
      previous.ifPresent(StoredRaftSnapshot::releaseSnapshot);
    }
  }

  /** A file with other hard links is durable already, and another sync would cost a disk flush. */
  private LocalSnapshotPbMeta.Builder syncAndListFiles(Optional<StoredRaftSnapshot> previous)
      throws IOException {
    LocalSnapshotPbMeta.Builder listing = LocalSnapshotPbMeta.newBuilder();
    Files.walkFileTree(
        getAssemblyPath(),
        new SimpleFileVisitor<>() {
          @Override
          public FileVisitResult visitFile(Path file, BasicFileAttributes attributes)
              throws IOException {
            if (Files.getAttribute(file, "unix:nlink").equals(1)) {
              LocalFiles.syncPath(file);
            }
            listing.addFiles(describeFile(file, previous));
            return FileVisitResult.CONTINUE;
          }

          @Override
          public FileVisitResult postVisitDirectory(Path directory, @Nullable IOException failure)
              throws IOException {
            LocalFiles.syncPath(directory);
            return super.postVisitDirectory(directory, failure);
          }
        });
    return listing;
  }

  /** A file keeps the checksum of its first snapshot, so that later damage stays detectable. */
  private LocalSnapshotPbMeta.File describeFile(Path file, Optional<StoredRaftSnapshot> previous)
      throws IOException {
    String name = getAssemblyPath().relativize(file).toString();
    LocalSnapshotPbMeta.File listed = previous.map(old -> old.getFiles().get(name)).orElse(null);
    return listed != null
            && listed.getMeta().hasChecksum()
            && Files.isSameFile(file, previous.orElseThrow().getDirectory().resolve(name))
        ? listed
        : checker.describeFile(name, file);
  }

  private Path getAssemblyPath() {
    return path.resolve("temp");
  }

  private static long parseIndex(Path directory) {
    String name = directory.getFileName().toString();
    return name.matches(Snapshot.JRAFT_SNAPSHOT_PREFIX + "\\d+")
        ? Long.parseLong(name.substring(Snapshot.JRAFT_SNAPSHOT_PREFIX.length()))
        : 0;
  }
}
