package io.tidemark.coordinator.context;

import io.tidemark.archive.BackupLayout;
import io.tidemark.archive.UploadProbe;
import io.tidemark.archive.audit.AuditLog;
import io.tidemark.archive.checkpoint.Checkpoint;
import io.tidemark.archive.checkpoint.CheckpointStore;
import io.tidemark.archive.checkpoint.FinalCheckpoint;
import io.tidemark.archive.encryption.Encryption;
import io.tidemark.archive.keys.KeyRecordStore;
import io.tidemark.archive.keys.SealedRetention;
import io.tidemark.archive.keys.WriteKeySelector;
import io.tidemark.archive.window.StoredWindow;
import io.tidemark.registry.task.TaskSpec;
import io.tidemark.storage.ObjectStore;
import java.util.Optional;

/** The objects of one incarnation. */
public record TaskStorage(TaskSpec spec, ObjectStore store) {
  public BackupLayout getLayout() {
    return new BackupLayout(spec.name(), spec.incarnation());
  }

  public CheckpointStore openCheckpointStore() {
    return new CheckpointStore(store, getLayout());
  }

  public Checkpoint readCheckpoint() {
    return openCheckpointStore().readCheckpoint();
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

  /** Creates the key record of an encrypted task if it is absent, and its sealed retention. */
  public void restoreKeyRecord() {
    loadEncryption().findKeyset().ifPresent(new KeyRecordStore(store, getLayout())::restoreRecord);
    openSealedRetention()
        .ifPresent(seal -> seal.restoreRetention(Optional.ofNullable(spec.retention())));
  }

  /** Records the retention of {@code spec} with the keyset, if the task is encrypted. */
  public void sealRetention() {
    openSealedRetention()
        .ifPresent(seal -> seal.writeRetention(Optional.ofNullable(spec.retention())));
  }

  private Optional<SealedRetention> openSealedRetention() {
    return loadEncryption()
        .findKeyset()
        .map(keyset -> new SealedRetention(store, getLayout(), keyset));
  }

  /** Returns whether an object exists. {@code relativeName} omits the incarnation's prefix. */
  public boolean containsObject(String relativeName) {
    return store.containsObject(getLayout().getRootDirectory() + relativeName);
  }

  /** Returns the earliest restorable time, which truncation raises. */
  public long readEarliestTs() {
    return StoredWindow.readWindow(store, getLayout())
        .map(stored -> stored.window().getEarliestTs())
        .orElse(spec.startTs());
  }

  public AuditLog openAuditLog() {
    return new AuditLog(store, getLayout());
  }

  public Encryption loadEncryption() {
    return Encryption.load(spec.findKeysetFile().orElse(null));
  }
}
