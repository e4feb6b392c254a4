package io.tidemark.mongodb;

import static io.tidemark.mongodb.TestData.callWhenAvailable;
import static io.tidemark.mongodb.TestData.runJson;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.base.Splitter;
import com.google.common.collect.ListMultimap;
import com.google.common.collect.Maps;
import com.google.common.collect.MultimapBuilder;
import com.google.protobuf.ByteString;
import io.tidemark.api.InvalidInputException;
import io.tidemark.api.Key;
import io.tidemark.api.KeyRanges;
import io.tidemark.api.source.BackupRows;
import io.tidemark.api.source.Row;
import io.tidemark.api.source.Shard;
import io.tidemark.api.source.SourceCommit;
import io.tidemark.api.source.SourceWatermark;
import io.tidemark.mongodb.capture.MongoSource;
import io.tidemark.mongodb.client.MongoUrl;
import io.tidemark.mongodb.demo.Bank;
import io.tidemark.mongodb.demo.LocalMongo;
import io.tidemark.mongodb.record.ClusterTimes;
import io.tidemark.mongodb.record.MongoMergeOperator;
import io.tidemark.mongodb.restore.MongoState;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.TreeMap;
import java.util.function.Consumer;
import org.assertj.core.api.SoftAssertions;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/**
 * Resolves the state at every commit time within a DDL command of a real sharded cluster, both from
 * the log and from a base snapshot of that time.
 */
class DdlHistoryIT {
  private static final String REFUSED = "refused";

  /** The collection {@code a} has the documents 1 to 3, and {@code b} has the document 4. */
  private static final Map<String, String> COMMANDS =
      Map.of(
          "move a", "admin {moveCollection: 'test.a', toShard: 's1'}",
          "rename out", "admin {renameCollection: 'test.a', to: 'other.a'}",
          "shard a", "admin {shardCollection: 'test.a', key: {_id: 1}}",
          "split a",
              "admin {moveRange: 'test.a', min: {_id: 2}, max: {_id: {$maxKey: 1}}, toShard: 's1', waitForDelete: true}",
          "drop a", "test {drop: 'a'}",
          "drop database", "test {dropDatabase: 1}",
          "cap a", "test {convertToCapped: 'a', size: 100000}",
          "rename a", "admin {renameCollection: 'test.a', to: 'test.b', dropTarget: true}",
          "rename b", "admin {renameCollection: 'test.b', to: 'test.a', dropTarget: true}");

  @TempDir(cleanup = CleanupMode.ON_SUCCESS)
  static Path directory;

  private static LocalMongo servers;
  private static MongoSource source;
  private static List<Shard> shards;

  private record StoredRows(NavigableMap<Key, ByteString> values) implements BackupRows {
    @Override
    public long getTimestamp() {
      return 1;
    }

    @Override
    public void readRows(KeyRanges ranges, Consumer<Row> consumer) {
      Maps.filterKeys(values, ranges::contains)
          .forEach((key, value) -> consumer.accept(new Row(key, value)));
    }

    void applyCommit(SourceCommit commit) {
      values.keySet().removeIf(commit.deletedRanges()::contains);
      commit.writes().forEach((key, value) -> values.compute(key, (_, _) -> value.orElse(null)));
      commit
          .merges()
          .forEach(
              (key, merge) ->
                  values.computeIfPresent(
                      key,
                      (_, base) ->
                          new MongoMergeOperator().applyOperand(key, base, merge.operand())));
    }

    /** Returns the document count of {@code namespace}, "absent" or "refused". */
    String describeCollection(String namespace) {
      MongoState state;
      try {
        state = new MongoAdapter().readState(this, List.of(namespace)).orElseThrow();
      } catch (InvalidInputException e) {
        assertThat(e.getMessage()).containsAnyOf("matches no collection", "was replacing");
        return e.getMessage().contains("was replacing") ? REFUSED : "absent";
      }
      return Long.toString(
          Maps.filterKeys(values, state.getRanges()::contains).entrySet().stream()
              .flatMap(row -> state.toLogicalRow(new Row(row.getKey(), row.getValue())).stream())
              .count());
    }
  }

