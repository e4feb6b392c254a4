package io.tidemark.cli.backup;

import io.tidemark.archive.BackupLayout;
import io.tidemark.archive.audit.AuditEntry;
import io.tidemark.archive.audit.AuditLog;
import io.tidemark.cli.command.BaseCommand;
import io.tidemark.cli.command.TextTable;
import io.tidemark.storage.ObjectStore;
import java.util.List;
import java.util.OptionalLong;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;

/** {@code backup audit}. */
@Command(
    name = "audit",
    description =
        "List who started, paused, resumed, removed, truncated, repaired or restored a backup, and when.",
    footer = "  tidemark backup audit --storage s3://backups/prod --task payments")
final class BackupAuditCommand extends BaseCommand {
  @Mixin private BackupOptions backupOptions;

  @Override
  protected void execute() {
    try (ObjectStore store = backupOptions.openStore()) {
      BackupLayout layout = backupOptions.selectLocation(store, OptionalLong.empty()).layout();
      printProgress("Audit log of incarnation " + layout.incarnation());
      List<AuditEntry> entries = new AuditLog(store, layout).listEntries();
      var table = new TextTable("TIME", "ACTOR", "COMMAND", "OUTCOME");
      entries.forEach(
          entry -> table.addRow(entry.time(), entry.actor(), entry.command(), entry.outcome()));
      printResult(entries, table.toString());
    }
  }
}
