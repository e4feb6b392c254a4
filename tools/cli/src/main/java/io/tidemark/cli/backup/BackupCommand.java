package io.tidemark.cli.backup;

import picocli.CommandLine.Command;

/** The {@code backup} command group. */
@Command(
    name = "backup",
    description = "Inspect and maintain backups. These commands need only the storage.",
    subcommands = {
      BackupListCommand.class,
      BackupDescribeCommand.class,
      BackupAuditCommand.class,
      BackupVerifyCommand.class,
      BackupCheckCommand.class,
      BackupChangesCommand.class,
      BackupCopyCommand.class,
      BackupCompactCommand.class,
      BackupTruncateCommand.class,
      BackupRepairCommand.class,
    })
public final class BackupCommand {}
