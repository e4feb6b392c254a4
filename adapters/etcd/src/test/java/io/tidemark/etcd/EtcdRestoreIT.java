package io.tidemark.etcd;

import static io.tidemark.etcd.Programs.runTidemark;
import static java.util.stream.Collectors.toMap;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.errorprone.annotations.CanIgnoreReturnValue;
import com.google.protobuf.ByteString;
import io.tidemark.api.Key;
import io.tidemark.api.KeyRange;
import io.tidemark.etcd.Programs.Result;
import io.tidemark.etcd.proto.KeyValue;
import io.tidemark.etcd.proto.PutRequest;
import io.tidemark.etcd.proto.TxnRequest;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Random;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;

/** Checks what clients of a restored etcd see: its leases, its revisions and its history. */
class EtcdRestoreIT {
  private static final long LONG_TTL_SECONDS = 7200;
  private static final long SHORT_TTL_SECONDS = 3600;
  private static final long MIN_MARGIN = 20_000;
  private static final int LARGE_KEY_COUNT = 100;

  @TempDir(cleanup = CleanupMode.ON_SUCCESS)
  static Path directory;

  private static String backupOptions;

  /** A time of the first incarnation, which is compacted into a snapshot. */
  private static String restoreOptions;

  /** The source's revision in the second incarnation. */
  private static long lastRevision;

  @BeforeAll
  static void writeBackup() throws IOException {
    Path storage = Files.createDirectories(directory.resolve("storage"));
    backupOptions = "--storage=file://%s --task=etcd".formatted(storage);
    try (var source = new EtcdCluster(directory, 1);
        var client = connectClient(source)) {
      long longLease = Leases.grantLease(client, LONG_TTL_SECONDS);
      putKey(source, "app/snapshot", longLease);
      putKey(source, "app/detached", longLease);
      var random = new Random(1);
      for (int index = 0; index < LARGE_KEY_COUNT; index++) {
        source.commitWrites(
            Map.of(Key.ofUtf8("large/" + index), WriteLoad.createValue(random, 200_000)));
      }
      startBackup(source);
      putKey(source, "app/log", longLease);
      putKey(source, "app/short", Leases.grantLease(client, SHORT_TTL_SECONDS));
      putKey(source, "app/detached", 0);
      runTask("wait etcd --until=now --timeout=2m");
      String incarnation = runTask("status etcd --json").getField("incarnation");
      runTask("remove etcd");
      runTidemark("backup compact %s --snapshot --grace-period=0s", backupOptions).checkSuccess();
      runTidemark("backup verify %s", backupOptions).checkSuccess();
      restoreOptions = "%s --incarnation=%s --to=latest".formatted(backupOptions, incarnation);

      for (int count = 0; count < 200; count++) {
        putKey(source, "later", 0);
      }
      lastRevision = source.readRevision();
      startBackup(source);
      stopBackup();
    }
  }

  @AfterAll
  static void stopBackup() {
    runTidemark("cluster down --directory=%s", directory.resolve("backup"));
  }

  /** The first attempt raises the revision within the quota, and then fills it with rows. */
  @Test
  void resumesAfterTheQuotaAlarmWithLeasesAndAboveTheSourceRevision() throws IOException {
    try (var target = new EtcdCluster(directory, 1, "--quota-backend-bytes=" + (12 << 20));
        var client = connectClient(target)) {
      assertThat(restoreInto(target, "").errors())
          .contains("space exceeded", "'etcdctl alarm disarm'");
      target.restartMembers();
      target.readRevision();
      String endpoints = "--endpoints=" + target.getUrl().replace("etcd://", "");
      Programs.runCommand(List.of("etcdctl", endpoints, "alarm", "disarm")).checkSuccess();

      Result restore = restoreInto(target, "").checkSuccess();

      assertThat(restore.errors()).doesNotContain("warning");
      assertThat(restore.getNumber("key_count")).isEqualTo(LARGE_KEY_COUNT + 4);
      assertThat(restore.getNumber("leased_key_count")).isEqualTo(3);
      assertThat(restore.getNumber("target_version")).isEqualTo(target.readRevision());
      assertThat(client.isCompacted(lastRevision + MIN_MARGIN - 1)).isTrue();
      Map<String, KeyValue> pairs = checkLeases(client);
      assertThat(pairs.values())
          .allMatch(pair -> pair.getCreateRevision() > lastRevision + MIN_MARGIN);
    }
  }

