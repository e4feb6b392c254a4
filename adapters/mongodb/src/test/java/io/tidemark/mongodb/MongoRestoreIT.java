package io.tidemark.mongodb;

import static io.tidemark.mongodb.TestData.getCollection;
import static io.tidemark.mongodb.TestData.runJson;
import static io.tidemark.mongodb.client.Documents.createDocument;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.Maps;
import com.google.common.collect.Multiset;
import com.google.protobuf.ByteString;
import com.mongodb.client.MongoClient;
import com.mongodb.client.MongoDatabase;
import io.tidemark.mongodb.demo.Bank;
import io.tidemark.mongodb.demo.LocalMongo;
import io.tidemark.mongodb.record.ClusterTimes;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.bson.BsonDocument;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;

/** Restores one backup of two shards into three shards, and into a replica set. */
class MongoRestoreIT {
  private static final List<String> COLLECTIONS =
      List.of(
          "users",
          "events",
          "names",
          "clustered",
          "system.buckets.readings",
          "sessions",
          "capped",
          "duplicates");

  @TempDir(cleanup = CleanupMode.ON_SUCCESS)
  static Path directory;

  private static LocalMongo target;
  private static RunningBackup backup;
  private static String clusterTime;
  private static Map<String, Multiset<ByteString>> expectedDocuments;
  private static Map<String, Object> expectedSchema;

  @BeforeAll
  static void createBackup() throws IOException {
    backup = new RunningBackup(directory);
    target = new LocalMongo(directory.resolve("target"), TestData.TEST_COMMANDS, "");
    try (var source = new LocalMongo(directory.resolve("source"));
        var _ = backup) {
      source.startCluster(1, 1);
      MongoClient router = source.getRouter();
      // The base snapshot has the database "scanned", and the log has "logged".
      fillDatabase(router, "scanned");
      backup.startBackup(source.getRouterUrl()).checkSuccess();
      fillDatabase(router, "logged");
      runJson(router, "admin", "{shardCollection: 'hashed.unindexed', key: {key: 'hashed'}}");
      runJson(router, "hashed", "{insert: 'unindexed', documents: [{key: 1}, {key: 2}]}");
      runJson(router, "hashed", "{dropIndexes: 'unindexed', index: 'key_hashed'}");
      changeAutomaticIndexes(router);
      getCollection(router, "large.blobs")
          .insertMany(
              IntStream.range(0, 60)
                  .mapToObj(
                      id ->
                          createDocument(
                              "_id", id, "text", "x".repeat(id == 7 ? (16 << 20) - 100 : 1 << 20)))
                  .toList());
      long timestamp = Bank.readClusterTime(router);
      clusterTime = ClusterTimes.formatClusterTime(timestamp);
      expectedDocuments = readDocuments(router);
      expectedSchema = readSchema(router);
      runJson(router, "logged", "{dropDatabase: 1}");
      runJson(router, "scanned", "{delete: 'users', deletes: [{q: {}, limit: 0}]}");
      backup.waitForCheckpoint();
    }
    target.startCluster(1, 1, 1);
    target.startReplicaSet("plain", 1);
  }

  @AfterAll
  static void stopTarget() throws IOException {
    target.close();
  }

  /** The server creates an index for a time series and for a shard key, which a user can change. */
  private static void changeAutomaticIndexes(MongoClient router) {
    runJson(router, "admin", "{shardCollection: 'changed.relaxed', key: {k: 1}, unique: true}");
    for (String name : List.of("hidden", "dropped")) {
      runJson(
          router,
          "changed",
          "{create: '%s', timeseries: {timeField: 't', metaField: 'm'}}".formatted(name));
    }
    Stream.of(
            "{createIndexes: 'relaxed', indexes: [{key: {k: 1, d: 1}, name: 'compound'}]}",
            "{dropIndexes: 'relaxed', index: 'k_1'}",
            "{insert: 'relaxed', documents: [{k: 1}, {k: 1}]}",
            "{collMod: 'hidden', index: {name: 'm_1_t_1', hidden: true}}",
            "{dropIndexes: 'dropped', index: 'm_1_t_1'}")
        .forEach(command -> runJson(router, "changed", command));
  }

