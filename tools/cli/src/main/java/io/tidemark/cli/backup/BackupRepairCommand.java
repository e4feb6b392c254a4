package io.tidemark.cli.backup;

import io.tidemark.api.DamagedBackupException;
import io.tidemark.api.InvalidInputException;
import io.tidemark.api.TidemarkException;
import io.tidemark.api.Timestamps;
import io.tidemark.api.UnavailableException;
import io.tidemark.archive.BackupLayout;
import io.tidemark.archive.audit.AuditLog;
import io.tidemark.archive.checkpoint.Checkpoint;
import io.tidemark.archive.checkpoint.CheckpointState;
import io.tidemark.archive.checkpoint.LostCheckpoint;
import io.tidemark.archive.checkpoint.Publication;
import io.tidemark.archive.checkpoint.TaskDescriptor;
import io.tidemark.archive.encryption.Encryption;
import io.tidemark.archive.proto.CompactedLogEntry;
import io.tidemark.archive.proto.Window;
import io.tidemark.catalog.Backup;
import io.tidemark.catalog.BackupLocation;
import io.tidemark.catalog.StoredDirectory;
import io.tidemark.cli.command.BaseCommand;
import io.tidemark.cli.option.ClusterOption;
import io.tidemark.compactor.BackupMaintainer;
import io.tidemark.compactor.CheckpointRepairer;
import io.tidemark.compactor.LogRebuilder;
import io.tidemark.compactor.WindowRepairer;
import io.tidemark.coordinator.client.ClusterLiveness;
import io.tidemark.runtime.config.MaintenanceConfig;
import io.tidemark.runtime.text.JsonTimestamp;
import io.tidemark.storage.ObjectStore;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** {@code backup repair}. */
@Command(
    name = "repair",
    description =
        "Rebuild a missing, damaged or outdated window object or checkpoint.json, or a damaged compacted log that still has its segments, from the other objects in storage. Without --yes, only print what would happen.",
    footer = {
      "  tidemark backup repair --storage s3://backups/prod --task payments",
      "  tidemark backup repair --storage s3://backups/prod --task payments --yes"
    })
final class BackupRepairCommand extends BaseCommand {
  /** {@code defect} is null if the stored window needs no repair. */
  private record Result(
      String incarnation,
      boolean dryRun,
      @Nullable String defect,
      @JsonTimestamp long earliestTs,
      @JsonTimestamp long checkpointTs,
      int snapshotCount,
      int compactedLogCount,
      List<String> problems) {}

  /** The fields of the window are null if the repair has not read it. */
  private record CheckpointResult(
      String incarnation,
      boolean dryRun,
      String defect,
      CheckpointState state,
      @JsonTimestamp @Nullable Long earliestTs,
      @JsonTimestamp @Nullable Long checkpointTs,
      @Nullable Integer snapshotCount,
      @Nullable Integer compactedLogCount,
      List<String> problems) {}

  @Mixin private BackupOptions backupOptions;
  @Mixin private ClusterOption clusterOption;
  @Mixin private TemporaryDirectoryOption temporaryDirectory;

  @Option(names = "--yes", description = "Write the rebuilt objects.")
  private boolean isConfirmed;

  @Option(
      names = "--discard-unreadable",
      description =
          "Give up the times of a first snapshot or last compacted log whose manifest is missing or damaged. Maintenance then deletes its files. For a missing checkpoint, give up the times after a missing or damaged object, and an unknown parent.")
  private boolean discardsUnreadable;

  @Override
  protected void execute() {
    try (ObjectStore store = backupOptions.openStore()) {
      BackupLocation location = backupOptions.selectLocation(store, OptionalLong.empty());
      BackupLayout layout = location.layout();
      Encryption encryption = Encryption.load(location.keysetFile());
      var checkpointRepairer = new CheckpointRepairer(store, location);
      Optional<CheckpointRepairer.Plan> rebuilt =
          checkpointRepairer.planRepair(this::isRunByCluster);
      if (rebuilt.isPresent()) {
        repairCheckpoint(checkpointRepairer, rebuilt.get());
        return;
      }
      Optional<WindowRepairer.Plan> plan = WindowRepairer.planRepair(store, layout, encryption);
      if (plan.isPresent()) {
        repairWindow(plan.get());
      } else {
        repairLogs(Backup.open(store, layout, encryption));
      }
    }
  }

  private void repairLogs(Backup backup) {
    LogRebuilder rebuilder =
        new BackupMaintainer(MaintenanceConfig.loadDefaults(), temporaryDirectory.getResources())
            .createLogRebuilder();
    List<CompactedLogEntry> logs = rebuilder.listDamagedLogs(backup);
    if (logs.isEmpty()) {
      printResult(
          createResult(backup, null, List.of()),
          "The window of incarnation %s needs no repair.".formatted(backup.layout().incarnation()));
      return;
    }
    Backup current = backup;
    List<String> directories = new ArrayList<>();
    for (CompactedLogEntry log : logs) {
      directories.add(StoredDirectory.getDirectoryName(log.getManifestName()));
      if (isConfirmed) {
        current = rebuilder.rebuildLog(current, log);
        new AuditLog(backup.store(), backup.layout())
            .recordLocalCommand(
                "backup repair", "rebuilt the damaged log " + directories.getLast());
      }
    }
    printResult(
        createResult(current, "damaged log", List.of()),
        "These compacted logs %s damaged:\n  %s\n%s"
            .formatted(
                isConfirmed ? "were" : "are",
                String.join("\n  ", directories),
                isConfirmed
                    ? "They are rebuilt from their segments. Check them with 'tidemark backup verify'."
                    : "Dry run; add --yes to rebuild them from their segments."));
  }

