package io.tidemark.replication;

import com.alipay.sofa.jraft.storage.snapshot.SnapshotWriter;
import com.alipay.sofa.jraft.util.Utils;
import com.google.common.io.MoreFiles;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;

/** Turns the files that a state machine saved into a SOFAJRaft snapshot. */
final class SnapshotFiles {
  private SnapshotFiles() {}

  /**
   * Syncs the writer's directory, and lists the files for followers to copy. A file with other hard
   * links is durable already, and syncing it again would cost a disk flush.
   */
  static void syncAndRegisterFiles(SnapshotWriter writer) {
    Path directory = Path.of(writer.getPath());
    try {
      for (Path path : MoreFiles.fileTraverser().depthFirstPostOrder(directory)) {
        boolean isFile = Files.isRegularFile(path);
        if (!isFile || Files.getAttribute(path, "unix:nlink").equals(1)) {
          Utils.fsync(path.toFile());
        }
        if (isFile) {
          writer.addFile(directory.relativize(path).toString());
        }
      }
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
