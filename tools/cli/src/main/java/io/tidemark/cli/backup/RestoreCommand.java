package io.tidemark.cli.backup;

import static java.util.Objects.requireNonNull;

import com.google.common.base.Stopwatch;
import io.tidemark.api.IncarnationId;
import io.tidemark.api.Key;
import io.tidemark.api.KeyRanges;
import io.tidemark.api.StateChecksum;
import io.tidemark.api.Timestamps;
import io.tidemark.api.source.BatchTarget;
import io.tidemark.api.store.ClientAdapter;
import io.tidemark.api.store.LogicalAdapter;
import io.tidemark.catalog.BackupLocation;
import io.tidemark.catalog.DestinationSelector;
import io.tidemark.cli.command.BaseCommand;
import io.tidemark.cli.option.RangeOptions;
import io.tidemark.coordinator.client.TaskAdminClient;
import io.tidemark.coordinator.client.TaskOptions;
import io.tidemark.registry.task.TaskSpec;
import io.tidemark.restore.batch.BatchRestore;
import io.tidemark.restore.batch.LogicalRestore;
import io.tidemark.restore.driver.RestoreDriver;
import io.tidemark.restore.driver.RestoreRequest;
import io.tidemark.restore.driver.RestoreResult;
import io.tidemark.restore.driver.Takeover;
import io.tidemark.restore.operation.OperationRequest;
import io.tidemark.restore.read.RecoveryPoint;
import io.tidemark.restore.read.RecoveryTarget;
import io.tidemark.restore.rollback.RollbackScope;
import io.tidemark.restore.scan.ScanTotals;
import io.tidemark.runtime.config.ClusterConfig;
import io.tidemark.runtime.text.JsonTimestamp;
import io.tidemark.storage.ObjectStore;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** {@code restore}. */
@Command(
    name = "restore",
    description = {
      "Restore the state of a backup at a time into a cluster whose ranges are empty.",
      "The target's nodes read the storage with their own AWS configuration, and the keyset at the same path. Run the same command again to resume.",
      "Repeat --storage for the destinations of a task: the command reads one that has the time, and for latest the newest."
    },
    footer = {
      "  tidemark restore --storage s3://backups/prod --task payments --to latest --cluster new.toml",
      "  tidemark restore --storage s3://backups/prod --task payments --cluster new.toml \\",
      "      --to 2027-01-08T02:00:00Z --prefix account/ --dry-run",
      "  tidemark restore --storage s3://backups/prod --task payments --cluster new.toml --abort",
      "  tidemark restore --storage s3://backups/prod --task etcd --to -10m --target etcd://new:2379"
    })
public final class RestoreCommand extends BaseCommand {
  private record Result(
      String storageUrl,
      String incarnation,
      @JsonTimestamp long restoredTs,
      String checksum,
      long keyCount,
      long recordCount,
      long logicalBytes,
      long objectCount,
      double elapsedSeconds,
      boolean dryRun,
      @Nullable String childIncarnation) {}

  private record AdapterResult(
      String incarnation,
      @JsonTimestamp long restoredTs,
      @Nullable Long sourceVersion,
      String checksum,
      long keyCount,
      long writtenBytes,
      long leasedKeyCount,
      @Nullable Long targetVersion,
      List<String> warnings,
      double elapsedSeconds,
      boolean dryRun) {}

  private record LogicalResult(
      String incarnation,
      @JsonTimestamp long restoredTs,
      String sourceVersion,
      String checksum,
      long keyCount,
      long writtenBytes,
      List<String> warnings,
      double elapsedSeconds,
      boolean dryRun) {}

  private record AbortResult(int abortedCount) {}

  private static final Duration ADMISSION_TIMEOUT = Duration.ofSeconds(60);

  @Mixin private BackupOptions backupOptions;

  @Option(
      names = "--cluster",
      paramLabel = "FILE",
      description = "The target cluster's configuration. Never taken from the environment.")
  private @Nullable Path targetConfig;

  @Option(
      names = "--target",
      paramLabel = "URL",
      description =
          "Instead of --cluster, a store that an adapter connects, such as etcd://HOST:PORT or mongodb://HOST:PORT. This process reads the backup.")
  private @Nullable String targetUrl;

  @Option(
      names = "--no-bump-revision",
      description =
          "With --target, do not raise the revision of an empty etcd above the source's, and do not compact it. Every client that watches or caches must then be restarted.")
  private boolean keepsRevision;

  @Option(
      names = "--to",
      paramLabel = "TS",
      converter = RecoveryTargetConverter.class,
      description = RecoveryTargetConverter.DESCRIPTION)
  private @Nullable RecoveryTarget target;

  @Mixin private RangeOptions rangeOptions;
  @Mixin private NamespaceOption namespaceOption;

