package io.tidemark.systemtests;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import com.google.common.collect.ObjectArrays;
import io.tidemark.api.IncarnationId;
import io.tidemark.api.TaskName;
import io.tidemark.archive.BackupLayout;
import io.tidemark.archive.checkpoint.CheckpointStore;
import io.tidemark.archive.checkpoint.TaskDescriptor;
import io.tidemark.cli.command.ExitCode;
import io.tidemark.launcher.LocalCluster;
import io.tidemark.launcher.plan.ProcessRole;
import io.tidemark.metadata.MetadataClient;
import io.tidemark.metadata.zookeeper.DocumentDirectory;
import io.tidemark.registry.task.TaskRegistry;
import io.tidemark.registry.task.TaskSpec;
import io.tidemark.storage.ObjectStore;
import io.tidemark.storage.ObjectStores;
import io.tidemark.storage.ObjectSummary;
import io.tidemark.storage.S3Settings;
import io.tidemark.storage.s3.S3Clients;
import io.tidemark.systemtests.fixture.Cli;
import io.tidemark.systemtests.fixture.CliResult;
import io.tidemark.systemtests.fixture.ClusterExtension;
import io.tidemark.systemtests.fixture.StoragePolicies;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.UUID;
import java.util.concurrent.Callable;
import java.util.function.IntConsumer;
import org.assertj.core.api.ThrowableAssert.ThrowingCallable;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.api.io.TempDir;
import software.amazon.awssdk.core.sync.RequestBody;
import software.amazon.awssdk.services.s3.S3Client;
import software.amazon.awssdk.services.s3.model.ChecksumAlgorithm;
import software.amazon.awssdk.services.s3.model.S3Object;
import tools.jackson.databind.JsonNode;

/** Runs the runbook's drill and bucket recovery under load, in a bucket with a 30-day lock. */
class BucketRecoveryIT {
  private static final String BUCKET = "locked";
  private static final String STORAGE_URL = "s3://" + BUCKET;

  @RegisterExtension
  static final ClusterExtension fixture =
      new ClusterExtension(
          options ->
              options
                  .setNodeCount(1)
                  .setProcessCount(ProcessRole.COORDINATOR, 1)
                  .setProcessCount(ProcessRole.COMPACTOR, 1)
                  .addConfigOverrides(
                      Map.of("maintenance.storage_urls", STORAGE_URL + "/configured")));

  private static S3Settings settings;
  private static S3Client client;
  private static Process workload;
  private static LocalCluster target;

  @BeforeAll
  static void startWorkload() throws IOException {
    settings = S3Settings.fromEnvironment(fixture.getCluster().getEnvironment());
    client = S3Clients.createClient(settings);
    client.createBucket(create -> create.bucket(BUCKET).objectLockEnabledForBucket(true));
    client.putObjectLockConfiguration(
        put ->
            put.bucket(BUCKET)
                .objectLockConfiguration(
                    lock ->
                        lock.objectLockEnabled("Enabled")
                            .rule(
                                rule ->
                                    rule.defaultRetention(
                                        retention -> retention.mode("COMPLIANCE").days(30)))));
    Map<String, String> credentials = assumeRole("coordinator");
    LocalCluster cluster = fixture.getCluster();
    cluster.stopProcess("coordinator-1");
    cluster.updateProcess("coordinator-1", process -> process.withEnvironment(credentials));
    cluster.startCluster();
    cluster.stopProcess("compactor-1");
    workload = fixture.getCli().start("workload", "ledger", "--rate=100", "--duration=10m");
    target = fixture.startTargetCluster(options -> options.setNodeCount(1));
  }

  @AfterAll
  static void stopWorkload() {
    workload.destroyForcibly();
    client.close();
  }

