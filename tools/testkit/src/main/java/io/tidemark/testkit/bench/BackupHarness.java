package io.tidemark.testkit.bench;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.Lists;
import com.google.common.io.Closer;
import com.google.errorprone.annotations.CanIgnoreReturnValue;
import io.tidemark.api.IncarnationId;
import io.tidemark.api.KeyRanges;
import io.tidemark.api.StateChecksum;
import io.tidemark.api.TaskName;
import io.tidemark.api.TidemarkException;
import io.tidemark.api.proto.TaskReference;
import io.tidemark.archive.BackupLayout;
import io.tidemark.archive.encryption.Encryption;
import io.tidemark.catalog.Backup;
import io.tidemark.client.TidemarkClient;
import io.tidemark.coordinator.client.TaskAdminClient;
import io.tidemark.coordinator.client.TaskOptions;
import io.tidemark.launcher.LocalCluster;
import io.tidemark.launcher.plan.ClusterOptions;
import io.tidemark.launcher.plan.ProcessRole;
import io.tidemark.launcher.plan.ProcessSpec;
import io.tidemark.launcher.process.JavaCommand;
import io.tidemark.launcher.process.Minio;
import io.tidemark.restore.read.BackupReader;
import io.tidemark.restore.sort.SortResources;
import io.tidemark.storage.ObjectStore;
import io.tidemark.storage.S3Settings;
import io.tidemark.testkit.history.ExpectedState;
import io.tidemark.testkit.history.HistoryWriter;
import io.tidemark.testkit.workload.RegionFiller;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.OptionalLong;
import org.apache.commons.io.FileUtils;
import org.jspecify.annotations.Nullable;

/**
 * A disposable cluster whose ledger is backed up and then, with the cluster destroyed, compared
 * with the clients' history. Closing the harness ends its processes. Not thread-safe.
 */
public final class BackupHarness implements AutoCloseable {
  public static final TaskName TASK_NAME = new TaskName("ledger");

  private static final Duration TASK_TIMEOUT = Duration.ofMinutes(5);

  private final Closer resources = Closer.create();
  private final Path directory;
  private final @Nullable Path keysetFile;
  private final LocalCluster source;
  private final ObjectStore storage;
  private final TaskAdminClient tasks;
  private final List<Path> historyFiles = new ArrayList<>();
  private StateChecksum initialChecksum = StateChecksum.EMPTY;
  private @Nullable BackupLayout layout;

  /**
   * Creates the source cluster under {@code directory}, without starting it. Backups go to MinIO if
   * it is installed, and otherwise to a directory.
   */
  public BackupHarness(Path directory, ClusterOptions options, @Nullable Path keysetFile) {
    this.directory = directory;
    this.keysetFile = keysetFile;
    boolean hasMinio = Minio.isInstalled();
    source = LocalCluster.create(directory.resolve("source"), options.setObjectStore(hasMinio));
    resources.register(source::close);
    storage = source.openStorage();
    resources.register(storage::close);
    tasks =
        TaskAdminClient.connect(
            source.loadConfig(),
            hasMinio ? S3Settings.fromEnvironment(source.getEnvironment()) : null);
    resources.register(tasks::close);
  }

  public LocalCluster getSource() {
    return source;
  }

  public ObjectStore getStorage() {
    return storage;
  }

  public TaskAdminClient getTasks() {
    return tasks;
  }

  public BackupLayout getLayout() {
    return requireNonNull(layout, "the task has not been started");
  }

  /** Starts a task for all keys of the running source, and waits for its first checkpoint. */
  public void startTask(@Nullable Duration flushInterval) {
    TaskOptions defaults = TaskOptions.of(TASK_NAME, source.getStorageUrl());
    TaskOptions options =
        flushInterval == null ? defaults : defaults.withFlushInterval(flushInterval);
    TaskReference task =
        tasks.startTask(
            keysetFile == null ? options : options.withEncryptionKeyset(keysetFile), TASK_TIMEOUT);
    layout = new BackupLayout(TASK_NAME, new IncarnationId(task.getIncarnation()));
    waitForCheckpoint();
  }

  public Duration readFlushInterval() {
    return Duration.ofMillis(tasks.getTaskStatus(TASK_NAME).getFlushIntervalMillis());
  }

  /** Creates the history with which the backup is compared. It must be closed before that. */
  public HistoryWriter createHistory() throws IOException {
    return new HistoryWriter(addHistoryFile());
  }

