package io.tidemark.mongodb;

import static io.tidemark.mongodb.TestData.callWhenAvailable;
import static io.tidemark.mongodb.TestData.getCollection;
import static io.tidemark.mongodb.TestData.runJson;
import static io.tidemark.mongodb.client.Documents.createDocument;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import com.google.common.collect.HashBasedTable;
import com.google.common.collect.Maps;
import com.google.common.collect.Multiset;
import com.google.common.collect.Table;
import com.google.protobuf.ByteString;
import com.mongodb.MongoException;
import com.mongodb.client.MongoClient;
import io.tidemark.api.UnavailableException;
import io.tidemark.api.source.CommitReader;
import io.tidemark.api.source.Shard;
import io.tidemark.api.source.SourceCommit;
import io.tidemark.catalog.Backup;
import io.tidemark.mongodb.capture.MongoSource;
import io.tidemark.mongodb.client.MongoUrl;
import io.tidemark.mongodb.demo.Bank;
import io.tidemark.mongodb.demo.LocalMongo;
import io.tidemark.mongodb.record.ClusterTimes;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.bson.BsonDocument;
import org.bson.BsonTimestamp;
import org.bson.BsonValue;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.MethodOrderer;
import org.junit.jupiter.api.Order;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestMethodOrder;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;

/**
 * Compares a backup of a sharded cluster under transfers with MongoDB's own snapshot reads. Those
 * fail or return nothing before a drop, rename or resharding, so each test reads before such a
 * step.
 */
@TestMethodOrder(MethodOrderer.OrderAnnotation.class)
class MongoBackupIT {
  private static final int SAMPLE_COUNT = 8;

  @TempDir(cleanup = CleanupMode.ON_SUCCESS)
  static Path directory;

  private static LocalMongo servers;
  private static MongoClient router;
  private static Bank bank;
  private static RunningBackup backup;

  private long startTs;

  @BeforeAll
  static void startBackup() throws IOException {
    servers = new LocalMongo(directory, TestData.TEST_COMMANDS, "");
    backup = new RunningBackup(directory);
    servers.startCluster(3, 1);
    router = servers.getRouter();
    bank = new Bank(router);
    bank.startTransfers(2, Duration.ofMillis(20));
    bank.moveAccounts(0, 50, "s1");
    backup.startBackup(servers.getRouterUrl()).checkSuccess();
  }

  @AfterAll
  static void stopProcesses() throws IOException {
    backup.close();
    if (bank != null) {
      bank.close();
    }
    servers.close();
  }

  @BeforeEach
  void readStartTime() {
    startTs = Math.max(Bank.readClusterTime(router), backup.readBackup(Backup::getEarliestTs));
  }

  private static MongoClient getPrimary(String replicaSet) {
    return servers.getMember(servers.findPrimaryPort(replicaSet));
  }

  /** Returns the times at and just before this test's oplog entries that match {@code filter}. */
  private List<Long> listBoundaries(String replicaSet, String filter) {
    BsonDocument query =
        BsonDocument.parse(filter)
            .append("ts", createDocument("$gt", ClusterTimes.toClusterTime(startTs)));
    List<Long> times = new ArrayList<>();
    for (BsonDocument entry : getCollection(getPrimary(replicaSet), "local.oplog.rs").find(query)) {
      for (BsonTimestamp time :
          List.of(
              entry.getTimestamp("ts"),
              entry.getDocument("o").getTimestamp("commitTimestamp", entry.getTimestamp("ts")))) {
        times.addAll(List.of(ClusterTimes.toTimestamp(time) - 1, ClusterTimes.toTimestamp(time)));
      }
    }
    return times.stream().filter(time -> time >= startTs).distinct().toList();
  }

