package io.tidemark.systemtests;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowable;
import static org.awaitility.Awaitility.await;

import com.google.common.base.Splitter;
import com.google.common.collect.ObjectArrays;
import io.tidemark.api.IncarnationId;
import io.tidemark.api.TaskName;
import io.tidemark.archive.BackupLayout;
import io.tidemark.archive.encryption.Encryption;
import io.tidemark.catalog.Backup;
import io.tidemark.cli.command.ExitCode;
import io.tidemark.launcher.LocalCluster;
import io.tidemark.launcher.plan.ProcessRole;
import io.tidemark.storage.ObjectStore;
import io.tidemark.storage.ObjectSummary;
import io.tidemark.systemtests.fixture.Cli;
import io.tidemark.systemtests.fixture.CliResult;
import io.tidemark.systemtests.fixture.ClusterExtension;
import io.tidemark.systemtests.fixture.StoragePolicies;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import software.amazon.awssdk.core.sync.RequestBody;
import software.amazon.awssdk.services.s3.S3Client;
import software.amazon.awssdk.services.s3.model.S3Exception;
import tools.jackson.databind.JsonNode;

/**
 * Runs each role with only its policy from {@code deploy/storage-policies}, which MinIO enforces.
 */
class StoragePolicyIT {
  private static final Duration TIMEOUT = Duration.ofMinutes(3);
  private static final String TASK = "payments";
  private static final String ADMIN_POLICY =
      """
      {"Version":"2012-10-17","Statement":[{"Effect":"Allow","Action":"s3:*","Resource":"arn:aws:s3:::tidemark*"}]}
      """;

  @RegisterExtension
  static final ClusterExtension fixture =
      new ClusterExtension(
          options ->
              options
                  .setNodeCount(1)
                  .setRegionCount(2)
                  .setProcessCount(ProcessRole.COORDINATOR, 1)
                  .setProcessCount(ProcessRole.COMPACTOR, 1)
                  .addConfigOverrides(
                      Map.of(
                          "maintenance.compaction_interval", "2s",
                          "maintenance.snapshot_interval", "4s",
                          "maintenance.grace_period", "1s")));

  private static ObjectStore store;
  private static BackupLayout layout;

  @BeforeAll
  static void startTaskWithPolicies() throws IOException {
    LocalCluster cluster = fixture.getCluster();
    for (String role : List.of("node", "coordinator", "compactor")) {
      Map<String, String> credentials = assumeRole(readPolicy(role));
      cluster.stopProcess(role + "-1");
      cluster.updateProcess(role + "-1", process -> process.withEnvironment(credentials));
    }
    cluster.startCluster();
    Cli cli = fixture.getCli();
    cli.run("kv", "put", "account", "1").assertSuccess();
    JsonNode task =
        cli.run("task", "start", TASK, "--json", "--storage", cluster.getStorageUrl()).readJson();
    cli.run("kv", "put", "account", "2").assertSuccess();
    cli.run("task", "wait", TASK, "--until=now").assertSuccess();
    store = cluster.openStorage();
    layout =
        new BackupLayout(
            new TaskName(TASK), new IncarnationId(task.get("incarnation").stringValue()));
  }

  @AfterAll
  static void closeStore() {
    store.close();
  }

  @Test
  void onlyTheCompactorPolicyCanTruncate() throws IOException {
    await().atMost(TIMEOUT).until(() -> openBackup().window().getSnapshotsCount() > 1);
    long earliestTs = openBackup().getEarliestTs();
    long firstSnapshotTs = openBackup().window().getSnapshots(0).getSnapshotTs();
    long beforeTs = openBackup().window().getSnapshots(1).getSnapshotTs();
    String[] truncate = {
      "backup", "truncate", "--before=" + beforeTs, "--yes", "--grace-period=0s"
    };
    String writeWithoutDelete = readPolicy("compactor").replace("s3:DeleteObject", "s3:GetObject");
    for (String policy : List.of(readPolicy("node"), writeWithoutDelete)) {
      runOnBackup(policy, truncate).assertFailure(ExitCode.FAILURE, "Access Denied");
      assertThat(openBackup().getEarliestTs()).isEqualTo(earliestTs);
    }

    runOnBackup(readPolicy("compactor"), truncate).assertSuccess();

    assertThat(store.listObjects(layout.getSnapshotDirectory(firstSnapshotTs))).isEmpty();
    assertThat(runOnBackup(readPolicy("reader"), "export", "--to=latest").assertSuccess().stdout())
        .contains("{\"key\":\"account\",\"value\":\"2\"}");
  }