  private static void fillDatabase(MongoClient router, String database) {
    runJson(router, "admin", "{enableSharding: '%s', primaryShard: 's0'}".formatted(database));
    runJson(
        router,
        database,
        "{createIndexes: 'users', indexes: [{key: {region: 1, name: 1}, name: 'by_region', unique: true}]}");
    runJson(
        router,
        "admin",
        "{shardCollection: '%s.users', key: {region: 1, name: 1}, unique: true}"
            .formatted(database));
    runJson(
        router,
        "admin",
        "{shardCollection: '%s.events', key: {_id: 'hashed'}}".formatted(database));
    getCollection(router, database + ".users")
        .insertMany(
            IntStream.range(0, 300)
                .mapToObj(
                    id ->
                        createDocument(
                            "_id", id, "region", "r" + id % 3, "name", "n" + id, "age", id))
                .toList());
    runJson(
        router,
        "admin",
        "{moveRange: '%s.users', min: {region: 'r1', name: ''}, max: {region: 'r2', name: ''}, toShard: 's1'}"
            .formatted(database));
    getCollection(router, database + ".events")
        .insertMany(
            TestData.listUnusualIds().stream().map(id -> createDocument("_id", id)).toList());
    Stream.of(
            "{collMod: 'users', validator: {age: {$lt: 100}}}",
            "{createIndexes: 'users', indexes: [{key: {age: -1}, name: 'adults', partialFilterExpression: {age: {$gt: 17}}}, {key: {name: 'text'}, name: 'words'}]}",
            "{insert: 'events', documents: [{_id: 'empty timestamp', time: {$timestamp: {t: 0, i: 0}}}], bypassEmptyTsReplacement: true}",
            "{create: 'names', collation: {locale: 'en', strength: 2}}",
            "{insert: 'names', documents: [{_id: 'b'}, {_id: 'A'}, {_id: 'C'}]}",
            "{createIndexes: 'names', indexes: [{key: {a: 1}, name: 'simple', collation: {locale: 'simple'}}, {key: {b: 1}, name: 'inherited', hidden: true}]}",
            "{create: 'clustered', clusteredIndex: {key: {_id: 1}, unique: true}, expireAfterSeconds: 1000}",
            "{insert: 'clustered', documents: [{_id: 1}]}",
            "{create: 'readings', timeseries: {timeField: 'time', metaField: 'sensor'}, expireAfterSeconds: 1500000000}",
            "{insert: 'readings', documents: [{time: {$date: '2026-01-01T00:07:00Z'}, sensor: 1, value: 1}]}",
            "{insert: 'readings', documents: [{time: {$date: '2026-01-01T00:07:01Z'}, sensor: 1, value: 2}]}",
            "{createIndexes: 'readings', indexes: [{key: {value: 1}, name: 'by_value'}]}",
            "{collMod: 'readings', timeseries: {granularity: 'minutes'}}",
            "{insert: 'sessions', documents: [{_id: 1, end: {$date: '2100-01-01T00:00:00Z'}}]}",
            "{createIndexes: 'sessions', indexes: [{key: {end: 1}, name: 'expiry', expireAfterSeconds: 60}]}",
            "{createIndexes: 'readings', indexes: [{key: {time: 1}, name: 'expiry', expireAfterSeconds: 1400000000, partialFilterExpression: {sensor: 1}}]}",
            "{create: 'capped', capped: true, size: 4096}",
            "{insert: 'capped', documents: [{_id: 1}, {_id: 2}, {_id: 3}]}",
            "{collMod: 'capped', cappedMax: 2}",
            "{update: 'capped', updates: [{q: {}, u: {$set: {text: '%s'}}, multi: true}]}"
                .formatted("x".repeat(3000)),
            "{insert: 'duplicates', documents: [{_id: 1, key: 1}, {_id: 2, key: 1}]}",
            "{createIndexes: 'duplicates', indexes: [{key: {key: 1}, name: 'by_key'}]}",
            "{collMod: 'duplicates', index: {name: 'by_key', prepareUnique: true}}",
            "{create: 'adults', viewOn: 'users', pipeline: [{$match: {age: {$gt: 17}}}]}")
        .forEach(command -> runJson(router, database, command));
    runJson(
        router, "admin", "{shardCollection: '%s.duplicates', key: {key: 1}}".formatted(database));
  }

