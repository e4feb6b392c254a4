package io.tidemark.cli;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.ObjectArrays;
import io.tidemark.api.KeyRanges;
import io.tidemark.api.TaskName;
import io.tidemark.archive.encryption.Encryption;
import io.tidemark.archive.storage.ObjectStore;
import io.tidemark.archive.storage.ObjectStores;
import io.tidemark.restore.catalog.Backup;
import io.tidemark.restore.catalog.BackupCatalog;
import io.tidemark.restore.read.BackupReader;
import io.tidemark.restore.sort.SortResources;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class GenerateSnapshotTest {
  @TempDir private Path directory;
  private final StringWriter out = new StringWriter();
  private final StringWriter err = new StringWriter();

  @Test
  void backupNeedsEveryPartAndHasThePrintedChecksum() {
    String[] generateBackup = {
      "bench", "generate-backup", "--nodes=2", "--regions=4", "--rate=400", "--duration=1s"
    };
    assertThat(runCommand("bench", "generate-snapshot", "--keys=1001", "--part=1")).isZero();
    assertThat(runCommand(generateBackup)).isNotZero();
    assertThat(err.toString()).contains("part 0");

    assertThat(runCommand("bench", "generate-snapshot", "--keys=1001", "--part=0")).isZero();
    assertThat(runCommand(generateBackup)).isZero();

    try (ObjectStore store = ObjectStores.open("file://" + directory)) {
      var layout = new BackupCatalog(store).listIncarnations(new TaskName("ledger")).getFirst();
      Backup backup = Backup.open(store, layout, Encryption.NONE);
      var checksum =
          new BackupReader(backup, SortResources.forProcess())
              .computeChecksum(backup.getCheckpointTs(), KeyRanges.ALL);
      assertThat(checksum.keyCount()).isGreaterThan(1001);
      assertThat(out.toString()).contains("Wrote 1,401 records", checksum.toString());
    }
  }

  private int runCommand(String... arguments) {
    String[] options = {
      "--storage=file://" + directory,
      "--task=ledger",
      "--start-ts=2026-01-01T00:00:00Z",
      "--parts=2"
    };
    return Main.createCommandLine()
        .setOut(new PrintWriter(out, true))
        .setErr(new PrintWriter(err, true))
        .execute(ObjectArrays.concat(arguments, options, String.class));
  }
}