  @Test
  void drillMatchesTheVerifiedChecksumAndIsAudited() {
    String task = "drill";
    var _ = startTask(task);
    Cli cli = fixture.getCli();
    cli.run("kv", "put", "tenant/1", "correct").assertSuccess();
    cli.run("kv", "put", "tenant/10", "other").assertSuccess();
    cli.run("kv", "delete", "tenant/1").assertSuccess();
    cli.run("task", "wait", task, "--until=now").assertSuccess();
    List<JsonNode> writes =
        runOnBackup(
                task,
                "backup",
                "changes",
                "--from=earliest",
                "--to=latest",
                "--key=tenant/1",
                "--previous")
            .readJsonLines();
    assertThat(writes)
        .extracting(write -> write.get("previous_value") + " " + write.get("value"))
        .containsExactly("null \"correct\"", "\"correct\" null");
    assertThat(
            runOnBackup(
                    task,
                    "backup",
                    "changes",
                    "--from=earliest",
                    "--to=latest",
                    "--prefix=tenant/",
                    "--count-by=3650d")
                .stdout())
        .contains("\"put_count\":2,\"delete_count\":1");
    long timestamp = writes.getLast().get("commit_ts").asLong() - 1;

    String expected =
        runOnBackup(
                task,
                "backup",
                "verify",
                "--from=" + timestamp,
                "--to=" + timestamp,
                "--prefix=tenant/")
            .readJson()
            .get("checksum")
            .stringValue();
    runOnBackup(
            task,
            "restore",
            "--to=" + timestamp,
            "--prefix=tenant/",
            "--cluster=" + target.getConfigFile())
        .assertSuccess();

    assertThat(expected).startsWith("0000000000000002");
    assertThat(Cli.forCluster(target).run("kv", "checksum", "--prefix=tenant/").stdout())
        .contains(expected);
    assertThat(runOnBackup(task, "backup", "audit").stdout()).contains("\"restore\"", expected);
  }

  @Test
  void snapshotIsLockedForAsLongAsTheTimesThatNeedIt() throws IOException {
    String prefix = "aging/" + startTask("aging") + "/snapshot/";
    Instant asOfTime = Instant.now();
    List<String> keys =
        client.listObjectsV2(list -> list.bucket(BUCKET).prefix(prefix)).contents().stream()
            .map(S3Object::key)
            .filter(key -> !key.contains("/parts/"))
            .toList();
    assertThat(keys).isNotEmpty();
    Instant asOfLockEnd = asOfTime.plus(Duration.ofDays(30));
    Map<String, String> credentials = assumeRole("compactor");
    LocalCluster cluster = fixture.getCluster();
    cluster.updateProcess("compactor-1", process -> process.withEnvironment(credentials));

    cluster.startProcess("compactor-1");
    try {
      await()
          .atMost(Duration.ofMinutes(2))
          .untilAsserted(
              () ->
                  assertThat(keys)
                      .map(BucketRecoveryIT::readLockEnd)
                      .allMatch(asOfLockEnd::isBefore));
    } finally {
      cluster.stopProcess("compactor-1");
    }

    fixture.getCli().run("task", "remove", "aging").assertSuccess();
    assertThat(keys)
        .map(BucketRecoveryIT::readLockEnd)
        .allMatch(asOfLockEnd.plus(Duration.ofDays(2))::isAfter);
    runOnBackup("aging", "backup", "verify", "--as-of=" + asOfTime).assertSuccess();
  }

  /** Expected to fail: in a cluster only a compactor extends locks, and none runs here. */
  @Test
  void knownIssueSnapshotKeepsOnlyItsDefaultLockWithoutACompactor() {
    String prefix = "unmaintained/" + startTask("unmaintained") + "/snapshot/";
    String key =
        client
            .listObjectsV2(list -> list.bucket(BUCKET).prefix(prefix))
            .contents()
            .getFirst()
            .key();
    // Storage may round the end of a lock to a second.
    Instant laterTime = Instant.now().plusSeconds(2);
    await().until(() -> Instant.now().isAfter(laterTime));
    fixture.getCli().run("task", "wait", "unmaintained", "--until=now").assertSuccess();
    fixture.getCli().run("task", "remove", "unmaintained").assertSuccess();

    Instant lockEnd = readLockEnd(key);

    assertThatThrownBy(
            () ->
                assertThat(lockEnd)
                    .as("the lock of the base snapshot")
                    .isAfter(laterTime.plus(Duration.ofDays(30))))
        .isInstanceOf(AssertionError.class)
        .hasMessageContaining("the lock of the base snapshot");
  }