  /** Compares the times around this test's commits and changes of the routing table. */
  private void assertAccountsAreExact() {
    long transferCount = bank.getTransferCount();
    await().atMost(RunningBackup.TIMEOUT).until(() -> bank.getTransferCount() > transferCount + 20);
    List<Long> times = new ArrayList<>();
    for (List<Long> boundaries :
        List.of(
            listBoundaries("s1", "{'o.commitTransaction': 1}"),
            listBoundaries(
                "config", "{'o.applyOps.ns': {$in: ['config.chunks', 'config.shards']}}"))) {
      List<Long> shuffled = new ArrayList<>(boundaries);
      Collections.shuffle(shuffled, new Random(1));
      times.addAll(shuffled.subList(0, Math.min(SAMPLE_COUNT, shuffled.size())));
    }
    assertThat(times).isNotEmpty();
    // The server keeps its snapshots for five minutes, so they are read before the wait.
    Map<Long, Multiset<ByteString>> expected =
        Maps.toMap(times, time -> readSnapshot(Bank.NAMESPACE, time));
    backup.waitForCheckpoint();
    expected.forEach(
        (time, accounts) -> {
          assertThat(Bank.sumBalances(accounts)).isEqualTo(Bank.TOTAL_BALANCE);
          assertThat(backup.readDocuments(Bank.NAMESPACE, time))
              .as("the accounts at %s", ClusterTimes.formatClusterTime(time))
              .isEqualTo(accounts);
        });
  }

  private static Multiset<ByteString> readSnapshot(String namespace, long timestamp) {
    return await()
        .atMost(RunningBackup.TIMEOUT)
        .pollDelay(Duration.ZERO)
        .ignoreExceptionsInstanceOf(MongoException.class)
        .until(() -> Bank.readSnapshot(router, namespace, timestamp), _ -> true);
  }

  @Test
  @Order(1)
  void omitsTheOrphansOfMovedRanges() {
    bank.moveAccounts(100, 200, "s1");
    bank.moveAccounts(600, 700, "s0");

    assertAccountsAreExact();
    assertThat(
            getCollection(getPrimary("s0"), Bank.NAMESPACE).countDocuments()
                + getCollection(getPrimary("s1"), Bank.NAMESPACE).countDocuments())
        .as("the documents with their orphans")
        .isGreaterThan(Bank.ACCOUNT_COUNT);
  }

  @Test
  @Order(2)
  void holdsTheCheckpointBelowADelayedCommit() {
    bank.stopTransfers();
    MongoClient participant = getPrimary("s1");
    // A commit is acknowledged before its participants have applied it.
    await()
        .atMost(RunningBackup.TIMEOUT)
        .until(
            () ->
                getCollection(participant, "config.transactions")
                        .countDocuments(createDocument("state", "prepared"))
                    == 0);
    String failpoint = "hangBeforeCommitingTxn";
    int entryCount = TestData.setFailpoint(participant, failpoint, true, new BsonDocument());
    var transfer = CompletableFuture.runAsync(() -> bank.runTransfer(300, 900, 28));
    try (var source = new MongoSource(new MongoUrl(servers.getRouterUrl()))) {
      Shard shard = findShard(source, "s1");
      TestData.waitForFailpoint(participant, failpoint, entryCount + 1);
      long prepareTs =
          ClusterTimes.toTimestamp(
              getCollection(participant, "config.transactions")
                  .find(createDocument("state", "prepared"))
                  .first()
                  .getDocument("lastWriteOpTime")
                  .getTimestamp("ts"));

      await().atMost(RunningBackup.TIMEOUT).until(() -> backup.readCheckpointTs() >= prepareTs - 1);
      assertThat(callWhenAvailable(() -> source.readWatermark(shard)).version())
          .isEqualTo(prepareTs - 1);
      // Also a reader that is given a later time waits for the decision.
      long laterTs = callWhenAvailable(source::readTimestamp);
      try (CommitReader reader = callWhenAvailable(() -> source.openReader(shard, prepareTs))) {
        assertThatThrownBy(() -> reader.readCommit(laterTs))
            .isInstanceOf(UnavailableException.class);
      }
      assertThat(backup.readCheckpointTs()).isEqualTo(prepareTs - 1);
      assertThat(Bank.sumBalances(backup.readDocuments(Bank.NAMESPACE, prepareTs - 1)))
          .isEqualTo(Bank.TOTAL_BALANCE);
    } finally {
      TestData.setFailpoint(participant, failpoint, false, new BsonDocument());
      bank.startTransfers(2, Duration.ofMillis(20));
    }
    transfer.join();
    assertAccountsAreExact();
  }

