package io.tidemark.coordinator.context;

import io.tidemark.api.DamagedBackupException;
import io.tidemark.archive.BackupLayout;
import io.tidemark.archive.StateObject;
import io.tidemark.archive.UploadProbe;
import io.tidemark.archive.audit.AuditLog;
import io.tidemark.archive.checkpoint.Checkpoint;
import io.tidemark.archive.checkpoint.CheckpointStore;
import io.tidemark.archive.checkpoint.CheckpointTransitions;
import io.tidemark.archive.checkpoint.Destination;
import io.tidemark.archive.checkpoint.FinalCheckpoint;
import io.tidemark.archive.checkpoint.Publication;
import io.tidemark.archive.encryption.Encryption;
import io.tidemark.archive.keys.KeyRecordStore;
import io.tidemark.archive.keys.WriteKeySelector;
import io.tidemark.archive.proto.Window;
import io.tidemark.archive.window.StoredWindow;
import io.tidemark.archive.window.WindowContents;
import io.tidemark.registry.task.RegistryState;
import io.tidemark.registry.task.TaskDestinations;
import io.tidemark.registry.task.TaskIntent;
import io.tidemark.registry.task.TaskSpec;
import io.tidemark.storage.ObjectStore;
import io.tidemark.storage.StorageAccessException;
import java.util.List;
import java.util.Optional;
import java.util.function.Supplier;
import java.util.function.UnaryOperator;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The objects of one incarnation. */
public record TaskStorage(TaskSpec spec, ObjectStore store) {
  private static final Logger logger = LoggerFactory.getLogger(TaskStorage.class);

  public BackupLayout getLayout() {
    return new BackupLayout(spec.name(), spec.incarnation());
  }

  public CheckpointStore openCheckpointStore() {
    return new CheckpointStore(store, getLayout());
  }

  public Checkpoint readCheckpoint() {
    return openCheckpointStore().readCheckpoint();
  }

  /** Returns the destinations that the checkpoint should list. */
  public List<Destination> listDestinations(RegistryState registry) {
    return new TaskDestinations(registry)
        .listCurrent(spec).stream()
            .map(task -> new Destination(task.getIncarnation().value(), task.spec().storageUrl()))
            .toList();
  }

  /**
   * Stores the list of destinations, unless this one is being removed. The registry is read after
   * the checkpoint, so a write with an outdated list fails its condition once a later one has
   * landed.
   */
  public Checkpoint recordDestinations(Supplier<RegistryState> registryReader) {
    return openCheckpointStore()
        .updateCheckpoint(
            current -> {
              RegistryState registry = registryReader.get();
              return registry
                      .findTask(spec.incarnation())
                      .filter(task -> task.intent() != TaskIntent.REMOVE)
                      .isPresent()
                  ? CheckpointTransitions.changeDestinations(current, listDestinations(registry))
                  : current;
            });
  }

  /** Makes the stored removal survive a deletion of the checkpoint object. */
  public void createFinalCheckpoint(Checkpoint removed) {
    new FinalCheckpoint(store, getLayout()).createCopy(removed);
  }

  /**
   * Throws unless this process can read the checkpoint and write beside it with a permitted key.
   * The probe never addresses the checkpoint itself, because failing storage may ignore the
   * condition of a PUT.
   */
  public void checkWriteAccess() {
    var _ = readCheckpoint();
    createKeySelector().checkKey();
    UploadProbe.uploadProbe(store, getLayout());
  }

  public WriteKeySelector createKeySelector() {
    return new WriteKeySelector(this::store, getLayout(), loadEncryption());
  }

  /** Creates the key record of an encrypted task if it is absent. */
  public void restoreKeyRecord() {
    loadEncryption().findKeyset().ifPresent(new KeyRecordStore(store, getLayout())::restoreRecord);
  }

  /**
   * Stores the first window of an encrypted task, which authenticates its retention before any
   * compactor has run. Each owner that completes the base snapshot stores its own manifest.
   */
  public void createWindow(String baseManifestName) {
    Window initial = WindowContents.createInitialWindow(spec.startTs(), baseManifestName);
    updateWindow(
        stored -> readCheckpoint().publication().isEmpty() ? setRetention(initial) : stored);
  }

  /**
   * Records the retention of {@code spec} in the window of an encrypted task, if it is authentic.
   */
  public void recordRetention() {
    try {
      updateWindow(
          stored ->
              stored
                  .filter(StoredWindow::isTrusted)
                  .flatMap(found -> setRetention(found.window())));
    } catch (DamagedBackupException e) {
      logger.warn("The window of task {} keeps its retention: {}", spec.name(), e.getMessage());
    }
  }

  private Optional<StoredWindow> setRetention(Window window) {
    return Optional.of(
        StoredWindow.ofTrusted(
            WindowContents.setRetention(window, Optional.ofNullable(spec.retention()))));
  }

  private void updateWindow(UnaryOperator<Optional<StoredWindow>> transition) {
    Encryption encryption = loadEncryption();
    if (!encryption.isEnabled()) {
      return;
    }
    try {
      StoredWindow.openObject(store, getLayout(), encryption)
          .updateValue(StateObject.BRIEF_RETRIES, transition);
    } catch (StorageAccessException e) {
      // The bucket policy of release 0.6.0 lets only a compactor write the window.
      logger.warn(
          "A compactor has to record the retention of task {}: {}", spec.name(), e.getMessage());
    }
  }

  /** Returns whether an object exists. {@code relativeName} omits the incarnation's prefix. */
  public boolean containsObject(String relativeName) {
    return store.containsObject(getLayout().getRootDirectory() + relativeName);
  }

  /** Returns the earliest restorable time, which truncation raises. */
  public long readEarliestTs() {
    return StoredWindow.readWindow(store, getLayout())
        .map(stored -> WindowContents.getEarliestTs(stored.window()))
        .orElseGet(
            () ->
                Math.max(
                    spec.startTs(),
                    BackupLayout.parseRestorableTs(
                        readCheckpoint().publication().map(Publication::snapshot).orElse(""))));
  }

  /** As {@link #readEarliestTs}, but no edit without the task's keyset can raise the result. */
  public long readAuthenticatedEarliestTs() {
    Encryption encryption = loadEncryption();
    return encryption.isEnabled()
        ? StoredWindow.readWindow(store, getLayout(), encryption)
            .filter(StoredWindow::isTrusted)
            .map(stored -> WindowContents.getEarliestTs(stored.window()))
            .orElse(spec.startTs())
        : readEarliestTs();
  }

  public AuditLog openAuditLog() {
    return new AuditLog(store, getLayout());
  }

  public Encryption loadEncryption() {
    return Encryption.load(spec.findKeysetFile().orElse(null));
  }
}
