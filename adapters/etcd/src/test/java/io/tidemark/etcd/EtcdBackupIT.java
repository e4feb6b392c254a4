package io.tidemark.etcd;

import static io.tidemark.etcd.Programs.runTidemark;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import com.google.protobuf.ByteString;
import io.tidemark.api.Key;
import io.tidemark.api.Timestamps;
import io.tidemark.etcd.Programs.Result;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Random;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;

/** Backs up a three-member etcd under load and faults, through the documented commands alone. */
class EtcdBackupIT {
  private static final Duration TIMEOUT = Duration.ofMinutes(2);
  private static final int LARGE_VALUE_BYTES = 1_500_000;

  /** A restorable time, and bounds on its revision from reads before and after it. */
  private record Sample(String time, long minRevision, long maxRevision) {}

  @TempDir(cleanup = CleanupMode.ON_SUCCESS)
  Path directory;

  private EtcdCluster source;

  @AfterEach
  void stopProcesses() {
    for (String cluster : List.of("backup", "bundled")) {
      runTidemark("cluster down --directory=%s", directory.resolve(cluster));
    }
    source.close();
  }

  @Test
  void restoresExactlyAfterFaultsAndFailsWhenHistoryIsLost() throws Exception {
    source = new EtcdCluster(directory, 3);
    writeInitialKeys();
    List<Sample> samples = new ArrayList<>();
    try (var _ = new WriteLoad(source)) {
      startBackup();
      assertThat(readStatus().getField("state")).isEqualTo("running");
      samples.add(sampleWallTime());
      source.commitWrites(
          Map.of(Key.ofUtf8("large/log"), WriteLoad.createValue(new Random(2), LARGE_VALUE_BYTES)));

      // The resumed sidecar briefly uploads what its successor has uploaded.
      String sidecar = findActiveSidecar();
      sendSignal(sidecar, "STOP");
      waitUntilRestorable();
      sendSignal(sidecar, "CONT");
      killAndReplace(findActiveSidecar());
      samples.add(waitUntilRestorable());

      killAndReplace(readStatus().getField("owner"));
      int leader = source.killLeader();
      waitUntilRestorable();
      source.startMember(leader);
      samples.add(waitUntilRestorable());
    }

    checkRefusedCommands();
    checkRestoreIntoEtcd(samples.get(0));
    checkRestoreIntoBundledStore(samples.get(1));
    runTidemark("backup compact %s --snapshot --grace-period=0s", getBackupOptions())
        .checkSuccess();
    runTidemark("backup verify %s", getBackupOptions()).checkSuccess();
    checkResumedRestore(samples.get(2));
    checkCompactions();
    checkErasedSource();
    checkRestoredSource();
    checkOversizedKey();
  }

  private void writeInitialKeys() {
    var random = new Random(1);
    Map<Key, Optional<ByteString>> writes = new HashMap<>();
    for (int index = 0; index < WriteLoad.KEY_COUNT; index++) {
      writes.put(WriteLoad.createKey(index), WriteLoad.createValue(random, 500));
      if (writes.size() == 100) {
        source.commitWrites(writes);
        writes.clear();
      }
    }
    source.commitWrites(
        Map.of(
            Key.ofUtf8("large/snapshot"), WriteLoad.createValue(random, LARGE_VALUE_BYTES),
            Key.parseHex("00"), Optional.of(ByteString.EMPTY),
            Key.parseHex("ffff"), Optional.of(ByteString.EMPTY)));
  }

  private void startBackup() throws IOException {
    Files.createDirectories(directory.resolve("storage"));
    runBackupStart(getBackupOptions()).checkSuccess();
  }

  private Result runBackupStart(String options) {
    return runTidemark(
        "backup start --source=%s %s --directory=%s",
        source.getUrl(), options, directory.resolve("backup"));
  }

  private void checkRefusedCommands() {
    Result refused = runBackupStart(getBackupOptions() + " --encryption-keyset=/k --retention=1d");
    assertThat(refused.status()).isEqualTo(1);
    assertThat(refused.errors())
        .contains("--encryption-keyset none, not /k", "--retention unlimited, not 1d");
    runBackupStart("--task=etcd --storage=file://%s/.//storage/".formatted(directory))
        .checkSuccess();
    assertThat(
            runTidemark(
                    "cluster up --no-object-store --directory=%s --tls-directory=/t",
                    directory.resolve("backup"))
                .errors())
        .contains("the existing cluster has no TLS");
    assertThat(runTidemark("kv get key --cluster=%s", getConfigFile()).errors())
        .contains("only backs up " + source.getUrl());
  }

