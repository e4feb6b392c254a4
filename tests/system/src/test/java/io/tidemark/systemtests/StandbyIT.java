package io.tidemark.systemtests;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import com.google.common.collect.ObjectArrays;
import com.google.errorprone.annotations.CanIgnoreReturnValue;
import io.tidemark.api.KeyRanges;
import io.tidemark.api.StateChecksum;
import io.tidemark.archive.encryption.Keysets;
import io.tidemark.cli.command.ExitCode;
import io.tidemark.client.Snapshot;
import io.tidemark.client.TidemarkClient;
import io.tidemark.launcher.LocalCluster;
import io.tidemark.launcher.plan.ClusterOptions;
import io.tidemark.launcher.plan.ProcessRole;
import io.tidemark.metadata.MetadataClient;
import io.tidemark.registry.standby.StandbyRegistry;
import io.tidemark.runtime.text.Json;
import io.tidemark.systemtests.fixture.Cli;
import io.tidemark.systemtests.fixture.CliResult;
import io.tidemark.systemtests.fixture.ClusterExtension;
import io.tidemark.testkit.history.ExpectedState;
import io.tidemark.testkit.history.HistoryWriter;
import io.tidemark.testkit.workload.LedgerOptions;
import io.tidemark.testkit.workload.LedgerResult;
import io.tidemark.testkit.workload.LedgerWorkload;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.api.io.TempDir;
import tools.jackson.databind.JsonNode;

/**
 * Follows an encrypted backup under load and faults, promotes the standby in each mode, and fails
 * back. Every read of a standby is compared with the clients' history.
 */
class StandbyIT {
  private static final Duration TIMEOUT = Duration.ofMinutes(2);

  @RegisterExtension
  static final ClusterExtension fixture = new ClusterExtension(StandbyIT::configureSmallCluster);

  @TempDir private Path directory;

  private final LocalCluster first = fixture.getCluster();

  /** The standby's checksums, by read time. */
  private final NavigableMap<Long, StateChecksum> readChecksums = new ConcurrentSkipListMap<>();

  private static void configureSmallCluster(ClusterOptions options) {
    options.setNodeCount(1).setProcessCount(ProcessRole.COORDINATOR, 1);
  }

  @Test
  void followsUnderFaultsAndTakesOverInEachMode() throws Exception {
    LocalCluster second =
        fixture.startTargetCluster(options -> options.setProcessCount(ProcessRole.COORDINATOR, 1));
    LocalCluster third = fixture.startTargetCluster(StandbyIT::configureSmallCluster);
    Keysets.createKeyset(directory.resolve("keyset.json"));
    runOnCluster(first, "task start payments", listStorageOptions()).assertSuccess();

    long promotedTs;
    Path historyFile = directory.resolve("history");
    try (var history = new HistoryWriter(historyFile);
        ExecutorService executor = Executors.newVirtualThreadPerTaskExecutor()) {
      var workload =
          new LedgerWorkload(
              first.loadConfig(),
              LedgerOptions.of(200, Duration.ofMinutes(20), 1),
              history::appendRecord);
      Future<LedgerResult> payments = executor.submit(workload::runPayments);
      try {
        runOnCluster(first, "task wait payments --until=now").assertSuccess();
        runDelayedDrill(third);
        followUnderFaults(second);
        promotedTs = switchOver(second);
      } finally {
        workload.requestStop();
      }
      assertThat(payments.get().committedCount()).isPositive();
    }
    for (ExpectedState expected :
        ExpectedState.computeStates(List.of(historyFile), List.copyOf(readChecksums.keySet()))) {
      assertThat(readChecksums.get(expected.timestamp()))
          .matches(expected::matchesChecksum, expected.toString());
    }
    assertThat(readChecksum(second))
        .as("the state after a switchover at %d", promotedTs)
        .isEqualTo(readChecksum(first));
    takeOverLostCluster(second, third);
    failBack(second, third);
  }

