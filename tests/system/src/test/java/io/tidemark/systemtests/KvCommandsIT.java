package io.tidemark.systemtests;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import com.google.protobuf.ByteString;
import io.tidemark.api.Key;
import io.tidemark.cli.command.ExitCode;
import io.tidemark.client.CommitResult;
import io.tidemark.client.TidemarkClient;
import io.tidemark.client.Transaction;
import io.tidemark.client.TransactionId;
import io.tidemark.runtime.text.Json;
import io.tidemark.systemtests.fixture.Cli;
import io.tidemark.systemtests.fixture.CliResult;
import io.tidemark.systemtests.fixture.ClusterExtension;
import java.io.IOException;
import java.io.Writer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.api.io.TempDir;

/** Runs the {@code kv} commands against a cluster, as an operator would. */
class KvCommandsIT {
  @RegisterExtension
  static final ClusterExtension fixture =
      new ClusterExtension(options -> options.setObjectStore(false));

  private final Cli cli = fixture.getCli();

  @Test
  void readsCurrentAndEarlierVersions() {
    String putTs =
        cli.run("kv", "put", "single", "", "--json").readJson().get("commit_ts").stringValue();
    cli.run("kv", "delete", "single").assertSuccess();

    cli.run("kv", "get", "single").assertFailure(ExitCode.FAILURE, "key 'single' does not exist");
    assertThat(cli.run("kv", "get", "single", "--at", putTs, "--json").readJson().toString())
        .isEqualTo("{\"key\":\"single\",\"value\":\"\"}");
    cli.run("kv", "get", "single", "--at", "2999-01-01T00:00:00Z")
        .assertFailure(ExitCode.FAILURE, "in the future");
  }

  @Test
  void printsTheFinalOutcomeOfATransaction() {
    try (var client = TidemarkClient.connect(fixture.getCluster().loadConfig())) {
      Key key = Key.ofUtf8("outcome");
      Transaction committed = client.beginTransaction();
      committed.put(key, ByteString.EMPTY);
      long commitTs = ((CommitResult.Committed) committed.commit()).commitTs();
      Transaction undecided = client.beginTransaction();
      undecided.delete(key);
      undecided.prepare();

      assertThat(readOutcome(new TransactionId(committed.getStartTs(), key)))
          .isEqualTo("{\"outcome\":\"committed\",\"commit_ts\":\"%d\"}", commitTs);
      assertThat(readOutcome(new TransactionId(undecided.getStartTs(), key)))
          .isEqualTo("{\"outcome\":\"aborted\",\"commit_ts\":null}");
      assertThat(undecided.commit()).isInstanceOf(CommitResult.Aborted.class);
    }
    assertThat(cli.run("kv", "outcome", "12").stderr()).contains("'12' is not START_TS:");
  }

  private String readOutcome(TransactionId transaction) {
    return cli.run("kv", "outcome", transaction.toString(), "--json").readJson().toString();
  }

  @Test
  void refusesToPrintBinaryDataAsText() {
    cli.run("kv", "put", "--encoding=hex", "ff00", "00fe").assertSuccess();

    cli.run("kv", "scan", "--range=zz..").assertFailure(ExitCode.FAILURE, "--encoding hex");
    assertThat(cli.run("kv", "scan", "--encoding=hex", "--prefix=ff").stdout().lines())
        .containsExactly("{\"key\":\"ff00\",\"value\":\"00fe\"}");
  }

  @Test
  void appliesConcurrentLinesInInputOrderPerKey() {
    Map<String, String> expectedValues = new TreeMap<>();
    var input = new StringBuilder();
    for (int id = 0; id < 300; id++) {
      List<Map<String, String>> puts = new ArrayList<>();
      for (String key : List.of("a/%02x".formatted(id * 7 % 250), "a/%02x/".formatted(id % 200))) {
        puts.add(Map.of("key", key, "value", "v" + id));
        expectedValues.put(key, "v" + id);
      }
      input.append(Json.MAPPER.writeValueAsString(Map.of("id", id, "puts", puts))).append('\n');
    }

    assertThat(
            cli.runWithInput(input.toString(), "kv", "apply", "--concurrency=64").readJsonLines())
        .hasSize(300)
        .allMatch(line -> line.get("outcome").stringValue().equals("committed"));
    assertThat(cli.run("kv", "scan", "--prefix=a/").readJsonLines())
        .map(line -> Map.entry(line.get("key").stringValue(), line.get("value").stringValue()))
        .containsExactlyElementsOf(expectedValues.entrySet());
    assertThat(
            cli.run("kv", "checksum", "--prefix=a/", "--json").readJson().get("key_count").asInt())
        .isEqualTo(expectedValues.size());
  }

  @Test
  void linesOfOneKeyCommitAtIncreasingTimestamps() {
    var input = new StringBuilder();
    for (int id = 0; id < 100; id++) {
      var puts =
          List.of(
              Map.of("key", "q/" + id, "value", ""), Map.of("key", "queue/key", "value", "" + id));
      var expect =
          id % 10 == 9 ? List.of(Map.of("key", "queue/key", "value", "" + (id - 1))) : List.of();
      input
          .append(Json.MAPPER.writeValueAsString(Map.of("id", id, "puts", puts, "expect", expect)))
          .append('\n');
    }

    assertThat(cli.runWithInput(input.toString(), "kv", "apply", "--concurrency=8").readJsonLines())
        .hasSize(100)
        .isSortedAccordingTo(Comparator.comparingInt(result -> result.get("id").asInt()))
        .map(result -> Long.parseLong(result.get("commit_ts").stringValue()))
        .isSorted()
        .doesNotHaveDuplicates();
    assertThat(cli.run("kv", "get", "queue/key").stdout()).startsWith("99");
  }

