package io.tidemark.systemtests;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.MapDifference;
import com.google.common.collect.Maps;
import com.google.protobuf.ByteString;
import io.tidemark.api.Key;
import io.tidemark.api.KeyRange;
import io.tidemark.api.KeyRanges;
import io.tidemark.cli.command.ExitCode;
import io.tidemark.client.CommitResult;
import io.tidemark.client.TidemarkClient;
import io.tidemark.launcher.LocalCluster;
import io.tidemark.runtime.text.Json;
import io.tidemark.systemtests.fixture.CliResult;
import io.tidemark.systemtests.fixture.ClusterExtension;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.concurrent.Executors;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.api.io.TempDir;
import tools.jackson.databind.JsonNode;

/** The difference of a rollback, from the log and from the store, and as a plan. */
class RollbackDifferenceIT {
  private static final int KEY_COUNT = 300;

  @RegisterExtension static final ClusterExtension fixture = new ClusterExtension();

  private final LocalCluster cluster = fixture.getCluster();
  @AutoClose private final TidemarkClient client = TidemarkClient.connect(cluster.loadConfig());

  @BeforeAll
  static void startTask() {
    String storage = "--storage=" + fixture.getCluster().getStorageUrl();
    fixture.getCli().run("task", "start", "main", storage).assertSuccess();
  }

  @Test
  void undoesTheWritesUpToItsFence() throws Exception {
    writeKeys("busy/", new Random(1), KEY_COUNT);
    long goodTs = waitForBackup();
    Map<String, String> good = scanKeys("busy/", goodTs);
    var isFinished = new AtomicBoolean();
    JsonNode result;
    try (var executor = Executors.newVirtualThreadPerTaskExecutor();
        AutoCloseable _ = () -> isFinished.set(true)) {
      var writer =
          executor.submit(
              () -> {
                var random = new Random(2);
                while (!isFinished.get()) {
                  var _ = tryWriteKeys("busy/", random, 2);
                  MILLISECONDS.sleep(20);
                }
                return null;
              });
      result = runRollback("busy/", goodTs, "--yes").readJson();
      isFinished.set(true);
      writer.get();
    }

    assertThat(scanKeys("busy/", getTimestamp(result, "commit_ts"))).isEqualTo(good);
    MapDifference<String, String> difference =
        Maps.difference(good, scanKeys("busy/", getTimestamp(result, "undo_ts")));
    assertThat(result.get("put_count").asInt())
        .isPositive()
        .isEqualTo(difference.entriesOnlyOnLeft().size() + difference.entriesDiffering().size());
    assertThat(result.get("delete_count").asInt())
        .isEqualTo(difference.entriesOnlyOnRight().size());
    assertThat(result.get("checksum").asString())
        .isEqualTo(client.openSnapshot(goodTs).computeChecksum(createRanges("busy/")).toString());
  }

  @Test
  void writesNoKeyThatHasReturnedToItsValue() {
    runCommand("kv", "put", "returned/same", "1");
    long goodTs = waitForBackup();
    runCommand("kv", "put", "returned/same", "2");
    runCommand("kv", "put", "returned/same", "1");
    runCommand("kv", "put", "returned/absent", "1");
    runCommand("kv", "delete", "returned/absent");

    JsonNode result = runRollback("returned/", goodTs, "--yes").readJson();

    assertThat(result.get("put_count").asInt()).isZero();
    assertThat(result.get("delete_count").asInt()).isZero();
  }

