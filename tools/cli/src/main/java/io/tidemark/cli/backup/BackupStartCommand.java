package io.tidemark.cli.backup;

import com.google.common.base.CharMatcher;
import com.google.common.base.Stopwatch;
import com.google.common.collect.Comparators;
import com.google.common.collect.Lists;
import com.google.common.util.concurrent.Uninterruptibles;
import io.tidemark.api.IncarnationId;
import io.tidemark.api.InvalidInputException;
import io.tidemark.api.KeyRanges;
import io.tidemark.api.TaskName;
import io.tidemark.api.TidemarkException;
import io.tidemark.api.Timestamps;
import io.tidemark.api.proto.TaskProgress;
import io.tidemark.api.source.ChangeSource;
import io.tidemark.api.source.ShardedSource;
import io.tidemark.api.store.ClientAdapter;
import io.tidemark.api.store.ShardedAdapter;
import io.tidemark.api.store.SidecarAdapter;
import io.tidemark.cli.command.BaseCommand;
import io.tidemark.cli.task.StatusFormatter;
import io.tidemark.coordinator.client.TaskAdminClient;
import io.tidemark.coordinator.client.TaskOptions;
import io.tidemark.launcher.LocalCluster;
import io.tidemark.launcher.plan.ClusterOptions;
import io.tidemark.launcher.plan.ProcessRole;
import io.tidemark.metadata.MetadataClient;
import io.tidemark.registry.task.GapRecords;
import io.tidemark.registry.task.HistoryGap;
import io.tidemark.registry.task.RegistryState;
import io.tidemark.registry.task.TaskDestinations;
import io.tidemark.registry.task.TaskRecord;
import io.tidemark.registry.task.TaskRegistry;
import io.tidemark.registry.task.TaskSpec;
import io.tidemark.runtime.concurrent.PeriodicTask;
import io.tidemark.runtime.concurrent.RetryPolicy;
import io.tidemark.runtime.config.ClusterConfig;
import io.tidemark.runtime.text.Durations;
import io.tidemark.runtime.text.JsonTimestamp;
import io.tidemark.storage.StorageUrl;
import java.nio.file.Path;
import java.time.Duration;
import java.time.temporal.ChronoUnit;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.function.LongSupplier;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

/** {@code backup start}. */
@Command(
    name = "start",
    description = {
      "Back up a store that an adapter connects, such as etcd or MongoDB, continuously from this machine.",
      "Starts the backup's processes in the background and the task, and returns when the current time is restorable. Run it again with the same options after a reboot."
    },
    footer = {
      "  tidemark backup start --source etcd://10.0.0.1:2379,10.0.0.2:2379,10.0.0.3:2379 \\",
      "      --storage s3://backups/prod --task etcd --directory /var/lib/tidemark --retention 35d"
    })
final class BackupStartCommand extends BaseCommand {
  private static final Duration REQUEST_TIMEOUT = Duration.ofMinutes(1);
  private static final Duration PROGRESS_INTERVAL = Duration.ofSeconds(15);
  private static final Duration RETRY_DELAY = Duration.ofMillis(250);

  private record Result(String name, @JsonTimestamp long checkpointTs, Path configFile) {}

  @Option(names = "--source", required = true, paramLabel = "URL", description = "The store.")
  private String sourceUrl;

  @Option(
      names = "--storage",
      required = true,
      paramLabel = "URL",
      description =
          "s3://BUCKET/PREFIX, azure://CONTAINER/PREFIX, gs://BUCKET/PREFIX or file:///DIRECTORY.")
  private String storageUrl;

  @Option(names = "--task", required = true, paramLabel = "NAME", description = "The backup task.")
  private TaskName task;

  @Option(
      names = "--directory",
      required = true,
      paramLabel = "DIRECTORY",
      description = "Where the backup's processes keep their configuration, state and logs.")
  private Path directory;

  @Option(
      names = "--retention",
      paramLabel = "DURATION",
      description = "The length of the restorable window, such as 35d. Default: keep everything.")
  private @Nullable Duration retention;

  @Option(
      names = "--encryption-keyset",
      paramLabel = "FILE",
      description = "Encrypt with this Tink keyset.")
  private Optional<Path> keysetFile = Optional.empty();

  @Option(
      names = "--base-port",
      paramLabel = "PORT",
      description =
          "The first of the consecutive ports for a new --directory. Default: a free range.")
  private @Nullable Integer basePort;

