package io.tidemark.compactor;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.api.Timestamps;
import io.tidemark.archive.BackupLayout;
import io.tidemark.archive.encryption.Encryption;
import io.tidemark.catalog.Backup;
import io.tidemark.catalog.window.IncarnationTerminator;
import io.tidemark.storage.ObjectStore;
import io.tidemark.storage.ObjectStores;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A writer that is killed on file storage leaves a temporary file, which no listing shows. */
class TemporaryFileTest extends MaintenanceFixture {
  @TempDir private Path root;

  @Test
  void temporaryFilesAreDeletedWithTheDataAroundThem() throws IOException {
    try (ObjectStore files = ObjectStores.open("file://" + root)) {
      source = new AgentWrittenBackup(files, Encryption.NONE, Optional.empty());
      source.runWorkload(1, 2);
      source.advanceTime(Duration.ofMinutes(1));
      source.runWorkload(1, 2);
      BackupLayout layout = source.layout;
      List<Path> expired =
          List.of(
              createTemporaryFile(
                  layout.generateCompactedLogDirectory(getTimestamp(0), getTimestamp(1))),
              createTemporaryFile(layout.getSnapshotDataDirectory(getTimestamp(0))),
              createTemporaryFile(
                  layout.getLogMinuteDirectory(Timestamps.toInstant(getTimestamp(0)))));
      Path recent = createTemporaryFile(layout.getLogMinuteDirectory(source.getNow()));

      Backup backup = source.openBackup();
      createMaintainer()
          .collectGarbage(createMaintainer().truncateWindow(backup, backup.getCheckpointTs()));

      assertThat(expired).allSatisfy(file -> assertThat(file.getParent()).doesNotExist());
      assertThat(recent).exists();

      var end = new IncarnationTerminator(files, layout);
      end.closeIncarnation(backup.checkpoint());
      end.deleteIncarnation();

      assertThat(recent).doesNotExist();
    }
  }

  private Path createTemporaryFile(String directoryName) throws IOException {
    return Files.createFile(
        Files.createDirectories(root.resolve(directoryName)).resolve(".create-1"));
  }
}