  @Test
  void deletedSegmentAndRemovedTaskStayLocked() throws IOException {
    String prefix = "ending/" + startTask("ending") + "/";
    String segmentKey = prefix + "log/replaced.segment";
    String versionId = putObject(segmentKey);
    Instant defaultLockEnd = readLockEnd(segmentKey);
    await()
        .until(
            () -> Instant.now().plus(Duration.ofDays(30)).isAfter(defaultLockEnd.plusSeconds(3)));
    Instant deletionLockEnd = Instant.now().plus(Duration.ofDays(30)).minusSeconds(1);
    client.deleteObject(delete -> delete.bucket(BUCKET).key(segmentKey));

    runCompactorUntil(
        () ->
            client
                .headObject(head -> head.bucket(BUCKET).key(segmentKey).versionId(versionId))
                .objectLockRetainUntilDate()
                .isAfter(deletionLockEnd));

    fixture.getCli().run("task", "remove", "ending").assertSuccess();
    assertCompactorExtendsLock(prefix + "audit/late");
  }

  @Test
  void removedTaskStaysLockedAfterALossOfTheMetadata() throws IOException {
    String directory = "lost/forgotten/" + startTask("forgotten", STORAGE_URL + "/lost");
    assertCompactorExtendsLock(directory + "/audit/early");
    fixture.getCli().run("task", "remove", "forgotten").assertSuccess();
    try (MetadataClient metadata = MetadataClient.connect(fixture.getCluster().loadConfig())) {
      new DocumentDirectory<>(metadata.getSession(), "/", String.class)
          .deleteValue("locked-storage-urls");
      TaskRegistry.of(metadata).getMaintainedTasks().deleteValue(directory.split("/")[2]);
    }

    assertCompactorExtendsLock(directory + "/audit/late");
  }

  @Test
  void removedTaskStaysLockedAfterALossOfTheCompactorsDisk() throws IOException {
    String directory = "moved/replaced/" + startTask("replaced", STORAGE_URL + "/moved");
    assertCompactorExtendsLock(directory + "/audit/early");
    fixture.getCli().run("task", "remove", "replaced").assertSuccess();
    Files.delete(
        fixture.getCluster().getDataDirectory("compactor-1").resolve("locked-storage-urls"));

    assertCompactorExtendsLock(directory + "/audit/late");
  }

  @Test
  void taskThatRelease060HasRecordedAndRemovedStaysLocked() throws IOException {
    String incarnation = startTask("upgraded", STORAGE_URL + "/previous");
    try (MetadataClient metadata = MetadataClient.connect(fixture.getCluster().loadConfig())) {
      TaskSpec spec =
          TaskRegistry.of(metadata)
              .readState()
              .findTask(new TaskName("upgraded"))
              .orElseThrow()
              .spec();
      new DocumentDirectory<>(metadata.getSession(), "/locked-tasks", TaskSpec.class)
          .putValue(incarnation, spec);
    }
    fixture.getCli().run("task", "remove", "upgraded").assertSuccess();

    assertCompactorExtendsLock("previous/upgraded/" + incarnation + "/audit/late");
  }

  @Test
  void onlyThisClustersBackupsAreLockedInAConfiguredUrl() throws IOException {
    String url = STORAGE_URL + "/configured";
    var foreign = new BackupLayout(new TaskName("foreign"), new IncarnationId("first"));
    try (ObjectStore store = ObjectStores.open(url, settings)) {
      new CheckpointStore(store, foreign)
          .createCheckpoint(
              new TaskDescriptor(
                  foreign.task(), foreign.incarnation(), "other", 1, Optional.empty(), false));
    }
    String foreignKey = "configured/" + foreign.getManifestName(1);
    var _ = putObject(foreignKey);
    Instant foreignLockEnd = readLockEnd(foreignKey);
    // No compactor sees this task, whose name sorts after the foreign one.
    String incarnation = startTask("unseen", url);
    fixture.getCli().run("task", "remove", "unseen").assertSuccess();

    assertCompactorExtendsLock("configured/unseen/" + incarnation + "/audit/late");
    assertCompactorExtendsLock("configured/lost-checkpoint/first/snapshot/1/manifest");

    assertThat(readLockEnd(foreignKey)).isEqualTo(foreignLockEnd);
  }

