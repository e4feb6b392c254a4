package io.tidemark.systemtests;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.Iterables;
import com.google.errorprone.annotations.CanIgnoreReturnValue;
import io.tidemark.api.IncarnationId;
import io.tidemark.api.TaskName;
import io.tidemark.archive.BackupLayout;
import io.tidemark.catalog.BackupCatalog;
import io.tidemark.cli.command.ExitCode;
import io.tidemark.launcher.LocalCluster;
import io.tidemark.storage.ObjectStore;
import io.tidemark.storage.ObjectStores;
import io.tidemark.storage.ObjectSummary;
import io.tidemark.systemtests.fixture.Cli;
import io.tidemark.systemtests.fixture.CliResult;
import io.tidemark.systemtests.fixture.ClusterExtension;
import io.tidemark.testkit.restore.LedgerBackupGenerator;
import io.tidemark.testkit.workload.LoadProfile;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.function.Function;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.api.io.TempDir;
import tools.jackson.databind.JsonNode;

/** A restore drill through the command line, on an encrypted backup whose key was rotated. */
class BackupCommandsIT {
  @RegisterExtension static final ClusterExtension fixture = new ClusterExtension();

  @TempDir private static Path directory;
  private static LocalCluster target;
  private static String keysetFile;
  private static String goodTs;
  private static JsonNode expectedChecksum;

  @BeforeAll
  static void makeBackup() {
    Cli cli = fixture.getCli();
    keysetFile = directory.resolve("keyset.json").toString();
    cli.run("keyset", "create", keysetFile).assertSuccess();
    applyTransaction(
        """
        {"id": "1", "puts": [{"key": "k/kept", "value": "snapshot"}, {"key": "k/gone", "value": "x"}]}""");
    cli.run(
            "task",
            "start",
            "drill",
            "--storage",
            fixture.getCluster().getStorageUrl(),
            "--prefix=k/",
            "--encryption-keyset",
            keysetFile)
        .assertSuccess();
    cli.run("task", "wait", "drill", "--until=now").assertSuccess();
    cli.run("keyset", "rotate", keysetFile).assertSuccess();
    cli.run(
            "keyset",
            "add",
            keysetFile,
            "--task=drill",
            "--storage",
            fixture.getCluster().getStorageUrl())
        .assertSuccess();
    target = fixture.startTargetCluster(_ -> {});
    goodTs =
        applyTransaction(
            """
        {"id": "2", "puts": [{"key": "k/empty", "value": ""}], "deletes": ["k/gone"]}""");
    // The source keeps this time readable only for its history window.
    expectedChecksum =
        cli.run("kv", "checksum", "--json", "--prefix=k/", "--at", goodTs)
            .readJson()
            .get("checksum");
    applyTransaction(
        """
        {"id": "3", "puts": [{"key": "outside", "value": "x"}], "deletes": ["k/kept"]}""");
    cli.run("task", "wait", "drill", "--until=now").assertSuccess();
    cli.run("task", "remove", "drill").assertSuccess();
  }

  @Test
  void asOfIsRefusedIfTheBucketLacksTheVersionsOfThatTime() {
    runRestore("--to=latest", "--dry-run", "--as-of", goodTs)
        .assertFailure(ExitCode.FAILURE, "was not versioned");
  }

  @Test
  void restoresTheSourcesStateOnceAndRefusesNonEmptyTarget() {
    Cli targetCli = Cli.forCluster(target);
    targetCli.run("kv", "put", "k/kept", "newer than the backup").assertSuccess();
    runRestore("--to", goodTs).assertFailure(ExitCode.FAILURE, "not empty", "k/kept");
    targetCli.run("kv", "delete", "k/kept").assertSuccess();

    assertThat(runRestore("--to", goodTs, "--dry-run").readJson().get("checksum"))
        .isEqualTo(expectedChecksum);
    assertThat(targetCli.run("kv", "scan").readJsonLines()).isEmpty();
    JsonNode result = runRestore("--to", goodTs).readJson();

    assertThat(result.get("checksum")).isEqualTo(expectedChecksum);
    assertThat(result.get("restored_ts").stringValue()).isEqualTo(goodTs);
    assertThat(result.get("record_count").asInt()).isEqualTo(4);
    assertThat(targetCli.run("kv", "scan").stdout().lines())
        .containsExactly(
            "{\"key\":\"k/empty\",\"value\":\"\"}", "{\"key\":\"k/kept\",\"value\":\"snapshot\"}");
  }

  @Test
  void exportsStateAndChanges() {
    assertThat(runOnBackup("export", "--to=latest").readJsonLines())
        .isEqualTo(fixture.getCli().run("kv", "scan", "--prefix=k/").readJsonLines());

    JsonNode change =
        Iterables.getOnlyElement(
            runOnBackup("backup", "changes", "--from", goodTs, "--to=latest").readJsonLines());
    assertThat(change.get("key").stringValue()).isEqualTo("k/kept");
    assertThat(change.get("value").isNull()).isTrue();
  }

