package io.tidemark.restore.catalog;

import io.tidemark.api.DamagedBackupException;
import io.tidemark.api.IncarnationId;
import io.tidemark.api.InvalidInputException;
import io.tidemark.api.Names;
import io.tidemark.api.TaskName;
import io.tidemark.archive.BackupLayout;
import io.tidemark.archive.checkpoint.Checkpoint;
import io.tidemark.archive.checkpoint.CheckpointCodec;
import io.tidemark.archive.checkpoint.CheckpointState;
import io.tidemark.archive.encryption.Encryption;
import io.tidemark.archive.format.DamagedObjectException;
import io.tidemark.archive.format.Rereads;
import io.tidemark.archive.storage.ObjectStore;
import io.tidemark.archive.storage.StoredObject;
import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.function.Predicate;
import java.util.stream.Collectors;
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

  /** Lists the incarnations of every task. */
  public List<BackupLayout> listIncarnations() {
    return listNames("")
        .map(TaskName::new)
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
                    || store.listObjects(layout.getLogDirectory()).findAny().isPresent())
        .toList();
  }

  private Stream<String> listNames(String directory) {
    return store.listDirectories(directory).stream().filter(Names::isValidName);
  }

  /**
   * Returns the one incarnation of {@code task} that can serve a request.
   *
   * @param incarnation the operator's choice, if any
   * @param timestamp the requested time, if the request has a definite one
   * @throws InvalidInputException if there is none, or if there are several, which it lists
   */
  public BackupLayout selectIncarnation(
      TaskName task, Optional<IncarnationId> incarnation, OptionalLong timestamp) {
    return selectMatching(task, incarnation, summary -> summary.canRestore(timestamp));
  }

  /** As {@link #selectIncarnation}, for a request that only an unremoved incarnation can serve. */
  public BackupLayout selectActiveIncarnation(TaskName task, Optional<IncarnationId> incarnation) {
    Predicate<BackupSummary> isActive = summary -> summary.state() != CheckpointState.REMOVED;
    Predicate<BackupSummary> isPublished = isActive.and(summary -> summary.checkpointTs() != null);
    // A start that fails after it has created its checkpoint leaves that object unpublished
    // forever.
    boolean hasPublished =
        listIncarnations(task).stream().map(this::summarizeBackup).anyMatch(isPublished);
    return selectMatching(task, incarnation, hasPublished ? isPublished : isActive);
  }

  private BackupLayout selectMatching(
      TaskName task, Optional<IncarnationId> incarnation, Predicate<BackupSummary> canServe) {
    List<BackupLayout> all = listIncarnations(task);
    if (all.isEmpty()) {
      throw new InvalidInputException("storage has no backup of task '%s'".formatted(task));
    }
    if (incarnation.isEmpty() && all.size() == 1) {
      return all.getFirst();
    }
    List<BackupLayout> candidates =
        all.stream()
            .filter(
                layout ->
                    incarnation
                        .map(layout.incarnation()::equals)
                        .orElseGet(() -> couldServe(layout, canServe)))
            .toList();
    if (candidates.size() == 1) {
      return candidates.getFirst();
    }
    throw new InvalidInputException(
        candidates.isEmpty()
            ? "no incarnation of task '%s' matches the request; it has:%s"
                .formatted(task, formatIncarnations(all))
            : "several incarnations of task '%s' could serve; choose one with --incarnation:%s"
                .formatted(task, formatIncarnations(candidates)));
  }

  /** A damaged incarnation is a candidate, so that damage never selects another one silently. */
  private boolean couldServe(BackupLayout layout, Predicate<BackupSummary> canServe) {
    BackupSummary summary = summarizeBackup(layout);
    return summary.damage() != null || canServe.test(summary);
  }

  private String formatIncarnations(List<BackupLayout> layouts) {
    return layouts.stream()
        .map(
            layout ->
                "\n  " + layout.incarnation() + ": " + summarizeBackup(layout).describeWindow())
        .collect(Collectors.joining());
  }

  /** Reads the checkpoint of an incarnation, or throws {@link DamagedBackupException}. */
  public Checkpoint readCheckpoint(BackupLayout layout) {
    return Rereads.readIntact(() -> fetchCheckpoint(layout));
  }

  private Checkpoint fetchCheckpoint(BackupLayout layout) {
    String name = layout.getCheckpointName();
    StoredObject object =
        store.getObject(name).orElseThrow(() -> new DamagedObjectException(name, "is missing"));
    Checkpoint checkpoint = CheckpointCodec.decodeCheckpoint(name, object.content());
    if (!checkpoint.getIncarnation().equals(layout.incarnation())) {
      throw new DamagedObjectException(
          name, "belongs to incarnation " + checkpoint.getIncarnation());
    }
    return checkpoint;
  }

  /** Summarizes an incarnation without a keyset. Damage is reported in the result. */
  public BackupSummary summarizeBackup(BackupLayout layout) {
    String task = layout.task().value();
    String incarnation = layout.incarnation().value();
    try {
      Checkpoint checkpoint = readCheckpoint(layout);
      if (checkpoint.publication().isEmpty()) {
        return new BackupSummary(task, incarnation, checkpoint.getState(), null, null, null);
      }
      Backup backup = Backup.open(store, layout, Encryption.NONE);
      return new BackupSummary(
          task,
          incarnation,
          checkpoint.getState(),
          backup.getEarliestTs(),
          backup.getCheckpointTs(),
          null);
    } catch (DamagedBackupException e) {
      return new BackupSummary(task, incarnation, null, null, null, e.getMessage());
    }
  }
}