  /** The variable {@code TIDEMARK_CLUSTER} may name a lost cluster, or another one. */
  private boolean isRunByCluster(TaskDescriptor task) {
    try {
      return clusterOption
          .findConfig()
          .flatMap(config -> new ClusterLiveness(config).findStorageUrl(task))
          .isPresent();
    } catch (UnavailableException | InvalidInputException e) {
      String message =
          "cannot ask cluster '%s' whether it runs the task: %s"
              .formatted(task.clusterId(), e.getMessage());
      if (clusterOption.isExplicit()) {
        throw new TidemarkException(message + "; if it is lost, omit --cluster", e);
      }
      printProgress("Warning: " + message);
      return false;
    }
  }

  private void repairCheckpoint(CheckpointRepairer repairer, CheckpointRepairer.Plan plan) {
    LostCheckpoint lost = plan.lost();
    Checkpoint checkpoint = plan.checkpoint();
    String defect = lost.defect().name().toLowerCase(Locale.ROOT);
    CheckpointRepairer.Plan accepted = discardsUnreadable ? plan.discardOmissions() : plan;
    if (isConfirmed) {
      repairer.applyRepair(accepted);
      new AuditLog(lost.store(), lost.layout())
          .recordLocalCommand("backup repair", "rebuilt the %s checkpoint".formatted(defect));
    }
    Optional<Long> checkpointTs = checkpoint.publication().map(Publication::checkpointTs);
    printResult(
        new CheckpointResult(
            checkpoint.getIncarnation().value(),
            !isConfirmed,
            defect + " checkpoint",
            checkpoint.getState(),
            plan.window().map(Window::getEarliestTs).orElse(null),
            checkpointTs.orElse(null),
            plan.window().map(Window::getSnapshotsCount).orElse(null),
            plan.window().map(Window::getCompactedLogsCount).orElse(null),
            plan.omissions()),
        "The checkpoint of incarnation %s %s %s. The other objects prove %s.\n%s\n%s"
            .formatted(
                checkpoint.getIncarnation(),
                isConfirmed ? "was" : "is",
                defect,
                checkpointTs
                    .map(ts -> "the times up to " + Timestamps.format(ts))
                    .orElse("no time"),
                describeState(plan),
                isConfirmed
                    ? "It is stored. Run this command again to check the window, then 'tidemark backup verify'."
                    : "Dry run; add --yes to store it."));
    accepted.checkOmissions();
  }

  private static String describeState(CheckpointRepairer.Plan plan) {
    CheckpointState state = plan.checkpoint().getState();
    Optional<Checkpoint> copy = plan.lost().copy();
    if (copy.filter(known -> known.getState() == state).isPresent()) {
      return "The incarnation stays %s.".formatted(state);
    }
    return "The rebuilt checkpoint marks the incarnation as removed, so a task that still runs fails; start a new one."
        + (copy.isPresent() && !plan.lost().hasDamagedFinalCopy()
            ? "\nA repair keeps the task only if its cluster, named by --cluster, confirms that it still runs."
            : "");
  }

  private void repairWindow(WindowRepairer.Plan plan) {
    Backup backup = plan.repair().backup();
    WindowRepairer.Plan accepted = discardsUnreadable ? plan.discardOmissions() : plan;
    if (isConfirmed) {
      WindowRepairer.applyRepair(accepted);
      new AuditLog(backup.store(), backup.layout())
          .recordLocalCommand(
              "backup repair",
              "rebuilt the %s window".formatted(plan.defect())
                  + (plan.omissions().isEmpty()
                      ? ""
                      : ", although " + String.join(", and ", plan.omissions())));
    }
    Result result =
        createResult(
            backup,
            plan.defect(),
            Stream.concat(accepted.omissions().stream(), plan.repair().problems().stream())
                .toList());
    printResult(
        result,
        """
        The window of incarnation %s %s %s.
        The rebuilt window has %d snapshots and %d compacted logs, from %s to %s.
        %s"""
            .formatted(
                result.incarnation(),
                isConfirmed ? "was" : "is",
                plan.defect(),
                result.snapshotCount(),
                result.compactedLogCount(),
                Timestamps.format(result.earliestTs()),
                Timestamps.format(result.checkpointTs()),
                isConfirmed
                    ? "It is stored. Check it with 'tidemark backup verify'."
                    : "Dry run; add --yes to store it."));
    WindowRepairer.checkOmissions(accepted);
    if (!result.problems().isEmpty()) {
      throw new DamagedBackupException(
          "some times of the rebuilt window are not restorable:\n  "
              + String.join("\n  ", result.problems()));
    }
  }

  private Result createResult(Backup backup, @Nullable String defect, List<String> problems) {
    return new Result(
        backup.layout().incarnation().value(),
        !isConfirmed,
        defect,
        backup.getEarliestTs(),
        backup.getCheckpointTs(),
        backup.window().getSnapshotsCount(),
        backup.window().getCompactedLogsCount(),
        problems);
  }
}