  private static Map<String, Multiset<ByteString>> readDocuments(MongoClient client) {
    long timestamp = Bank.readClusterTime(client);
    return Maps.toMap(
        Stream.of("scanned.", "logged.")
            .flatMap(prefix -> COLLECTIONS.stream().map(name -> prefix + name))
            .toList(),
        namespace -> Bank.readSnapshot(client, namespace, timestamp));
  }

  /** Returns the options, indexes and shard key of each collection and view. */
  private static Map<String, Object> readSchema(MongoClient client) {
    Map<String, Object> schema = new TreeMap<>();
    for (String name : List.of("scanned", "logged")) {
      MongoDatabase database = client.getDatabase(name);
      for (org.bson.Document collection : database.listCollections()) {
        String namespace = name + "." + collection.getString("name");
        schema.put(namespace + " options", collection.get("options"));
        if (!collection.getString("type").equals("view")) {
          // The type of a number is not significant in an index's options.
          database
              .getCollection(collection.getString("name"))
              .listIndexes()
              .forEach(
                  index ->
                      schema.put(
                          namespace + " index " + index.get("name"),
                          org.bson.Document.parse(index.toJson())));
        }
      }
    }
    getCollection(client, "config.collections")
        .find(BsonDocument.parse("{_id: /^(scanned|logged)/}"))
        .forEach(
            entry ->
                schema.put(
                    entry.getString("_id").getValue() + " shard key",
                    List.of(entry.get("key"), entry.get("unique"))));
    return schema;
  }

  private static RunningBackup.Result runRestore(String url, String options) {
    return backup.runOnStorage("restore --json --target=%s %s".formatted(url, options));
  }

  @Test
  void restoresDocumentsIndexesOptionsAndShardKeysIntoMoreShards() {
    MongoClient router = target.getRouter();
    String options = "--to=%s --namespace=scanned.* --namespace=logged.*".formatted(clusterTime);
    BsonDocument dryRun = runRestore(target.getRouterUrl(), options + " --dry-run").parseJson();
    assertThat(router.listDatabaseNames()).containsOnly("admin", "config");

    // The first attempt fails at the last view, so the second repeats the creation of everything.
    TestData.setFailpoint(
        router,
        "failCommand",
        true,
        createDocument(
            "failCommands", List.of("create"), "namespace", "scanned.adults", "errorCode", 2));
    assertThat(runRestore(target.getRouterUrl(), options).errors()).contains("failCommand");
    TestData.setFailpoint(router, "failCommand", false, new BsonDocument());
    BsonDocument result = runRestore(target.getRouterUrl(), options).parseJson();

    assertThat(readDocuments(router)).isEqualTo(expectedDocuments);
    assertThat(readSchema(router)).containsExactlyInAnyOrderEntriesOf(expectedSchema);
    assertThat(result.get("checksum")).isEqualTo(dryRun.get("checksum"));
    assertThat(result.getString("source_version").getValue()).isEqualTo(clusterTime);
    assertThat(result.toJson())
        .contains("logged.capped is capped", "logged.sessions has a TTL", "users, roles");
    assertThat(runJson(router, "logged", "{collStats: 'users'}").getDocument("shards").values())
        .hasSize(3)
        .allMatch(shard -> shard.asDocument().getNumber("count").intValue() == 100);
    assertThat(getCollection(router, "logged.readings").countDocuments()).isEqualTo(2);
    RunningBackup.Result repeated = runRestore(target.getRouterUrl(), options);
    assertThat(repeated.status()).isEqualTo(1);
    assertThat(repeated.output() + repeated.errors()).contains("the target is not empty");
  }