  @Test
  void truncationThatFailsLateSaysWhatItChanged() throws IOException {
    fixture.getCluster().stopProcess("compactor-1");
    try {
      fixture.getCli().run("task", "wait", TASK, "--until=now").assertSuccess();
      String canDeleteOnlyProbes =
          readPolicy("compactor")
              .replace("\"Action\":\"s3:DeleteObject\"", "\"Action\":\"s3:GetObject\"");
      runOnBackup(
              canDeleteOnlyProbes,
              "backup",
              "truncate",
              "--before=" + openBackup().getCheckpointTs(),
              "--yes",
              "--grace-period=0s")
          .assertFailure(ExitCode.FAILURE, "earliest restorable time had risen", "Access Denied");
    } finally {
      fixture.getCluster().startProcess("compactor-1");
    }
  }

  @Test
  void missingWindowShowsInStatusMetricsAndCheckUntilItIsRepaired() throws IOException {
    String reader = readPolicy("reader");
    await().atMost(TIMEOUT).until(() -> openBackup().window().getSnapshotsCount() > 1);
    // MinIO accepts If-Match on a missing key, so a write in flight would create it again.
    fixture.getCluster().stopProcess("compactor-1");
    store.deleteObjects(List.of(layout.getWindowName()));
    fixture.getCluster().startProcess("compactor-1");

    waitForDamageMetric("1.0");
    assertThat(fixture.getCli().run("task", "status", TASK).stdout())
        .contains("Damage:", "window is missing");
    runOnBackup(reader, "backup", "check").assertFailure(ExitCode.DAMAGED_BACKUP, "backup repair");
    assertThat(runOnBackup(reader, "backup", "repair").readJson().get("defect").stringValue())
        .isEqualTo("missing");

    runOnBackup(readPolicy("compactor"), "backup", "repair", "--yes").assertSuccess();

    waitForDamageMetric("0.0");
    runOnBackup(reader, "backup", "check", "--max-lag=1h").assertSuccess();
    runOnBackup(reader, "backup", "verify").assertSuccess();

    long repairedTs = openBackup().getCheckpointTs();
    await()
        .atMost(TIMEOUT)
        .until(
            () ->
                runOnBackup(reader, "backup", "check", "--max-lag=1h")
                        .readJson()
                        .path("verified_ts")
                        .asLong(0)
                    >= repairedTs);
    assertThat(fixture.getCli().run("task", "status", TASK).stdout()).contains("Verified:");
  }

  @ParameterizedTest
  @CsvSource({
    "reader, checkpoint.json window log/a.segment",
    "node, checkpoint.json window maintenance.json verification.json keys snapshot/1/manifest compacted/1-2-a/a.compacted",
    "coordinator, maintenance.json verification.json log/a.segment snapshot/1/data/a.snapshot compacted/1-2-a/manifest",
    "compactor, checkpoint.json keys log/a.segment"
  })
  void roleCannotWriteTheObjectsOfOthersOrDeleteHistory(String role, String unwritableNames)
      throws IOException {
    try (S3Client client = openClient(readPolicy(role))) {
      for (String name : Splitter.on(' ').split(unwritableNames)) {
        assertDenied(
            name,
            key -> client.putObject(put -> put.bucket("tidemark").key(key), RequestBody.empty()));
      }
      for (String name :
          role.equals("compactor")
              ? List.of("checkpoint.json", "window", "keys", "audit/a.json")
              : List.of("checkpoint.json", "window", "log/a.segment", "snapshot/1/manifest")) {
        assertDenied(
            name, key -> client.deleteObject(delete -> delete.bucket("tidemark").key(key)));
      }
    }
  }

  /** A small base snapshot under one owner needs none of these objects. */
  @Test
  void coordinatorCanWriteEveryObjectOfALargeOrResumedBaseSnapshot() throws IOException {
    var other = new BackupLayout(new TaskName("other"), layout.incarnation());
    try (S3Client client = openClient(readPolicy("coordinator"))) {
      for (String name :
          List.of(
              other.getSnapshotPartDirectory(1) + "a",
              other.generateManifestPageName(1),
              other.generateManifestName(1),
              other.getWindowName())) {
        client.putObject(put -> put.bucket("tidemark").key("backup/" + name), RequestBody.empty());
        assertThat(store.containsObject(name)).as(name).isTrue();
      }
    }
  }

