package io.tidemark.cli.backup;

import io.tidemark.api.IncarnationId;
import io.tidemark.api.TaskName;
import io.tidemark.archive.BackupLayout;
import io.tidemark.archive.encryption.Encryption;
import io.tidemark.archive.storage.ObjectStore;
import io.tidemark.restore.catalog.Backup;
import io.tidemark.restore.catalog.BackupCatalog;
import io.tidemark.restore.catalog.BackupLocation;
import java.nio.file.Path;
import java.util.Optional;
import java.util.OptionalLong;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** The options that select one incarnation in storage. */
public final class BackupOptions extends StorageOption {
  @Option(names = "--task", required = true, paramLabel = "NAME", description = "The backup task.")
  private TaskName task;

  @Option(
      names = "--incarnation",
      paramLabel = "ID",
      description = "The incarnation of the task. Required if several could serve.")
  private @Nullable IncarnationId incarnation;

  @Option(
      names = "--encryption-keyset",
      paramLabel = "FILE",
      description = "The Tink keyset of an encrypted task.")
  private @Nullable Path keysetFile;

  public TaskName getTask() {
    return task;
  }

  public Optional<IncarnationId> getIncarnation() {
    return Optional.ofNullable(incarnation);
  }

  /** Selects the incarnation that can serve {@code timestamp}, or any time if that is empty. */
  public BackupLocation selectLocation(ObjectStore store, OptionalLong timestamp) {
    BackupLayout layout =
        new BackupCatalog(store).selectIncarnation(task, getIncarnation(), timestamp);
    return new BackupLocation(
        getStorageUrl(), layout, keysetFile == null ? null : keysetFile.toAbsolutePath());
  }

  /** Opens the incarnation of {@link #selectLocation}. */
  public Backup openBackup(ObjectStore store, OptionalLong timestamp) {
    return Backup.open(
        store, selectLocation(store, timestamp).layout(), Encryption.load(keysetFile));
  }
}
