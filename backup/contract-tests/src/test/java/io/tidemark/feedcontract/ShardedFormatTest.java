package io.tidemark.feedcontract;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.io.Resources;
import io.tidemark.api.IncarnationId;
import io.tidemark.api.KeyRanges;
import io.tidemark.api.TaskName;
import io.tidemark.archive.BackupLayout;
import io.tidemark.archive.encryption.Encryption;
import io.tidemark.catalog.Backup;
import io.tidemark.restore.read.BackupReader;
import io.tidemark.restore.sort.SortResources;
import io.tidemark.storage.ObjectStore;
import io.tidemark.storage.ObjectStores;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.zip.ZipEntry;
import java.util.zip.ZipInputStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/**
 * Reads a stored backup with merge records, range deletes, later snapshot pages, an added shard and
 * a removed one. Each line of its {@code expected.txt} is a time, a key and a value.
 */
class ShardedFormatTest {
  @Test
  void restoresTheStoredBackup(@TempDir Path directory) throws IOException {
    try (var zip =
        new ZipInputStream(Resources.getResource("fixtures/v4-sharded.zip").openStream())) {
      for (ZipEntry entry = zip.getNextEntry(); entry != null; entry = zip.getNextEntry()) {
        if (!entry.isDirectory()) {
          Path file = directory.resolve(entry.getName());
          Files.createDirectories(file.getParent());
          Files.copy(zip, file);
        }
      }
    }
    List<String> lines = new ArrayList<>();
    try (ObjectStore store = ObjectStores.open(directory.resolve("storage").toUri().toString())) {
      var layout =
          new BackupLayout(
              new TaskName("sharded"), new IncarnationId("5d4337ed-8063-4f5a-b531-571b86da77d1"));
      Backup backup = Backup.open(store, layout, Encryption.NONE);
      var reader = new BackupReader(backup, SortResources.forProcess());
      for (long timestamp :
          List.of(backup.getEarliestTs(), backup.getCompactedTs(), backup.getCheckpointTs())) {
        reader.exportState(
            timestamp,
            KeyRanges.ALL,
            row -> lines.add(timestamp + " " + row.key() + " " + row.value().toStringUtf8()));
      }
    }

    assertThat(lines).isNotEmpty().isEqualTo(Files.readAllLines(directory.resolve("expected.txt")));
  }
}
