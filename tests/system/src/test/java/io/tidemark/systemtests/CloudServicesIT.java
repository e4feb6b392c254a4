package io.tidemark.systemtests;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import com.google.common.base.Splitter;
import com.google.common.collect.ImmutableMap;
import io.tidemark.cli.command.ExitCode;
import io.tidemark.kms.VaultServer;
import io.tidemark.launcher.LocalCluster;
import io.tidemark.storage.azure.AzuriteServer;
import io.tidemark.storage.gcs.FakeGcsServer;
import io.tidemark.storage.gcs.FakeGcsServer.Fault;
import io.tidemark.systemtests.fixture.Cli;
import io.tidemark.systemtests.fixture.CliResult;
import io.tidemark.systemtests.fixture.ClusterExtension;
import io.tidemark.testkit.history.HistoryWriter;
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
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import org.junit.jupiter.api.Order;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.AfterAllCallback;
import org.junit.jupiter.api.extension.BeforeAllCallback;
import org.junit.jupiter.api.extension.ExtensionContext;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.api.io.TempDir;
import tools.jackson.databind.JsonNode;

/**
 * One task backs up a ledger to Azurite and to a fake of Google Cloud Storage, with a keyset that a
 * real Vault wraps, while all three and the cluster's processes fail.
 */
class CloudServicesIT {
  private static final String AZURE_URL = "azure://backups/prod";
  private static final String GCS_URL = "gs://" + FakeGcsServer.BUCKET + "/prod";
  private static final Duration TIMEOUT = Duration.ofMinutes(3);

  /** Longer than the timeout of a write, so that Azurite applies writes that have timed out. */
  private static final Duration PAUSE_DURATION = Duration.ofSeconds(7);

  @TempDir static Path directory;

  @Order(1)
  @RegisterExtension
  static final Services services = new Services();

  @Order(2)
  @RegisterExtension
  static final ClusterExtension fixture =
      new ClusterExtension(
          options -> options.setObjectStore(false).addEnvironment(services.getEnvironment()));

  private final LocalCluster cluster = fixture.getCluster();
  private final LocalCluster target =
      fixture.startTargetCluster(options -> options.setNodeCount(1));
  private final Cli cli = fixture.getCli();
  private final Path keysetFile = directory.resolve("keyset.json");
  private final Path historyFile = directory.resolve("history");

  /** The results of reading each destination's checkpoint as it was during the faults. */
  private final List<JsonNode> dryRuns = new ArrayList<>();

  static final class Services implements BeforeAllCallback, AfterAllCallback {
    AzuriteServer azurite;
    FakeGcsServer gcs;
    VaultServer vault;

    @Override
    public void beforeAll(ExtensionContext context) throws Exception {
      azurite = new AzuriteServer(directory);
      azurite.createContainer("backups");
      gcs = new FakeGcsServer(Duration.ofSeconds(1));
      vault = new VaultServer(directory);
    }

    Map<String, String> getEnvironment() {
      return ImmutableMap.<String, String>builder()
          .putAll(azurite.getEnvironment())
          .putAll(gcs.getEnvironment())
          .putAll(vault.getEnvironment())
          .buildOrThrow();
    }

    @Override
    public void afterAll(ExtensionContext context) {
      try (var _ = azurite;
          var _ = gcs;
          var _ = vault) {
        // Closes those that have started.
      }
    }
  }

  @Test
  void restoresExactlyFromEachCloudAfterFaults() throws Exception {
    VaultServer vault = services.vault;
    runCommand(
            "keyset create %s --kms=%s --kms=%s"
                .formatted(keysetFile, vault.createKey("lost"), vault.createKey("kept")))
        .assertSuccess();
    assertThat(Files.readString(keysetFile)).doesNotContain("keyData");
    vault.deleteKey("lost");

    var history = new HistoryWriter(historyFile);
    var ledger =
        new LedgerWorkload(
            cluster.loadConfig(),
            LedgerOptions.of(200, Duration.ofMinutes(20), 1),
            history::appendRecord);
    try (history;
        var executor = Executors.newVirtualThreadPerTaskExecutor();
        AutoCloseable _ = ledger::requestStop) {
      Future<LedgerResult> payments = executor.submit(ledger::runPayments);
      await().atMost(TIMEOUT).until(() -> ledger.getCommittedCount() > 20);
      runCommand(
              "task start payments --storage=%s --storage=%s --encryption-keyset=%s"
                  .formatted(AZURE_URL, GCS_URL, keysetFile))
          .assertSuccess();
      waitForCheckpoints();
      injectVaultOutage();
      injectStorageFaults();
      ledger.requestStop();
      payments.get();
    }

    waitForCheckpoints();
    runCommand("keyset rewrap %s --kms=%s".formatted(keysetFile, vault.createKey("new")))
        .assertSuccess();
    vault.deleteKey("kept");
    dryRuns.forEach(this::assertMatchesHistory);
    Map.of(AZURE_URL, "--range=..a/8", GCS_URL, "--range=a/8..")
        .forEach(
            (url, range) -> {
              runOnBackup(url, "backup compact --grace-period=0s").assertSuccess();
              runOnBackup(url, "backup verify").assertSuccess();
              runOnBackup(
                      url, "restore --to=latest " + range + " --cluster=" + target.getConfigFile())
                  .assertSuccess();
            });
    assertThat(Cli.forCluster(target).run("kv", "checksum", "--json").readJson().get("checksum"))
        .isEqualTo(runCommand("kv checksum --json").readJson().get("checksum"));
  }

