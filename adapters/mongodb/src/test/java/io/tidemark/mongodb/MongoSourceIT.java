package io.tidemark.mongodb;

import static io.tidemark.mongodb.TestData.callWhenAvailable;
import static io.tidemark.mongodb.TestData.getCollection;
import static io.tidemark.mongodb.TestData.runJson;
import static io.tidemark.mongodb.TestData.setFailpoint;
import static io.tidemark.mongodb.client.Documents.createDocument;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.collect.HashMultiset;
import com.google.common.collect.Maps;
import com.google.common.collect.Multiset;
import com.google.common.io.MoreFiles;
import com.google.common.io.RecursiveDeleteOption;
import com.google.protobuf.ByteString;
import com.mongodb.client.ClientSession;
import com.mongodb.client.MongoClient;
import com.mongodb.client.MongoCollection;
import io.tidemark.api.Key;
import io.tidemark.api.KeyRange;
import io.tidemark.api.UnavailableException;
import io.tidemark.api.feed.HistoryUnavailableException;
import io.tidemark.api.source.CommitReader;
import io.tidemark.api.source.Row;
import io.tidemark.api.source.Shard;
import io.tidemark.api.source.SourceCommit;
import io.tidemark.api.source.SourceWatermark;
import io.tidemark.mongodb.bson.RawDocumentWriter;
import io.tidemark.mongodb.bson.RawElement;
import io.tidemark.mongodb.bson.ShardKeyHash;
import io.tidemark.mongodb.capture.MongoSource;
import io.tidemark.mongodb.client.MongoUrl;
import io.tidemark.mongodb.demo.Bank;
import io.tidemark.mongodb.demo.LocalMongo;
import io.tidemark.mongodb.record.ClusterTimes;
import io.tidemark.mongodb.record.MongoMergeOperator;
import io.tidemark.mongodb.record.RecordKeys;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.Random;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.bson.BsonDocument;
import org.bson.BsonType;
import org.bson.BsonValue;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Reads real replica sets through the adapter's source, in this process. */
class MongoSourceIT {
  @TempDir(cleanup = CleanupMode.ON_SUCCESS)
  static Path directory;

  private static LocalMongo servers;
  private static MongoClient client;

  private MongoSource source;
  private Shard shard;

  @BeforeAll
  static void startServers() {
    servers = new LocalMongo(directory, TestData.TEST_COMMANDS, "");
    servers.startReplicaSet("single", 1);
    client = servers.getClient(servers.getReplicaSetUrl("single"));
  }

  @AfterAll
  static void stopServers() throws IOException {
    servers.close();
  }

  @BeforeEach
  void openSource() {
    client.getDatabase("test").drop();
    openSource(servers.getReplicaSetUrl("single"));
  }

  private void openSource(String url) {
    if (source != null) {
      source.close();
    }
    source = new MongoSource(new MongoUrl(url));
    shard = callWhenAvailable(() -> source.readDirectory(0, Optional.empty())).shards().getFirst();
  }

  @AfterEach
  void closeSource() {
    source.close();
  }

  private SourceWatermark readWatermark() {
    return callWhenAvailable(() -> source.readWatermark(shard));
  }

  private List<SourceCommit> readCommits(long afterTs, long untilTs) {
    return TestData.readCommits(() -> source.openReader(shard, afterTs), untilTs);
  }

  private List<Row> scanPage(SourceWatermark watermark, Key startKey, int maxBytes) {
    return callWhenAvailable(
        () ->
            source.scanSnapshot(
                shard,
                watermark,
                watermark.version(),
                new KeyRange(startKey, shard.range().endKey()),
                maxBytes));
  }

  /** Calls {@code afterPage} between pages. */
  private NavigableMap<Key, ByteString> scanRows(
      SourceWatermark watermark, int maxBytes, Runnable afterPage) {
    NavigableMap<Key, ByteString> rows = new TreeMap<>();
    while (true) {
      List<Row> page =
          scanPage(
              watermark,
              rows.isEmpty() ? shard.range().startKey() : rows.lastKey().getSuccessor(),
              maxBytes);
      if (page.isEmpty()) {
        return rows;
      }
      assertThat(page).extracting(Row::key).isSorted().doesNotHaveDuplicates();
      page.forEach(row -> rows.put(row.key(), row.value()));
      afterPage.run();
    }
  }

