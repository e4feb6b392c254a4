package io.tidemark.systemtests;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import com.google.common.collect.ObjectArrays;
import io.tidemark.cli.command.ExitCode;
import io.tidemark.launcher.LocalCluster;
import io.tidemark.launcher.plan.ProcessRole;
import io.tidemark.storage.S3Settings;
import io.tidemark.storage.s3.S3Clients;
import io.tidemark.systemtests.fixture.Cli;
import io.tidemark.systemtests.fixture.ClusterExtension;
import java.io.IOException;
import java.nio.file.Files;
import java.time.Duration;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import software.amazon.awssdk.services.s3.S3Client;
import tools.jackson.databind.JsonNode;

/** An unversioned MinIO that nobody has stated to have one server. */
class UnprotectedStorageIT {
  private static final String REFUSAL = "tidemark-single-server=true";

  @RegisterExtension
  static final ClusterExtension fixture =
      new ClusterExtension(
          options -> options.setNodeCount(1).setProcessCount(ProcessRole.COORDINATOR, 1));

  private final Cli cli = fixture.getCli();
  private final LocalCluster cluster = fixture.getCluster();
  private final String storage = "--storage=" + cluster.getStorageUrl();

  @Test
  void refusesEveryNewBackupAndContinuesARunningTaskWithAnAlert() throws IOException {
    LocalCluster target = fixture.startTargetCluster(options -> options.setNodeCount(1));
    String[] copy = {
      "backup", "copy", storage, "--task=old", "--destination=" + cluster.getStorageUrl() + "-copy"
    };
    String[] restore = {
      "restore",
      storage,
      "--task=old",
      "--to=latest",
      "--continue-backup",
      "--lost-cluster=" + cluster.loadConfig().clusterId(),
      "--cluster=" + target.getConfigFile()
    };
    cli.run("task", "start", "old", storage).assertSuccess();
    cli.run("task", "wait", "old", "--until=now").assertSuccess();
    assertThat(readStorageWarning().isNull()).isTrue();

    try (S3Client client =
        S3Clients.createClient(S3Settings.fromEnvironment(cluster.getEnvironment()))) {
      client.createBucket(request -> request.bucket("second"));
      cli.run("backup", "copy", storage, "--task=old", "--destination=s3://second").assertSuccess();

      // The cluster is now as release 0.6.0 has left it.
      client.deleteBucketTagging(request -> request.bucket("tidemark"));
    }
    Files.delete(cluster.getConfigFile().resolveSibling("bucket-prepared"));

    cli.run("task", "start", "new", storage).assertFailure(ExitCode.FAILURE, REFUSAL);
    cli.run(copy).assertFailure(ExitCode.FAILURE, REFUSAL);
    cli.run(ObjectArrays.concat(restore, "--dry-run")).assertFailure(ExitCode.FAILURE, REFUSAL);
    cli.run(restore).assertFailure(ExitCode.FAILURE, REFUSAL);
    assertThat(cli.run("backup", "list", storage, "--json").readJson()).hasSize(1);
    cli.run("task", "wait", "old", "--until=now").assertSuccess();
    assertThat(readStorageWarning().asString()).contains(REFUSAL);
    await()
        .atMost(Duration.ofMinutes(2))
        .untilAsserted(
            () ->
                assertThat(cluster.readMetrics("coordinator-1"))
                    .anyMatch(
                        line ->
                            line.startsWith("tidemark_task_storage_unprotected{task=\"old\"} 1")));

    cluster.stopProcess("coordinator-1");
    cluster.startProcess("coordinator-1");

    cli.run("task", "start", "new", storage).assertSuccess();
    assertThat(readStorageWarning().isNull()).isTrue();
    cli.run(copy).assertSuccess();
    cli.run(ObjectArrays.concat(restore, "--dry-run")).assertSuccess();
    assertThat(cli.run("backup", "list", storage, "--json").readJson()).hasSize(2);
    cli.run(restore).assertSuccess();
  }

  private JsonNode readStorageWarning() {
    return cli.run("task", "status", "old", "--json").readJson().get("storage_warning");
  }
}
