package io.tidemark.systemtests;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.base.Splitter;
import com.google.common.collect.Streams;
import com.google.errorprone.annotations.CanIgnoreReturnValue;
import io.tidemark.api.IncarnationId;
import io.tidemark.api.KeyRanges;
import io.tidemark.api.StateChecksum;
import io.tidemark.api.TaskName;
import io.tidemark.archive.BackupLayout;
import io.tidemark.archive.encryption.Encryption;
import io.tidemark.archive.encryption.Keysets;
import io.tidemark.archive.proto.Window;
import io.tidemark.catalog.Backup;
import io.tidemark.catalog.BackupCatalog;
import io.tidemark.catalog.BackupLocation;
import io.tidemark.cli.command.ExitCode;
import io.tidemark.launcher.LocalCluster;
import io.tidemark.launcher.plan.ProcessRole;
import io.tidemark.restore.driver.RestoreDriver;
import io.tidemark.restore.driver.RestoreListener;
import io.tidemark.restore.driver.RestoreListener.Stage;
import io.tidemark.restore.driver.RestoreRequest;
import io.tidemark.restore.read.RecoveryTarget;
import io.tidemark.storage.ObjectStore;
import io.tidemark.storage.ObjectSummary;
import io.tidemark.systemtests.fixture.CliResult;
import io.tidemark.systemtests.fixture.ClusterExtension;
import io.tidemark.testkit.history.ExpectedState;
import io.tidemark.testkit.history.HistoryWriter;
import io.tidemark.testkit.workload.LedgerOptions;
import io.tidemark.testkit.workload.LedgerResult;
import io.tidemark.testkit.workload.LedgerWorkload;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.api.io.TempDir;
import tools.jackson.databind.JsonNode;

/**
 * Runs the runbook's procedure for a lost site, and compares the result with the clients' history.
 */
class SiteLossIT {
  private static final TaskName TASK = new TaskName("payments");

  @RegisterExtension static final ClusterExtension fixture = new ClusterExtension();

  @TempDir private Path directory;
  private final List<Path> histories = new ArrayList<>();

  /** The driver does no cleanup for this exception, as after a kill of the command. */
  private static final class SimulatedCrash extends RuntimeException {}

  @Test
  void backupContinuesOnTheNewCluster() throws Exception {
    LocalCluster source = fixture.getCluster();
    LocalCluster target = fixture.startTargetCluster(_ -> {});
    Keysets.createKeyset(getKeysetFile());
    String parent =
        runOnCluster(
                source,
                "task start payments",
                "--storage=" + source.getStorageUrl(),
                "--encryption-keyset=" + getKeysetFile())
            .get("incarnation")
            .stringValue();
    runOnCluster(source, "task wait payments --until=now");
    runUnderLoad(
        source,
        () -> {
          runOnBackup("backup close --yes --lost-cluster=" + source.loadConfig().clusterId())
              .assertFailure(ExitCode.FAILURE, "still writing its checkpoint");
          // Payments continue after the last publish, so the restored time is in the middle of the
          // load.
          killProcesses(source, ProcessRole.COORDINATOR);
        });
    killProcesses(source, ProcessRole.NODE);
    killProcesses(source, ProcessRole.COMPACTOR);

    runOnBackup("backup close --yes --lost-cluster=" + source.loadConfig().clusterId())
        .assertSuccess();
    try (ObjectStore store = source.openStorage()) {
      var layout = new BackupLayout(TASK, new IncarnationId(parent));
      Window window = Backup.open(store, layout, Encryption.NONE).window();
      crashRestore(store, layout, target, Stage.LOADING);
      assertThat(Backup.open(store, layout, Encryption.NONE).window().getPinsList()).hasSize(1);
      runOnBackup("restore --abort", "--cluster=" + target.getConfigFile()).assertSuccess();
      assertThat(Backup.open(store, layout, Encryption.NONE).window()).isEqualTo(window);
      crashRestore(store, layout, target, Stage.COMMITTING);
    }
    JsonNode restored =
        runOnBackup("restore --to=latest --continue-backup", "--cluster=" + target.getConfigFile())
            .readJson();
    long restoredTs = Long.parseLong(restored.get("restored_ts").stringValue());
    String child = restored.get("child_incarnation").stringValue();
    assertMatchesHistory(restored, restoredTs, restoredTs);
    assertThat(runOnBackup("backup audit --incarnation=" + parent).assertSuccess().stdout())
        .as("the audit log of an encrypted task")
        .contains("restored the state at")
        .doesNotContain("ranges", restored.get("checksum").stringValue());

    runUnderLoad(
        target,
        () -> {
          runOnCluster(target, "task wait payments --until=now --timeout=30s");
          assertThat(
                  runOnBackup(
                          "rollback --prefix=a/ --to=" + restoredTs,
                          "--cluster=" + target.getConfigFile())
                      .readJson()
                      .get("checksum"))
              .as("the preview of a rollback to a time of the lost cluster")
              .isEqualTo(restored.get("checksum"));
          for (ProcessRole role : List.of(ProcessRole.COORDINATOR, ProcessRole.NODE)) {
            String name = target.listProcesses(role).getFirst().name();
            target.killProcess(name);
            target.startProcess(name);
          }
          assertThat(
                  runOnCluster(target, "task update payments --retention=1d --flush-interval=500ms")
                      .get("incarnation")
                      .stringValue())
              .isEqualTo(child);
          runOnCluster(target, "task wait payments --until=now");
        });
    runOnCluster(target, "task wait payments --until=now");

    assertThat(runOnBackup("backup check").readJson().get("incarnation").stringValue())
        .isEqualTo(child);
    JsonNode verified = runOnBackup("backup verify").readJson();
    assertThat(verified.get("periods").findValuesAsString("incarnation"))
        .containsExactly(parent, child);
    assertThat(verified.get("checksum")).isNotEqualTo(restored.get("checksum"));
    assertMatchesHistory(verified, restoredTs, Long.parseLong(verified.get("to_ts").stringValue()));
    assertThat(runOnBackup("backup changes --from=earliest --to=latest").readJsonLines())
        .map(change -> Long.parseLong(change.get("commit_ts").stringValue()))
        .isSorted()
        .anyMatch(commitTs -> commitTs <= restoredTs)
        .anyMatch(commitTs -> commitTs > restoredTs);
    runOnBackup("backup delete --yes --incarnation=" + parent)
        .assertFailure(ExitCode.FAILURE, child);

    runOnCluster(target, "task remove payments");
    target.killCluster();
    try (ObjectStore store = source.openStorage()) {
      assertThat(
              new BackupCatalog(store)
                  .readCheckpoint(new BackupLayout(TASK, new IncarnationId(child)))
                  .task()
                  .retention())
          .contains(Duration.ofDays(1));
      LocalCluster drillTarget = fixture.startTargetCluster(_ -> {});
      List<ObjectSummary> objects = listBackupObjects(store);
      assertThat(
              runOnBackup("restore --to=latest", "--cluster=" + drillTarget.getConfigFile())
                  .readJson()
                  .get("checksum"))
          .isEqualTo(verified.get("checksum"));
      assertThat(listBackupObjects(store)).as("objects after a drill").isEqualTo(objects);
    }
    for (String incarnation : List.of(child, parent)) {
      runOnBackup("backup delete --yes --incarnation=" + incarnation).assertSuccess();
    }
    runOnBackup("export --to=latest --incarnation=" + parent)
        .assertFailure(ExitCode.DAMAGED_BACKUP, "has been deleted");
  }