  /** MinIO applies a bucket policy only to anonymous callers, so this one limits a session. */
  @Test
  void bucketPolicyProtectsStateAndLimitsLocks() throws IOException {
    String policy =
        StoragePolicies.readPolicy("bucket", STORAGE_URL)
            .replace("\"Principal\":\"*\",", "")
            .replace(
                "\"Statement\":[",
                "\"Statement\":[{\"Effect\":\"Allow\",\"Action\":\"s3:*\",\"Resource\":\"arn:aws:s3:::*\"},");
    String key = "policy/first/keys";
    String lockedKey = "policy/first/audit/locked";
    var _ = putObject(lockedKey);
    try (S3Client limited = StoragePolicies.openClient(fixture.getCluster(), policy)) {
      IntConsumer lockForDays =
          dayCount ->
              limited.putObjectRetention(
                  put ->
                      put.bucket(BUCKET)
                          .key(lockedKey)
                          .retention(
                              lock ->
                                  lock.mode("COMPLIANCE")
                                      .retainUntilDate(
                                          Instant.now().plus(Duration.ofDays(dayCount)))));
      lockForDays.accept(32);
      for (ThrowingCallable request :
          List.<ThrowingCallable>of(
              () -> lockForDays.accept(3650),
              () -> limited.deleteObject(delete -> delete.bucket(BUCKET).key(key)),
              () ->
                  limited.deleteObject(
                      delete ->
                          delete.bucket(BUCKET).key(key).versionId(UUID.randomUUID().toString())),
              () -> limited.deleteBucketLifecycle(delete -> delete.bucket(BUCKET)))) {
        assertThatThrownBy(request).hasMessageContaining("Access Denied");
      }
    }
  }

  /** Stores {@code key}, and runs a new compactor process until that has extended its lock. */
  private static void assertCompactorExtendsLock(String key) throws IOException {
    var _ = putObject(key);
    Instant extendedLockEnd = readLockEnd(key).plus(Duration.ofHours(12));
    runCompactorUntil(() -> readLockEnd(key).isAfter(extendedLockEnd));
  }

  private static String putObject(String key) {
    return client
        .putObject(
            put -> put.bucket(BUCKET).key(key).checksumAlgorithm(ChecksumAlgorithm.CRC32),
            RequestBody.fromString("content"))
        .versionId();
  }

  private static void runCompactorUntil(Callable<Boolean> condition) throws IOException {
    Map<String, String> credentials = assumeRole("compactor");
    LocalCluster cluster = fixture.getCluster();
    cluster.updateProcess("compactor-1", process -> process.withEnvironment(credentials));
    cluster.startProcess("compactor-1");
    try {
      await().atMost(Duration.ofMinutes(2)).until(condition);
    } finally {
      cluster.stopProcess("compactor-1");
    }
  }

  private static Instant readLockEnd(String key) {
    return client.headObject(head -> head.bucket(BUCKET).key(key)).objectLockRetainUntilDate();
  }