  /** Leaves {@code cluster} empty, after one stop and one detached promotion of a few keys. */
  private void runDelayedDrill(LocalCluster cluster) {
    startStandby(cluster, "--delay=1h");
    runOnCluster(cluster, "standby wait --until=0").assertSuccess();
    assertThat(runOnCluster(cluster, "standby status").readJson().get("applied_ts").asLong())
        .isEqualTo(runOnCluster(first, "task status payments").readJson().get("start_ts").asLong());
    long drillTs =
        runOnCluster(first, "task wait payments --until=now")
            .readJson()
            .get("checkpoint_ts")
            .asLong();
    runOnCluster(cluster, "standby stop --yes").assertSuccess();

    startStandby(cluster, "--delay=1h", "--prefix=unused/");
    runOnCluster(cluster, "standby wait --until=0").assertSuccess();
    runOnCluster(cluster, "standby promote --yes --lost-cluster=" + getClusterId(first))
        .assertFailure(ExitCode.FAILURE, "only some ranges");
    assertThat(promoteStandby(cluster, "--detach", "--to=" + drillTs)).isEqualTo(drillTs);
    runOnCluster(cluster, "standby stop --yes").assertFailure(ExitCode.FAILURE, "promoted");
    runOnCluster(cluster, "kv delete unused/1").assertSuccess();
  }

  private void followUnderFaults(LocalCluster standby) {
    startStandby(standby);
    runOnCluster(standby, "kv put a 1").assertFailure(ExitCode.FAILURE, "standby");
    try (var client = TidemarkClient.connect(standby.loadConfig());
        var metadata = MetadataClient.connect(standby.loadConfig())) {
      recordRead(standby, client);
      runOnCluster(standby, "workload churn --per-minute=600 --duration=3s").assertSuccess();
      recordRead(standby, client);
      String reader =
          await()
              .atMost(TIMEOUT)
              .until(
                  metadata.getElection(StandbyRegistry.ELECTION_NAME)::readLeader,
                  Optional::isPresent)
              .orElseThrow()
              .name();
      standby.killProcess(reader);
      recordRead(standby, client); // As after a loss of the metadata.
      StandbyRegistry registry = StandbyRegistry.of(metadata);
      registry.removeRecord(registry.readRecord().spec().id());
      recordRead(standby, client);
      standby.startProcess(reader);
      standby.waitUntilHealthy(reader);
    }
    runOnCluster(standby, "standby promote --yes --detach --to=" + readChecksums.firstKey())
        .assertFailure(ExitCode.FAILURE, "has begun to apply");
    assertThat(standby.readMetrics("coordinator-1"))
        .anyMatch(line -> line.startsWith("tidemark_standby_lag_seconds{task=\"payments\"}"));
  }

  private void recordRead(LocalCluster standby, TidemarkClient client) {
    long appliedTs =
        runOnCluster(standby, "standby wait --until=now").readJson().get("applied_ts").asLong();
    for (int index = 0; index < 5; index++) {
      Snapshot snapshot = client.openSnapshot();
      StateChecksum checksum = snapshot.computeChecksum(KeyRanges.ALL);
      assertThat(snapshot.getTimestamp()).isGreaterThanOrEqualTo(appliedTs);
      appliedTs = snapshot.getTimestamp();
      readChecksums.put(appliedTs, checksum);
    }
  }

  /** Two attempts cannot finish, because the source has no coordinator. Each cluster aborts one. */
  private long switchOver(LocalCluster standby) {
    String source = "--source-cluster=" + first.getConfigFile();
    first.killProcess("coordinator-1");
    for (LocalCluster aborting : List.of(first, standby)) {
      await()
          .atMost(TIMEOUT)
          .untilAsserted(
              () ->
                  runOnCluster(standby, "standby promote --yes --timeout=1s", source)
                      .assertFailure(ExitCode.FAILURE, "the source's last commit"));
      runOnCluster(first, "kv delete unused/1").assertFailure(ExitCode.FAILURE, "switchover");
      if (aborting.equals(standby)) {
        detachWithoutStorageAccess(standby);
      }
      runOnCluster(aborting, "standby promote --abort").assertSuccess();
      runOnCluster(first, "kv delete unused/1").assertSuccess();
      runOnCluster(standby, "standby promote --abort").assertSuccess();
    }
    first.startProcess("coordinator-1");

    long promotedTs = promoteStandby(standby, source);
    assertThat(promoteStandby(standby, source)).isEqualTo(promotedTs);
    runOnCluster(standby, "standby promote --abort").assertFailure(ExitCode.FAILURE, "is final");
    runOnCluster(first, "kv put a 1").assertFailure(ExitCode.FAILURE, "successor");
    return promotedTs;
  }

  /** A command that cannot read the backup does not know that it is lost. Both are dry runs. */
  private static void detachWithoutStorageAccess(LocalCluster standby) {
    Cli cli = fixture.getCli().withEnvironment(Map.of("AWS_SECRET_ACCESS_KEY", "incorrect"));
    String cluster = "--cluster=" + standby.getConfigFile();
    CliResult refused = cli.run("standby", "promote", "--detach", cluster);
    refused.assertFailure(ExitCode.FAILURE, "has begun with --source-cluster");
    assertThat(refused.stderr()).contains("--lost-storage");
    cli.run("standby", "promote", "--detach", "--lost-storage", cluster).assertSuccess();
  }

