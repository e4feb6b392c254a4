package io.tidemark.catalog;

import com.google.common.collect.Maps;
import io.tidemark.api.DamagedBackupException;
import io.tidemark.api.IncarnationId;
import io.tidemark.api.Names;
import io.tidemark.api.TaskName;
import io.tidemark.archive.BackupLayout;
import io.tidemark.archive.checkpoint.Checkpoint;
import io.tidemark.archive.checkpoint.CheckpointCodec;
import io.tidemark.archive.checkpoint.CheckpointMirror;
import io.tidemark.archive.encryption.Encryption;
import io.tidemark.archive.encryption.KeysetException;
import io.tidemark.archive.format.ChecksumRetries;
import io.tidemark.archive.format.DamagedObjectException;
import io.tidemark.archive.window.StoredWindow;
import io.tidemark.storage.ObjectStore;
import io.tidemark.storage.StoredObject;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.Gatherers;
import java.util.stream.Stream;

/** The tasks and incarnations under one storage URL. */
public final class BackupCatalog {
  /** How many tasks or incarnations a listing reads at a time. */
  public static final int LISTING_CONCURRENCY = 8;

  private final ObjectStore store;

  public BackupCatalog(ObjectStore store) {
    this.store = store;
  }

  /** Lists the directories that can hold a task's incarnations. */
  public List<TaskName> listTasks() {
    return listNames("").map(TaskName::new).toList();
  }

  /** Lists the incarnations of every task. */
  public List<BackupLayout> listIncarnations() {
    return listTasks().stream()
        .gather(Gatherers.mapConcurrent(LISTING_CONCURRENCY, this::listIncarnations))
        .flatMap(List::stream)
        .toList();
  }

  /** Lists the incarnations of {@code task}, including any whose checkpoint has been lost. */
  public List<BackupLayout> listIncarnations(TaskName task) {
    return listNames(task + "/")
        .map(name -> new BackupLayout(task, new IncarnationId(name)))
        .filter(
            layout ->
                store.getObject(layout.getCheckpointName()).isPresent()
                    || store.getObject(layout.getWindowName()).isPresent()
                    || Stream.of(layout.getLogDirectory(), layout.getSnapshotRootDirectory())
                        .anyMatch(directory -> store.listObjects(directory).findAny().isPresent()))
        .toList();
  }

  /** Returns a value that changes with the window of any incarnation of {@code task}. */
  public Map<BackupLayout, Optional<String>> readWindowEtags(TaskName task) {
    return Maps.toMap(
        listIncarnations(task),
        layout -> store.getObject(layout.getWindowName()).map(StoredObject::etag));
  }

  private Stream<String> listNames(String directory) {
    return store.listDirectories(directory).stream().filter(Names::isValidName);
  }

  /** Reads the checkpoint of an incarnation, or throws {@link DamagedBackupException}. */
  public Checkpoint readCheckpoint(BackupLayout layout) {
    return ChecksumRetries.readIntact(
        () ->
            new CheckpointMirror(store, layout)
                .readResolvedCheckpoint(() -> fetchCheckpoint(layout)));
  }

  private Checkpoint fetchCheckpoint(BackupLayout layout) {
    String name = layout.getCheckpointName();
    StoredObject object =
        store
            .getObject(name)
            .orElseThrow(
                () -> new DamagedObjectException(name, "is missing; " + StoredWindow.REPAIR_HINT));
    Checkpoint checkpoint = CheckpointCodec.decodeCheckpoint(name, object.content());
    if (!checkpoint.getIncarnation().equals(layout.incarnation())) {
      throw new DamagedObjectException(
          name, "belongs to incarnation " + checkpoint.getIncarnation());
    }
    return checkpoint;
  }

  /** Summarizes an incarnation without a keyset. Damage is reported in the result. */
  public BackupSummary summarizeBackup(BackupLayout layout) {
    return summarizeBackup(layout, Encryption.NONE);
  }

  /** With the incarnation's keyset, the result includes the times that an edited window hides. */
  public BackupSummary summarizeBackup(BackupLayout layout, Encryption encryption) {
    String task = layout.task().value();
    String incarnation = layout.incarnation().value();
    try {
      Checkpoint checkpoint = readCheckpoint(layout);
      Optional<Backup> backup =
          checkpoint
              .publication()
              .flatMap(
                  _ ->
                      openUnlessDeleted(
                          layout, checkpoint.task().encrypted() ? encryption : Encryption.NONE));
      return new BackupSummary(
          task,
          incarnation,
          checkpoint.task().clusterId(),
          checkpoint.getState(),
          checkpoint.task().startTs(),
          backup.map(Backup::getEarliestTs).orElse(null),
          backup.map(Backup::getCheckpointTs).orElse(null),
          null,
          checkpoint.task().parent().map(BackupSummary.Parent::fromLink).orElse(null),
          checkpoint.publication().isPresent() && backup.isEmpty());
    } catch (DamagedBackupException e) {
      return new BackupSummary(
          task,
          incarnation,
          null,
          null,
          null,
          null,
          null,
          e.getMessage(),
          null,
          /* deleted= */ false);
    }
  }

  private Optional<Backup> openUnlessDeleted(BackupLayout layout, Encryption encryption) {
    try {
      return Optional.of(Backup.open(store, layout, encryption));
    } catch (DeletedBackupException _) {
      return Optional.empty();
    } catch (KeysetException _) {
      return openUnlessDeleted(layout, Encryption.NONE); // It has another keyset.
    }
  }
}
