package io.tidemark.systemtests;

import static io.tidemark.systemtests.fixture.TaskFaultFixture.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.ObjectArrays;
import com.google.common.io.MoreFiles;
import com.google.errorprone.annotations.CanIgnoreReturnValue;
import io.tidemark.api.IncarnationId;
import io.tidemark.api.KeyRanges;
import io.tidemark.api.StateChecksum;
import io.tidemark.api.TaskName;
import io.tidemark.archive.BackupLayout;
import io.tidemark.archive.encryption.Encryption;
import io.tidemark.archive.encryption.Keysets;
import io.tidemark.catalog.Backup;
import io.tidemark.catalog.BackupCatalog;
import io.tidemark.catalog.Retentions;
import io.tidemark.cli.command.ExitCode;
import io.tidemark.launcher.LocalCluster;
import io.tidemark.launcher.plan.ClusterOptions;
import io.tidemark.launcher.plan.ProcessRole;
import io.tidemark.restore.read.BackupReader;
import io.tidemark.restore.sort.SortResources;
import io.tidemark.storage.ObjectStore;
import io.tidemark.storage.ObjectStores;
import io.tidemark.systemtests.fixture.CliResult;
import io.tidemark.systemtests.fixture.ClusterExtension;
import io.tidemark.testkit.chaos.BackupCommands;
import io.tidemark.testkit.chaos.CopyWorkload;
import io.tidemark.testkit.history.ExpectedState;
import io.tidemark.testkit.history.HistoryWriter;
import io.tidemark.testkit.recording.Recording;
import io.tidemark.testkit.workload.LedgerOptions;
import io.tidemark.testkit.workload.LedgerResult;
import io.tidemark.testkit.workload.LedgerWorkload;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.TreeSet;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.api.io.TempDir;
import tools.jackson.databind.JsonNode;

/**
 * Loses two sites in a row, and kills the restore, the owner, the compactor and the copy at random
 * times. Every incarnation of the backup, and of each copy that a kill has left, must match the
 * clients' histories.
 */
class ContinuationIT {
  private static final TaskName TASK = new TaskName("payments");
  private static final int MAX_KILL_INTERVAL_MILLIS = 3000;

  @RegisterExtension
  static final ClusterExtension fixture = new ClusterExtension(ContinuationIT::configureCluster);

  @TempDir private Path directory;
  private final Random random = new Random(1);

  /** Oldest first. */
  private final List<Generation> generations = new ArrayList<>();

  /** An incarnation, the state that it started from, and the files of its cluster's run. */
  private record Generation(BackupLayout layout, ExpectedState base, Recording recording) {
    Path getHistoryFile() {
      return recording.directory().resolve("history");
    }

    ExpectedState computeState(long timestamp) throws IOException {
      return ExpectedState.computeStates(List.of(getHistoryFile()), List.of(timestamp))
          .getFirst()
          .plus(new ExpectedState(timestamp, base.checksum(), base.unknownDeltas()));
    }
  }

  private static void configureCluster(ClusterOptions options) {
    options
        .setNodeCount(1)
        .setProcessCount(ProcessRole.COORDINATOR, 1)
        .setProcessCount(ProcessRole.COMPACTOR, 1)
        .addConfigOverrides(
            Map.of(
                "maintenance.compaction_interval", "2s",
                "maintenance.snapshot_interval", "10s",
                "maintenance.grace_period", "2s"));
  }