  @Test
  void keepsTheHistoryOfATargetWithAnotherKey() throws IOException {
    try (var target = new EtcdCluster(directory, 1);
        var client = connectClient(target)) {
      target.commitWrites(Map.of(Key.ofUtf8("other"), Optional.of(ByteString.EMPTY)));

      Result restore = restoreInto(target, " --prefix=app/").checkSuccess();

      assertThat(restore.errors()).contains("without any key", "Restart every client");
      assertThat(client.isCompacted(1)).isFalse();
      assertThat(checkLeases(client)).hasSize(4);
    }
  }

  @Test
  void keepsTheRevisionIfAskedTo() throws IOException {
    try (var target = new EtcdCluster(directory, 1);
        var client = connectClient(target)) {
      Result restore = restoreInto(target, " --prefix=app/ --no-bump-revision").checkSuccess();

      assertThat(restore.errors()).contains("not raised", "kubelets");
      assertThat(target.readRevision()).isLessThan(lastRevision);
      assertThat(client.isCompacted(1)).isFalse();
    }
  }

  /** A missing directory stands for a noexec one, which only the superuser could mount. */
  @Test
  void loadsNoLibraryFromTheTemporaryDirectory() {
    String script =
        "TIDEMARK_JAVA_OPTIONS=-Djava.io.tmpdir=%s/missing \"$0\" export %s --prefix=app/ --temporary-directory=%s"
            .formatted(directory, restoreOptions, directory);

    Result export = Programs.runCommand(List.of("bash", "-c", script, Programs.PROGRAM));

    assertThat(export.checkSuccess().output().lines())
        .hasSize(4)
        .contains("{\"key\":\"app/log\",\"value\":\"app/log\"}");
  }

  private static Map<String, KeyValue> checkLeases(EtcdClient client) {
    Map<String, KeyValue> pairs =
        client
            .scanPairs(EtcdClient.CURRENT_REVISION, KeyRange.ofPrefix(Key.ofUtf8("app/")), 1 << 20)
            .stream()
            .collect(toMap(pair -> pair.getKey().toStringUtf8(), pair -> pair));
    assertThat(pairs.values()).allMatch(pair -> pair.getValue().equals(pair.getKey()));
    long longLease = pairs.get("app/snapshot").getLease();
    assertThat(pairs.get("app/log").getLease()).isEqualTo(longLease);
    assertThat(Leases.readTtlSeconds(client, longLease)).hasValue(LONG_TTL_SECONDS);
    assertThat(Leases.readTtlSeconds(client, pairs.get("app/short").getLease()))
        .hasValue(SHORT_TTL_SECONDS);
    assertThat(pairs.get("app/detached").getLease()).isZero();
    return pairs;
  }

  private static EtcdClient connectClient(EtcdCluster etcd) {
    return new EtcdClient(EtcdUrl.parse(etcd.getUrl()));
  }

  /** The value equals the key. */
  private static void putKey(EtcdCluster etcd, String key, long leaseId) {
    ByteString bytes = ByteString.copyFromUtf8(key);
    var request = TxnRequest.newBuilder();
    request
        .addSuccessBuilder()
        .setPut(PutRequest.newBuilder().setKey(bytes).setValue(bytes).setLease(leaseId));
    etcd.commitTransaction(request.build());
  }

  private static void startBackup(EtcdCluster source) {
    runTidemark(
            "backup start --source=%s %s --directory=%s",
            source.getUrl(), backupOptions, directory.resolve("backup"))
        .checkSuccess();
  }

  @CanIgnoreReturnValue
  private static Result runTask(String arguments) {
    return runTidemark("task %s --cluster=%s", arguments, directory.resolve("backup/cluster.toml"))
        .checkSuccess();
  }

  private static Result restoreInto(EtcdCluster target, String options) {
    return runTidemark("restore %s --target=%s --json%s", restoreOptions, target.getUrl(), options);
  }
}
