package io.tidemark.cli.backup;

import io.tidemark.api.DamagedBackupException;
import io.tidemark.api.Timestamps;
import io.tidemark.archive.BackupLayout;
import io.tidemark.archive.audit.AuditLog;
import io.tidemark.archive.checkpoint.Checkpoint;
import io.tidemark.archive.checkpoint.CheckpointMirror;
import io.tidemark.archive.checkpoint.FinalCheckpoint;
import io.tidemark.archive.checkpoint.Publication;
import io.tidemark.archive.encryption.Encryption;
import io.tidemark.archive.proto.CompactedLogEntry;
import io.tidemark.catalog.Backup;
import io.tidemark.catalog.BackupLocation;
import io.tidemark.catalog.StoredDirectory;
import io.tidemark.cli.command.BaseCommand;
import io.tidemark.compactor.BackupMaintainer;
import io.tidemark.compactor.CheckpointRepairer;
import io.tidemark.compactor.LogRebuilder;
import io.tidemark.compactor.WindowRepairer;
import io.tidemark.runtime.config.MaintenanceConfig;
import io.tidemark.runtime.text.JsonTimestamp;
import io.tidemark.storage.ObjectStore;
import java.util.ArrayList;
import java.util.List;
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
        "Rebuild a missing, damaged or outdated window object, a missing checkpoint.json, or a damaged compacted log that still has its segments, from the other objects in storage. Without --yes, only print what would happen.",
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

  /** Restoring the checkpoint from its copy reads no window. */
  private record CopyResult(
      String incarnation,
      boolean dryRun,
      String defect,
      @JsonTimestamp @Nullable Long checkpointTs) {}

  @Mixin private BackupOptions backupOptions;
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
      Optional<Checkpoint> lost = new FinalCheckpoint(store, layout).findVersionForRepair();
      if (lost.isPresent()) {
        restoreCheckpoint(store, layout, lost.get());
        return;
      }
      var checkpointRepairer = new CheckpointRepairer(store, location);
      Optional<CheckpointRepairer.Plan> rebuilt = checkpointRepairer.planRepair();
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

  /** A rebuilt checkpoint could be lower than the copy, and would end the task. */
  private void restoreCheckpoint(ObjectStore store, BackupLayout layout, Checkpoint lost) {
    if (isConfirmed) {
      new CheckpointMirror(store, layout).restoreObject(lost);
      new AuditLog(store, layout)
          .recordLocalCommand("backup repair", "restored the missing checkpoint from its copy");
    }
    printResult(
        new CopyResult(
            layout.incarnation().value(),
            !isConfirmed,
            "missing checkpoint",
            lost.publication().map(Publication::checkpointTs).orElse(null)),
        """
        The checkpoint of incarnation %s %s missing. Its copy is intact, and has the state %s.
        %s"""
            .formatted(
                layout.incarnation(),
                isConfirmed ? "was" : "is",
                lost.getState(),
                isConfirmed
                    ? "It is restored. Run this command again to check the window, then 'tidemark backup verify'."
                    : "Dry run; add --yes to restore it."));
  }

  private void repairCheckpoint(CheckpointRepairer repairer, CheckpointRepairer.Plan plan) {
    Backup backup = plan.backup();
    CheckpointRepairer.Plan accepted = discardsUnreadable ? plan.discardOmissions() : plan;
    if (isConfirmed) {
      repairer.applyRepair(accepted);
      new AuditLog(backup.store(), backup.layout())
          .recordLocalCommand("backup repair", "rebuilt the missing checkpoint");
    }
    printResult(
        createResult(backup, "missing checkpoint", plan.omissions()),
        """
        The checkpoint of incarnation %s %s missing. The other objects prove the times up to %s.
        The rebuilt checkpoint marks the incarnation as removed, so a task that still runs fails; start a new one.
        %s"""
            .formatted(
                backup.layout().incarnation(),
                isConfirmed ? "was" : "is",
                Timestamps.format(backup.getCheckpointTs()),
                isConfirmed
                    ? "It is stored. Run this command again to check the window, then 'tidemark backup verify'."
                    : "Dry run; add --yes to store it."));
    accepted.checkOmissions();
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