  @Option(
      names = "--add-prefix",
      paramLabel = "KEY",
      description =
          "Restore every key under this prefix, as one commit that the target's tasks back up. The target may be the live source.")
  private @Nullable String addedPrefix;

  @Mixin private TemporaryDirectoryOption temporaryDirectory;

  @Option(
      names = "--dry-run",
      description =
          "Check the target, read and prove the backup and print the checksum, but change nothing.")
  private boolean dryRun;

  @Option(
      names = "--continue-backup",
      description =
          "Also back up the target, from before its first write, as a child of the restored incarnation. It takes no base snapshot, and writes to the backup's storage. Omit it in a drill.")
  private boolean continuesBackup;

  @Option(
      names = "--lost-cluster",
      paramLabel = "ID",
      description =
          "With --continue-backup, state that the source, which has this ID, is lost. If it returns, it refuses writes. Required unless the incarnation has been removed or closed.")
  private @Nullable String lostClusterId;

  @Option(
      names = "--replace-successor",
      paramLabel = "ID",
      description =
          "With --continue-backup, state that the incarnation's earlier successor is lost. If it is not, both clusters are writable.")
  private @Nullable String replacedSuccessor;

  @Option(
      names = "--skip-storage",
      paramLabel = "URL",
      description =
          "With --continue-backup, state that this destination of the task is lost. Each other one must be named with --storage. Repeatable.")
  private List<String> skippedStorages = new ArrayList<>();

  @Option(
      names = "--abort",
      description = "Erase the task's unfinished restore and release its ranges.")
  private boolean abort;

  @Override
  protected void execute() {
    if (abort && dryRun) {
      throw createUsageError("--abort and --dry-run are mutually exclusive");
    }
    if (!continuesBackup && (lostClusterId != null || replacedSuccessor != null)) {
      throw createUsageError("--lost-cluster and --replace-successor need --continue-backup");
    }
    if (!continuesBackup && !skippedStorages.isEmpty()) {
      throw createUsageError("--skip-storage needs --continue-backup");
    }
    if (continuesBackup && addedPrefix != null) {
      throw createUsageError("--add-prefix and --continue-backup are mutually exclusive");
    }
    if (!abort && target == null) {
      throw createUsageError("Missing required option: '--to=TS'");
    }
    if (continuesBackup && backupOptions.hasAsOfTime()) {
      throw createUsageError(
          "--continue-backup and --as-of are mutually exclusive; after the restore, start a new task");
    }
    KeyRanges ranges = rangeOptions.getRanges();
    ClientAdapter adapter = targetUrl == null ? null : ClientAdapter.loadAdapter(targetUrl);
    if (!namespaceOption.getNamespaces().isEmpty() && !(adapter instanceof LogicalAdapter)) {
      throw createUsageError("--namespace needs --target mongodb://HOST:PORT");
    }
    if (targetUrl != null) {
      if (targetConfig != null || abort || addedPrefix != null) {
        throw createUsageError("--target excludes --add-prefix, --cluster and --abort");
      }
      if (continuesBackup) {
        throw createUsageError(
            "--continue-backup needs --cluster; after a restore with --target, start a new task");
      }
      selectDestination(Optional.empty());
      if (!(adapter instanceof LogicalAdapter<?> logical)) {
        restoreThroughAdapter(targetUrl, requireNonNull(target), ranges);
      } else if (ranges.equals(KeyRanges.ALL) && !keepsRevision) {
        restoreNamespaces(logical, targetUrl, requireNonNull(target));
      } else {
        throw createUsageError(
            "this --target excludes --range, --prefix and --no-bump-revision; select collections with --namespace");
      }
      return;
    }
    if (keepsRevision) {
      throw createUsageError("--no-bump-revision needs --target");
    }
    if (targetConfig == null) {
      throw createUsageError("Missing required option: '--cluster=FILE' or '--target=URL'");
    }
    ClusterConfig config = ClusterConfig.load(targetConfig);
    if (addedPrefix != null) {
      selectDestination(Optional.empty());
      restoreUnderPrefix(config, ranges, rangeOptions.getEncoding().parseKey(addedPrefix));
      return;
    }
    try (var driver = new RestoreDriver(config, child -> checkAdmission(config, child))) {
      if (abort) {
        int count =
            driver.abortRestores(backupOptions.getTask(), backupOptions.getIncarnation(), ranges);
        printAbortResult(count);
      } else {
        selectDestination(
            driver.findResumedStorage(backupOptions.getTask(), backupOptions.listStorageUrls()));
        restoreBackup(driver, requireNonNull(target), ranges);
      }
    }
  }