  private void injectStorageFaults() throws IOException, InterruptedException {
    var random = new Random(1);
    List<Fault> faults = List.of(Fault.REFUSE, Fault.LOSE_RESPONSE, Fault.DAMAGE_CONTENT);
    String owner = findOwner();
    services.gcs.setFaults(
        exchange ->
            exchange.getRequestMethod().equals("POST") && random.nextInt(5) == 0
                ? faults.get(random.nextInt(faults.size()))
                : Fault.NONE);
    signalAzurite("STOP");
    Thread.sleep(PAUSE_DURATION.dividedBy(2));
    cluster.killProcess(owner);
    cluster.killProcess("node-2");
    Thread.sleep(PAUSE_DURATION.dividedBy(2));
    signalAzurite("CONT");
    readCheckpoints();
    cluster.startProcess(owner);
    cluster.startProcess("node-2");
    waitForCheckpoints();
    readCheckpoints();
    services.gcs.setFaults(_ -> Fault.NONE);
    cluster.waitUntilHealthy("node-2");
  }

  private void injectVaultOutage() throws IOException, InterruptedException {
    for (String name : List.of("coordinator-1", "coordinator-2", "node-1", "node-2", "node-3")) {
      await()
          .atMost(TIMEOUT)
          .until(
              () -> Files.readString(cluster.getLogFile(name)).contains("Opened a wrapped keyset"));
    }
    String owner = findOwner();
    services.vault.setSealed(true);
    cluster.killProcess(owner);
    runOnBackup(AZURE_URL, "backup verify").assertFailure(ExitCode.FAILURE, "Vault is sealed");
    waitForCheckpoints();

    // These two start without the key.
    cluster.killProcess("node-3");
    cluster.startProcess("node-3");
    cluster.startProcess(owner);
    cluster.waitUntilHealthy("node-3");
    services.vault.setSealed(false);
    cluster.waitUntilHealthy(owner);
    waitForCheckpoints();
  }

  private String findOwner() {
    return await()
        .atMost(TIMEOUT)
        .until(
            () -> runCommand("task status payments --json").readJson().path("owner").asString(""),
            name -> !name.isEmpty());
  }

  private static void signalAzurite(String signal) throws IOException, InterruptedException {
    var command =
        new ProcessBuilder("bash", "-c", "kill -" + signal + " " + services.azurite.getPid());
    assertThat(command.start().waitFor()).isZero();
  }

  private void waitForCheckpoints() {
    runCommand("task wait payments --until=now --timeout=3m").assertSuccess();
  }

  private void readCheckpoints() {
    dryRuns.addAll(
        List.of(AZURE_URL, GCS_URL).parallelStream()
            .map(
                url ->
                    runOnBackup(
                            url,
                            "restore --to=latest --dry-run --json --cluster="
                                + target.getConfigFile())
                        .readJson())
            .toList());
  }

  private void assertMatchesHistory(JsonNode dryRun) {
    runCommand(
            "workload checksum --history=%s --at=%s --compare=%s"
                .formatted(
                    historyFile,
                    dryRun.get("restored_ts").asString(),
                    dryRun.get("checksum").asString()))
        .assertSuccess();
  }

  private CliResult runOnBackup(String url, String command) {
    return runCommand(
        "%s --storage=%s --task=payments --encryption-keyset=%s"
            .formatted(command, url, keysetFile));
  }

  private CliResult runCommand(String command) {
    return cli.run(Splitter.on(' ').splitToList(command).toArray(String[]::new));
  }
}