  @Option(
      names = "--timeout",
      paramLabel = "DURATION",
      description =
          "How long to wait for the base snapshot, and up to 1m for the source. Default: 1h.")
  private Duration timeout = Duration.ofHours(1);

  @Override
  protected void execute() {
    var _ = StorageUrl.parse(storageUrl);
    checkSource();
    LocalCluster cluster = openCluster();
    printProgress("Starting %d processes...".formatted(cluster.listProcesses().size()));
    cluster.startCluster();
    try (var client = TaskAdminClient.connect(cluster.loadConfig())) {
      Optional<TaskSpec> existing =
          startTaskIfAbsent(
              () -> findTask(cluster.loadConfig()).map(TaskRecord::spec),
              () -> client.startTask(createOptions(), REQUEST_TIMEOUT));
      // An existing task keeps running even if this command's options are refused.
      cluster.detachProcesses();
      existing.ifPresent(this::checkSameOptions);
      enableRestarts(cluster.loadConfig());
      long checkpointTs = waitThroughRestarts(client, cluster.loadConfig());
      TaskProgress progress = client.getTaskStatus(task).getProgress();
      if (progress.hasGap()) {
        printProgress("Warning: " + StatusFormatter.formatGap(progress.getGap()));
      }
      printResult(
          new Result(task.value(), checkpointTs, cluster.getConfigFile()),
          """
          Task %s is running, and is restorable up to %s.
          To see its status: tidemark task status %s --cluster %s\
          """
              .formatted(task, Timestamps.format(checkpointTs), task, cluster.getConfigFile()));
    }
  }

  /**
   * A task that exists knows its store, so only its processes can tell whether a refusal matters.
   */
  private void checkSource() {
    Duration requestTimeout = Comparators.min(timeout, REQUEST_TIMEOUT);
    switch (ClientAdapter.loadAdapter(sourceUrl)) {
      case SidecarAdapter adapter -> {
        try (ChangeSource source = adapter.openSource(sourceUrl)) {
          printVersion(() -> readVersion(source, requestTimeout));
        }
      }
      case ShardedAdapter adapter -> {
        try (ShardedSource source = adapter.openSource(sourceUrl)) {
          printVersion(
              () ->
                  RetryPolicy.ofFixedDelay(RETRY_DELAY)
                      .withTimeout(requestTimeout)
                      .callWithRetries(source::readTimestamp));
        }
      }
    }
  }

  private void printVersion(LongSupplier readVersion) {
    try {
      printProgress("The source is at version %d.".formatted(readVersion.getAsLong()));
    } catch (InvalidInputException e) {
      if (!LocalCluster.exists(directory)) {
        throw e;
      }
      printProgress("Warning: " + e.getMessage());
    }
  }

  private void enableRestarts(ClusterConfig config) {
    try (MetadataClient metadata = MetadataClient.connect(config)) {
      listDestinations(metadata).stream()
          .map(TaskRecord::spec)
          .forEach(new GapRecords(metadata)::enableRestarts);
    }
  }

  /** A task whose source discarded history while the processes were down fails and restarts now. */
  private long waitThroughRestarts(TaskAdminClient client, ClusterConfig config) {
    var waitTime = Stopwatch.createStarted();
    while (true) {
      List<IncarnationId> incarnations =
          Lists.transform(listDestinations(config), TaskRecord::getIncarnation);
      try {
        return waitForCheckpoint(
            client, timeout.minus(waitTime.elapsed().truncatedTo(ChronoUnit.SECONDS)));
      } catch (TidemarkException e) {
        Uninterruptibles.sleepUninterruptibly(RETRY_DELAY);
        if (waitTime.elapsed().compareTo(timeout) >= 0
            || listDestinations(config).stream()
                .noneMatch(
                    found ->
                        HistoryGap.isRestartable(found)
                            || !incarnations.contains(found.getIncarnation()))) {
          throw e;
        }
      }
    }
  }

  /** A stall that needs the operator must not stay hidden until the timeout. */
  private long waitForCheckpoint(TaskAdminClient client, Duration remainingTime) {
    var waitTime = Stopwatch.createStarted();
    PeriodicTask.Action printBlocker =
        () -> {
          if (waitTime.elapsed().compareTo(PROGRESS_INTERVAL) >= 0) {
            client.getTaskStatus(task).getBlockersList().stream()
                .findFirst()
                .ifPresent(
                    blocker ->
                        printProgress(
                            "Waiting: "
                                + CharMatcher.javaIsoControl().removeFrom(blocker.getDetail())));
          }
        };
    try (var _ = PeriodicTask.start("print-blocker", PROGRESS_INTERVAL, printBlocker)) {
      return client.waitForCheckpoint(task, OptionalLong.empty(), remainingTime);
    }
  }