  /** Chooses among several {@code --storage}. An unfinished restore keeps {@code resumedUrl}. */
  private void selectDestination(Optional<String> resumedUrl) {
    List<String> urls = backupOptions.listStorageUrls();
    if (urls.size() == 1) {
      return;
    }
    if (abort || resumedUrl.isPresent()) {
      backupOptions.selectStorage(resumedUrl.orElse(urls.getFirst()));
      return;
    }
    DestinationSelector.Candidate selected =
        backupOptions.selectDestination(requireNonNull(target).findTimestamp());
    printProgress(
        "Reading incarnation %s from %s."
            .formatted(selected.getIncarnation(), selected.storageUrl()));
  }

  /** Throws if the coordinators of {@code config} cannot run {@code child}. */
  public static void checkAdmission(ClusterConfig config, TaskSpec child) {
    TaskOptions options =
        TaskOptions.of(child.name(), child.storageUrl()).withRanges(child.ranges());
    try (var client = TaskAdminClient.connect(config)) {
      client.checkAdmission(
          child.findKeysetFile().map(options::withEncryptionKeyset).orElse(options),
          ADMISSION_TIMEOUT);
    }
  }

  private void restoreThroughAdapter(String url, RecoveryTarget requested, KeyRanges ranges) {
    var stopwatch = Stopwatch.createStarted();
    try (BatchTarget batchTarget = ClientAdapter.loadAdapter(url).openTarget(url);
        ObjectStore store = backupOptions.openStore()) {
      var restore =
          new BatchRestore(
              batchTarget,
              requested,
              backupOptions.getStorageUrl(),
              temporaryDirectory.getResources(),
              !keepsRevision,
              this::printProgress);
      RecoveryTarget time = restore.selectTime();
      AdapterResult result =
          RecoveryPoint.readTarget(
              store,
              backupOptions.selectLocation(store, time.findTimestamp()),
              time,
              ranges,
              point -> {
                BatchRestore.Result restored =
                    dryRun ? restore.runDryRun(point) : restore.runRestore(point);
                if (!dryRun) {
                  // Only the scheme, because the rest of the URL can hold a password.
                  recordRestore(
                      point.backup().layout().incarnation(),
                      point.timestamp(),
                      url.replaceFirst(":.*", ""),
                      ranges,
                      restored.checksum());
                }
                return new AdapterResult(
                    point.backup().layout().incarnation().value(),
                    point.timestamp(),
                    restored.sourceVersion().stream().boxed().findFirst().orElse(null),
                    restored.checksum().toString(),
                    restored.checksum().keyCount(),
                    restored.writtenBytes(),
                    restored.leasedKeyCount(),
                    restored.targetVersion().stream().boxed().findFirst().orElse(null),
                    restored.warnings(),
                    stopwatch.elapsed().toMillis() / 1e3,
                    dryRun);
              });
      result.warnings().forEach(warning -> printProgress("warning: " + warning + "."));
      printResult(
          result,
          "%s %,d keys at %s in %.1f s.%nIncarnation: %s%nChecksum: %s%s%s%s"
              .formatted(
                  dryRun ? "Would restore" : "Restored",
                  result.keyCount(),
                  Timestamps.format(result.restoredTs()),
                  result.elapsedSeconds(),
                  result.incarnation(),
                  result.checksum(),
                  result.sourceVersion() == null
                      ? ""
                      : "\nSource version: " + result.sourceVersion(),
                  result.targetVersion() == null
                      ? ""
                      : "\nTarget version: " + result.targetVersion(),
                  result.leasedKeyCount() == 0
                      ? ""
                      : "\nLeased keys: %,d".formatted(result.leasedKeyCount())));
    }
  }

  private void restoreNamespaces(LogicalAdapter<?> adapter, String url, RecoveryTarget requested) {
    var stopwatch = Stopwatch.createStarted();
    try (var restore =
            new LogicalRestore<>(
                adapter,
                url,
                requested,
                backupOptions.getStorageUrl(),
                namespaceOption.getNamespaces(),
                temporaryDirectory.getResources(),
                this::printProgress);
        ObjectStore store = backupOptions.openStore()) {
      RecoveryTarget time = restore.selectTime();
      BackupLocation location = backupOptions.selectLocation(store, time.findTimestamp());
      LogicalRestore.Result restored =
          RecoveryPoint.readTarget(
              store, location, time, KeyRanges.ALL, point -> restore.runRestore(point, dryRun));
      IncarnationId incarnation = location.layout().incarnation();
      if (!dryRun) {
        recordRestore(
            incarnation,
            restored.timestamp(),
            adapter.getScheme(),
            KeyRanges.ALL,
            restored.checksum());
      }
      var result =
          new LogicalResult(
              incarnation.value(),
              restored.timestamp(),
              restored.sourceVersion(),
              restored.checksum().toString(),
              restored.checksum().keyCount(),
              restored.writtenBytes(),
              restored.warnings(),
              stopwatch.elapsed().toMillis() / 1e3,
              dryRun);
      result.warnings().forEach(warning -> printProgress("warning: " + warning + "."));
      printResult(
          result,
          "%s %,d documents at %s in %.1f s.%nIncarnation: %s%nChecksum: %s%nSource version: %s"
              .formatted(
                  dryRun ? "Would restore" : "Restored",
                  result.keyCount(),
                  Timestamps.format(result.restoredTs()),
                  result.elapsedSeconds(),
                  result.incarnation(),
                  result.checksum(),
                  result.sourceVersion()));
    }
  }

