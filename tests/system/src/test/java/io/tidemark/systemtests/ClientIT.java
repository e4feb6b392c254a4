package io.tidemark.systemtests;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.tidemark.api.Key;
import io.tidemark.api.KeyRange;
import io.tidemark.api.KeyRanges;
import io.tidemark.api.Limits;
import io.tidemark.cli.command.ExitCode;
import io.tidemark.client.CommitResult;
import io.tidemark.client.KeyValue;
import io.tidemark.client.Snapshot;
import io.tidemark.client.TidemarkClient;
import io.tidemark.client.Transaction;
import io.tidemark.runtime.config.ClusterConfig;
import io.tidemark.systemtests.fixture.Cli;
import io.tidemark.systemtests.fixture.CliResult;
import io.tidemark.systemtests.fixture.ClusterExtension;
import io.tidemark.testkit.history.AccountState;
import io.tidemark.testkit.history.LedgerKeys;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.api.io.TempDir;
import tools.jackson.databind.JsonNode;

/** Checks the Java client's guarantees, and the workloads, against a cluster. */
class ClientIT {
  @RegisterExtension
  static final ClusterExtension fixture =
      new ClusterExtension(options -> options.setObjectStore(false));

  private static final ByteString VALUE = ByteString.copyFromUtf8("value");

  private final ClusterConfig config = fixture.getCluster().loadConfig();
  @AutoClose private final TidemarkClient client = TidemarkClient.connect(config);

  @Test
  void secondWriterOfKeyAborts() {
    Key key = Key.ofUtf8("conflict");
    Transaction first = client.beginTransaction();
    Transaction second = client.beginTransaction();
    first.put(key, VALUE);
    assertThat(first.commit()).isInstanceOf(CommitResult.Committed.class);

    assertThat(second.get(key)).isEmpty();
    second.delete(key);

    assertThat(second.commit().isRetryable()).isTrue();
    assertThat(client.openSnapshot().get(key)).contains(VALUE);
  }

  @Test
  void preparedTransactionOutlivesLockTtlWithoutBlockingReads() throws InterruptedException {
    List<Key> keys = List.of(Key.ofUtf8("0-long"), Key.ofUtf8("z-long"));
    Transaction transaction = client.beginTransaction();
    keys.forEach(key -> transaction.put(key, VALUE));
    transaction.prepare();
    Thread.sleep(config.client().lockTtl().multipliedBy(2));

    Snapshot snapshot = client.openSnapshot();
    assertThat(snapshot.getAll(keys)).isEmpty();

    assertThat(transaction.commit()).isInstanceOf(CommitResult.Committed.class);
    assertThat(snapshot.getAll(keys)).isEmpty();
    assertThat(client.openSnapshot().getAll(keys)).containsOnlyKeys(keys);
  }

  @Test
  void locksOfClosedClientExpire() {
    Key primaryKey = Key.ofUtf8("0-orphan");
    Key secondaryKey = Key.ofUtf8("z-orphan");
    try (var orphanClient = TidemarkClient.connect(config)) {
      Transaction orphan = orphanClient.beginTransaction();
      orphan.put(primaryKey, VALUE);
      orphan.put(secondaryKey, VALUE);
      orphan.prepare();
    }

    assertThat(client.runTransaction(transaction -> transaction.delete(secondaryKey)))
        .isInstanceOf(CommitResult.Committed.class);
    assertThat(client.openSnapshot().get(primaryKey)).isEmpty();
  }

  @Test
  void commitsAndScansTransactionAtSizeLimits() {
    int keyCount = Limits.MAX_TRANSACTION_KEYS;
    List<Key> keys =
        IntStream.range(0, keyCount).mapToObj("big/%05d"::formatted).map(Key::ofUtf8).toList();
    int valueBytes = (int) (Limits.MAX_TRANSACTION_BYTES / keyCount) - keys.getFirst().size();
    ByteString value = ByteString.copyFrom(new byte[valueBytes]);

    assertThat(
            client.runTransaction(transaction -> keys.forEach(key -> transaction.put(key, value))))
        .isInstanceOf(CommitResult.Committed.class);

    KeyRanges ranges = KeyRanges.of(KeyRange.ofPrefix(Key.ofUtf8("big/")));
    assertThat(client.openSnapshot().scan(ranges).map(KeyValue::key).toList()).isEqualTo(keys);
  }

  @Test
  void storeEqualsHistoriesOfTwoLedgersUnderChurn(@TempDir Path directory) throws Exception {
    Cli cli = fixture.getCli();
    List<String> histories = List.of(directory + "/first", directory + "/second");
    try (var executor = Executors.newCachedThreadPool()) {
      List<Future<CliResult>> ledgers =
          histories.stream().map(history -> executor.submit(() -> runLedger(history))).toList();
      JsonNode churn =
          cli.run("workload", "churn", "--per-minute=240", "--duration=10s", "--json").readJson();
      for (String name : List.of("split", "merge", "move", "leader_transfer")) {
        assertThat(churn.get(name + "_count").asInt()).as(name).isPositive();
      }
      for (Future<CliResult> ledger : ledgers) {
        assertThat(ledger.get().readJson().get("committed_count").asInt()).isPositive();
      }
    }
    Snapshot snapshot = client.openSnapshot();
    KeyRanges ledgerRanges = KeyRanges.of(LedgerKeys.RANGE);
    String at = "--at=" + snapshot.getTimestamp();
    String compare = "--compare=" + snapshot.computeChecksum(ledgerRanges);

    assertThat(
            snapshot
                .scan(ledgerRanges)
                .filter(pair -> LedgerKeys.isBalanceKey(pair.key()))
                .mapToLong(pair -> AccountState.decodeValue(pair.value()).balance())
                .sum())
        .isZero();
    CliResult partial =
        cli.run("workload", "checksum", at, "--history", histories.get(0), compare, "--json");
    partial.assertFailure(ExitCode.FAILURE, "does not match the histories");
    Path partialFile = Files.writeString(directory.resolve("partial.json"), partial.stdout());
    cli.run(
            "workload",
            "checksum",
            at,
            "--history",
            histories.get(1),
            "--partial=" + partialFile,
            compare)
        .assertSuccess();
  }

  @Test
  void exampleApplicationConservesMoney() throws IOException, InterruptedException {
    Process process =
        new ProcessBuilder(
                ProcessHandle.current().info().command().orElseThrow(),
                "--class-path=" + System.getProperty("java.class.path"),
                "../../examples/transfers/src/main/java/example/Transfers.java",
                fixture.getCluster().getConfigFile().toString())
            .redirectErrorStream(true)
            .start();

    assertThat(process.inputReader(UTF_8).readAllAsString())
        .contains("20 of 20 transfers committed", "total: 0");
    assertThat(process.waitFor()).isZero();
  }

  private static CliResult runLedger(String history) {
    return fixture
        .getCli()
        .run(
            "workload",
            "ledger",
            "--rate=100",
            "--duration=10s",
            "--orphan-interval=3s",
            "--bulk-interval=6s",
            "--long-transaction=4s",
            "--history=" + history,
            "--json");
  }
}