  @Test
  void chainAndItsCopiesMatchTheHistoryUnderKills() throws Exception {
    LocalCluster cluster = fixture.getCluster();
    Keysets.createKeyset(getKeysetFile());
    JsonNode started =
        runCommand(
                "task start payments",
                "--storage=" + cluster.getStorageUrl(),
                "--encryption-keyset=" + getKeysetFile())
            .readJson();
    addGeneration(started.get("incarnation"), new ExpectedState(0, StateChecksum.EMPTY, List.of()));
    long restoredTs = runLoadAndKills(cluster);

    for (int index = 0; index < 2; index++) {
      String clusterId = cluster.loadConfig().clusterId();
      destroyCluster(cluster);
      runOnBackup(
              "backup close --yes --lost-cluster=" + clusterId,
              selectIncarnation(generations.getLast()))
          .assertSuccess();
      cluster = fixture.startTargetCluster(ContinuationIT::configureCluster);
      continueBackup(cluster, restoredTs);
      restoredTs = runLoadAndKills(cluster);
    }
    try (ObjectStore store = fixture.getCluster().openStorage()) {
      cluster.stopProcess("compactor-1");
      assertMatchesHistories(store, generations);

      String[] parents = {
        selectIncarnation(generations.get(1)), selectIncarnation(generations.get(0))
      };
      for (String parent : parents) {
        runOnBackup("backup delete --yes", parent)
            .assertFailure(ExitCode.FAILURE, "continues this backup");
      }
      runOnCluster(cluster, "task update payments --retention=2s --yes");
      assertThat(
              Retentions.readMinRetention(
                  Backup.open(
                      store, generations.getLast().layout(), Encryption.load(getKeysetFile()))))
          .contains(Duration.ofSeconds(2));
      cluster.startProcess("compactor-1");
      BackupLayout parentLayout = generations.get(1).layout();
      waitUntil(
          "the release of the pin",
          () -> Backup.open(store, parentLayout, Encryption.NONE).window().getPinsCount() == 0);
      cluster.killProcess("compactor-1");
      for (String parent : parents) {
        runOnBackup("backup delete --yes", parent).assertSuccess();
      }
      assertMatchesHistories(store, List.of(generations.getLast()));
    }
  }

  /** Kills the restore later each time, until one run has printed its result. */
  private void continueBackup(LocalCluster target, long restoredTs) throws Exception {
    Generation parent = generations.getLast();
    String[] arguments =
        listArguments(
            "restore --continue-backup --to=" + restoredTs,
            listBackupOptions("--cluster=" + target.getConfigFile()));
    String output = "";
    for (long lifetimeMillis = 1000; output.isEmpty(); ) {
      Process process = fixture.getCli().start(arguments);
      boolean hasExited = process.waitFor(Duration.ofMillis(lifetimeMillis));
      // Unlike the method of Process, this keeps the streams open.
      process.toHandle().destroyForcibly();
      output = process.inputReader().readAllAsString();
      if (hasExited && process.exitValue() != ExitCode.SUCCESS) {
        // Only a run that was killed between its end and its output leaves nothing to resume.
        assertThat(process.errorReader().readAllAsString()).contains("task 'payments' backs up");
        break;
      }
      lifetimeMillis += random.nextLong(lifetimeMillis / 2);
    }
    ExpectedState base = parent.computeState(restoredTs);
    StateChecksum restored =
        StateChecksum.parse(runOnCluster(target, "kv checksum").get("checksum").stringValue());
    assertThat(restored.keyCount()).isPositive();
    assertThat(restored).matches(base::matchesChecksum, base.toString());
    runOnCluster(target, "task wait payments --until=now --timeout=30s");
    addGeneration(runOnCluster(target, "task status payments").get("incarnation"), base);
  }

  private void addGeneration(JsonNode incarnation, ExpectedState base) throws IOException {
    var recording = new Recording(Files.createDirectory(directory.resolve(incarnation.asString())));
    Files.copy(getKeysetFile(), recording.getKeysetFile());
    generations.add(
        new Generation(
            new BackupLayout(TASK, new IncarnationId(incarnation.asString())), base, recording));
  }