  /** Returns the path at which one more client must record its history. */
  public Path addHistoryFile() {
    historyFiles.add(directory.resolve("ledger-%d.history".formatted(historyFiles.size())));
    return historyFiles.getLast();
  }

  /**
   * Writes {@code byteCount} bytes to the source, outside any history. Call it before the task
   * starts.
   */
  public void fillRegions(long byteCount) {
    initialChecksum = RegionFiller.writeEntries(source.loadConfig(), byteCount);
  }

  /** Returns the published checkpoint once it covers every write so far. */
  @CanIgnoreReturnValue
  public long waitForCheckpoint() {
    return tasks.waitForCheckpoint(TASK_NAME, OptionalLong.empty(), TASK_TIMEOUT);
  }

  /** Kills every source process but the object store, and deletes its data. */
  public void destroySource() throws IOException {
    for (ProcessSpec process : source.listProcesses().reversed()) {
      if (process.role() != ProcessRole.OBJECT_STORE) {
        source.killProcess(process.name());
        FileUtils.deleteDirectory(source.getDataDirectory(process.name()).toFile());
      }
    }
  }

  /** Returns the states that the history implies at {@code timestamps}. */
  public List<ExpectedState> computeExpectedStates(List<Long> timestamps) throws IOException {
    return ExpectedState.computeStates(historyFiles, timestamps).stream()
        .map(state -> state.plus(new ExpectedState(state.timestamp(), initialChecksum, List.of())))
        .toList();
  }

  /** Returns the checksum of the state at {@code timestamp}, read from storage alone. */
  public StateChecksum readBackupChecksum(long timestamp) {
    return readBackupChecksum(timestamp, KeyRanges.ALL);
  }

  public StateChecksum readBackupChecksum(long timestamp, KeyRanges ranges) {
    Backup backup = Backup.open(storage, getLayout(), Encryption.load(keysetFile));
    return new BackupReader(backup, SortResources.forProcess()).computeChecksum(timestamp, ranges);
  }

  /**
   * Starts a new cluster, runs the {@code restore} command against it as an operator would, and
   * returns the checksum of what a client then reads from it.
   */
  public StateChecksum restoreIntoNewCluster(ClusterOptions options, long timestamp)
      throws IOException, InterruptedException {
    options
        .setObjectStore(false)
        .setProcessCount(ProcessRole.METADATA, 1)
        .setProcessCount(ProcessRole.PLACEMENT, 1)
        .setProcessCount(ProcessRole.COORDINATOR, 0)
        .setProcessCount(ProcessRole.COMPACTOR, 0)
        .addEnvironment(source.getEnvironment());
    try (var target = LocalCluster.create(directory.resolve("target"), options)) {
      target.startCluster();
      runBackupCommand("restore", target, timestamp);
      try (var client = TidemarkClient.connect(target.loadConfig())) {
        return client.openSnapshot().computeChecksum(KeyRanges.ALL);
      }
    }
  }

  @Override
  public void close() throws IOException {
    resources.close();
  }

  /** Runs {@code restore} or {@code rollback} in a new process, and returns its JSON output. */
  @CanIgnoreReturnValue
  public String runBackupCommand(
      String command, LocalCluster target, long timestamp, String... options)
      throws IOException, InterruptedException {
    List<String> arguments =
        Lists.newArrayList(
            command,
            "--json",
            "--storage=" + source.getStorageUrl(),
            "--task=" + TASK_NAME,
            "--to=" + timestamp,
            "--cluster=" + target.getConfigFile());
    arguments.addAll(List.of(options));
    if (keysetFile != null) {
      arguments.add("--encryption-keyset=" + keysetFile);
    }
    Path logFile = directory.resolve(command + ".log");
    Path outputFile = directory.resolve(command + ".json");
    var builder =
        new ProcessBuilder(JavaCommand.createCommand(List.of(), arguments))
            .redirectError(logFile.toFile())
            .redirectOutput(outputFile.toFile());
    builder.environment().keySet().removeIf(name -> name.startsWith("AWS_"));
    builder.environment().putAll(source.getEnvironment());
    Process process = builder.start();
    resources.register(process::destroyForcibly);
    if (process.waitFor() != 0) {
      throw new TidemarkException(
          "%s exited with status %d: %s"
              .formatted(command, process.exitValue(), Files.readString(logFile).strip()));
    }
    return Files.readString(outputFile);
  }
}
