package io.tidemark.systemtests;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.cli.command.ExitCode;
import io.tidemark.runtime.text.Json;
import io.tidemark.systemtests.fixture.Cli;
import io.tidemark.systemtests.fixture.CliResult;
import io.tidemark.systemtests.fixture.ClusterExtension;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.api.io.TempDir;
import tools.jackson.databind.JsonNode;

/** {@code backup changes --follow} on an encrypted task, beside churn, faults and maintenance. */
class FollowChangesIT {
  private static final Duration TIMEOUT = Duration.ofMinutes(2);

  @RegisterExtension static final ClusterExtension fixture = new ClusterExtension();

  @TempDir Path directory;
  private final List<JsonNode> writes = new ArrayList<>();
  private final List<Process> followers = new ArrayList<>();
  private BlockingQueue<String> output;
  private long resolvedTs;

  @AfterEach
  void stopFollowers() {
    followers.forEach(Process::destroyForcibly);
  }

  @Test
  void printsExactlyTheWritesOfEachResolvedPeriod() throws Exception {
    Cli cli = fixture.getCli();
    cli.run("keyset", "create", getKeysetFile()).assertSuccess();
    JsonNode task =
        cli.run(
                "task",
                "start",
                "feed",
                "--json",
                getStorageOption(),
                "--encryption-keyset",
                getKeysetFile())
            .readJson();
    cli.run("task", "wait", "feed", "--until=now").assertSuccess();
    startFollower("--from=earliest");
    CompletableFuture<CliResult> ledger =
        runInBackground(
            "workload",
            "ledger",
            "--rate=300",
            "--duration=25s",
            "--long-transaction=3s",
            "--orphan-interval=3s");
    CompletableFuture<CliResult> churn =
        runInBackground("workload", "churn", "--per-minute=120", "--duration=10s");
    readUntilNow();
    churn.get().assertSuccess();

    cli.run("keyset", "rotate", getKeysetFile()).assertSuccess();
    cli.run("keyset", "add", getKeysetFile(), "--task=feed", getStorageOption()).assertSuccess();
    fixture.getCluster().killProcess("node-2");
    readUntilNow();
    fixture.getCluster().startProcess("node-2");

    // The next follower resumes at the last resolved time, which is then in a compacted log.
    followers.getLast().destroyForcibly();
    cli.run("task", "wait", "feed", "--until=now").assertSuccess();
    cli.run(createArguments("compact")).assertSuccess();
    startFollower("--from=" + resolvedTs, "--incarnation=" + task.get("incarnation").stringValue());
    ledger.get().assertSuccess();
    readUntilNow();

    assertThat(writes)
        .hasSizeGreaterThan(1000)
        .isEqualTo(
            cli.run(
                    createArguments(
                        "changes", "--encoding=hex", "--from=earliest", "--to=" + resolvedTs))
                .readJsonLines());

    cli.run("task", "remove", "feed").assertSuccess();
    assertThat(followers.getLast().waitFor(TIMEOUT)).isTrue();
    assertThat(followers.getLast().exitValue()).isZero();
  }

  @Test
  void continuesAfterItsDirectoryWasReplaced() throws Exception {
    Cli cli = fixture.getCli();
    Path storage = Files.createDirectory(directory.resolve("storage"));
    String storageOption = "--storage=file://" + storage;
    cli.run("task", "start", "local", "--prefix=marker", storageOption).assertSuccess();
    cli.run("task", "wait", "local", "--until=now").assertSuccess();
    startProcess("backup", "changes", storageOption, "--task=local", "--from=earliest", "--follow");
    readUntilNow();

    cli.run("task", "pause", "local").assertSuccess();
    Path original = Files.move(storage, directory.resolve("original"));
    Path replacement = Files.createDirectory(directory.resolve("replacement"));
    Files.move(original.resolve("local"), replacement.resolve("local"));
    Files.move(replacement, storage);
    cli.run("task", "resume", "local").assertSuccess();
    readUntilNow();
    cli.run("task", "remove", "local").assertSuccess();

    assertThat(writes).hasSize(2);
  }

  @Test
  void needsEitherAnEndOrFollow() {
    Cli cli = fixture.getCli();
    cli.run(createArguments("changes", "--from=now"))
        .assertFailure(ExitCode.USAGE_ERROR, "--follow");
    cli.run(createArguments("changes", "--from=now", "--to=latest", "--follow"))
        .assertFailure(ExitCode.USAGE_ERROR, "--follow");
  }

  private static CompletableFuture<CliResult> runInBackground(String... arguments) {
    return CompletableFuture.supplyAsync(
        () -> fixture.getCli().run(arguments), Thread::startVirtualThread);
  }

  private void startFollower(String... options) {
    List<String> arguments =
        new ArrayList<>(List.of(createArguments("changes", "--follow", "--encoding=hex")));
    arguments.addAll(List.of(options));
    startProcess(arguments.toArray(String[]::new));
  }

  private void startProcess(String... arguments) {
    Process process = fixture.getCli().start(arguments);
    followers.add(process);
    BlockingQueue<String> lines = new LinkedBlockingQueue<>();
    Thread.startVirtualThread(() -> process.inputReader(UTF_8).lines().forEach(lines::add));
    output = lines;
  }

  /** Reads up to the first resolved time after a new commit. */
  private void readUntilNow() throws InterruptedException {
    long targetTs =
        Long.parseLong(
            fixture
                .getCli()
                .run("kv", "put", "marker", "value", "--json")
                .readJson()
                .get("commit_ts")
                .stringValue());
    while (resolvedTs < targetTs) {
      String line = output.poll(TIMEOUT.toSeconds(), TimeUnit.SECONDS);
      assertThat(line).as("the line after resolved_ts %d", resolvedTs).isNotNull();
      JsonNode document = Json.MAPPER.readTree(line);
      if (document.has("resolved_ts")) {
        long nextTs = Long.parseLong(document.get("resolved_ts").stringValue());
        assertThat(nextTs).isGreaterThan(resolvedTs);
        if (!writes.isEmpty()) {
          assertThat(getCommitTs(writes.getLast())).isLessThanOrEqualTo(nextTs);
        }
        resolvedTs = nextTs;
      } else {
        assertThat(getCommitTs(document)).isGreaterThan(resolvedTs);
        writes.add(document);
      }
    }
  }

  private static long getCommitTs(JsonNode write) {
    return Long.parseLong(write.get("commit_ts").stringValue());
  }

  private String[] createArguments(String command, String... options) {
    return Stream.concat(
            Stream.of(
                "backup",
                command,
                getStorageOption(),
                "--task=feed",
                "--encryption-keyset=" + getKeysetFile()),
            Stream.of(options))
        .toArray(String[]::new);
  }

  private String getKeysetFile() {
    return directory.resolve("keyset.json").toString();
  }

  private static String getStorageOption() {
    return "--storage=" + fixture.getCluster().getStorageUrl();
  }
}
