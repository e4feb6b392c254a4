package io.tidemark.cli.backup;

import io.tidemark.api.IncarnationId;
import io.tidemark.api.TaskName;
import io.tidemark.api.TidemarkException;
import io.tidemark.archive.BackupLayout;
import io.tidemark.archive.encryption.Encryption;
import io.tidemark.catalog.Backup;
import io.tidemark.catalog.BackupCatalog;
import io.tidemark.catalog.BackupLocation;
import io.tidemark.catalog.DestinationSelector;
import io.tidemark.catalog.HistoryPeriod;
import io.tidemark.catalog.IncarnationSelector;
import io.tidemark.storage.ObjectStore;
import java.nio.file.Path;
import java.util.List;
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

  Encryption loadEncryption() {
    return Encryption.load(keysetFile);
  }

  public Optional<IncarnationId> getIncarnation() {
    return Optional.ofNullable(incarnation);
  }

  /**
   * Writes an audit entry of incarnation {@code source}. Audit entries are not encrypted, so the
   * entry has {@code dataDetail} only if the backup is not either.
   *
   * @param dataDetail key ranges or a checksum. A checksum has no secret key, so it confirms a
   *     guess of the data.
   */
  void recordCommand(IncarnationId source, String command, String outcome, String dataDetail) {
    var layout = new BackupLayout(task, source);
    recordCommand(
        layout, command, isKnownCleartext(layout) ? outcome + "; " + dataDetail : outcome);
  }

  /** A command that resumes needs no keyset, so the absence of that option proves nothing. */
  private boolean isKnownCleartext(BackupLayout layout) {
    if (keysetFile != null) {
      return false;
    }
    try (ObjectStore store = openStore()) {
      return !new BackupCatalog(store).readCheckpoint(layout).task().encrypted();
    } catch (TidemarkException _) {
      return false;
    }
  }

  /**
   * Chooses among several {@code --storage}, and returns the choice. Later calls read only that.
   */
  DestinationSelector.Candidate selectDestination(OptionalLong timestamp) {
    DestinationSelector.Candidate selected =
        new DestinationSelector(listStorageUrls(), task, getIncarnation(), loadEncryption())
            .selectForTime(timestamp);
    selectStorage(selected.storageUrl());
    incarnation = selected.getIncarnation();
    return selected;
  }

  public IncarnationSelector createSelector(ObjectStore store) {
    var selector =
        new IncarnationSelector(store, getStorageUrl(), task, getIncarnation(), loadEncryption());
    checkView(selector);
    return selector;
  }

  /** Selects the incarnation that can serve {@code timestamp}, or any time if that is empty. */
  public BackupLocation selectLocation(ObjectStore store, OptionalLong timestamp) {
    return selectLocation(store, timestamp, timestamp);
  }

  /** Selects the incarnation of the period from {@code fromTs} to {@code toTs}. */
  BackupLocation selectLocation(ObjectStore store, OptionalLong fromTs, OptionalLong toTs) {
    return new BackupLocation(
        getStorageUrl(),
        createSelector(store).selectForPeriod(fromTs, toTs),
        keysetFile == null ? null : keysetFile.toAbsolutePath());
  }

  /** Opens the only published incarnation, or the one that the operator chose. */
  Backup openBackup(ObjectStore store) {
    return openBackup(store, OptionalLong.empty(), OptionalLong.empty());
  }

  /** As {@link #openBackup(ObjectStore)}, but never chooses between a parent and its child. */
  Backup openOnlyBackup(ObjectStore store) {
    return Backup.open(store, createSelector(store).selectOnlyPublished(), loadEncryption());
  }

  /**
   * Lists the periods up to {@code toTs}. They include ancestors unless the operator chose an
   * incarnation.
   */
  List<HistoryPeriod> listPeriods(Backup backup, OptionalLong fromTs, long toTs) {
    return incarnation == null
        ? HistoryPeriod.listPeriods(backup, fromTs, toTs)
        : List.of(new HistoryPeriod(backup, fromTs.orElse(backup.getEarliestTs()), toTs));
  }

  /** Opens the incarnation of the period from {@code fromTs} to {@code toTs}. */
  Backup openBackup(ObjectStore store, OptionalLong fromTs, OptionalLong toTs) {
    return Backup.open(
        store, createSelector(store).selectForPeriod(fromTs, toTs), loadEncryption());
  }
}
