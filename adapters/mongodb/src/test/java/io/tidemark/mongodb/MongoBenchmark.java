package io.tidemark.mongodb;

import static io.tidemark.mongodb.TestData.getCollection;
import static io.tidemark.mongodb.TestData.runJson;
import static io.tidemark.mongodb.client.Documents.createDocument;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import com.google.common.base.Stopwatch;
import com.google.common.util.concurrent.Uninterruptibles;
import com.mongodb.client.MongoClient;
import com.mongodb.client.MongoCollection;
import io.tidemark.mongodb.demo.Bank;
import io.tidemark.mongodb.demo.LocalMongo;
import java.io.IOException;
import java.math.BigInteger;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.bson.BsonDocument;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.MethodOrderer;
import org.junit.jupiter.api.Order;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestMethodOrder;
import org.junit.jupiter.api.io.TempDir;

/**
 * Measures a backup of two one-member shards, and checks each result. No test run includes it; pass
 * {@code -Dit.test=MongoBenchmark}. It needs {@code mongodump} and {@code mongorestore} on the
 * PATH.
 */
@TestMethodOrder(MethodOrderer.OrderAnnotation.class)
class MongoBenchmark {
  private static final int DOCUMENT_COUNT = Integer.getInteger("documents", 1_000_000);
  private static final int REPEAT_COUNT = Integer.getInteger("repeats", 3);

  @TempDir static Path directory;

  private static LocalMongo servers;
  private static MongoClient router;
  private static RunningBackup backup;

  @BeforeAll
  static void startBackup() throws IOException {
    servers = new LocalMongo(directory);
    servers.startCluster(1, 1);
    router = servers.getRouter();
    Stream.of("s0", "s1")
        .forEach(
            name ->
                runJson(
                    servers.getMember(servers.findPrimaryPort(name)),
                    "admin",
                    "{setParameter: 1, wiredTigerEngineRuntimeConfig: 'cache_size=1500M'}"));
    backup = new RunningBackup(directory);
    backup.startBackup(servers.getRouterUrl()).checkSuccess();
  }

  @AfterAll
  static void stopProcesses() throws IOException {
    backup.close();
    servers.close();
  }

  @Test
  @Order(1)
  void measureLag() throws Exception {
    record Commit(long timestamp, long acknowledgedNanos) {}
    Path checkpointFile;
    try (Stream<Path> incarnations = Files.list(directory.resolve("storage/mongo"))) {
      checkpointFile = incarnations.findFirst().orElseThrow().resolve("checkpoint.json");
    }
    NavigableMap<Long, Long> publishNanosByTs = new ConcurrentSkipListMap<>();
    Thread observer =
        Thread.startVirtualThread(
            () -> {
              try {
                while (true) {
                  publishNanosByTs.putIfAbsent(
                      Long.parseLong(
                          BsonDocument.parse(Files.readString(checkpointFile))
                              .getString("checkpoint_ts")
                              .getValue()),
                      System.nanoTime());
                  Thread.sleep(10);
                }
              } catch (IOException | InterruptedException _) {
                // The measurement has ended.
              }
            });
    List<Commit> commits = new ArrayList<>();
    try (var bank = new Bank(router)) {
      bank.startTransfers(2, Duration.ofMillis(20));
      var migrations =
          CompletableFuture.runAsync(
              () ->
                  IntStream.range(0, 15)
                      .forEach(
                          index -> {
                            Uninterruptibles.sleepUninterruptibly(Duration.ofSeconds(2));
                            bank.moveAccounts(10 * index + 10, 10 * index + 20, "s1");
                          }));
      while (!migrations.isDone()) {
        bank.runTransfer(0, 999, 1);
        long acknowledgedNanos = System.nanoTime();
        commits.add(new Commit(Bank.readClusterTime(router), acknowledgedNanos));
        Thread.sleep(20);
      }
      migrations.join();
      await()
          .atMost(RunningBackup.TIMEOUT)
          .until(() -> publishNanosByTs.lastKey() >= commits.getLast().timestamp());
      long timestamp = publishNanosByTs.lastKey();
      assertThat(backup.readDocuments(Bank.NAMESPACE, timestamp))
          .isEqualTo(Bank.readSnapshot(router, Bank.NAMESPACE, timestamp));
      System.out.printf("RESULT %d transfers, 15 migrations%n", bank.getTransferCount());
    }
    observer.interrupt();
    double[] lags =
        commits.stream()
            .mapToDouble(
                commit ->
                    (publishNanosByTs.ceilingEntry(commit.timestamp()).getValue()
                            - commit.acknowledgedNanos())
                        / 1e9)
            .sorted()
            .toArray();
    System.out.printf(
        "RESULT lag of %d commits: p50 %.2f s, p99 %.2f s, max %.2f s%n",
        lags.length, lags[lags.length / 2], lags[lags.length * 99 / 100], lags[lags.length - 1]);
  }

  private static double sumCpuSeconds(Stream<ProcessHandle> processes) {
    return processes
            .mapToLong(
                process -> process.info().totalCpuDuration().orElse(Duration.ZERO).toMillis())
            .sum()
        / 1e3;
  }

