package io.tidemark.systemtests;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.tidemark.api.Key;
import io.tidemark.api.KeyRange;
import io.tidemark.api.KeyRanges;
import io.tidemark.api.StateChecksum;
import io.tidemark.cli.command.ExitCode;
import io.tidemark.client.CommitResult;
import io.tidemark.client.Snapshot;
import io.tidemark.client.TidemarkClient;
import io.tidemark.client.Transaction;
import io.tidemark.launcher.LocalCluster;
import io.tidemark.launcher.plan.ProcessRole;
import io.tidemark.systemtests.fixture.CliResult;
import io.tidemark.systemtests.fixture.ClusterExtension;
import io.tidemark.testkit.history.ExpectedState;
import io.tidemark.testkit.history.HistoryWriter;
import io.tidemark.testkit.workload.ChurnOptions;
import io.tidemark.testkit.workload.ChurnWorkload;
import io.tidemark.testkit.workload.LedgerOptions;
import io.tidemark.testkit.workload.LedgerWorkload;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.List;
import java.util.NavigableMap;
import java.util.Random;
import java.util.TreeMap;
import java.util.concurrent.Executors;
import java.util.function.BooleanSupplier;
import java.util.stream.Stream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.api.io.TempDir;
import tools.jackson.databind.JsonNode;

/** The runbook's tenant rollback, under ledger load and churn, with command and node kills. */
class RollbackIT {
  private static final KeyRanges TENANT_RANGES = createRanges("tenant/");
  private static final int BATCH_SIZE = 500;
  private static final String FENCED_MESSAGE = "made the ranges read-only";

  @RegisterExtension static final ClusterExtension fixture = new ClusterExtension();

  private final LocalCluster cluster = fixture.getCluster();
  @AutoClose private final TidemarkClient client = TidemarkClient.connect(cluster.loadConfig());