  private NavigableMap<Key, ByteString> scanRows(SourceWatermark watermark) {
    return scanRows(watermark, 1 << 20, () -> {});
  }

  private static Multiset<ByteString> selectDocuments(Map<Key, ByteString> rows) {
    return HashMultiset.create(
        Maps.filterKeys(rows, key -> RecordKeys.parseKind(key) == RecordKeys.Kind.DOCUMENT)
            .values());
  }

  /** Asserts that the rows at {@code start} and the log give the rows that the server has now. */
  private void assertLogIsExact(SourceWatermark start) {
    NavigableMap<Key, ByteString> rows = scanRows(start);
    SourceWatermark end = readWatermark();
    for (SourceCommit commit : readCommits(start.version(), end.version())) {
      rows.keySet().removeIf(commit.deletedRanges()::contains);
      commit.writes().forEach((key, value) -> rows.compute(key, (_, _) -> value.orElse(null)));
      commit
          .merges()
          .forEach(
              (key, merge) ->
                  rows.put(
                      key,
                      new MongoMergeOperator().applyOperand(key, rows.get(key), merge.operand())));
    }
    NavigableMap<Key, ByteString> expected = scanRows(end);
    assertThat(selectDocuments(rows).equals(selectDocuments(expected)))
        .as("whether the documents are equal")
        .isTrue();
    assertThat(rows.keySet()).isEqualTo(expected.keySet());
    // The order of a catalog record's fields has no meaning.
    Maps.filterKeys(expected, key -> RecordKeys.parseKind(key) != RecordKeys.Kind.DOCUMENT)
        .forEach(
            (key, value) ->
                assertThat(parseDocument(rows.get(key))).isEqualTo(parseDocument(value)));
  }

  private static org.bson.Document parseDocument(ByteString value) {
    return org.bson.Document.parse(RawElement.ofDocument(value).asDocument().toJson());
  }

