package io.tidemark.mongodb;

import static io.tidemark.mongodb.client.Documents.createDocument;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import com.google.errorprone.annotations.CanIgnoreReturnValue;
import com.mongodb.client.MongoClient;
import com.mongodb.client.MongoCollection;
import io.tidemark.api.UnavailableException;
import io.tidemark.api.source.CommitReader;
import io.tidemark.api.source.SourceCommit;
import io.tidemark.mongodb.demo.LocalMongo;
import io.tidemark.mongodb.record.ClusterTimes;
import io.tidemark.mongodb.record.Namespaces;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.UUID;
import java.util.concurrent.Callable;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.bson.BsonArray;
import org.bson.BsonDocument;
import org.bson.BsonString;
import org.bson.BsonValue;

/** Values, commands and failpoints that several tests use. */
final class TestData {
  static final List<String> TEST_COMMANDS = List.of("--setParameter", "enableTestCommands=1");

  private TestData() {}

  /** Returns distinct values of every type that an {@code _id} can have, some longer than a key. */
  static List<BsonValue> listUnusualIds() {
    List<BsonValue> ids =
        new ArrayList<>(
            BsonArray.parse(
                """
                [{$minKey: 1}, null, {$numberDouble: "NaN"}, {$numberDouble: "-Infinity"}, -1e300, {$numberLong: "-9223372036854775808"},
                 -100, -10.5, -10, -1, {$numberDecimal: "-0.1"}, 0, 5e-324, 0.1, {$numberDecimal: "0.1"}, 1, {$numberDecimal: "1.5"},
                 {$numberDecimal: "2.5"}, 2, 9, 10, 11, 100, 101, {$numberDouble: "9007199254740992"}, {$numberLong: "9007199254740993"},
                 {$numberLong: "9223372036854775807"}, 9223372036854775808.0, {$numberDecimal: "1E+6000"}, {$numberDouble: "Infinity"},
                 "", "\\u0000", "A", "a", "a\\u0000", "a\\u0000b", "a\\u0001", "ab", {$symbol: "s"}, "é",
                 {}, {a: 1}, {a: 1, b: 1}, {a: 2}, {b: 0}, {a: "x"}, {a: {b: 1}}, {a: [1]}, {a: [1, 2]}, {a: ["x"]}, {ab: 1},
                 {$binary: {base64: "", subType: "00"}}, {$binary: {base64: "/w==", subType: "00"}}, {$binary: {base64: "AA==", subType: "80"}},
                 {$binary: {base64: "AAA=", subType: "00"}}, {$oid: "000000000000000000000001"}, {$oid: "ff0000000000000000000000"},
                 false, true, {$date: {$numberLong: "-5"}}, {$date: {$numberLong: "5"}}, {$timestamp: {t: 1, i: 9}},
                 {$timestamp: {t: 4000000000, i: 1}}, {$code: "f"}, {$code: "f", $scope: {a: 1}}, {$maxKey: 1}]
                """));
    IntStream.range(0, 5).forEach(index -> ids.add(new BsonString("x".repeat(5000) + index)));
    return ids;
  }

  /** Runs a command that is written in JSON, and throws if any of its writes fails. */
  @CanIgnoreReturnValue
  static BsonDocument runJson(MongoClient client, String database, String command) {
    BsonDocument reply =
        client.getDatabase(database).runCommand(BsonDocument.parse(command), BsonDocument.class);
    assertThat(reply).doesNotContainKey("writeErrors");
    return reply;
  }

  static MongoCollection<BsonDocument> getCollection(MongoClient client, String namespace) {
    return client
        .getDatabase(Namespaces.getDatabase(namespace))
        .getCollection(Namespaces.getCollection(namespace), BsonDocument.class);
  }

  /** Returns the number of times that the failpoint has been entered. */
  @CanIgnoreReturnValue
  static int setFailpoint(MongoClient server, String name, boolean isOn, BsonDocument data) {
    return LocalMongo.runCommand(
            server,
            createDocument(
                "configureFailPoint", name, "mode", isOn ? "alwaysOn" : "off", "data", data))
        .getNumber("count")
        .intValue();
  }

  static void waitForFailpoint(MongoClient server, String name, int entryCount) {
    LocalMongo.runCommand(
        server,
        createDocument(
            "waitForFailPoint",
            name,
            "timesEntered",
            entryCount,
            "maxTimeMS",
            RunningBackup.TIMEOUT.toMillis()));
  }

  /** Writes until the oplog, which must be small, has discarded {@code timestamp}. */
  static void rollOverOplog(MongoClient client, long timestamp) {
    await()
        .atMost(RunningBackup.TIMEOUT)
        .until(
            () -> {
              getCollection(client, "filler.filler")
                  .replaceOne(
                      createDocument("_id", 1),
                      createDocument("text", UUID.randomUUID().toString().repeat(10_000)),
                      new com.mongodb.client.model.ReplaceOptions().upsert(true));
              return ClusterTimes.toTimestamp(
                      getCollection(client, "local.oplog.rs").find().first().getTimestamp("ts"))
                  > timestamp;
            });
  }

  /** Repeats {@code call} while the source is unavailable. */
  @CanIgnoreReturnValue
  static <T> T callWhenAvailable(Callable<T> call) {
    return await()
        .atMost(RunningBackup.TIMEOUT)
        .pollDelay(Duration.ZERO)
        .ignoreExceptionsInstanceOf(UnavailableException.class)
        .until(call, _ -> true);
  }

  /** Returns the commits of {@code reader} up to {@code untilTs}, and closes it. */
  static List<SourceCommit> readCommits(Supplier<CommitReader> openReader, long untilTs) {
    return callWhenAvailable(
        () -> {
          try (CommitReader reader = openReader.get()) {
            return Stream.generate(() -> reader.readCommit(untilTs))
                .takeWhile(Optional::isPresent)
                .map(Optional::orElseThrow)
                .toList();
          }
        });
  }
}
