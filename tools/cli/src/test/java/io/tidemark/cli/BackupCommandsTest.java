package io.tidemark.cli;

import static java.util.Comparator.naturalOrder;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import com.google.common.collect.ObjectArrays;
import com.google.protobuf.ByteString;
import io.prometheus.metrics.model.registry.PrometheusRegistry;
import io.prometheus.metrics.model.snapshots.GaugeSnapshot;
import io.tidemark.api.Change;
import io.tidemark.api.Key;
import io.tidemark.api.KeyRange;
import io.tidemark.api.KeyRanges;
import io.tidemark.api.RegionSet;
import io.tidemark.api.StateChecksum;
import io.tidemark.api.TaskName;
import io.tidemark.api.Timestamps;
import io.tidemark.archive.BackupLayout;
import io.tidemark.archive.checkpoint.Checkpoint;
import io.tidemark.archive.checkpoint.CheckpointStore;
import io.tidemark.archive.checkpoint.ParentLink;
import io.tidemark.archive.checkpoint.TaskDescriptor;
import io.tidemark.archive.encryption.Encryption;
import io.tidemark.archive.format.BlockFileWriter;
import io.tidemark.archive.window.DamageReports;
import io.tidemark.catalog.Backup;
import io.tidemark.catalog.BackupCatalog;
import io.tidemark.cli.command.ExitCode;
import io.tidemark.restore.read.BackupReader;
import io.tidemark.restore.sort.SortResources;
import io.tidemark.runtime.text.Json;
import io.tidemark.storage.ObjectStore;
import io.tidemark.storage.ObjectStores;
import io.tidemark.storage.ObjectSummary;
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
  void listWarnsIfOnlyTheKeysetCanTellWhetherTheWindowIsLost() {
    BackupLayout layout = writeBackup(Instant.parse("2026-01-01T00:00:00Z"));
    try (ObjectStore store = ObjectStores.open("file://" + directory)) {
      long startTs = getChainTs(0);
      var task =
          new TaskDescriptor(
              layout.task(),
              layout.incarnation(),
              "cluster",
              startTs,
              Optional.empty(),
              /* encrypted= */ true);
      new CheckpointStore(store, layout)
          .updateCheckpoint(
              stored -> Checkpoint.createSynthetic(task, stored.publication().orElseThrow()));
      assertThat(runCommand("backup", "list")).isEqualTo(ExitCode.SUCCESS);
      assertThat(err.toString()).isEmpty();
      store.putImmutable(
          layout.generateCompactedLogDirectory(startTs, startTs + 1) + "manifest", new byte[100]);
    }

    assertThat(runCommand("backup", "list")).isEqualTo(ExitCode.SUCCESS);

    assertThat(err.toString()).contains(layout.getWindowName(), "--encryption-keyset");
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
  void changesOfAChainArePrintedOnceIfDamageLowersTheLatestProvableTime() throws IOException {
    BackupLayout child = writeChain();
    try (Stream<Path> paths = Files.walk(directory.resolve(child.getLogDirectory()))) {
      Path segment = paths.filter(Files::isRegularFile).max(naturalOrder()).orElseThrow();
      byte[] content = Files.readAllBytes(segment);
      content[0] ^= 1;
      Files.write(segment, content);
    }

    assertThat(runCommand("backup", "changes", "--from=earliest", "--to=latest-provable"))
        .isEqualTo(ExitCode.SUCCESS);

    assertThat(listPrinted("key")).containsExactly("key-1", "key-11");
  }

  @Test
  void periodCannotStartInTheParentsWritesThatTheChildLacks() {
    BackupLayout child = writeChain();
    String from = "--from=" + (getChainTs(1) + 1);

    assertThat(runCommand("backup", "changes", from, "--to=latest")).isEqualTo(ExitCode.FAILURE);
    assertThat(runCommand("backup", "verify", from)).isEqualTo(ExitCode.FAILURE);
    assertThat(err.toString()).contains(child.incarnation().value(), "--incarnation");
    assertThat(out.toString()).isEmpty();

    // After the parent's checkpoint, only the child has a history.
    assertThat(runCommand("backup", "changes", "--from=" + getChainTs(3), "--to=latest"))
        .isEqualTo(ExitCode.SUCCESS);
    assertThat(listPrinted("key")).containsExactly("key-11", "key-12");
  }

  @Test
  void countsOfAChainNameTheirFirstCommit() {
    var _ = writeChain();

    assertThat(
            runCommand("backup", "changes", "--from=earliest", "--to=latest", "--count-by=36500d"))
        .isEqualTo(ExitCode.SUCCESS);

    assertThat(out.toString())
        .isEqualTo(
            """
            {"start_time":"1970-01-01T00:00:00Z","first_commit_ts":"%d","put_count":3,"delete_count":0}
            """
                .formatted(getChainTs(1)));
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

  @Test
  void followingCopyContinuesAfterARemountAndSkipsAnEmptyMountPoint(@TempDir Path parent)
      throws Exception {
    var _ = writeBackup(Instant.parse("2026-01-01T00:00:00Z"));
    Path mountPoint = Files.createDirectory(parent.resolve("vault"));
    Thread command =
        Thread.startVirtualThread(
            () -> {
              var _ =
                  runCommand(
                      "backup",
                      "copy",
                      "--destination=file://" + mountPoint,
                      "--follow",
                      "--interval=20ms");
            });
    try {
      waitForProgress("The copy is restorable");
      Path unmounted = Files.move(mountPoint, parent.resolve("unmounted"));
      Files.createDirectory(mountPoint);
      waitForProgress("check its mount");
      assertThat(mountPoint).isEmptyDirectory();

      Files.move(unmounted.resolve("payments"), mountPoint.resolve("payments"));
      err.getBuffer().setLength(0);
      waitForProgress("The copy is restorable");
    } finally {
      command.interrupt();
      command.join();
    }
  }

  @Test
  void followingCopyExportsItsWindowAndLag(@TempDir Path destination) throws Exception {
    Instant startTime = Instant.parse("2026-01-01T00:00:00Z");
    var _ = writeBackup(startTime);
    Thread command =
        Thread.startVirtualThread(
            () -> {
              var _ =
                  runCommand(
                      "backup",
                      "copy",
                      "--destination=file://" + destination,
                      "--follow",
                      "--http-listen=127.0.0.1:0");
            });
    try {
      waitForProgress("The copy is restorable");
      long minLagSeconds = Duration.between(startTime, Instant.now()).toSeconds() - 1;

      assertThat(readGauge("tidemark_copy_earliest_timestamp_seconds"))
          .isEqualTo((double) startTime.getEpochSecond());
      assertThat(readGauge("tidemark_copy_checkpoint_timestamp_seconds"))
          .isEqualTo(startTime.getEpochSecond() + 1.0);
      assertThat(readGauge("tidemark_copy_lag_seconds"))
          .isGreaterThanOrEqualTo((double) minLagSeconds);
    } finally {
      command.interrupt();
      command.join();
    }
  }

  private static double readGauge(String name) {
    return PrometheusRegistry.defaultRegistry.scrape().stream()
        .filter(snapshot -> snapshot.getMetadata().getName().equals(name))
        .map(snapshot -> ((GaugeSnapshot) snapshot).getDataPoints().getFirst().getValue())
        .findFirst()
        .orElseThrow();
  }

  private void waitForProgress(String text) {
    await()
        .atMost(Duration.ofMinutes(1))
        .untilAsserted(() -> assertThat(err.toString()).contains(text));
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

  private static long getChainTs(int second) {
    return Timestamps.fromInstant(Instant.parse("2026-01-01T00:00:00Z").plusSeconds(second));
  }

  /** Writes a parent from second 0, and returns its child from second 10, restored to second 1. */
  private BackupLayout writeChain() {
    try (ObjectStore store = ObjectStores.open("file://" + directory)) {
      var link =
          new ParentLink(
              writeTwoSeconds(store, 0).incarnation(), getChainTs(1), /* hasAllRanges= */ true);
      BackupLayout child = writeTwoSeconds(store, 10);
      store.deleteObjects(
          store.listObjects(child.getSnapshotRootDirectory()).map(ObjectSummary::name).toList());
      store.putImmutable(
          child.getManifestName(getChainTs(10)),
          new BlockFileWriter(child.incarnation(), Encryption.NONE)
              .sealManifest(getChainTs(10), KeyRanges.ALL, List.of())
              .content());
      new CheckpointStore(store, child)
          .updateCheckpoint(
              stored ->
                  new Checkpoint(
                      new TaskDescriptor(
                          child.task(),
                          child.incarnation(),
                          "second-cluster",
                          getChainTs(10),
                          Optional.empty(),
                          /* encrypted= */ false,
                          Optional.of(link)),
                      stored.revision(),
                      stored.owner(),
                      stored.lifecycle(),
                      stored.publication()));
      return child;
    }
  }

  /** Writes an incarnation with a segment and a put in each of two seconds. */
  private static BackupLayout writeTwoSeconds(ObjectStore store, int startSecond) {
    var writer =
        new SyntheticBackupWriter(
            store,
            new TaskName("payments"),
            getChainTs(startSecond),
            List.of(RegionSet.of(KeyRange.ALL)));
    for (int second = startSecond + 1; second <= startSecond + 2; second++) {
      var put = new Change(Key.ofUtf8("key-" + second), getChainTs(second), ByteString.EMPTY);
      writer.writeSegment(0, Stream.of(put), put.commitTs());
    }
    return writer.publishCheckpoint(getChainTs(startSecond + 2));
  }

  private List<String> listPrinted(String field) {
    return out.toString()
        .lines()
        .map(line -> Json.MAPPER.readTree(line).get(field).stringValue())
        .toList();
  }

  @Test
  void generatedBackupNeedsEveryPartAndHasThePrintedChecksum() {
    String[] generateBackup = {
      "generate-backup", "--nodes=2", "--regions=4", "--rate=400", "--duration=1s"
    };
    assertThat(runGenerator("generate-snapshot", "--keys=1001", "--part=1")).isZero();
    assertThat(runGenerator(generateBackup)).isNotZero();
    assertThat(err.toString()).contains("part 0");

    assertThat(runGenerator("generate-snapshot", "--keys=1001", "--part=0")).isZero();
    assertThat(runGenerator(generateBackup)).isZero();

    try (ObjectStore store = ObjectStores.open("file://" + directory)) {
      var layout = new BackupCatalog(store).listIncarnations(new TaskName("payments")).getFirst();
      Backup backup = Backup.open(store, layout, Encryption.NONE);
      var checksum =
          new BackupReader(backup, SortResources.forProcess())
              .computeChecksum(backup.getCheckpointTs(), KeyRanges.ALL);
      assertThat(checksum.keyCount()).isGreaterThan(1001);
      assertThat(out.toString()).contains("Wrote 1,401 records", checksum.toString());
    }
  }

  @Test
  void checksumsOfSplitRangesAddUpToTheWholeChecksum() {
    generateBackup();
    assertThat(runCommand("backup", "split", "--parts=2")).isZero();
    List<String> ranges = takeOutput().lines().toList();
    assertThat(ranges).hasSize(2);

    StateChecksum sum = StateChecksum.EMPTY;
    for (String range : ranges) {
      StateChecksum checksum = verifyChecksum("--range=" + range);
      assertThat(checksum.keyCount()).isGreaterThan(400);
      sum = sum.plus(checksum);
    }

    assertThat(sum).isEqualTo(verifyChecksum("--encoding=hex"));
    assertThat(runCommand("backup", "split", "--parts=1")).isEqualTo(ExitCode.USAGE_ERROR);
    assertThat(runCommand("backup", "split", "--parts=2", "--prefix=absent"))
        .isEqualTo(ExitCode.FAILURE);
  }

  private void generateBackup() {
    assertThat(runGenerator("generate-snapshot", "--keys=1001", "--part=0")).isZero();
    assertThat(runGenerator("generate-snapshot", "--keys=1001", "--part=1")).isZero();
    assertThat(
            runGenerator(
                "generate-backup", "--nodes=2", "--regions=4", "--rate=400", "--duration=1s"))
        .isZero();
    var _ = takeOutput();
  }

  private StateChecksum verifyChecksum(String option) {
    assertThat(runCommand("backup", "verify", "--json", option)).isZero();
    return StateChecksum.parse(Json.MAPPER.readTree(takeOutput()).get("checksum").asString());
  }

  private String takeOutput() {
    String text = out.toString();
    out.getBuffer().setLength(0);
    return text;
  }

  private int runGenerator(String... arguments) {
    String[] options = {"--start-ts=2026-01-01T00:00:00Z", "--parts=2"};
    return runCommand(
        ObjectArrays.concat("bench", ObjectArrays.concat(arguments, options, String.class)));
  }

  private int runCommand(String... arguments) {
    String[] options = {"--storage=file://" + directory, "--task=payments"};
    return Main.createCommandLine()
        .setOut(new PrintWriter(out, true))
        .setErr(new PrintWriter(err, true))
        .execute(ObjectArrays.concat(arguments, options, String.class));
  }
}