  private static List<Integer> listWrittenIds(List<SourceCommit> commits) {
    return commits.stream()
        .flatMap(commit -> commit.writes().entrySet().stream())
        .filter(write -> RecordKeys.parseKind(write.getKey()) == RecordKeys.Kind.DOCUMENT)
        .map(
            write ->
                RawElement.ofDocument(write.getValue().orElseThrow()).getField("_id").asInt32())
        .toList();
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "",
        ", clusteredIndex: {key: {_id: 1}, unique: true}",
        ", collation: {locale: 'en', strength: 3, caseFirst: 'lower'}"
      })
  void pagesThroughIdsOfEveryTypeAlsoAfterAFailover(String options) {
    runJson(client, "test", "{create: 'ids'" + options + "}");
    // A collation ignores control characters, and cannot index a symbol.
    TestData.listUnusualIds().stream()
        .filter(
            id ->
                !options.contains("collation")
                    || !(id.isSymbol()
                        || (id.isString()
                            && id.asString().getValue().chars().anyMatch(Character::isISOControl))))
        .forEach(id -> getCollection(client, "test.ids").insertOne(createDocument("_id", id)));
    SourceWatermark watermark = readWatermark();
    Multiset<ByteString> expected = Bank.readSnapshot(client, "test.ids", watermark.version());

    assertThat(selectDocuments(scanRows(watermark, 1, () -> {})))
        .isEqualTo(expected)
        .hasSizeGreaterThan(60);
    assertThat(
            selectDocuments(
                scanRows(watermark, 200, () -> openSource(servers.getReplicaSetUrl("single")))))
        .isEqualTo(expected);
  }

  @Test
  void hashesShardKeysAsTheServerDoes() {
    for (BsonValue value : TestData.listUnusualIds()) {
      BsonDocument stage =
          createDocument(
              "$documents",
              List.of(
                  createDocument(
                      "hash",
                      createDocument("$toHashedIndexKey", createDocument("$literal", value)))));
      assertThat(
              ShardKeyHash.computeHash(
                  RawElement.ofDocument(createDocument("value", value)).getFirstField()))
          .as("the hash of %s", value)
          .isEqualTo(
              client
                  .getDatabase("test")
                  .aggregate(List.of(stage), BsonDocument.class)
                  .first()
                  .getInt64("hash")
                  .getValue());
    }
  }

  @Test
  void continuesAScanAfterARenameAndReadsExactlyTheRequestedTime() {
    getCollection(client, "test.old")
        .insertMany(IntStream.range(0, 50).mapToObj(id -> createDocument("_id", id)).toList());
    SourceWatermark before = readWatermark();
    List<Row> firstPage = scanPage(before, shard.range().startKey(), 1000);
    runJson(client, "admin", "{renameCollection: 'test.old', to: 'test.new'}");
    runJson(client, "test", "{insert: 'new', documents: [{_id: 50}]}");
    Key nextKey = firstPage.getLast().key().getSuccessor();

    List<Row> laterPage = scanPage(readWatermark(), nextKey, 1 << 20);
    List<Row> earlierPage = scanPage(before, nextKey, 1 << 20);

    assertThat(firstPage).hasSizeBetween(3, 40);
    assertThat(firstPage.size() + laterPage.size())
        .as("the shard, its catalog and 51 documents")
        .isEqualTo(53);
    assertThat(earlierPage).isEqualTo(laterPage.subList(0, laterPage.size() - 1));
  }

  @Test
  void followsAnIdThatChangesItsTypeAndRepeatedFieldNames() {
    RawElement one = RawElement.ofDocument(createDocument("value", 1)).getFirstField();
    RawElement repeated =
        new RawDocumentWriter(64)
            .addFields(createDocument("_id", 2, "padding", "x".repeat(200)))
            .addField("n", one)
            .addField("n", one)
            .finish(BsonType.DOCUMENT);
    runJson(client, "test", "{insert: 'odd', documents: [{_id: 1}, {_id: {a: 1}}]}");
    getCollection(client, "test.odd").insertOne(repeated.asDocument());
    SourceWatermark start = readWatermark();

    runJson(
        client,
        "test",
        """
        {update: 'odd', updates: [{q: {_id: 1}, u: {_id: 1.0, n: 1}}, {q: {_id: {a: 1}}, u: {_id: {a: {$numberLong: '1'}}}},
          {q: {}, u: {$inc: {n: 5}}, multi: true}]}""");

    assertLogIsExact(start);
    assertThat(selectDocuments(scanRows(readWatermark())))
        .anyMatch(
            document ->
                RawElement.ofDocument(document).listFields().stream()
                        .filter(field -> field.hasName("n"))
                        .count()
                    == 2);
  }

  @Test
  void appliesRandomUpdatesAsTheServerDoes() {
    var random = new Random(1);
    MongoCollection<BsonDocument> documents = getCollection(client, "test.random");
    IntStream.range(0, 5)
        .forEach(
            id ->
                documents.insertOne(
                    createDocument(
                        "_id",
                        id,
                        "padding",
                        "x".repeat(500),
                        "list",
                        List.of(1, createDocument("a", 1), 3))));
    SourceWatermark start = readWatermark();
    List<String> updates =
        List.of(
            "{$inc: {'a#': #}}",
            "{$set: {'b.c#.d': 'é#'}}",
            "{$unset: {'a#': 1, 'b.c#': 1}}",
            "{$push: {list: {a: #}}}",
            "{$pop: {list: 1}}",
            "{$set: {'list.#': [#]}}",
            "{$rename: {'a#': 'renamed'}}",
            "[{$set: {list: {$slice: ['$list', #]}}}]",
            "[{$set: {list: {$map: {input: '$list', in: {a: #, b: 'longer than the difference'}}}}}]",
            "[{$replaceWith: {$mergeObjects: [{_id: '$_id', 'a#': #}, '$$ROOT']}}]");

    try (ClientSession session = client.startSession()) {
      for (int index = 0; index < 300; index++) {
        if (index % 20 == 0) {
          session.startTransaction();
        }
        String update =
            updates
                .get(random.nextInt(updates.size()))
                .replace("#", Integer.toString(random.nextInt(6)));
        assertThat(
                client
                    .getDatabase("test")
                    .runCommand(
                        session,
                        BsonDocument.parse(
                            "{update: 'random', updates: [{q: {_id: %d}, u: %s}]}"
                                .formatted(random.nextInt(5), update))))
            .doesNotContainKey("writeErrors");
        if (index % 20 == 10) {
          session.commitTransaction();
          assertLogIsExact(start);
        }
      }
    }
  }

  @Test
  void followsLargeTransactionsBatchesAndCatalogChanges() {
    runJson(client, "test", "{insert: 'dropped', documents: [{_id: 1}]}");
    runJson(client, "test", "{insert: 'replaced', documents: [{_id: 1}]}");
    runJson(client, "test", "{create: 'large'}");
    SourceWatermark start = readWatermark();

    try (ClientSession session = client.startSession()) {
      session.withTransaction(
          () ->
              getCollection(client, "test.large")
                  .insertMany(
                      session,
                      IntStream.range(0, 3)
                          .mapToObj(id -> createDocument("_id", id, "text", "x".repeat(6 << 20)))
                          .toList()));
    }
    getCollection(client, "test.batch")
        .insertMany(
            IntStream.range(0, 3000).mapToObj(id -> createDocument("_id", id, "a", id)).toList());
    Stream.of(
            "{delete: 'batch', deletes: [{q: {a: {$gt: 100}}, limit: 0}]}",
            "{drop: 'dropped'}",
            "{createIndexes: 'batch', indexes: [{key: {a: 1}, name: 'a'}, {key: {b: 'text'}, name: 'b'}]}",
            "{dropIndexes: 'batch', index: 'b'}",
            "{createIndexes: 'empty', indexes: [{key: {a: 1}, name: 'a', hidden: true}]}",
            "{collMod: 'empty', index: {keyPattern: {a: 1}, hidden: false}}",
            "{collMod: 'batch', index: {name: 'a', prepareUnique: true}}",
            "{collMod: 'batch', index: {name: 'a', unique: true}}",
            "{collMod: 'batch', index: {name: 'a', expireAfterSeconds: 60}}",
            "{collMod: 'batch', validator: {a: {$gte: 0}}}",
            "{collMod: 'empty', validationAction: 'warn'}",
            "{create: 'capped', capped: true, size: 4096}",
            "{collMod: 'capped', cappedSize: 8192, cappedMax: 2}",
            "{insert: 'capped', documents: [{}, {}, {}]}",
            "{create: 'view', viewOn: 'batch', pipeline: []}",
            "{aggregate: 'batch', pipeline: [{$out: 'replaced'}], cursor: {}}",
            "{convertToCapped: 'replaced', size: 100000}")
        .forEach(command -> runJson(client, "test", command));
    runJson(client, "admin", "{renameCollection: 'test.batch', to: 'test.renamed'}");

    assertLogIsExact(start);
  }

  @Test
  void doesNotPassAnOplogHole() {
    runJson(client, "test", "{create: 'hole'}");
    long startTs = readWatermark().version();
    String failpoint = "hangAfterCollectionInserts";
    int entryCount =
        setFailpoint(
            client,
            failpoint,
            true,
            createDocument("collectionNS", "test.hole", "first_id", "hanging"));
    var insert =
        CompletableFuture.runAsync(
            () -> runJson(client, "test", "{insert: 'hole', documents: [{_id: 'hanging'}]}"));
    long laterTs;
    try {
      TestData.waitForFailpoint(client, failpoint, entryCount + 1);
      laterTs =
          ClusterTimes.toTimestamp(
              runJson(
                      client,
                      "test",
                      "{insert: 'hole', documents: [{_id: 2}], writeConcern: {w: 1}}")
                  .getTimestamp("operationTime"));

      assertThatThrownBy(() -> source.readWatermark(shard))
          .isInstanceOf(UnavailableException.class);
    } finally {
      setFailpoint(client, failpoint, false, new BsonDocument());
    }
    insert.join();
    assertThat(readCommits(startTs, laterTs)).hasSize(2);
  }

  @Test
  void omitsAWriteThatAFailoverRollsBackAndReadsFromSecondaries() {
    servers.startReplicaSet("triple", 3);
    MongoClient replicated = servers.getClient(servers.getReplicaSetUrl("triple"));
    runJson(
        replicated, "test", "{insert: 'rollback', documents: [{_id: 0}], writeConcern: {w: 3}}");
    openSource(servers.getReplicaSetUrl("triple") + "/?readPreference=secondary");
    SourceWatermark start = readWatermark();
    int primaryPort = servers.findPrimaryPort("triple");
    List<MongoClient> secondaries =
        servers.listPorts("triple").stream()
            .filter(port -> port != primaryPort)
            .map(servers::getMember)
            .toList();
    for (MongoClient secondary : secondaries) {
      TestData.waitForFailpoint(
          secondary,
          "stopReplProducer",
          setFailpoint(secondary, "stopReplProducer", true, new BsonDocument()) + 1);
    }
    runJson(
        servers.getMember(primaryPort),
        "test",
        "{insert: 'rollback', documents: [{_id: 1}], writeConcern: {w: 1}}");

    assertThatThrownBy(() -> source.readWatermark(shard)).isInstanceOf(UnavailableException.class);
    servers.killServer(primaryPort);
    secondaries.forEach(
        secondary -> setFailpoint(secondary, "stopReplProducer", false, new BsonDocument()));
    runJson(
        servers.getMember(servers.findPrimaryPort("triple")),
        "test",
        "{insert: 'rollback', documents: [{_id: 2}]}");

    SourceWatermark end = readWatermark();
    assertThat(callWhenAvailable(() -> source.isContinuation(shard, start, end))).isTrue();
    assertThat(listWrittenIds(readCommits(start.version(), end.version()))).containsExactly(2);
    assertLogIsExact(start);
    servers.listPorts("triple").forEach(servers::killServer);
  }

  @Test
  void detectsAServerThatWasRestoredFromItsFiles() throws IOException {
    servers.startReplicaSet("restored", 1);
    int port = servers.findPrimaryPort("restored");
    openSource(servers.getReplicaSetUrl("restored"));
    SourceWatermark common = readWatermark();
    servers.killServer(port);
    Path dataDirectory = servers.getDataDirectory(port);
    RunningBackup.runCommand(
            List.of("cp", "-a", dataDirectory.toString(), directory.resolve("copy").toString()))
        .checkSuccess();
    servers.startServer(port);
    SourceWatermark lost = readWatermark();

    servers.killServer(port);
    MoreFiles.deleteRecursively(dataDirectory, RecursiveDeleteOption.ALLOW_INSECURE);
    Files.move(directory.resolve("copy"), dataDirectory);
    servers.startServer(port);

    SourceWatermark later = readWatermark();
    assertThat(later.historyId()).isEqualTo(lost.historyId());
    assertThat(callWhenAvailable(() -> source.isContinuation(shard, common, later))).isTrue();
    assertThat(callWhenAvailable(() -> source.isContinuation(shard, lost, later))).isFalse();
    try (CommitReader reader =
        callWhenAvailable(() -> source.openReader(shard, common.version()))) {
      assertThatThrownBy(() -> reader.checkWatermark(lost))
          .isInstanceOf(HistoryUnavailableException.class)
          .hasMessageContaining("restored or replaced");
    }
    servers.killServer(port);
  }

  @Test
  void refusesAnOplogThatHasRolledOver() {
    servers.startReplicaSet("small", 1, "--oplogSize", "5", "--syncdelay", "1");
    openSource(servers.getReplicaSetUrl("small"));
    long startTs = readWatermark().version();
    try (CommitReader openedReader = callWhenAvailable(() -> source.openReader(shard, startTs))) {
      TestData.rollOverOplog(servers.getClient(servers.getReplicaSetUrl("small")), startTs);

      long endTs = readWatermark().version();
      assertThatThrownBy(() -> openedReader.readCommit(endTs))
          .isInstanceOf(HistoryUnavailableException.class)
          .hasMessageContaining("no longer has");
      assertThatThrownBy(() -> source.openReader(shard, startTs))
          .isInstanceOf(HistoryUnavailableException.class);
    }
    servers.listPorts("small").forEach(servers::killServer);
  }
}