  private void runUnderLoad(LocalCluster cluster, Runnable action) throws Exception {
    histories.add(directory.resolve("history-" + histories.size()));
    try (var history = new HistoryWriter(histories.getLast());
        ExecutorService executor = Executors.newSingleThreadExecutor()) {
      var workload =
          new LedgerWorkload(
              cluster.loadConfig(),
              LedgerOptions.of(200, Duration.ofMinutes(10), histories.size()),
              history::appendRecord);
      Future<LedgerResult> result = executor.submit(workload::runPayments);
      try {
        action.run();
      } finally {
        workload.requestStop();
      }
      assertThat(result.get().committedCount()).isPositive();
    }
  }

  /**
   * Expects the source's commits up to {@code restoredTs} and the target's up to {@code timestamp}.
   */
  private void assertMatchesHistory(JsonNode output, long restoredTs, long timestamp)
      throws IOException {
    ExpectedState base =
        ExpectedState.computeStates(histories.subList(0, 1), List.of(restoredTs)).getFirst();
    ExpectedState expected =
        ExpectedState.computeStates(histories.subList(1, histories.size()), List.of(timestamp))
            .getFirst()
            .plus(new ExpectedState(timestamp, base.checksum(), base.unknownDeltas()));
    StateChecksum actual = StateChecksum.parse(output.get("checksum").stringValue());
    assertThat(actual.keyCount()).isPositive();
    assertThat(actual).matches(expected::matchesChecksum, expected.toString());
  }

  private void crashRestore(
      ObjectStore store, BackupLayout layout, LocalCluster target, Stage crashStage) {
    var request =
        new RestoreRequest(
            new BackupLocation(fixture.getCluster().getStorageUrl(), layout, getKeysetFile()),
            new RecoveryTarget.Latest(),
            KeyRanges.ALL,
            /* continuesBackup= */ true);
    RestoreListener listener =
        (stage, _) -> {
          if (stage == crashStage) {
            throw new SimulatedCrash();
          }
        };
    try (var driver = new RestoreDriver(target.loadConfig())) {
      assertThatThrownBy(() -> driver.runRestore(store, request, listener))
          .isInstanceOf(SimulatedCrash.class);
    }
  }

  private static List<ObjectSummary> listBackupObjects(ObjectStore store) {
    return store.listObjects("").filter(object -> !object.name().contains("/audit/")).toList();
  }

  private static void killProcesses(LocalCluster cluster, ProcessRole role) {
    cluster.listProcesses(role).forEach(process -> cluster.killProcess(process.name()));
  }

  @CanIgnoreReturnValue
  private static JsonNode runOnCluster(LocalCluster cluster, String command, String... options) {
    return runCommand(command, List.of("--cluster=" + cluster.getConfigFile()), options).readJson();
  }

  private CliResult runOnBackup(String command, String... options) {
    return runCommand(
        command,
        List.of(
            "--storage=" + fixture.getCluster().getStorageUrl(),
            "--task=" + TASK,
            "--encryption-keyset=" + getKeysetFile()),
        options);
  }

  private static CliResult runCommand(
      String command, List<String> commonOptions, String... options) {
    return fixture
        .getCli()
        .run(
            Streams.concat(
                    Splitter.on(' ').splitToStream(command + " --json"),
                    commonOptions.stream(),
                    Stream.of(options))
                .toArray(String[]::new));
  }

  private Path getKeysetFile() {
    return directory.resolve("keyset.json");
  }
}