  /** The key fails the running task, and then the base snapshot of the next one. */
  private void checkOversizedKey() throws IOException {
    runTask("remove etcd");
    startBackup();
    source.commitWrites(Map.of(Key.ofUtf8("z".repeat(5000)), Optional.of(ByteString.EMPTY)));
    String reason = "its key has 5000 bytes; the limit is 4096 bytes; delete that key";
    assertThat(waitForFailure()).contains(reason);

    runTask("remove etcd");
    assertThat(runBackupStart(getBackupOptions() + " --timeout=2m").errors()).contains(reason);
  }

  /** A wall time has no later write, and every write that an earlier checkpoint had. */
  private Sample sampleWallTime() {
    Sample earlier = waitUntilRestorable();
    Instant time = Instant.now();
    long maxRevision = source.readRevision();
    waitUntilRestorable();
    return new Sample(time.toString(), earlier.minRevision(), maxRevision);
  }

  private Sample waitUntilRestorable() {
    long minRevision = source.readRevision();
    long checkpointTs = runTask("wait etcd --until=now --timeout=2m").getNumber("checkpoint_ts");
    assertThat(Timestamps.toInstant(checkpointTs)).isBefore(Instant.now());
    return new Sample(Long.toString(checkpointTs), minRevision, source.readRevision());
  }

  /** Returns the revision of the checkpoint once that is the newest, and so no marker follows. */
  private long waitUntilIdle() {
    return await()
        .atMost(TIMEOUT)
        .until(this::waitUntilRestorable, sample -> sample.minRevision() == sample.maxRevision())
        .maxRevision();
  }

  private void checkRestoreIntoEtcd(Sample sample) throws IOException {
    try (var target = new EtcdCluster(directory, 1)) {
      checkState(sample, restoreInto(target, sample.time()).checkSuccess(), target);

      Result repeated = restoreInto(target, sample.time());
      assertThat(repeated.status()).isEqualTo(1);
      assertThat(repeated.errors()).contains("the target is not empty");
    }
  }

  /** The first attempt stops at a value that the target refuses. */
  private void checkResumedRestore(Sample sample) throws IOException {
    try (var target = new EtcdCluster(directory, 1, "--max-request-bytes=1000000")) {
      assertThat(restoreInto(target, sample.time()).errors())
          .contains("cannot hold key 'large/", LARGE_VALUE_BYTES + " bytes", "--max-request-bytes");
      assertThat(restoreInto(target, readStatus().getField("start_ts")).errors())
          .contains("unfinished restore");
      target.restartMembers("--max-request-bytes=2000000");

      checkState(sample, restoreInto(target, sample.time()).checkSuccess(), target);
    }
  }

  private void checkState(Sample sample, Result restore, EtcdCluster target) {
    long revision = restore.getNumber("source_version");
    assertThat(revision).isBetween(sample.minRevision(), sample.maxRevision());
    SortedMap<Key, ByteString> expected = source.readState("", revision);
    assertThat(restore.getNumber("key_count")).isEqualTo(expected.size()).isGreaterThan(5000);
    assertThat(target.readState("", 0)).containsExactlyEntriesOf(expected);
  }

  private void checkRestoreIntoBundledStore(Sample sample) {
    Path cluster = directory.resolve("bundled");
    runTidemark(
            "cluster up --directory=%s --nodes=1 --metadata-servers=1 --placement-servers=1"
                + " --coordinators=0 --compactors=0 --no-object-store --lightweight",
            cluster)
        .checkSuccess();
    String options = "%s --to=%s".formatted(getBackupOptions(), sample.time());
    String target = "--cluster=" + cluster.resolve("cluster.toml");
    assertThat(runTidemark("restore %s %s --dry-run", options, target).errors())
        .contains("cannot hold key 'large/", LARGE_VALUE_BYTES + " bytes");
    runTidemark("restore %s %s --range=..large/", options, target).checkSuccess();

    long revision =
        runTidemark("backup resolve %s --json", options).checkSuccess().getNumber("source_version");
    assertThat(revision).isBetween(sample.minRevision(), sample.maxRevision());
    SortedMap<Key, ByteString> actual = new TreeMap<>();
    runTidemark("kv scan %s --encoding=hex", target)
        .checkSuccess()
        .output()
        .lines()
        .forEach(
            line ->
                actual.put(
                    Key.parseHex(Programs.findField(line, "key")),
                    ByteString.fromHex(Programs.findField(line, "value"))));
    assertThat(actual)
        .containsExactlyEntriesOf(source.readState("", revision).headMap(Key.ofUtf8("large/")));
    runTidemark("cluster down --directory=%s", cluster).checkSuccess();
  }