  @BeforeAll
  static void startCluster() {
    servers = new LocalMongo(directory);
    servers.startCluster(1, 1);
    source = new MongoSource(new MongoUrl(servers.getRouterUrl()));
    shards =
        callWhenAvailable(() -> source.readDirectory(source.readTimestamp(), Optional.empty()))
            .shards();
  }

  @AfterAll
  static void stopCluster() throws IOException {
    source.close();
    servers.close();
  }

  private static void runCommand(String name) {
    List<String> parts = Splitter.on(' ').limit(2).splitToList(COMMANDS.get(name));
    runJson(servers.getRouter(), parts.getFirst(), parts.getLast());
  }

  private static StoredRows scanRows(Map<Shard, SourceWatermark> watermarks, long timestamp) {
    var rows = new StoredRows(new TreeMap<>());
    watermarks.forEach(
        (shard, watermark) ->
            callWhenAvailable(
                    () -> source.scanSnapshot(shard, watermark, timestamp, shard.range(), 1 << 24))
                .forEach(row -> rows.values().put(row.key(), row.value())));
    return rows;
  }

  private static SourceWatermark waitForWatermark(Shard shard, long timestamp) {
    SourceWatermark watermark;
    do {
      watermark = callWhenAvailable(() -> source.readWatermark(shard));
    } while (watermark.version() < timestamp);
    return watermark;
  }

  /**
   * The last columns are the permitted states of {@code test.a}, {@code test.b} and {@code
   * other.a}.
   */
  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          move a           | drop a        | 3 absent         | 1                | absent
          shard a, split a | drop a        | 3 absent         | 1                | absent
          move a           | drop database | 3 absent         | 1 absent         | absent
          move a           | rename b      | 3 refused 1      | 1 refused absent | absent
          move a           | rename out    | 3 refused absent | 1                | absent refused 3
          shard a, split a | rename a      | 3 refused absent | 1 refused 3      | absent
          move a           | cap a         | 3 refused        | 1                | absent
          """)
  void restoresTheStateBeforeOrAfterTheCommand(
      String setup, String command, String statesOfA, String statesOfB, String statesOfOther) {
    for (String database : List.of("test", "other")) {
      servers.getRouter().getDatabase(database).drop();
      runJson(
          servers.getRouter(),
          "admin",
          "{enableSharding: '%s', primaryShard: 's0'}".formatted(database));
    }
    runJson(
        servers.getRouter(), "test", "{insert: 'a', documents: [{_id: 1}, {_id: 2}, {_id: 3}]}");
    runJson(servers.getRouter(), "test", "{insert: 'b', documents: [{_id: 4}]}");
    Splitter.on(", ").split(setup).forEach(DdlHistoryIT::runCommand);
    long startTs = Bank.readClusterTime(servers.getRouter());

    runCommand(command);

    long endTs = Bank.readClusterTime(servers.getRouter());
    Map<Shard, SourceWatermark> watermarks =
        Maps.toMap(shards, shard -> waitForWatermark(shard, endTs));
    ListMultimap<Long, SourceCommit> commitsByTime =
        MultimapBuilder.treeKeys().arrayListValues().build();
    for (Shard shard : shards) {
      TestData.readCommits(() -> source.openReader(shard, startTs), endTs)
          .forEach(commit -> commitsByTime.put(commit.version(), commit));
    }
    Map<String, List<String>> permittedStates =
        Map.of(
            "test.a",
            List.of(statesOfA.split(" ")),
            "test.b",
            List.of(statesOfB.split(" ")),
            "other.a",
            List.of(statesOfOther.split(" ")));
    StoredRows logged = scanRows(watermarks, startTs);
    var assertions = new SoftAssertions();
    for (long timestamp : commitsByTime.keySet()) {
      commitsByTime.get(timestamp).forEach(logged::applyCommit);
      StoredRows scanned = scanRows(watermarks, timestamp);
      String time = ClusterTimes.formatClusterTime(timestamp);
      permittedStates.forEach(
          (namespace, states) -> {
            assertions
                .assertThat(logged.describeCollection(namespace))
                .as("%s at %s from the log", namespace, time)
                .isIn(states);
            assertions
                .assertThat(scanned.describeCollection(namespace))
                .as("%s at %s from a snapshot", namespace, time)
                .isIn(states);
          });
    }
    assertions.assertAll();
  }
}