  @Test
  void planRepairsOnlyTheKeysThatHaveNotChangedSince(@TempDir Path directory) throws IOException {
    for (String key : List.of("changed", "deleted", "intact", "paid")) {
      runCommand("kv", "put", "plan/" + key, "good \"" + key);
    }
    long goodTs = waitForBackup();
    runCommand("kv", "put", "plan/changed", "bad");
    runCommand("kv", "put", "plan/paid", "bad");
    runCommand("kv", "put", "plan/added", "bad");
    runCommand("kv", "delete", "plan/deleted");
    Path plan = directory.resolve("plan.jsonl");

    runRollback("plan/", goodTs, "--plan=" + plan).assertSuccess();
    runRollback("plan/", goodTs, "--plan=" + plan).assertFailure(ExitCode.FAILURE, "exists");
    assertThat(scanKeys("plan/", client.fetchTimestamp())).containsEntry("plan/changed", "bad");
    runCommand("kv", "put", "plan/paid", "payment");

    CliResult result = fixture.getCli().runWithInput(Files.readString(plan), "kv", "apply");

    result.assertFailure(ExitCode.FAILURE, "the condition of 1 failed");
    assertThat(result.stdout().lines())
        .map(Json.MAPPER::readTree)
        .map(line -> line.get("id").asString() + " " + line.get("outcome").asString())
        .containsExactlyInAnyOrder(
            "plan/added committed",
            "plan/changed committed",
            "plan/deleted committed",
            "plan/paid condition_failed");
    Map<String, String> expected = new HashMap<>(scanKeys("plan/", goodTs));
    expected.put("plan/paid", "payment");
    assertThat(scanKeys("plan/", client.fetchTimestamp())).isEqualTo(expected);
  }

  @Test
  void relativeTimeBeforeTheWindowListsFromItsStart() {
    runCommand("kv", "put", "relative/key", "1");
    var _ = waitForBackup();

    CliResult result =
        runOnBackup("backup", "changes", "--prefix=relative/", "--from=-1d", "--to=latest");

    assertThat(result.readJsonLines()).hasSize(1);
    assertThat(result.stderr()).contains("before the restorable window");
    runOnBackup("backup", "changes", "--from=2020-01-01T00:00:00Z", "--to=latest")
        .assertFailure(ExitCode.FAILURE, "outside the restorable window");
  }

  private void writeKeys(String prefix, Random random, int count) {
    assertThat(tryWriteKeys(prefix, random, count)).isInstanceOf(CommitResult.Committed.class);
  }

  private CommitResult tryWriteKeys(String prefix, Random random, int count) {
    return client.runTransaction(
        transaction -> {
          for (int index = 0; index < count; index++) {
            Key key = Key.ofUtf8(prefix + random.nextInt(KEY_COUNT));
            if (random.nextInt(4) == 0) {
              transaction.delete(key);
            } else {
              transaction.put(key, ByteString.copyFromUtf8("value-" + random.nextInt(3)));
            }
          }
        });
  }

  private Map<String, String> scanKeys(String prefix, long timestamp) {
    return fixture
        .getCli()
        .run("kv", "scan", "--prefix=" + prefix, "--at=" + timestamp)
        .readJsonLines()
        .stream()
        .collect(
            Collectors.toMap(
                line -> line.get("key").asString(), line -> line.get("value").asString()));
  }

  /** Returns a time that the backup has. */
  private long waitForBackup() {
    long timestamp = client.fetchTimestamp();
    runCommand("task", "wait", "main", "--until=" + timestamp);
    return timestamp;
  }

  private CliResult runRollback(String prefix, long timestamp, String option) {
    String clusterOption = "--cluster=" + cluster.getConfigFile();
    return runOnBackup(
        "rollback", clusterOption, "--prefix=" + prefix, "--to=" + timestamp, option);
  }

  private CliResult runOnBackup(String... arguments) {
    Stream<String> options =
        Stream.of("--storage=" + cluster.getStorageUrl(), "--task=main", "--json");
    return fixture
        .getCli()
        .run(Stream.concat(Stream.of(arguments), options).toArray(String[]::new));
  }

  private static void runCommand(String... arguments) {
    fixture.getCli().run(arguments).assertSuccess();
  }

  private static long getTimestamp(JsonNode result, String field) {
    return Long.parseLong(result.get(field).stringValue());
  }

  private static KeyRanges createRanges(String prefix) {
    return KeyRanges.of(KeyRange.ofPrefix(Key.ofUtf8(prefix)));
  }
}
