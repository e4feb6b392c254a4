package io.tidemark.coordinator.context;

import io.tidemark.archive.BackupLayout;
import io.tidemark.archive.checkpoint.Checkpoint;
import io.tidemark.archive.checkpoint.CheckpointStore;
import io.tidemark.archive.encryption.Encryption;
import io.tidemark.archive.storage.ObjectStore;
import io.tidemark.metadata.task.TaskSpec;
import java.nio.file.Path;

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

  public Encryption loadEncryption() {
    String keysetPath = spec.keysetPath();
    return Encryption.load(keysetPath == null ? null : Path.of(keysetPath));
  }
}