  private static double readServerCpuSeconds() {
    return sumCpuSeconds(
        ProcessHandle.current()
            .children()
            .filter(process -> process.info().command().orElse("").contains("/mongo")));
  }

  private static void createOrders(MongoClient client) {
    runJson(client, "admin", "{shardCollection: 'shop.orders', key: {_id: 'hashed'}}");
  }

  /** The task is paused during the writes, so that their CPU time and the backup's are separate. */
  private static void measureBacklog(String description, int writeCount, Runnable writes) {
    List<ProcessHandle> sidecars =
        backup.listProcesses("agent").stream()
            .map(process -> ProcessHandle.of(process.getNumber("pid").longValue()).orElseThrow())
            .toList();
    backup.runTask("pause");
    double startSeconds = readServerCpuSeconds();
    writes.run();
    double writeSeconds = readServerCpuSeconds() - startSeconds;
    runJson(router, "admin", "{fsync: 1}");
    startSeconds = readServerCpuSeconds();
    double sidecarSeconds = sumCpuSeconds(sidecars.stream());
    backup.runTask("resume");
    backup.waitForCheckpoint();
    System.out.printf(
        "RESULT %s: %,.0f writes per CPU second of the sidecars; the servers took %.1f us for a write and %.2f us for its backup%n",
        description,
        writeCount / (sumCpuSeconds(sidecars.stream()) - sidecarSeconds),
        writeSeconds * 1e6 / writeCount,
        (readServerCpuSeconds() - startSeconds) * 1e6 / writeCount);
  }

  @Test
  @Order(2)
  void measureCapture() throws InterruptedException {
    createOrders(router);
    MongoCollection<BsonDocument> orders = getCollection(router, "shop.orders");
    measureBacklog(
        "inserts",
        DOCUMENT_COUNT,
        () ->
            IntStream.range(0, DOCUMENT_COUNT / 5000)
                .parallel()
                .forEach(
                    batch -> {
                      var random = new Random(batch);
                      orders.insertMany(
                          IntStream.range(batch * 5000, batch * 5000 + 5000)
                              .mapToObj(
                                  id ->
                                      createDocument(
                                          "_id",
                                          id,
                                          "customer",
                                          random.nextInt(),
                                          "total",
                                          0,
                                          "text",
                                          new BigInteger(1100, random).toString(36)))
                              .toList(),
                          new com.mongodb.client.model.InsertManyOptions().ordered(false));
                    }));
    int updateCount = DOCUMENT_COUNT * 3 / 10;
    for (int index = 0; index < 3; index++) {
      BsonDocument filter =
          createDocument(
              "_id", createDocument("$gte", index * updateCount, "$lt", (index + 1) * updateCount));
      measureBacklog(
          "updates",
          updateCount,
          () -> orders.updateMany(filter, BsonDocument.parse("{$inc: {total: 1}}")));
    }
    runJson(
        router,
        "shop",
        "{createIndexes: 'orders', indexes: [{key: {customer: 1}, name: 'customer'}]}");
    for (String command : List.of("pause", "resume")) {
      runJson(router, "admin", "{fsync: 1}");
      backup.runTask(command);
      double startSeconds = readServerCpuSeconds();
      Thread.sleep(10_000);
      System.out.printf(
          "RESULT idle servers after '%s': %.3f cores%n",
          command, (readServerCpuSeconds() - startSeconds) / 10);
    }
  }

  @Test
  @Order(3)
  void compareRestoreWithMongorestore() {
    backup.waitForCheckpoint();
    backup.runOnStorage("backup compact --snapshot").checkSuccess();
    backup.close();
    String url = servers.getRouterUrl();
    Path dump = directory.resolve("dump");
    RunningBackup.runCommand(List.of("mongodump", "--uri=" + url, "--db=shop", "--out=" + dump))
        .checkSuccess();
    Map<String, Supplier<RunningBackup.Result>> restores = new LinkedHashMap<>();
    restores.put(
        "tidemark",
        () -> backup.runOnStorage("restore --to=latest --namespace=shop.orders --target=" + url));
    for (int workerCount : List.of(1, 8)) {
      restores.put(
          "mongorestore, %d workers".formatted(workerCount),
          () -> {
            createOrders(router);
            return RunningBackup.runCommand(
                List.of(
                    "mongorestore",
                    "--uri=" + url,
                    "--numInsertionWorkersPerCollection=" + workerCount,
                    dump.toString()));
          });
    }
    for (int index = 0; index < REPEAT_COUNT; index++) {
      restores.forEach(
          (name, restore) -> {
            runJson(router, "shop", "{drop: 'orders'}");
            runJson(router, "admin", "{fsync: 1}");
            double startSeconds = readServerCpuSeconds();
            var stopwatch = Stopwatch.createStarted();
            restore.get().checkSuccess();
            System.out.printf(
                "RESULT %s: %s, and %.1f s of the servers' CPU%n",
                name, stopwatch, readServerCpuSeconds() - startSeconds);
            assertThat(getCollection(router, "shop.orders").estimatedDocumentCount())
                .isEqualTo(DOCUMENT_COUNT);
            assertThat(getCollection(router, "shop.orders").listIndexes()).hasSize(3);
          });
    }
  }
}
