package io.tidemark.systemtests;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.errorprone.annotations.FormatMethod;
import com.google.protobuf.ByteString;
import io.tidemark.api.Key;
import io.tidemark.api.TaskName;
import io.tidemark.archive.encryption.Keysets;
import io.tidemark.cli.command.ExitCode;
import io.tidemark.client.CommitResult;
import io.tidemark.client.TidemarkClient;
import io.tidemark.coordinator.client.TaskAdminClient;
import io.tidemark.launcher.LocalCluster;
import io.tidemark.launcher.plan.ClusterOptions;
import io.tidemark.launcher.plan.ProcessRole;
import io.tidemark.systemtests.fixture.CliResult;
import io.tidemark.systemtests.fixture.ClusterExtension;
import io.tidemark.systemtests.fixture.TaskFaultFixture;
import java.nio.file.Path;
import java.util.OptionalLong;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.api.io.TempDir;
import tools.jackson.databind.JsonNode;

/** Continues an encrypted task with two destinations after a switchover, and after a restore. */
class DestinationSuccessionIT {
  @RegisterExtension
  static final ClusterExtension fixture =
      new ClusterExtension(DestinationSuccessionIT::configureSmallCluster);

  @TempDir private Path directory;

  private static void configureSmallCluster(ClusterOptions options) {
    options.setNodeCount(1).setProcessCount(ProcessRole.COORDINATOR, 1);
  }

  @Test
  void eachDestinationGetsAChildThatRestoresAlone() {
    LocalCluster first = fixture.getCluster();
    LocalCluster second =
        fixture.startTargetCluster(DestinationSuccessionIT::configureSmallCluster);
    LocalCluster third = fixture.startTargetCluster(DestinationSuccessionIT::configureSmallCluster);
    Keysets.createKeyset(directory.resolve("keyset.json"));
    String main = first.getStorageUrl() + "/main";
    String reserve = first.getStorageUrl() + "/reserve";
    runCommand(first, "task start payments KEYSET --storage=%s --storage=%s", main, reserve)
        .assertSuccess();
    commitAndWait(first, "a");
    runCommand(second, "standby start --task=payments KEYSET --storage=%s", reserve)
        .assertSuccess();
    runCommand(second, "standby wait --until=0").assertSuccess();

    runCommand(second, "standby promote --lost-cluster=%s", first.loadConfig().clusterId())
        .assertFailure(ExitCode.FAILURE, main, "--skip-storage");
    JsonNode promoted =
        runCommand(second, "standby promote --yes --source-cluster=%s", first.getConfigFile())
            .readJson();
    assertThat(
            promoted
                .get("destinations")
                .valueStream()
                .map(ended -> ended.get("takes_snapshot").asBoolean()))
        .containsExactly(false, false);
    commitAndWait(second, "b");
    assertDestinationsRestore(second, "a", "b");

    // The first storage falls behind, so it cannot have the restored state.
    runCommand(second, "task update payments --remove-storage=%s", main).assertSuccess();
    commitAndWait(second, "c");
    String restore =
        "restore --task=payments KEYSET --to=latest --storage=%s --storage=%s"
            .formatted(main, reserve);
    JsonNode restored =
        runCommand(
                third,
                "%s --continue-backup --lost-cluster=%s",
                restore,
                second.loadConfig().clusterId())
            .readJson();
    assertThat(restored.get("storage_url").asString()).isEqualTo(reserve);
    commitAndWait(third, "d");
    assertDestinationsRestore(third, "a", "b", "c", "d");
  }

  private void commitAndWait(LocalCluster cluster, String key) {
    try (var client = TidemarkClient.connect(cluster.loadConfig());
        var tasks = TaskAdminClient.connect(cluster.loadConfig())) {
      assertThat(
              client.runTransaction(
                  transaction ->
                      transaction.put(Key.of(ByteString.copyFromUtf8(key)), ByteString.EMPTY)))
          .isInstanceOf(CommitResult.Committed.class);
      tasks.waitForCheckpoint(
          new TaskName("payments"), OptionalLong.empty(), TaskFaultFixture.TIMEOUT);
    }
  }

  private void assertDestinationsRestore(LocalCluster cluster, String... expectedKeys) {
    JsonNode destinations =
        runCommand(cluster, "task status payments").readJson().get("destinations");
    assertThat(destinations).hasSize(2);
    for (JsonNode destination : destinations) {
      String export =
          "export --task=payments KEYSET --to=latest --storage=%s --incarnation=%s"
              .formatted(
                  destination.get("storage_url").asString(),
                  destination.get("incarnation").asString());
      assertThat(fixture.getCli().run(splitArguments(export)).readJsonLines())
          .extracting(row -> row.get("key").asString())
          .containsExactly(expectedKeys);
    }
  }

  @FormatMethod
  private CliResult runCommand(LocalCluster cluster, String format, Object... values) {
    return fixture
        .getCli()
        .run(
            splitArguments(
                format.formatted(values) + " --json --cluster=" + cluster.getConfigFile()));
  }

  private String[] splitArguments(String command) {
    return command
        .replace("KEYSET", "--encryption-keyset=" + directory.resolve("keyset.json"))
        .split(" ");
  }
}
