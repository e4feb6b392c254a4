package io.tidemark.mongodb;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.base.Splitter;
import com.google.common.base.Stopwatch;
import com.google.common.collect.HashMultiset;
import com.google.common.collect.Multiset;
import com.google.errorprone.annotations.CanIgnoreReturnValue;
import com.google.protobuf.ByteString;
import io.tidemark.api.KeyRanges;
import io.tidemark.api.TaskName;
import io.tidemark.archive.encryption.Encryption;
import io.tidemark.catalog.Backup;
import io.tidemark.catalog.IncarnationSelector;
import io.tidemark.restore.batch.LogicalPoint;
import io.tidemark.restore.read.RecoveryPoint;
import io.tidemark.restore.read.RecoveryTarget;
import io.tidemark.restore.sort.SortResources;
import io.tidemark.storage.ObjectStore;
import io.tidemark.storage.ObjectStores;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;
import java.util.stream.Stream;
import org.bson.BsonDocument;
import org.bson.BsonValue;

/** A backup that {@code backup start} runs as a user would, and its stored states. */
final class RunningBackup implements AutoCloseable {
  static final String PROGRAM =
      Path.of(System.getProperty("program", "../../bin/tidemark")).toAbsolutePath().toString();
  static final Duration TIMEOUT = Duration.ofMinutes(3);

  record Result(int status, String output, String errors) {
    @CanIgnoreReturnValue
    Result checkSuccess() {
      assertThat(status).as("the exit status after:%n%s%s", output, errors).isZero();
      return this;
    }

    BsonDocument parseJson() {
      return BsonDocument.parse(checkSuccess().output);
    }
  }

  private final Path directory;
  private final String storageUrl;

  RunningBackup(Path directory) throws IOException {
    this.directory = directory;
    storageUrl = "file://" + Files.createDirectories(directory.resolve("storage"));
  }

  Result startBackup(String sourceUrl) {
    return runOnStorage(
        "backup start --source=%s --directory=%s --timeout=3m"
            .formatted(sourceUrl, directory.resolve("backup")));
  }

  String addStorageOptions(String arguments) {
    return arguments + " --task=mongo --storage=" + storageUrl;
  }

  Result runOnStorage(String arguments) {
    return runTidemark(addStorageOptions(arguments));
  }

  @CanIgnoreReturnValue
  Result runTask(String arguments) {
    return runTaskUnchecked(arguments).checkSuccess();
  }

  Result runTaskUnchecked(String arguments) {
    return runTidemark(
        "task %s mongo --json --cluster=%s"
            .formatted(arguments, directory.resolve("backup/cluster.toml")));
  }

  Result runCluster(String arguments) {
    return runTidemark(
        "cluster %s --json --directory=%s".formatted(arguments, directory.resolve("backup")));
  }

  void waitForCheckpoint() {
    runTask("wait --until=now --timeout=3m");
  }

  List<BsonDocument> listProcesses(String role) {
    return runCluster("status").parseJson().getArray("processes").stream()
        .map(BsonValue::asDocument)
        .filter(process -> process.getString("role").getValue().equals(role))
        .toList();
  }

  String readLog(String processName) {
    try {
      return Files.readString(directory.resolve("backup/logs/" + processName + ".log"));
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  void killProcess(BsonDocument process) {
    ProcessHandle handle = ProcessHandle.of(process.getNumber("pid").longValue()).orElseThrow();
    handle.destroyForcibly();
    handle.onExit().join();
  }

  /** Calls {@code read} in this process with the only incarnation. */
  <T> T readBackup(Function<Backup, T> read) {
    try (ObjectStore store = ObjectStores.open(storageUrl)) {
      var selector =
          new IncarnationSelector(
              store, storageUrl, new TaskName("mongo"), Optional.empty(), Encryption.NONE);
      return read.apply(Backup.open(store, selector.selectOnlyPublished(), Encryption.NONE));
    }
  }

  long readCheckpointTs() {
    return readBackup(Backup::getCheckpointTs);
  }

  /** Returns the documents that a restore of {@code namespace} to {@code timestamp} would write. */
  Multiset<ByteString> readDocuments(String namespace, long timestamp) {
    Multiset<ByteString> documents = HashMultiset.create();
    return readBackup(
        backup -> {
          LogicalPoint.findPoint(
                  new RecoveryPoint(backup, timestamp, KeyRanges.ALL),
                  new RecoveryTarget.At(timestamp),
                  List.of(namespace),
                  new SortResources(directory, 64 << 20, 2))
              .orElseThrow()
              .exportPages(
                  (rows, _) -> rows, rows -> rows.forEach(row -> documents.add(row.value())));
          return documents;
        });
  }

  static List<String> createCommand(String arguments) {
    return Stream.concat(Stream.of(PROGRAM), Splitter.on(' ').splitToStream(arguments)).toList();
  }

  static Result runTidemark(String arguments) {
    return runCommand(createCommand(arguments));
  }

  static Result runCommand(List<String> command) {
    try {
      Path output = Files.createTempFile("output", null);
      Path errors = Files.createTempFile("errors", null);
      var stopwatch = Stopwatch.createStarted();
      Process process =
          new ProcessBuilder(command)
              .redirectOutput(output.toFile())
              .redirectError(errors.toFile())
              .start();
      try {
        assertThat(process.waitFor(10, TimeUnit.MINUTES)).as("the end of %s", command).isTrue();
        System.out.printf(
            "%s, status %d: %s%n",
            stopwatch,
            process.exitValue(),
            String.join(" ", command.subList(1, Math.min(3, command.size()))));
        return new Result(process.exitValue(), Files.readString(output), Files.readString(errors));
      } finally {
        process.destroyForcibly();
        Files.delete(output);
        Files.delete(errors);
      }
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    } catch (InterruptedException e) {
      throw new AssertionError(e);
    }
  }

  @Override
  public void close() {
    var _ = runCluster("down");
  }
}
