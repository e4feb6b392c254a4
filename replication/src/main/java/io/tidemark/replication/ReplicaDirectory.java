package io.tidemark.replication;

import static com.google.common.io.RecursiveDeleteOption.ALLOW_INSECURE;
import static java.util.stream.Collectors.toUnmodifiableSet;

import com.alipay.sofa.jraft.util.Utils;
import com.google.common.io.MoreFiles;
import io.tidemark.api.GroupId;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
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
      Utils.fsync(path.resolve(ancestor).toFile());
    }
  }

  /** Renames first, so that a crash cannot leave a log without the snapshot that precedes it. */
  void deleteFiles() throws IOException {
    Path deletedPath = path.resolveSibling("deleted");
    if (Files.exists(deletedPath)) {
      MoreFiles.deleteRecursively(deletedPath, ALLOW_INSECURE);
    }
    if (Files.exists(path)) {
      Utils.atomicMoveFile(path.toFile(), deletedPath.toFile(), /* sync= */ true);
      MoreFiles.deleteRecursively(deletedPath, ALLOW_INSECURE);
    }
  }
}
