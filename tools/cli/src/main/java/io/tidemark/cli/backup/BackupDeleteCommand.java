package io.tidemark.cli.backup;

import com.fasterxml.jackson.annotation.JsonUnwrapped;
import io.tidemark.api.InvalidInputException;
import io.tidemark.archive.BackupLayout;
import io.tidemark.archive.audit.AuditLog;
import io.tidemark.archive.encryption.Encryption;
import io.tidemark.archive.encryption.KeysetException;
import io.tidemark.catalog.BackupCatalog;
import io.tidemark.catalog.Usage;
import io.tidemark.catalog.window.IncarnationTerminator;
import io.tidemark.cli.command.BaseCommand;
import io.tidemark.storage.ObjectStore;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** {@code backup delete}. */
@Command(
    name = "delete",
    description =
        "Permanently delete the data of an ended incarnation that no other one needs. Without --yes, only print what would happen.",
    footer =
        "  tidemark backup delete --storage s3://backups/prod --task payments --incarnation ID --yes")
final class BackupDeleteCommand extends BaseCommand {
  private record Result(String incarnation, boolean dryRun, @JsonUnwrapped Usage usage) {}

  @Mixin private BackupOptions backupOptions;

  @Option(names = "--yes", description = "Delete the data. This cannot be undone.")
  private boolean isConfirmed;

  @Option(
      names = "--lost-keyset",
      description =
          "Delete an encrypted incarnation without its keyset. An edit of the bucket can then hide a child that needs it.")
  private boolean isKeysetLost;

  @Override
  protected void execute() {
    try (ObjectStore store = backupOptions.openStore()) {
      BackupLayout layout = backupOptions.createSelector(store).selectOnly();
      var end =
          new IncarnationTerminator(
              store, layout, isKeysetLost ? Encryption.NONE : backupOptions.loadEncryption());
      if (!isKeysetLost) {
        checkKeyset(end);
      }
      Usage usage = end.planDeletion();
      printProgress(
          "Restorable now: "
              + new BackupCatalog(store)
                  .summarizeBackup(layout, end.encryption())
                  .describeWindow());
      if (isConfirmed) {
        // Recorded first, because a command that is killed may already have taken effect.
        new AuditLog(store, layout)
            .recordLocalCommand(
                "backup delete", "deleting %d objects".formatted(usage.objectCount()));
        usage = end.deleteIncarnation();
      }
      printResult(
          new Result(layout.incarnation().value(), !isConfirmed, usage),
          "%s %,d objects with %,d bytes of incarnation %s."
              .formatted(
                  isConfirmed ? "Deleted" : "Dry run; add --yes to delete",
                  usage.objectCount(),
                  usage.storedBytes(),
                  layout.incarnation()));
    }
  }

  private static void checkKeyset(IncarnationTerminator terminator) {
    try {
      terminator.checkKeyset();
    } catch (KeysetException e) {
      throw new InvalidInputException(
          e.getMessage() + ". If the keyset is lost, add --lost-keyset", e);
    }
  }
}