  @Test
  void destroyedBackupRestoresFromVersionsAndFromTheCopy(@TempDir Path directory)
      throws IOException {
    String task = "payments";
    String checkpointKey = task + "/" + startTask(task) + "/checkpoint.json";
    await()
        .atMost(Duration.ofMinutes(2))
        .pollInterval(Duration.ofSeconds(2))
        .untilAsserted(() -> assertMostLocksAreShort(checkpointKey));
    JsonNode state = fixture.getCli().run("kv", "checksum", "--prefix=a/", "--json").readJson();
    String expected = state.get("checksum").stringValue();
    String toOption = "--to=" + state.get("read_ts").stringValue();
    fixture.getCli().run("task", "wait", task, "--until=now").assertSuccess();
    String copyUrl = fixture.getCluster().getStorageUrl();
    Path profiles =
        Files.writeString(
            directory.resolve("config"),
            """
        [profile vault]
        endpoint_url = %s
        region = %s
        aws_access_key_id = %s
        aws_secret_access_key = %s
        """
                .formatted(
                    settings.endpoint(),
                    settings.region(),
                    settings.accessKeyId(),
                    settings.secretAccessKey()));
    fixture
        .getCli()
        .withEnvironment(assumeRole("reader"))
        .withEnvironment(Map.of("AWS_CONFIG_FILE", profiles.toString()))
        .run(
            "backup",
            "copy",
            "--storage=" + STORAGE_URL,
            "--task=" + task,
            "--destination=" + copyUrl,
            "--destination-profile=vault")
        .assertSuccess();
    String asOfOption = "--as-of=" + Instant.now();

    fixture.getCli().run("task", "remove", task).assertSuccess();
    try (ObjectStore store = ObjectStores.open(STORAGE_URL, settings)) {
      store.deleteObjects(store.listObjects(task + "/").map(ObjectSummary::name).toList());
    }
    client.putObject(put -> put.bucket(BUCKET).key(checkpointKey), RequestBody.fromString("other"));

    runOnBackup(task, "backup", "copy", "--destination=" + copyUrl)
        .assertFailure(ExitCode.DAMAGED_BACKUP, "checkpoint.json");
    assertThat(
            fixture
                .getCli()
                .run(
                    "backup",
                    "verify",
                    "--storage=" + copyUrl,
                    "--task=" + task,
                    toOption,
                    "--prefix=a/")
                .assertSuccess()
                .stdout())
        .contains(expected);
    fixture
        .getCli()
        .withEnvironment(assumeRole("reader"))
        .run("backup", "verify", "--storage=" + STORAGE_URL, "--task=" + task, asOfOption)
        .assertSuccess();
    runOnBackup(task, "backup", "copy", asOfOption, "--destination=file://" + directory)
        .assertSuccess();
    runOnBackup(
            task,
            "restore",
            asOfOption,
            toOption,
            "--prefix=a/",
            "--cluster=" + target.getConfigFile())
        .assertSuccess();
    assertThat(Cli.forCluster(target).run("kv", "checksum", "--prefix=a/").stdout())
        .contains(expected);
  }

  private static Map<String, String> assumeRole(String role) throws IOException {
    return StoragePolicies.assumeRole(
        fixture.getCluster(), StoragePolicies.readPolicy(role, STORAGE_URL));
  }

  private static void assertMostLocksAreShort(String key) {
    List<Instant> lockEnds =
        client.listObjectVersions(list -> list.bucket(BUCKET).prefix(key)).versions().stream()
            .map(
                version ->
                    client
                        .headObject(
                            head -> head.bucket(BUCKET).key(key).versionId(version.versionId()))
                        .objectLockRetainUntilDate())
            .toList();
    Instant threshold = Instant.now().plus(Duration.ofDays(2));
    assertThat(lockEnds.stream().filter(threshold::isBefore).count())
        .isGreaterThanOrEqualTo(3)
        .isLessThanOrEqualTo(lockEnds.size() / 5);
  }

  /** Returns the incarnation, once it has published. */
  private static String startTask(String task) {
    return startTask(task, STORAGE_URL);
  }

  private static String startTask(String task, String storageUrl) {
    JsonNode started =
        fixture.getCli().run("task", "start", task, "--storage=" + storageUrl, "--json").readJson();
    fixture.getCli().run("task", "wait", task, "--until=now").assertSuccess();
    return started.get("incarnation").stringValue();
  }

  private static CliResult runOnBackup(String task, String... arguments) {
    String[] options = {"--json", "--storage=" + STORAGE_URL, "--task=" + task};
    return fixture.getCli().run(ObjectArrays.concat(arguments, options, String.class));
  }
}