  /** A compaction fails a paused task only if it passes the task's cursor. */
  private void checkCompactions() throws IOException {
    long revision = waitUntilIdle();
    SortedMap<Key, ByteString> expected = source.readState("", revision);
    runTask("pause etcd");
    source.compactHistory(revision);
    runTask("resume etcd");
    waitUntilRestorable();

    runTask("pause etcd");
    source.compactHistory(source.commitWrites(Map.of(Key.parseHex("00"), Optional.empty())));
    assertThat(waitForFailure()).contains("lost history", "compacted revision " + revision);
    try (var target = new EtcdCluster(directory, 1)) {
      assertThat(restoreInto(target, "latest").checkSuccess().getNumber("source_version"))
          .isEqualTo(revision);
      assertThat(target.readState("", 0)).containsExactlyEntriesOf(expected);
    }
  }

  /** An etcd that has gone back reuses its revisions, which must not continue the backup. */
  private void checkErasedSource() throws IOException {
    runTask("remove etcd");
    startBackup();
    source.eraseMembers();
    assertThat(waitForFailure()).contains("lost history", "replaced or restored");

    runTask("remove etcd");
    source.commitWrites(Map.of(Key.ofUtf8("new"), Optional.of(ByteString.EMPTY)));
    startBackup();
    String incarnation = readStatus().getField("incarnation");
    assertThat(
            runTidemark("export %s --incarnation=%s --to=latest", getBackupOptions(), incarnation)
                .checkSuccess()
                .output())
        .isEqualTo("{\"key\":\"new\",\"value\":\"\"}\n");
  }

  /** The restored etcd passes its old revision while no process of the backup can read it. */
  private void checkRestoredSource() throws IOException {
    Path snapshot = source.saveSnapshot();
    source.commitWrites(Map.of(Key.ofUtf8("undone"), Optional.of(ByteString.EMPTY)));
    long revision = waitUntilIdle();
    List<String> readers = List.of("agent-1", "agent-2", "coordinator-1", "coordinator-2");
    readers.forEach(name -> sendSignal(name, "STOP"));
    Instant restoreTime = Instant.now();
    try {
      source.restoreSnapshot(snapshot);
      while (source.readRevision() <= revision) {
        source.commitWrites(Map.of(Key.ofUtf8("diverged"), Optional.of(ByteString.EMPTY)));
      }
    } finally {
      readers.forEach(name -> sendSignal(name, "CONT"));
    }

    assertThat(waitForFailure()).contains("lost history", "replaced or restored");
    assertThat(Timestamps.toInstant(readStatus().getNumber("checkpoint_ts")))
        .isBefore(restoreTime.plusSeconds(2));
    String incarnation = readStatus().getField("incarnation");
    assertThat(
            runTidemark(
                    "backup resolve %s --incarnation=%s --to=latest --json",
                    getBackupOptions(), incarnation)
                .checkSuccess()
                .getNumber("source_version"))
        .isEqualTo(revision);
  }

  private String waitForFailure() {
    return await()
        .atMost(TIMEOUT)
        .until(this::readStatus, status -> status.getField("state").equals("failed"))
        .output();
  }

  private String findActiveSidecar() {
    return await()
        .atMost(TIMEOUT)
        .until(
            () ->
                Stream.of("agent-1", "agent-2")
                    .filter(name -> readLastAssignment(name).contains("reads partition"))
                    .toList(),
            names -> names.size() == 1)
        .getFirst();
  }

  private String readLastAssignment(String sidecar) {
    try (Stream<String> lines = Files.lines(directory.resolve("backup/logs/" + sidecar + ".log"))) {
      return lines
          .filter(line -> line.contains("PartitionAssignment"))
          .reduce("", (_, last) -> last);
    } catch (IOException e) {
      throw new AssertionError(e);
    }
  }

  /** The checkpoint must advance before the process returns. */
  private void killAndReplace(String name) {
    sendSignal(name, "KILL");
    waitUntilRestorable();
    runTidemark("cluster start-process %s --directory=%s", name, directory.resolve("backup"))
        .checkSuccess();
  }

  private void sendSignal(String name, String signal) {
    String status =
        runTidemark("cluster status --directory=%s --json", directory.resolve("backup")).output();
    String pid = Programs.findField(status.substring(status.indexOf('"' + name + '"')), "pid");
    Programs.sendSignal(Long.parseLong(pid), signal);
  }

  private Result restoreInto(EtcdCluster target, String time) {
    return runTidemark(
        "restore %s --to=%s --target=%s --json", getBackupOptions(), time, target.getUrl());
  }

  private Result readStatus() {
    return runTidemark("task status etcd --json --cluster=%s", getConfigFile());
  }

  private Result runTask(String arguments) {
    return runTidemark("task %s --json --cluster=%s", arguments, getConfigFile()).checkSuccess();
  }

  private Path getConfigFile() {
    return directory.resolve("backup/cluster.toml");
  }

  private String getBackupOptions() {
    return "--storage=file://%s --task=etcd".formatted(directory.resolve("storage"));
  }
}