  private Shard findShard(MongoSource source, String name) {
    return callWhenAvailable(() -> source.readDirectory(startTs, Optional.empty()))
        .shards()
        .stream()
        .filter(shard -> shard.name().equals(name))
        .findFirst()
        .orElseThrow();
  }

  @Test
  @Order(3)
  void readsTheSameCommitsFromAnyTimeAndWithAnyBuffer() {
    bank.startTransfers(4, Duration.ZERO);
    await()
        .atMost(RunningBackup.TIMEOUT)
        .until(() -> listBoundaries("s1", "{'o.commitTransaction': 1}").size() > 200);
    bank.stopTransfers();
    bank.startTransfers(2, Duration.ofMillis(20));
    try (var source = new MongoSource(new MongoUrl(servers.getRouterUrl()))) {
      Shard shard = findShard(source, "s1");
      long endTs = callWhenAvailable(() -> source.readWatermark(shard)).version();
      List<SourceCommit> commits =
          TestData.readCommits(() -> source.openReader(shard, startTs), endTs);

      assertThat(commits)
          .extracting(SourceCommit::version)
          .hasSizeGreaterThan(30)
          .isSorted()
          .doesNotHaveDuplicates();
      assertThat(TestData.readCommits(() -> source.openReader(shard, startTs, 0), endTs))
          .isEqualTo(commits);
      for (int index = 0; index < 20; index++) {
        long afterTs = commits.get(index).version() - 1;
        assertThat(TestData.readCommits(() -> source.openReader(shard, afterTs), endTs))
            .isEqualTo(commits.subList(index, commits.size()));
      }
    }
  }

  @Test
  @Order(4)
  void survivesTheLossOfAPrimaryASidecarAndTheOwner() {
    String owner = backup.runTask("status").parseJson().getString("owner").getValue();
    BsonDocument sidecar = backup.listProcesses("agent").getFirst();
    // Each sidecar has taken a share of the shards.
    await()
        .atMost(RunningBackup.TIMEOUT)
        .until(
            () ->
                Stream.of("agent-1", "agent-2")
                    .allMatch(name -> backup.readLog(name).contains("reads partition")));

    int primaryPort = servers.findPrimaryPort("s0");
    servers.killServer(primaryPort);
    backup.killProcess(sidecar);
    backup.listProcesses("coordinator").stream()
        .filter(process -> process.getString("name").getValue().equals(owner))
        .forEach(backup::killProcess);

    assertAccountsAreExact();
    assertThat(backup.runTask("status").parseJson().getString("owner").getValue())
        .isNotEqualTo(owner);
    // A resharding builds indexes, which waits for every member.
    servers.startServer(primaryPort);
    backup.runCluster("start-process " + sidecar.getString("name").getValue()).checkSuccess();
  }