  /** Returns a published time that payments follow, which a child must not contain. */
  private long runLoadAndKills(LocalCluster cluster) throws Exception {
    Generation generation = generations.getLast();
    runOnCluster(cluster, "task wait payments --until=now");
    long middleTs;
    try (var history = new HistoryWriter(generation.getHistoryFile());
        ExecutorService executor = Executors.newVirtualThreadPerTaskExecutor()) {
      var workload =
          new LedgerWorkload(
              cluster.loadConfig(),
              LedgerOptions.of(200, Duration.ofMinutes(20), generations.size()),
              history::appendRecord);
      Future<LedgerResult> payments = executor.submit(workload::runPayments);
      var commands = new BackupCommands(fixture.getCluster(), TASK.value(), generation.recording());
      var copyRandom = new Random(random.nextLong());
      Future<Boolean> copies =
          executor.submit(
              () ->
                  new CopyWorkload(commands, generation.recording())
                      .runCopies(copyRandom, () -> !payments.isDone()));
      try {
        killAndRestart(cluster, "compactor-1");
        killAndRestart(cluster, "coordinator-1");
        middleTs =
            runOnCluster(cluster, "task wait payments --until=now").get("checkpoint_ts").asLong();
        killAndRestart(cluster, "compactor-1");
        runOnCluster(cluster, "task wait payments --until=now");
      } finally {
        workload.requestStop();
      }
      assertThat(payments.get().committedCount()).isPositive();
      boolean hasCopied = copies.get();
      assertThat(hasCopied)
          .as(
              "success of the last copy, with this output: %s",
              Files.readString(generation.recording().directory().resolve("copy.log")))
          .isTrue();
    }
    assertCopiesMatchHistories(generation);
    return middleTs;
  }

  private void killAndRestart(LocalCluster cluster, String name) throws InterruptedException {
    Thread.sleep(random.nextInt(MAX_KILL_INTERVAL_MILLIS));
    cluster.killProcess(name);
    cluster.startProcess(name);
    cluster.waitUntilHealthy(name);
  }

  /** A copy publishes each ancestor before its child, and the last copy has all of them. */
  private void assertCopiesMatchHistories(Generation generation) throws IOException {
    List<Generation> published = List.of();
    for (Path copy :
        new TreeSet<>(MoreFiles.listFiles(generation.recording().getCopyDirectory()))) {
      try (ObjectStore store = ObjectStores.open(copy.toUri().toString())) {
        published = generations.stream().filter(other -> isPublished(store, other)).toList();
        assertThat(published).isEqualTo(generations.subList(0, published.size()));
        assertMatchesHistories(store, published);
      }
    }
    assertThat(published).isEqualTo(generations);
  }

  private static boolean isPublished(ObjectStore store, Generation generation) {
    return store.containsObject(generation.layout().getCheckpointName())
        && new BackupCatalog(store).readCheckpoint(generation.layout()).publication().isPresent();
  }

  private void assertMatchesHistories(ObjectStore store, List<Generation> checked)
      throws IOException {
    for (Generation generation : checked) {
      Backup backup = Backup.open(store, generation.layout(), Encryption.load(getKeysetFile()));
      long earliestTs = backup.getEarliestTs();
      long checkpointTs = backup.getCheckpointTs();
      for (long timestamp :
          List.of(earliestTs, random.nextLong(earliestTs, checkpointTs + 1), checkpointTs)) {
        ExpectedState expected = generation.computeState(timestamp);
        assertThat(
                new BackupReader(backup, SortResources.forProcess())
                    .computeChecksum(timestamp, KeyRanges.ALL))
            .as("%s in %s", generation.layout(), store)
            .matches(expected::matchesChecksum, expected.toString());
      }
    }
  }

  private static void destroyCluster(LocalCluster cluster) {
    cluster.listProcesses().stream()
        .filter(process -> process.role() != ProcessRole.OBJECT_STORE)
        .forEach(process -> cluster.killProcess(process.name()));
  }

  private static String selectIncarnation(Generation generation) {
    return "--incarnation=" + generation.layout().incarnation();
  }

  @CanIgnoreReturnValue
  private static JsonNode runOnCluster(LocalCluster cluster, String command) {
    return runCommand(command, "--cluster=" + cluster.getConfigFile()).readJson();
  }

  private CliResult runOnBackup(String command, String option) {
    return runCommand(command, listBackupOptions(option));
  }

  private String[] listBackupOptions(String option) {
    return new String[] {
      "--storage=" + fixture.getCluster().getStorageUrl(),
      "--task=" + TASK,
      "--encryption-keyset=" + getKeysetFile(),
      option
    };
  }

  private static CliResult runCommand(String command, String... options) {
    return fixture.getCli().run(listArguments(command, options));
  }

  private static String[] listArguments(String command, String... options) {
    return ObjectArrays.concat((command + " --json").split(" "), options, String.class);
  }

  private Path getKeysetFile() {
    return directory.resolve("keyset.json");
  }
}