  @Test
  void resumesAfterAKillAndFindsAnotherClientsWrite() throws IOException {
    String url = target.getReplicaSetUrl("plain");
    MongoClient client = target.getClient(url);
    String options = "--to=latest --namespace=large.blobs";
    // Every write is done by then, and the progress record trails them.
    BsonDocument readBack =
        createDocument(
            "failCommands", List.of("find"), "namespace", "large.blobs", "errorCode", 91);
    int entryCount = TestData.setFailpoint(client, "failCommand", true, readBack);
    Process restore =
        new ProcessBuilder(
                RunningBackup.createCommand(
                    backup.addStorageOptions("restore --target=%s %s".formatted(url, options))))
            .redirectErrorStream(true)
            .redirectOutput(directory.resolve("killed.log").toFile())
            .start();
    try {
      TestData.waitForFailpoint(client, "failCommand", entryCount + 1);
    } finally {
      restore.destroyForcibly().onExit().join();
      TestData.setFailpoint(client, "failCommand", false, new BsonDocument());
    }
    runJson(client, "admin", "{renameCollection: 'large.blobs', to: 'large.renamed'}");
    RunningBackup.Result missing = runRestore(url, options);
    assertThat(missing.output() + missing.errors()).contains("the target has lost large.blobs");
    runJson(client, "admin", "{renameCollection: 'large.renamed', to: 'large.blobs'}");
    runJson(client, "large", "{delete: 'blobs', deletes: [{q: {_id: 59}, limit: 1}]}");
    runJson(client, "large", "{insert: 'blobs', documents: [{_id: 'foreign'}]}");

    RunningBackup.Result other =
        runRestore(url, "--to=%s --namespace=logged.users".formatted(clusterTime));
    RunningBackup.Result differing = runRestore(url, options);
    runJson(client, "large", "{delete: 'blobs', deletes: [{q: {_id: 'foreign'}, limit: 1}]}");
    BsonDocument resumed = runRestore(url, options).parseJson();

    assertThat(other.output() + other.errors())
        .contains("unfinished restore", "--namespace large.blobs");
    assertThat(differing.output() + differing.errors())
        .contains("large.blobs has 61 documents", "expected 60");
    assertThat(resumed.getNumber("written_bytes").longValue()).isLessThan(32 << 20);
    assertThat(getCollection(client, "large.blobs").countDocuments()).isEqualTo(60);
    assertThat(
            runRestore(url, "--to=%s --namespace=logged.users".formatted(clusterTime))
                .checkSuccess()
                .errors())
        .contains("logged.users has no shard key");
    assertThat(Bank.readSnapshot(client, "logged.users", Bank.readClusterTime(client)))
        .isEqualTo(expectedDocuments.get("logged.users"));
  }

  @Test
  void omitsTheDroppedIndexOfAHashedShardKey() {
    MongoClient router = target.getRouter();
    try {
      runRestore(target.getRouterUrl(), "--to=%s --namespace=hashed.*".formatted(clusterTime))
          .checkSuccess();

      assertThat(getCollection(router, "hashed.unindexed").listIndexes())
          .extracting(index -> index.getString("name"))
          .containsExactly("_id_");
      assertThat(getCollection(router, "hashed.unindexed").countDocuments()).isEqualTo(2);
    } finally {
      router.getDatabase("hashed").drop();
    }
  }

  @Test
  void keepsTheChangesOfAutomaticIndexes() {
    MongoClient router = target.getRouter();
    try {
      runRestore(target.getRouterUrl(), "--to=%s --namespace=changed.*".formatted(clusterTime))
          .checkSuccess();

      assertThat(getCollection(router, "changed.relaxed").countDocuments()).isEqualTo(2);
      assertThat(getCollection(router, "changed.relaxed").listIndexes())
          .extracting(index -> index.getString("name"))
          .containsExactlyInAnyOrder("_id_", "compound");
      assertThat(getCollection(router, "changed.hidden").listIndexes())
          .extracting(index -> index.getString("name") + " " + index.get("hidden"))
          .containsExactly("m_1_t_1 true");
      assertThat(getCollection(router, "changed.dropped").listIndexes()).isEmpty();
    } finally {
      router.getDatabase("changed").drop();
    }
  }

  @Test
  void exportsExtendedJsonAndResolvesClusterTimes() {
    assertThat(
            backup
                .runOnStorage("export --namespace=logged.sessions --to=" + clusterTime)
                .checkSuccess()
                .output())
        .isEqualTo(
            """
            {"namespace": "logged.sessions", "document": {"_id": {"$numberInt": "1"}, "end": {"$date": {"$numberLong": "4102444800000"}}}}
            """);
    assertThat(
            backup
                .runOnStorage("backup resolve --json --to=" + clusterTime)
                .parseJson()
                .getString("source_version")
                .getValue())
        .isEqualTo(clusterTime);
    long seconds = Long.parseLong(clusterTime.split(",")[0]) - 1;
    assertThat(
            backup
                .runOnStorage(
                    "backup resolve --json --to=" + Instant.ofEpochSecond(seconds, 900_000_000))
                .parseJson()
                .getString("source_version")
                .getValue())
        .isEqualTo(seconds + ",0");
  }
}