  @Test
  void rollsBackOneTenantAtomically(@TempDir Path directory) throws Exception {
    runCommand("task", "start", "main", "--storage=" + cluster.getStorageUrl());
    var groups = client.getAdmin().listGroups();
    for (int index = 0; index < 3; index++) {
      Key splitKey = createKey(10 * (index + 1), 0);
      var _ = client.getAdmin().splitRegion(splitKey);
      runCommand(
          "region",
          "move",
          splitKey.toByteString().toStringUtf8(),
          "--to-group=" + groups.get(index).getGroup());
    }
    Path historyFile = directory.resolve("ledger.history");
    var history = new HistoryWriter(historyFile);
    Duration maxDuration = Duration.ofMinutes(10);
    var ledger =
        new LedgerWorkload(
            cluster.loadConfig(), LedgerOptions.of(400, maxDuration, 1), history::appendRecord);
    var churn = new ChurnWorkload(cluster.loadConfig(), new ChurnOptions(300, maxDuration, 1));
    List<Long> timestamps;
    try (history;
        var executor = Executors.newVirtualThreadPerTaskExecutor();
        AutoCloseable _ = ledger::requestStop;
        AutoCloseable _ = churn::requestStop) {
      var ledgerResult = executor.submit(ledger::runPayments);
      var churnResult = executor.submit(churn::runChurn);
      writeBatches(0, 30);
      long goodTs = client.fetchTimestamp();
      StateChecksum good = client.openSnapshot().computeChecksum(TENANT_RANGES);
      writeBatches(5, 40);
      assertThat(client.runTransaction(transaction -> transaction.delete(createKey(0, 0))))
          .isInstanceOf(CommitResult.Committed.class);
      StateChecksum bad = client.openSnapshot().computeChecksum(TENANT_RANGES);
      var reads = executor.submit(() -> readChecksumsUntil(ledgerResult::isDone));
      waitForCheckpoint();

      assertThat(
              runOnBackup(
                      "backup",
                      "changes",
                      "--prefix=tenant/",
                      "--from=" + goodTs,
                      "--to=latest",
                      "--count-by=1m")
                  .readJsonLines())
          .isNotEmpty();
      JsonNode firstBadWrite =
          runOnBackup(
                  "backup",
                  "changes",
                  "--prefix=tenant/",
                  "--from=" + goodTs,
                  "--to=latest",
                  "--previous")
              .readJsonLines()
              .getFirst();
      assertThat(firstBadWrite.get("previous_value").isNull()).isFalse();
      long restoredTs = getTimestamp(firstBadWrite, "commit_ts") - 1;

      JsonNode preview = runRollback("--to=" + restoredTs).readJson();
      assertThat(preview.get("put_count").asLong()).isEqualTo(25 * BATCH_SIZE + 1);
      assertThat(preview.get("delete_count").asLong()).isEqualTo(10 * BATCH_SIZE);
      abortAfterKill(restoredTs);
      JsonNode result = resumeAfterKills(restoredTs);
      long commitTs = getTimestamp(result, "commit_ts");
      waitForCheckpoint();
      JsonNode undo = runRollback("--to=" + getTimestamp(result, "undo_ts"), "--yes").readJson();
      long undoCommitTs = getTimestamp(undo, "commit_ts");
      assertThat(deleteAbsentKey()).isInstanceOf(CommitResult.Committed.class);
      checkPrefixedRestore(goodTs, good);
      assertThat(runOnBackup("backup", "audit").assertSuccess().stdout())
          .contains(
              "aborted, with nothing written",
              "commit_ts=" + commitTs,
              "--add-prefix",
              "ranges " + TENANT_RANGES,
              good.toString());

      ledger.requestStop();
      churn.requestStop();
      assertThat(ledgerResult.get().committedCount()).isPositive();
      assertThat(churnResult.get().moveCount()).isPositive();
      NavigableMap<Long, StateChecksum> checksumsByTs = reads.get();
      assertThat(checksumsByTs.values()).contains(good, bad);
      timestamps = List.of(commitTs - 1, commitTs, undoCommitTs - 1, undoCommitTs);
      timestamps.forEach(ts -> checksumsByTs.put(ts, exportChecksum("tenant/", ts)));
      assertThat(checksumsByTs.headMap(commitTs).values()).containsOnly(bad);
      assertThat(checksumsByTs.subMap(commitTs, undoCommitTs).values()).containsOnly(good);
      assertThat(checksumsByTs.tailMap(undoCommitTs).values()).containsOnly(bad);
    }
    for (ExpectedState state : ExpectedState.computeStates(List.of(historyFile), timestamps)) {
      assertThat(exportChecksum("a/", state.timestamp())).matches(state::matchesChecksum);
    }
  }

  private void abortAfterKill(long restoredTs) throws InterruptedException {
    killRollback(restoredTs, FENCED_MESSAGE);
    assertThat(deleteAbsentKey()).isInstanceOf(CommitResult.Aborted.class);
    assertThat(runRollback("--abort").readJson().get("aborted_count").asInt()).isEqualTo(1);
    assertThat(deleteAbsentKey()).isInstanceOf(CommitResult.Committed.class);
  }

  private JsonNode resumeAfterKills(long restoredTs) throws InterruptedException {
    killRollback(restoredTs, FENCED_MESSAGE);
    killRollback(restoredTs, "undo_ts=");
    String node = cluster.listProcesses(ProcessRole.NODE).getFirst().name();
    cluster.killProcess(node);
    runRollback("--abort").assertFailure(ExitCode.FAILURE, "already committing");
    cluster.startProcess(node);
    return runRollback("--to=" + restoredTs, "--yes").readJson();
  }

  private void checkPrefixedRestore(long restoredTs, StateChecksum expected) {
    JsonNode result =
        runOnBackup(
                "restore",
                "--cluster=" + cluster.getConfigFile(),
                "--prefix=tenant/",
                "--add-prefix=old/",
                "--to=" + restoredTs)
            .readJson();
    Snapshot snapshot = client.openSnapshot();
    assertThat(
            snapshot
                .scan(createRanges("old/"))
                .map(
                    pair ->
                        StateChecksum.of(
                            pair.key().toByteString().substring("old/".length()).toByteArray(),
                            pair.value().toByteArray()))
                .reduce(StateChecksum.EMPTY, StateChecksum::plus))
        .isEqualTo(expected);
    waitForCheckpoint();
    assertThat(exportChecksum("old/", snapshot.getTimestamp()))
        .hasToString(result.get("checksum").stringValue());
  }