  private void takeOverLostCluster(LocalCluster source, LocalCluster standby) {
    runOnCluster(source, "task wait payments --until=now").assertSuccess();
    startStandby(standby);
    runOnCluster(source, "kv put second 1").assertSuccess();
    runOnCluster(source, "task wait payments --until=now").assertSuccess();
    runOnCluster(standby, "standby wait --until=0").assertSuccess();
    String expectedChecksum = readChecksum(source);
    source.killProcess("coordinator-1");
    runOnCluster(source, "kv put lost 1").assertSuccess();
    runOnCluster(source, "kv delete second").assertSuccess();
    String lostChecksum = readChecksum(source);
    source.stopCluster();

    runOnCluster(standby, "standby promote --yes --lost-cluster=other")
        .assertFailure(ExitCode.FAILURE, getClusterId(source));
    promoteStandby(standby, "--lost-cluster=" + getClusterId(source));
    assertThat(readChecksum(standby)).isEqualTo(expectedChecksum);
    runOnCluster(standby, "kv put third 1").assertSuccess();
    runOnCluster(standby, "task wait payments --until=now").assertSuccess();
    JsonNode verified =
        runCommand("backup verify --task=payments", listStorageOptions()).readJson();
    assertThat(verified.get("periods")).hasSize(3);
    assertThat(verified.get("checksum").asString()).isEqualTo(readChecksum(standby));

    source.startCluster();
    assertThat(readChecksum(source)).isEqualTo(lostChecksum);
    await()
        .atMost(TIMEOUT)
        .untilAsserted(
            () ->
                runOnCluster(source, "kv delete unused/1")
                    .assertFailure(ExitCode.FAILURE, "successor"));
  }

  /** The first cluster has no later write, and follows two generations. The second has some. */
  private void failBack(LocalCluster second, LocalCluster current) throws IOException {
    Path unchangedFile = directory.resolve("unchanged");
    Path lostFile = directory.resolve("lost");
    JsonNode unchanged = startStandby(first, "--rewind", "--save-changes=" + unchangedFile);
    assertThat(unchanged.get("rewind").asString()).isEqualTo("unchanged");
    startStandby(second, "--rewind", "--save-changes=" + lostFile);
    startStandby(second, "--rewind", "--save-changes=" + lostFile);
    assertThat(unchangedFile).isEmptyFile();
    assertThat(Files.readAllLines(lostFile))
        .map(Json.MAPPER::readTree)
        .map(line -> line.get("key").asString() + "=" + line.get("value"))
        .contains("lost=\"1\"", "second=null");

    runOnCluster(second, "standby wait --until=0").assertSuccess();
    promoteStandby(second, "--source-cluster=" + current.getConfigFile());
    assertThat(readChecksum(second)).isEqualTo(readChecksum(current));
    runOnCluster(second, "kv put back 1").assertSuccess();
    runOnCluster(first, "standby wait --until=now").assertSuccess();
    assertThat(readChecksum(first)).isEqualTo(readChecksum(second));
  }

  @CanIgnoreReturnValue
  private JsonNode startStandby(LocalCluster cluster, String... options) {
    return runOnCluster(
            cluster,
            "standby start --task=payments",
            ObjectArrays.concat(listStorageOptions(), options, String.class))
        .readJson();
  }

  @CanIgnoreReturnValue
  private static long promoteStandby(LocalCluster cluster, String... options) {
    return runOnCluster(cluster, "standby promote --yes", options)
        .readJson()
        .get("promoted_ts")
        .asLong();
  }

  private static String readChecksum(LocalCluster cluster) {
    return runOnCluster(cluster, "kv checksum").readJson().get("checksum").asString();
  }

  private static String getClusterId(LocalCluster cluster) {
    return cluster.loadConfig().clusterId();
  }

  private String[] listStorageOptions() {
    return new String[] {
      "--storage=" + first.getStorageUrl(),
      "--encryption-keyset=" + directory.resolve("keyset.json")
    };
  }

  private static CliResult runOnCluster(LocalCluster cluster, String command, String... options) {
    return runCommand(
        command, ObjectArrays.concat(options, "--cluster=" + cluster.getConfigFile()));
  }

  private static CliResult runCommand(String command, String... options) {
    return fixture
        .getCli()
        .run(ObjectArrays.concat((command + " --json").split(" "), options, String.class));
  }
}