  @Test
  void printsAnOutcomeForALineThatTheClusterRefuses(@TempDir Path directory) throws IOException {
    Path configFile =
        Files.writeString(
            directory.resolve("other.toml"),
            Files.readString(fixture.getCluster().getConfigFile())
                .replaceAll("placement_addresses = \\[[^]]*]", "placement_addresses = []"));

    CliResult result =
        cli.runWithInput(
            "{\"id\": 7, \"deletes\": [\"a\"]}\n", "kv", "apply", "--cluster=" + configFile);

    result.assertFailure(ExitCode.FAILURE, "1 of 1 transactions");
    assertThat(result.stdout()).contains("\"id\":7", "\"aborted\"", "placement_addresses is empty");
  }

  @Test
  void writesOnlyIfEveryExpectedValueHolds() {
    String input =
        """
        {"expect": [{"key": "if/a", "value": null}], "puts": [{"key": "if/a", "value": ""}]}
        {"expect": [{"key": "if/a", "value": null}], "puts": [{"key": "if/b", "value": "1"}]}
        {"expect": [{"key": "if/a", "value": ""}], "puts": [{"key": "if/c", "value": "1"}]}
        {"expect": [{"key": "if/c", "value": "1"}, {"key": "if/b", "value": ""}], "deletes": ["if/a"]}
        {"expect": [{"key": "if/c", "value": "1"}]}
        """;

    CliResult result = cli.runWithInput(input, "kv", "apply");

    result.assertFailure(ExitCode.FAILURE, "the condition of 2 failed");
    assertThat(result.stdout().lines())
        .map(line -> Json.MAPPER.readTree(line).get("outcome").stringValue())
        .containsExactly(
            "committed", "condition_failed", "committed", "condition_failed", "committed");
    assertThat(cli.run("kv", "scan", "--prefix=if/").readJsonLines())
        .map(pair -> pair.get("key").stringValue())
        .containsExactly("if/a", "if/c");
  }

  /** The prepared transaction commits after the line has read its key as absent. */
  @Test
  void expectedValueHoldsAtTheCommitAndNotOnlyAtTheRead() throws Exception {
    try (var client = TidemarkClient.connect(fixture.getCluster().loadConfig());
        Transaction other = client.beginTransaction()) {
      other.put(Key.ofUtf8("skew/a"), ByteString.EMPTY);
      other.prepare();
      String line =
          """
          {"expect": [{"key": "skew/a", "value": null}], "puts": [{"key": "skew/b", "value": ""}]}
          """;

      CliResult blocked = cli.runWithInput(line, "kv", "apply", "--timeout=3s");
      other.commit().checkCommitted();

      assertThat(blocked.stdout()).contains("\"aborted\"");
      assertThat(cli.runWithInput(line, "kv", "apply").stdout()).contains("condition_failed");
      assertThat(client.openSnapshot().get(Key.ofUtf8("skew/b"))).isEmpty();
    }
  }

  @Test
  void blindWriteCommitsWhileAnotherHoldsTheKey() {
    try (var client = TidemarkClient.connect(fixture.getCluster().loadConfig());
        Transaction first = client.beginTransaction()) {
      first.markBlind();
      first.put(Key.ofUtf8("blind"), ByteString.copyFromUtf8("last"));
      first.prepare();
      // The first attempt chooses the shorter key as its primary, and conflicts.
      String line =
          """
          {"puts": [{"key": "b", "value": ""}, {"key": "blind", "value": "first"}]}
          """;

      cli.runWithInput(line, "kv", "apply").assertSuccess();
      first.commit().checkCommitted();

      assertThat(cli.run("kv", "get", "blind").stdout()).startsWith("last");
    }
  }

  @Test
  void stopsAtMalformedLine() {
    String line = "{\"puts\": [{\"key\": \"stop/%d\", \"value\": \"\"}]%s}\n";
    String input =
        line.formatted(1, "") + line.formatted(2, ", \"typo\": 1") + line.formatted(3, "");

    cli.runWithInput(input, "kv", "apply")
        .assertFailure(ExitCode.FAILURE, "line 2", "unknown field 'typo'");

    assertThat(cli.run("kv", "scan", "--prefix=stop/").readJsonLines())
        .map(pair -> pair.get("key").stringValue())
        .containsExactly("stop/1");
  }

  @Test
  void answersEachLineWhileInputIsOpen() throws IOException {
    Process process = cli.start("kv", "apply");
    try (Writer input = process.outputWriter(UTF_8)) {
      input.write("{\"id\": \"open\", \"deletes\": [\"absent\"]}\n");
      input.flush();

      await().atMost(Duration.ofMinutes(2)).until(process.inputReader(UTF_8)::ready);
      assertThat(process.inputReader(UTF_8).readLine()).contains("\"open\"", "\"committed\"");
    } finally {
      process.destroyForcibly();
    }
  }
}