  @Test
  @Order(5)
  void followsAShardThatIsAddedAndRemoved() {
    servers.startReplicaSet("s2", 1, "--shardsvr");
    servers.addShard(router, "s2");
    runJson(router, "admin", "{enableSharding: 'moved', primaryShard: 's2'}");
    runJson(router, "moved", "{insert: 'notes', documents: [{_id: 1}, {_id: 2}]}");
    bank.moveAccounts(200, 250, "s2");
    assertAccountsAreExact();

    readStartTime();
    runJson(router, "admin", "{movePrimary: 'moved', to: 's1'}");
    bank.stopTransfers();
    runJson(
        router,
        "admin",
        "{moveRange: 'bank.accounts', min: {_id: 200}, max: {_id: 250}, toShard: 's1', waitForDelete: true}");
    bank.startTransfers(2, Duration.ofMillis(20));
    await()
        .atMost(RunningBackup.TIMEOUT)
        .until(
            () ->
                runJson(router, "admin", "{removeShard: 's2'}")
                    .getString("state")
                    .getValue()
                    .equals("completed"));
    long removedTs = Bank.readClusterTime(router);
    backup.waitForCheckpoint();
    servers.listPorts("s2").forEach(servers::killServer);

    assertThat(backup.readDocuments("moved.notes", removedTs))
        .isEqualTo(readSnapshot("moved.notes", removedTs))
        .hasSize(2);
    readStartTime();
    assertAccountsAreExact();
  }

  @Test
  @Order(6)
  void restoresTheTimesBeforeAReshardingARenameAndADrop() {
    bank.stopTransfers();
    runJson(router, "admin", "{shardCollection: 'shop.orders', key: {'customer.id': 'hashed'}}");
    List<BsonValue> ids =
        TestData.listUnusualIds().stream()
            .filter(id -> id.isString() || id.isInt32() || id.isObjectId() || id.isDateTime())
            .toList();
    getCollection(router, "shop.orders")
        .insertMany(
            IntStream.range(0, 300)
                .mapToObj(
                    id ->
                        createDocument(
                            "_id", id, "customer", createDocument("id", ids.get(id % ids.size()))))
                .toList());
    runJson(router, "shop", "{insert: 'orders', documents: [{_id: 'without a shard key'}]}");
    Table<String, Long, Multiset<ByteString>> expected = HashBasedTable.create();
    Consumer<String> recordState =
        namespace -> {
          long timestamp = Bank.readClusterTime(router);
          expected.put(namespace, timestamp, readSnapshot(namespace, timestamp));
        };

    // One shard owns the lower half of the hashes, so one of these moves leaves orphans.
    for (String shardName : List.of("s0", "s1")) {
      long minHash = shardName.equals("s0") ? -(1L << 62) : -(1L << 61);
      LocalMongo.runCommand(
          router,
          createDocument(
              "moveRange",
              "shop.orders",
              "min",
              createDocument("customer.id", minHash),
              "max",
              createDocument("customer.id", minHash / 2),
              "toShard",
              shardName));
    }
    recordState.accept("shop.orders");
    runJson(
        router,
        "admin",
        "{reshardCollection: 'shop.orders', key: {_id: 'hashed'}, numInitialChunks: 2}");
    recordState.accept("shop.orders");
    runJson(router, "admin", "{renameCollection: 'shop.orders', to: 'shop.renamed'}");
    recordState.accept("shop.renamed");
    runJson(router, "shop", "{drop: 'renamed'}");

    backup.waitForCheckpoint();
    assertThat(expected.cellSet())
        .hasSize(3)
        .allSatisfy(
            cell ->
                assertThat(backup.readDocuments(cell.getRowKey(), cell.getColumnKey()))
                    .isEqualTo(cell.getValue())
                    .hasSize(301));
    assertThatThrownBy(() -> backup.readDocuments("shop.renamed", backup.readCheckpointTs()))
        .hasMessageContaining("matches no collection");
  }

  @Test
  @Order(7)
  void restoresTheSameStateFromACompactedBackup() {
    long timestamp = backup.readCheckpointTs();
    Multiset<ByteString> expected = readSnapshot(Bank.NAMESPACE, timestamp);

    backup.runOnStorage("backup compact --snapshot").checkSuccess();

    backup.runOnStorage("backup verify").checkSuccess();
    assertThat(backup.readDocuments(Bank.NAMESPACE, timestamp)).isEqualTo(expected);
    assertThat(backup.readDocuments(Bank.NAMESPACE, backup.readCheckpointTs())).isEqualTo(expected);
  }
}
