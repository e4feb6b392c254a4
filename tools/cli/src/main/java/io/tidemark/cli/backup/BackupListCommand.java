package io.tidemark.cli.backup;

import com.fasterxml.jackson.annotation.JsonUnwrapped;
import io.tidemark.api.DamagedBackupException;
import io.tidemark.api.IncarnationId;
import io.tidemark.api.TaskName;
import io.tidemark.archive.BackupLayout;
import io.tidemark.archive.encryption.Encryption;
import io.tidemark.catalog.BackupCatalog;
import io.tidemark.catalog.BackupSummary;
import io.tidemark.catalog.BackupUsage;
import io.tidemark.catalog.Usage;
import io.tidemark.catalog.WindowRepair;
import io.tidemark.cli.command.BaseCommand;
import io.tidemark.cli.command.TextTable;
import io.tidemark.storage.ObjectStore;
import java.util.List;
import java.util.stream.Gatherers;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** {@code backup list}. */
@Command(
    name = "list",
    description = "List the incarnations in storage with their sizes and restorable windows.",
    footer = "  tidemark backup list --storage s3://backups/prod")
final class BackupListCommand extends BaseCommand {
  private record Listing(@JsonUnwrapped BackupSummary summary, @JsonUnwrapped Usage usage) {}

  @Mixin private StorageOption storage;

  @Option(names = "--task", paramLabel = "NAME", description = "List only this task.")
  private @Nullable TaskName task;

  @Option(names = "--incarnation", paramLabel = "ID", description = "List only this incarnation.")
  private @Nullable IncarnationId incarnation;

  @Override
  protected void execute() {
    try (ObjectStore store = storage.openStore()) {
      var catalog = new BackupCatalog(store);
      List<Listing> listings =
          (task == null ? catalog.listIncarnations() : catalog.listIncarnations(task))
              .stream()
                  .filter(layout -> incarnation == null || incarnation.equals(layout.incarnation()))
                  .gather(
                      Gatherers.mapConcurrent(
                          BackupCatalog.LISTING_CONCURRENCY,
                          layout ->
                              new Listing(
                                  catalog.summarizeBackup(layout),
                                  BackupUsage.measureUsage(store, layout).total())))
                  .toList();
      var table = new TextTable("TASK", "INCARNATION", "STATE", "OBJECTS", "BYTES", "RESTORABLE");
      for (Listing listing : listings) {
        BackupSummary summary = listing.summary();
        table.addRow(
            summary.task(),
            summary.incarnation(),
            summary.describeState(),
            listing.usage().objectCount(),
            listing.usage().storedBytes(),
            summary.describeWindow());
      }
      listings.forEach(listing -> warnIfWindowIsUnknown(store, listing.summary()));
      printResult(
          listings,
          listings.isEmpty() ? "No backups in " + storage.getStorageUrl() : table.toString());
    }
  }

  private void warnIfWindowIsUnknown(ObjectStore store, BackupSummary summary) {
    var layout =
        new BackupLayout(new TaskName(summary.task()), new IncarnationId(summary.incarnation()));
    try {
      if (summary.checkpointTs() != null
          && !store.containsObject(layout.getWindowName())
          && !WindowRepair.checkWindow(store, layout, Encryption.NONE)) {
        printProgress(
            "Warning: %s is lost, or the first compaction has not finished. Check it with 'tidemark backup describe --encryption-keyset'."
                .formatted(layout.getWindowName()));
      }
    } catch (DamagedBackupException e) {
      // The backup has changed since its summary, and the other rows are still valid.
      printProgress("Warning: " + e.getMessage());
    }
  }
}