  /** Starts a rollback, and kills it once it has printed {@code message}. */
  private void killRollback(long restoredTs, String message) throws InterruptedException {
    Process process = fixture.getCli().start(listRollbackArguments("--to=" + restoredTs, "--yes"));
    try {
      List<String> lines = new ArrayList<>();
      boolean isPrinted =
          process
              .errorReader(UTF_8)
              .lines()
              .peek(lines::add)
              .anyMatch(line -> line.contains(message));
      assertThat(isPrinted).as("'%s' in %s", message, lines).isTrue();
    } finally {
      process.destroyForcibly().waitFor();
    }
  }

  private NavigableMap<Long, StateChecksum> readChecksumsUntil(BooleanSupplier isDone)
      throws InterruptedException {
    NavigableMap<Long, StateChecksum> checksumsByTs = new TreeMap<>();
    while (!isDone.getAsBoolean()) {
      Snapshot snapshot = client.openSnapshot();
      checksumsByTs.put(snapshot.getTimestamp(), snapshot.computeChecksum(TENANT_RANGES));
      Thread.sleep(20);
    }
    return checksumsByTs;
  }

  private void writeBatches(int startBatch, int endBatch) {
    var random = new Random(startBatch);
    byte[] value = new byte[500];
    for (int batch = startBatch; batch < endBatch; batch++) {
      int batchIndex = batch;
      CommitResult result =
          client.runTransaction(
              transaction -> {
                for (int index = 0; index < BATCH_SIZE; index++) {
                  random.nextBytes(value);
                  transaction.put(
                      createKey(batchIndex, index),
                      ByteString.copyFromUtf8(HexFormat.of().formatHex(value)));
                }
              });
      assertThat(result).isInstanceOf(CommitResult.Committed.class);
    }
  }

  /** Writes to the tenant's range without changing its checksum. */
  private CommitResult deleteAbsentKey() {
    try (Transaction transaction = client.beginTransaction()) {
      transaction.delete(Key.ofUtf8("tenant/absent"));
      return transaction.commit();
    }
  }

  private StateChecksum exportChecksum(String prefix, long timestamp) {
    var hex = HexFormat.of();
    return runOnBackup(
            "export",
            "--encoding=hex",
            "--prefix=" + hex.formatHex(prefix.getBytes(UTF_8)),
            "--to=" + timestamp)
        .readJsonLines()
        .stream()
        .map(
            pair ->
                StateChecksum.of(
                    hex.parseHex(pair.get("key").stringValue()),
                    hex.parseHex(pair.get("value").stringValue())))
        .reduce(StateChecksum.EMPTY, StateChecksum::plus);
  }

  private CliResult runRollback(String... options) {
    return fixture.getCli().run(listRollbackArguments(options));
  }

  private CliResult runOnBackup(String... arguments) {
    return fixture.getCli().run(addBackupOptions(Stream.of(arguments)));
  }

  private String[] listRollbackArguments(String... options) {
    return addBackupOptions(
        Stream.concat(
            Stream.of("rollback", "--cluster=" + cluster.getConfigFile(), "--prefix=tenant/"),
            Stream.of(options)));
  }

  private String[] addBackupOptions(Stream<String> arguments) {
    return Stream.concat(
            arguments, Stream.of("--storage=" + cluster.getStorageUrl(), "--task=main", "--json"))
        .toArray(String[]::new);
  }

  private static void waitForCheckpoint() {
    runCommand("task", "wait", "main", "--until=now");
  }

  private static void runCommand(String... arguments) {
    fixture.getCli().run(arguments).assertSuccess();
  }

  private static long getTimestamp(JsonNode result, String field) {
    return Long.parseLong(result.get(field).stringValue());
  }

  private static Key createKey(int batchIndex, int index) {
    return Key.ofUtf8("tenant/%03d/%03d".formatted(batchIndex, index));
  }

  private static KeyRanges createRanges(String prefix) {
    return KeyRanges.of(KeyRange.ofPrefix(Key.ofUtf8(prefix)));
  }
}