  private void printAbortResult(int count) {
    printResult(
        new AbortResult(count),
        count == 0
            ? "There is no unfinished restore to abort."
            : "Aborted the restore and erased its data.");
  }

  private void restoreUnderPrefix(ClusterConfig config, KeyRanges ranges, Key prefix) {
    if (prefix.size() == 0) {
      throw createUsageError("--add-prefix must not be empty");
    }
    try (var runner =
        new RollbackRunner(
            "restore --add-prefix",
            backupOptions,
            RollbackScope.of(backupOptions.getTask(), ranges, prefix),
            config,
            temporaryDirectory.getResources(),
            this::printProgress)) {
      if (abort) {
        printAbortResult(runner.abortRollbacks());
      } else {
        var result = PrefixedRestore.runRestore(runner, requireNonNull(target), dryRun);
        printResult(result, result.formatText());
      }
    }
  }

  private void restoreBackup(
      RestoreDriver driver, RecoveryTarget recoveryTarget, KeyRanges ranges) {
    var stopwatch = Stopwatch.createStarted();
    Optional<RestoreResult> finished =
        dryRun
            ? Optional.empty()
            : driver.finishLoadedRestore(
                OperationRequest.of(
                        backupOptions.getTask(),
                        ranges,
                        backupOptions.getIncarnation(),
                        recoveryTarget,
                        backupOptions.getStorageUrl())
                    .withContinuesBackup(continuesBackup));
    RestoreResult restored = finished.orElseGet(() -> loadBackup(driver, recoveryTarget, ranges));
    if (!dryRun) {
      recordRestore(
          restored.incarnation(),
          restored.restoredTs(),
          String.valueOf(targetConfig),
          ranges,
          restored.checksum());
    }
    ScanTotals totals = restored.totals();
    var result =
        new Result(
            backupOptions.getStorageUrl(),
            restored.incarnation().value(),
            restored.restoredTs(),
            restored.checksum().toString(),
            restored.checksum().keyCount(),
            totals.recordCount(),
            totals.logicalBytes(),
            totals.objectCount(),
            stopwatch.elapsed().toMillis() / 1e3,
            dryRun,
            restored.child().map(IncarnationId::value).orElse(null));
    printResult(
        result,
        "%s %,d keys at %s from %,d records in %.1f s.%nIncarnation: %s%nChecksum: %s"
                .formatted(
                    dryRun ? "Would restore" : "Restored",
                    result.keyCount(),
                    Timestamps.format(result.restoredTs()),
                    result.recordCount(),
                    result.elapsedSeconds(),
                    result.incarnation(),
                    result.checksum())
            + restored
                .child()
                .map(child -> "\nThe backup continues as incarnation " + child + ".")
                .orElse(""));
  }

  private void recordRestore(
      IncarnationId source,
      long restoredTs,
      String destination,
      KeyRanges ranges,
      StateChecksum checksum) {
    backupOptions.recordCommand(
        source,
        "restore",
        "restored the state at %s into %s".formatted(Timestamps.format(restoredTs), destination),
        "ranges %s, checksum %s".formatted(ranges, checksum));
  }

  private RestoreResult loadBackup(
      RestoreDriver driver, RecoveryTarget recoveryTarget, KeyRanges ranges) {
    try (ObjectStore store = backupOptions.openStore();
        var progress = new RestoreProgressBar(this::printProgress)) {
      var request =
          new RestoreRequest(
              backupOptions.selectLocation(store, recoveryTarget.findTimestamp()),
              recoveryTarget,
              ranges,
              continuesBackup,
              continuesBackup
                  ? new Takeover(
                      lostClusterId,
                      replacedSuccessor,
                      backupOptions.listStorageUrls(),
                      skippedStorages)
                  : null);
      RestoreResult restored =
          dryRun
              ? driver.runDryRun(store, request, progress)
              : driver.runRestore(store, request, progress);
      progress.completeStage();
      return restored;
    }
  }
}
