package io.tidemark.replication;

import static java.util.stream.Collectors.toUnmodifiableSet;

import com.google.common.io.MoreFiles;
import io.tidemark.api.GroupId;
import io.tidemark.runtime.file.LocalFiles;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.Set;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** The directory that holds the term, log and snapshots of one replica. */
record ReplicaDirectory(Path path) {
  private static final Pattern NAME = Pattern.compile("group-(\\d+)");

  static ReplicaDirectory of(Path hostDirectory, GroupId group) {
    return new ReplicaDirectory(hostDirectory.toAbsolutePath().resolve("group-" + group));
  }

  static Set<GroupId> listGroups(Path hostDirectory) throws IOException {
    if (!Files.exists(hostDirectory)) {
      return Set.of();
    }
    return MoreFiles.listFiles(hostDirectory).stream()
        .map(child -> NAME.matcher(child.getFileName().toString()))
        .filter(Matcher::matches)
        .map(matcher -> new GroupId(Integer.parseInt(matcher.group(1))))
        .collect(toUnmodifiableSet());
  }

  Path getLogPath() {
    return path.resolve("log");
  }

  Path getSnapshotPath() {
    return path.resolve("snapshots");
  }

  /** Creates the directories, and syncs every entry from the host's directory downwards. */
  void createDirectories() throws IOException {
    Files.createDirectories(getLogPath());
    Files.createDirectories(getSnapshotPath());
    for (String ancestor : new String[] {".", "..", "../.."}) {
      LocalFiles.syncPath(path.resolve(ancestor).normalize());
    }
  }

  /** Deletes the files, including those that were set aside. */
  void deleteFiles() throws IOException {
    deleteDamagedFiles();
    deleteAtomically();
  }

  /**
   * Moves the files to a directory of their own, so that the replica starts empty. If an earlier
   * rebuild has not finished, its directory stays, and the newer, incomplete files are deleted.
   */
  void quarantineFiles() throws IOException {
    if (Files.exists(getDamagedPath())) {
      deleteAtomically();
    } else {
      moveFiles(getDamagedPath());
    }
  }

  void deleteDamagedFiles() throws IOException {
    LocalFiles.deleteTree(getDamagedPath());
  }

  private Path getDamagedPath() {
    return path.resolveSibling(path.getFileName() + ".damaged");
  }

  /** Renames first, so that a crash cannot leave a log without the snapshot that precedes it. */
  private void deleteAtomically() throws IOException {
    Path deletedPath = path.resolveSibling("deleted");
    LocalFiles.deleteTree(deletedPath);
    moveFiles(deletedPath);
    LocalFiles.deleteTree(deletedPath);
  }

  private void moveFiles(Path target) throws IOException {
    if (Files.exists(path)) {
      Files.move(path, target, StandardCopyOption.ATOMIC_MOVE);
      LocalFiles.syncPath(path.resolve("..").normalize());
    }
  }
}
