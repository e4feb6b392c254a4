package io.tidemark.cli.backup;

import picocli.CommandLine.Command;

/** The {@code backup} command group. */
@Command(
    name = "backup",
    description =
        "Start, inspect and maintain backups. Except for start, these need only the storage.",
    subcommands = {
      BackupStartCommand.class,
      BackupListCommand.class,
      BackupResolveCommand.class,
      BackupDescribeCommand.class,
      BackupAuditCommand.class,
      BackupVerifyCommand.class,
      BackupSplitCommand.class,
      BackupCheckCommand.class,
      BackupChangesCommand.class,
      BackupCopyCommand.class,
      BackupCompactCommand.class,
      BackupTruncateCommand.class,
      BackupRepairCommand.class,
      BackupCloseCommand.class,
      BackupDeleteCommand.class,
    })
public final class BackupCommand {}