  /** Expected to fail: MinIO has no condition key for {@code If-None-Match}. */
  @Test
  void knownIssuePolicyCannotRequireAConditionalWrite() {
    String policy =
        """
        {"Version":"2012-10-17","Statement":[{"Effect":"Allow","Action":"s3:PutObject",\
        "Resource":"arn:aws:s3:::tidemark/*","Condition":{"Null":{"s3:if-none-match":"false"}}}]}
        """;

    Throwable failure = catchThrowable(() -> assumeRole(policy));

    assertThatThrownBy(() -> assertThat(failure).isNull())
        .isInstanceOf(AssertionError.class)
        .hasMessageContaining("invalid condition key 's3:if-none-match'");
  }

  @Test
  void versioningKeepsASegmentThatNodeCredentialsOverwrite() throws IOException {
    fixture.getCluster().stopProcess("compactor-1");
    try (S3Client admin = openClient(ADMIN_POLICY);
        S3Client node = openClient(readPolicy("node"))) {
      admin.putBucketVersioning(
          put ->
              put.bucket("tidemark")
                  .versioningConfiguration(versioning -> versioning.status("Enabled")));
      String before =
          store
              .listObjects(layout.getLogDirectory())
              .map(ObjectSummary::name)
              .reduce("", (_, last) -> last);
      fixture.getCli().run("kv", "put", "other-account", "1").assertSuccess();
      fixture.getCli().run("task", "wait", TASK, "--until=now").assertSuccess();
      String key =
          "backup/"
              + store
                  .listObjects(layout.getLogDirectory(), before)
                  .findFirst()
                  .orElseThrow()
                  .name();
      String original = node.headObject(head -> head.bucket("tidemark").key(key)).versionId();

      String overwrite =
          node.putObject(put -> put.bucket("tidemark").key(key), RequestBody.fromString("other"))
              .versionId();

      runOnBackup(readPolicy("reader"), "backup", "verify")
          .assertFailure(ExitCode.DAMAGED_BACKUP, key.substring(key.lastIndexOf('/')));
      assertThatThrownBy(
              () ->
                  node.deleteObject(
                      delete -> delete.bucket("tidemark").key(key).versionId(original)))
          .isInstanceOfSatisfying(
              S3Exception.class, e -> assertThat(e.statusCode()).isEqualTo(403));
      admin.deleteObject(delete -> delete.bucket("tidemark").key(key).versionId(overwrite));
      runOnBackup(readPolicy("reader"), "backup", "verify").assertSuccess();
    } finally {
      fixture.getCluster().startProcess("compactor-1");
    }
  }

  @Test
  void minioRefusesAPolicyThatRequiresIfNoneMatch() throws IOException {
    String policy =
        readPolicy("node")
            .replace(
                "\"Action\":\"s3:PutObject\"",
                "\"Action\":\"s3:PutObject\",\"Condition\":{\"Null\":{\"s3:if-none-match\":\"false\"}}");

    assertThatThrownBy(() -> assumeRole(policy)).hasMessageContaining("s3:if-none-match");
  }

  private static S3Client openClient(String policy) {
    return StoragePolicies.openClient(fixture.getCluster(), policy);
  }

  private static void assertDenied(String name, Consumer<String> request) {
    assertThatThrownBy(() -> request.accept("backup/other/incarnation/" + name), name)
        .isInstanceOfSatisfying(S3Exception.class, e -> assertThat(e.statusCode()).isEqualTo(403));
  }

  private static void waitForDamageMetric(String value) {
    await()
        .atMost(TIMEOUT)
        .untilAsserted(
            () ->
                assertThat(fixture.getCluster().readMetrics("coordinator-1"))
                    .contains("tidemark_task_damaged{task=\"payments\"} " + value));
  }

  private static Backup openBackup() {
    return Backup.open(store, layout, Encryption.NONE);
  }

  private static CliResult runOnBackup(String policy, String... arguments) {
    String[] options = {
      "--json", "--storage", fixture.getCluster().getStorageUrl(), "--task", TASK
    };
    return fixture
        .getCli()
        .withEnvironment(assumeRole(policy))
        .run(ObjectArrays.concat(arguments, options, String.class));
  }

  private static String readPolicy(String role) throws IOException {
    return StoragePolicies.readPolicy(role, fixture.getCluster().getStorageUrl());
  }

  private static Map<String, String> assumeRole(String policy) {
    return StoragePolicies.assumeRole(fixture.getCluster(), policy);
  }
}