  @Test
  void describesVerifiesAndChecks() {
    JsonNode description = runOnBackup("backup", "describe").readJson();
    JsonNode listing =
        fixture
            .getCli()
            .run("backup", "list", "--json", "--storage", fixture.getCluster().getStorageUrl())
            .readJson()
            .get(0);

    assertThat(listing.get("state").stringValue()).isEqualTo("removed");
    assertThat(listing.get("stored_bytes").asLong()).isPositive();
    assertThat(description.get("checkpoint_ts"))
        .isEqualTo(listing.get("checkpoint_ts"))
        .isEqualTo(runOnBackup("backup", "verify").readJson().get("to_ts"));
    runOnBackup("backup", "check", "--max-lag=1h").assertSuccess();
    assertThat(runOnBackup("backup", "check", "--max-lag=1ms").exitCode())
        .isEqualTo(ExitCode.FAILURE);
  }

  @Test
  void describeWithoutAKeysetWarnsOfACompactedLogWithoutAWindow() {
    JsonNode description = runOnBackup("backup", "describe").readJson();
    var layout =
        new BackupLayout(
            new TaskName("drill"), new IncarnationId(description.get("incarnation").stringValue()));
    String storage = "--storage=" + fixture.getCluster().getStorageUrl();
    try (ObjectStore store = fixture.getCluster().openStorage()) {
      long startTs = new BackupCatalog(store).readCheckpoint(layout).task().startTs();
      String name = layout.generateCompactedLogDirectory(startTs, startTs + 1) + "manifest";
      store.putImmutable(name, new byte[1]);
      byte[] window = store.getObject(layout.getWindowName()).orElseThrow().content();
      store.deleteObjects(List.of(layout.getWindowName()));

      CliResult result = fixture.getCli().run("backup", "describe", storage, "--task=drill");

      store.deleteObjects(List.of(name));
      store.putImmutable(layout.getWindowName(), window);
      assertThat(result.assertSuccess().stderr()).contains("Pass --encryption-keyset");
    }
  }

  @Test
  void refusesBadInput() {
    String storage = "--storage=" + fixture.getCluster().getStorageUrl();

    runRestore("--to=-1d").assertFailure(ExitCode.FAILURE, "outside the restorable window");
    runRestore("--to=latest", "--prefix=other").assertFailure(ExitCode.FAILURE, "does not include");
    runOnBackup("restore", "--to=latest").assertFailure(ExitCode.USAGE_ERROR, "--cluster");
    fixture
        .getCli()
        .run("export", storage, "--task=unknown", "--to=latest")
        .assertFailure(ExitCode.FAILURE, "no backup of task 'unknown'");
    fixture
        .getCli()
        .run("export", storage, "--task=drill", "--to=latest")
        .assertFailure(ExitCode.FAILURE, "--encryption-keyset");
  }

  @Test
  void damagedBackupExitsWithStatus3AndLeavesTheTargetUsable(@TempDir Path storageDirectory) {
    String url = "file://" + storageDirectory;
    ObjectStore store = ObjectStores.open(url);
    var load = new LoadProfile(160, Duration.ZERO, Duration.ofSeconds(10), 1);
    BackupLayout layout =
        new LedgerBackupGenerator(2, 4, load, 1)
            .generateBackup(store, new TaskName("ledger"))
            .layout();
    store.deleteObjects(
        store
            .listObjects(layout.getLogDirectory())
            .skip(10)
            .limit(1)
            .map(ObjectSummary::name)
            .toList());
    Function<String, CliResult> restoreTo =
        time ->
            fixture
                .getCli()
                .run(
                    "restore",
                    "--json",
                    "--storage",
                    url,
                    "--task=ledger",
                    "--prefix=a/",
                    "--to",
                    time,
                    "--cluster=" + fixture.getCluster().getConfigFile());

    CliResult failure = restoreTo.apply("latest");
    assertThat(fixture.getCli().run("kv", "scan", "--prefix=a/").readJsonLines()).isEmpty();
    JsonNode result = restoreTo.apply("latest-provable").readJson();

    failure.assertFailure(
        ExitCode.DAMAGED_BACKUP,
        ".segment",
        "latest provable time is " + result.get("restored_ts").stringValue());
    assertThat(result.get("record_count").asInt()).isEqualTo(400);
    assertThat(
            fixture
                .getCli()
                .run("kv", "checksum", "--json", "--prefix=a/")
                .readJson()
                .get("checksum"))
        .isEqualTo(result.get("checksum"));
  }

  @CanIgnoreReturnValue
  private static String applyTransaction(String line) {
    return fixture
        .getCli()
        .runWithInput(line, "kv", "apply")
        .readJson()
        .get("commit_ts")
        .stringValue();
  }

  private static CliResult runRestore(String... arguments) {
    return runOnBackup(
        Stream.concat(
                Stream.of("restore", "--cluster=" + target.getConfigFile()), Stream.of(arguments))
            .toArray(String[]::new));
  }

  private static CliResult runOnBackup(String... arguments) {
    Stream<String> options =
        Stream.of(
            "--json",
            "--storage",
            fixture.getCluster().getStorageUrl(),
            "--task=drill",
            "--encryption-keyset",
            keysetFile);
    return fixture
        .getCli()
        .run(Stream.concat(Stream.of(arguments), options).toArray(String[]::new));
  }
}
