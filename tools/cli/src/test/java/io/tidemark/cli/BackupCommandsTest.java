package io.tidemark.cli;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.ObjectArrays;
import io.tidemark.api.KeyRange;
import io.tidemark.api.RegionSet;
import io.tidemark.api.TaskName;
import io.tidemark.api.Timestamps;
import io.tidemark.archive.BackupLayout;
import io.tidemark.archive.storage.ObjectStore;
import io.tidemark.archive.storage.ObjectStores;
import io.tidemark.archive.window.DamageReports;
import io.tidemark.cli.command.ExitCode;
import io.tidemark.testkit.restore.SyntheticBackupWriter;
import java.io.IOException;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Runs the commands that need only storage, on synthetic backups. */
class BackupCommandsTest {
  @TempDir private Path directory;
  private final StringWriter out = new StringWriter();
  private final StringWriter err = new StringWriter();

  @Test
  void checkFailsForACheckpointInTheFuture() {
    var _ = writeBackup(Instant.now().plus(Duration.ofHours(1)));

    assertThat(runCommand("backup", "check", "--max-lag=2h", "--json")).isEqualTo(ExitCode.FAILURE);
    assertThat(out.toString()).contains("\"healthy\":false");
    assertThat(err.toString()).contains("in the future");
  }

  @Test
  void checkFailsWhileACompactorReportsDamage() {
    BackupLayout layout = writeBackup(Instant.now().minusSeconds(60));
    assertThat(runCommand("backup", "check", "--max-lag=1h")).isEqualTo(ExitCode.SUCCESS);
    try (ObjectStore store = ObjectStores.open("file://" + directory)) {
      new DamageReports(store, layout).updateReport("log", Optional.of("object a is missing"));
    }

    assertThat(runCommand("backup", "check", "--max-lag=1h")).isEqualTo(ExitCode.DAMAGED_BACKUP);
    assertThat(err.toString()).contains("object a is missing");
  }

  @Test
  void periodOfTwoIncarnationsNeedsAChoiceWhichTheOutputNames() {
    String first = writeBackup(Instant.parse("2026-01-01T00:00:00Z")).incarnation().value();
    String second = writeBackup(Instant.parse("2026-01-02T00:00:00Z")).incarnation().value();
    String from = "--from=2026-01-01T00:00:00Z";

    assertThat(runCommand("backup", "changes", from, "--to=latest")).isEqualTo(ExitCode.FAILURE);
    assertThat(runCommand("backup", "verify", from)).isEqualTo(ExitCode.FAILURE);
    assertThat(err.toString()).contains(first, second);
    assertThat(out.toString()).isEmpty();

    assertThat(runCommand("backup", "verify", from, "--incarnation=" + first))
        .isEqualTo(ExitCode.SUCCESS);
    assertThat(out.toString()).contains(first);
  }

  @Test
  void verifyNamesTaskIncarnationAndPeriod() {
    Instant startTime = Instant.parse("2026-01-01T00:00:00Z");
    BackupLayout layout = writeBackup(startTime);

    assertThat(runCommand("backup", "verify", "--structure", "--shard=2/3", "--json"))
        .isEqualTo(ExitCode.SUCCESS);

    assertThat(out.toString())
        .startsWith(
            """
            {"task":"payments","incarnation":"%s","from_ts":"%d","to_ts":"%d","depth":"structure","shard":"2/3","""
                .formatted(
                    layout.incarnation(),
                    Timestamps.fromInstant(startTime),
                    Timestamps.fromInstant(startTime.plusSeconds(1))));
    for (String shard : List.of("0/3", "4/3", "3", "a/b")) {
      assertThat(runCommand("backup", "verify", "--shard=" + shard))
          .isEqualTo(ExitCode.USAGE_ERROR);
    }
  }

  @Test
  void verifyResumesOnlyFromItsOwnProgressFile(@TempDir Path localDirectory) throws IOException {
    BackupLayout layout = writeBackup(Instant.parse("2026-01-01T00:00:00Z"));
    Path file = localDirectory.resolve("progress.json");
    String option = "--progress-file=" + file;
    Path logDirectory = directory.resolve(layout.getLogDirectory());
    Path movedLog = Files.move(logDirectory, directory.resolve("moved"));
    assertThat(runCommand("backup", "verify", option)).isEqualTo(ExitCode.DAMAGED_BACKUP);
    Files.move(movedLog, logDirectory);

    assertThat(runCommand("backup", "verify", option, "--prefix=a")).isEqualTo(ExitCode.FAILURE);
    assertThat(runCommand("backup", "verify", option)).isEqualTo(ExitCode.SUCCESS);
    assertThat(err.toString()).contains("name another file", "Resuming");
    assertThat(file).doesNotExist();

    for (String content : List.of("notes", "{}", "null")) {
      Files.writeString(file, content);
      assertThat(runCommand("backup", "verify", option)).isEqualTo(ExitCode.FAILURE);
      assertThat(file).hasContent(content);
    }
  }

  /** Writes an incarnation without records, whose window is one second from {@code startTime}. */
  private BackupLayout writeBackup(Instant startTime) {
    long checkpointTs = Timestamps.fromInstant(startTime.plusSeconds(1));
    try (ObjectStore store = ObjectStores.open("file://" + directory)) {
      var writer =
          new SyntheticBackupWriter(
              store,
              new TaskName("payments"),
              Timestamps.fromInstant(startTime),
              List.of(RegionSet.of(KeyRange.ALL)));
      writer.writeSegment(0, Stream.of(), checkpointTs);
      return writer.publishCheckpoint(checkpointTs);
    }
  }

  private int runCommand(String... arguments) {
    String[] options = {"--storage=file://" + directory, "--task=payments"};
    return Main.createCommandLine()
        .setOut(new PrintWriter(out, true))
        .setErr(new PrintWriter(err, true))
        .execute(ObjectArrays.concat(arguments, options, String.class));
  }
}
