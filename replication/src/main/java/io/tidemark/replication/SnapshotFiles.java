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

  /** Syncs everything in the writer's directory, and lists the files for followers to copy. */
  static void syncAndRegisterFiles(SnapshotWriter writer) {
    Path directory = Path.of(writer.getPath());
    try {
      for (Path path : MoreFiles.fileTraverser().depthFirstPostOrder(directory)) {
        Utils.fsync(path.toFile());
        if (Files.isRegularFile(path)) {
          writer.addFile(directory.relativize(path).toString());
        }
      }
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
