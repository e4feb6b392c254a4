package io.tidemark.mongodb.demo;

import static io.tidemark.mongodb.client.Documents.createDocument;

import com.google.common.collect.HashMultiset;
import com.google.common.collect.Multiset;
import com.google.common.util.concurrent.Uninterruptibles;
import com.google.protobuf.ByteString;
import com.mongodb.ClientSessionOptions;
import com.mongodb.MongoException;
import com.mongodb.client.ClientSession;
import com.mongodb.client.MongoClient;
import com.mongodb.client.MongoCollection;
import com.mongodb.client.MongoDatabase;
import io.tidemark.mongodb.bson.RawElement;
import io.tidemark.mongodb.record.ClusterTimes;
import io.tidemark.mongodb.record.Namespaces;
import java.time.Duration;
import java.util.List;
import java.util.Random;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.IntStream;
import org.bson.BsonDocument;
import org.bson.RawBsonDocument;

/** Accounts on the shards s0 and s1, and transactions that move money between them. Thread-safe. */
public final class Bank implements AutoCloseable {
  public static final String NAMESPACE = "bank.accounts";
  public static final int ACCOUNT_COUNT = 1000;
  public static final long TOTAL_BALANCE = ACCOUNT_COUNT * 1000L;

  private final MongoClient client;
  private final MongoCollection<BsonDocument> accounts;
  private final AtomicLong transferCount = new AtomicLong();
  private final List<Thread> workers = new CopyOnWriteArrayList<>();
  private volatile boolean isRunning;

  /** Creates the accounts, the lower half of them on s0. */
  public Bank(MongoClient router) {
    client = router;
    accounts = router.getDatabase("bank").getCollection("accounts", BsonDocument.class);
    LocalMongo.runCommand(router, createDocument("enableSharding", "bank", "primaryShard", "s0"));
    LocalMongo.runCommand(
        router, createDocument("shardCollection", NAMESPACE, "key", createDocument("_id", 1)));
    // Without waitForDelete, no part of that range could return to s0 for 15 minutes.
    LocalMongo.runCommand(
        router,
        createDocument(
            "moveRange",
            NAMESPACE,
            "min",
            createDocument("_id", ACCOUNT_COUNT / 2),
            "max",
            createDocument("_id", ACCOUNT_COUNT),
            "toShard",
            "s1",
            "waitForDelete",
            true));
    accounts.insertMany(
        IntStream.range(0, ACCOUNT_COUNT)
            .mapToObj(id -> createDocument("_id", id, "balance", TOTAL_BALANCE / ACCOUNT_COUNT))
            .toList());
  }

  /**
   * Moves {@code [firstId, endId)}, which is within one chunk. The donor keeps its copies as
   * orphans.
   */
  public void moveAccounts(int firstId, int endId, String shardName) {
    BsonDocument command =
        createDocument(
            "moveRange",
            NAMESPACE,
            "min",
            createDocument("_id", firstId),
            "max",
            createDocument("_id", endId),
            "toShard",
            shardName);
    // A migration gives up if open transactions hold the collection's lock for 500 ms.
    LocalMongo.waitUntil(
        "a migration", () -> LocalMongo.runCommand(client, command).containsKey("ok"));
  }

  public void runTransfer(int fromId, int toId, int amount) {
    try (ClientSession session = client.startSession()) {
      var _ =
          session.withTransaction(
              () -> {
                // Transfers lock their accounts in one order, so that none waits for another across
                // shards.
                int sign = fromId < toId ? -1 : 1;
                accounts.updateOne(
                    session,
                    createDocument("_id", Math.min(fromId, toId)),
                    createDocument("$inc", createDocument("balance", sign * amount)));
                return accounts.updateOne(
                    session,
                    createDocument("_id", Math.max(fromId, toId)),
                    createDocument("$inc", createDocument("balance", -sign * amount)));
              });
    }
    transferCount.incrementAndGet();
  }

  /** Runs random transfers in the background, with {@code pause} after each. */
  public void startTransfers(int threadCount, Duration pause) {
    isRunning = true;
    for (int index = 0; index < threadCount; index++) {
      var random = new Random(index);
      workers.add(
          Thread.startVirtualThread(
              () -> {
                while (isRunning) {
                  try {
                    runTransfer(
                        random.nextInt(ACCOUNT_COUNT),
                        random.nextInt(ACCOUNT_COUNT),
                        1 + random.nextInt(100));
                  } catch (MongoException _) {
                    // A transfer is whole or absent, whatever the error.
                  }
                  Uninterruptibles.sleepUninterruptibly(pause);
                }
              }));
    }
  }

  public long getTransferCount() {
    return transferCount.get();
  }

  public void stopTransfers() {
    isRunning = false;
    workers.forEach(Uninterruptibles::joinUninterruptibly);
    workers.clear();
  }

  /** Returns a cluster time that includes every write that {@code client} has made. */
  public static long readClusterTime(MongoClient client) {
    return ClusterTimes.toTimestamp(
        LocalMongo.runCommand(client, createDocument("ping", 1))
            .getDocument("$clusterTime")
            .getTimestamp("clusterTime"));
  }

  /** Returns the server's own snapshot read of a collection, as a multiset of BSON documents. */
  public static Multiset<ByteString> readSnapshot(
      MongoClient client, String namespace, long timestamp) {
    MongoDatabase database = client.getDatabase(Namespaces.getDatabase(namespace));
    String name = Namespaces.getCollection(namespace);
    // A plain command, because a driver's find can drop atClusterTime without an error.
    BsonDocument command =
        createDocument(
            "find",
            name,
            "readConcern",
            createDocument(
                "level", "snapshot", "atClusterTime", ClusterTimes.toClusterTime(timestamp)));
    Multiset<ByteString> documents = HashMultiset.create();
    try (ClientSession session =
        client.startSession(ClientSessionOptions.builder().causallyConsistent(false).build())) {
      while (true) {
        RawElement cursor =
            RawElement.ofDocument(database.runCommand(session, command, RawBsonDocument.class))
                .getField("cursor");
        cursor
            .getField(command.containsKey("find") ? "firstBatch" : "nextBatch")
            .listFields()
            .forEach(document -> documents.add(document.copyValue()));
        if (cursor.getField("id").asInt64() == 0) {
          return documents;
        }
        command = createDocument("getMore", cursor.getField("id").asInt64(), "collection", name);
      }
    }
  }

  public static long sumBalances(Multiset<ByteString> documents) {
    return documents.stream()
        .mapToLong(document -> RawElement.ofDocument(document).getField("balance").asInt64())
        .sum();
  }

  @Override
  public void close() {
    stopTransfers();
  }
}