  /** Returns the existing task, or empty if {@code starter} has started a new one. */
  static <T> Optional<T> startTaskIfAbsent(Supplier<Optional<T>> finder, Runnable starter) {
    Optional<T> existing = finder.get();
    if (existing.isEmpty()) {
      try {
        starter.run();
      } catch (InvalidInputException e) {
        // A sidecar may just have registered the task again, after a loss of metadata.
        return Optional.of(finder.get().orElseThrow(() -> e));
      }
    }
    return existing;
  }

  private TaskOptions createOptions() {
    TaskOptions options = TaskOptions.of(task, storageUrl);
    options = retention == null ? options : options.withRetention(retention);
    return keysetFile.map(options::withEncryptionKeyset).orElse(options);
  }

  /** One attempt has a timeout of seconds, which a new connection on a busy machine can exceed. */
  static long readVersion(ChangeSource source, Duration timeout) {
    return RetryPolicy.ofFixedDelay(RETRY_DELAY)
        .withTimeout(timeout)
        .callWithRetries(source::readWatermark)
        .version();
  }

  /** Returns the task's destination with this command's storage, or else its first. */
  private Optional<TaskRecord> findTask(ClusterConfig config) {
    StorageUrl requested = StorageUrl.parse(storageUrl);
    return listDestinations(config).stream()
        .max(
            Comparator.comparing(
                found -> StorageUrl.parse(found.spec().storageUrl()).equals(requested)));
  }

  private List<TaskRecord> listDestinations(ClusterConfig config) {
    try (MetadataClient metadata = MetadataClient.connect(config)) {
      return listDestinations(metadata);
    }
  }

  private List<TaskRecord> listDestinations(MetadataClient metadata) {
    RegistryState registry = TaskRegistry.of(metadata).readState();
    return registry
        .findTask(task)
        .map(first -> new TaskDestinations(registry).listCurrent(first.spec()))
        .orElse(List.of());
  }

  private void checkSameOptions(TaskSpec spec) {
    List<String> differences = new ArrayList<>();
    if (!StorageUrl.parse(storageUrl).equals(StorageUrl.parse(spec.storageUrl()))) {
      differences.add("--storage %s, not %s".formatted(spec.storageUrl(), storageUrl));
    }
    if (!formatKeyset(spec.findKeysetFile()).equals(formatKeyset(keysetFile))) {
      differences.add(
          "--encryption-keyset %s, not %s"
              .formatted(formatKeyset(spec.findKeysetFile()), formatKeyset(keysetFile)));
    }
    if (!Objects.equals(spec.retention(), retention)) {
      differences.add(
          "--retention %s, not %s"
              .formatted(formatRetention(spec.retention()), formatRetention(retention)));
    }
    if (!spec.ranges().equals(KeyRanges.ALL)) {
      differences.add("the ranges %s, not all keys".formatted(spec.ranges()));
    }
    if (!differences.isEmpty()) {
      throw new InvalidInputException(
          "task %s exists and is unchanged; it has %s. Repeat its options, change its retention with 'tidemark task update', or end it with 'tidemark task remove' and start again"
              .formatted(task, String.join(", and ", differences)));
    }
  }

  private static String formatKeyset(Optional<Path> file) {
    return file.map(path -> path.toAbsolutePath().normalize().toString()).orElse("none");
  }

  private static String formatRetention(@Nullable Duration duration) {
    return duration == null ? "unlimited" : Durations.formatDuration(duration);
  }

  private LocalCluster openCluster() {
    if (!LocalCluster.exists(directory)) {
      ClusterOptions options =
          new ClusterOptions()
              .setSource(sourceUrl)
              .setObjectStore(false)
              .setLightweight(true)
              .setProcessCount(ProcessRole.METADATA, 1)
              .setProcessCount(ProcessRole.COORDINATOR, 2);
      return LocalCluster.create(
          directory, basePort == null ? options : options.setBasePort(basePort));
    }
    LocalCluster cluster = LocalCluster.open(directory);
    String configuredUrl = cluster.loadConfig().source();
    if (!sourceUrl.equals(configuredUrl)) {
      throw new InvalidInputException(
          "--source is %s, but %s has the source %s; change that file or use another --directory"
              .formatted(sourceUrl, cluster.getConfigFile(), configuredUrl));
    }
    return cluster;
  }
}
