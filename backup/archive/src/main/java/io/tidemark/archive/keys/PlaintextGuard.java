package io.tidemark.archive.keys;

import io.tidemark.api.DamagedBackupException;
import io.tidemark.api.IncarnationId;
import io.tidemark.api.InvalidInputException;
import io.tidemark.api.Names;
import io.tidemark.api.TaskName;
import io.tidemark.archive.BackupLayout;
import io.tidemark.archive.checkpoint.CheckpointStore;
import io.tidemark.archive.encryption.Encryption;
import io.tidemark.archive.encryption.KeysetException;
import io.tidemark.archive.format.BlockFileReader;
import io.tidemark.runtime.concurrent.ConcurrentCalls;
import io.tidemark.storage.ObjectStore;
import io.tidemark.storage.ObjectSummary;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;

/**
 * Refuses a new unencrypted incarnation of a task that has an encrypted one in the same storage.
 */
public record PlaintextGuard(ObjectStore store) {
  private static final int MAX_CONCURRENT_READS = 16;

  /**
   * Throws {@link InvalidInputException} if any incarnation of {@code task} is encrypted.
   *
   * @param advice ends the error message
   */
  public void checkNoEncryptedIncarnation(TaskName task, String advice) {
    List<String> names =
        store.listDirectories(task + "/").stream().filter(Names::isValidName).toList();
    Optional<String> encryptedName =
        ConcurrentCalls.mapAll(
                names,
                MAX_CONCURRENT_READS,
                name ->
                    Optional.of(name)
                        .filter(_ -> isEncrypted(new BackupLayout(task, new IncarnationId(name)))))
            .stream()
            .flatMap(Optional::stream)
            .min(Comparator.naturalOrder());
    if (encryptedName.isPresent()) {
      throw new InvalidInputException(
          "task '%s' has an encrypted backup in this storage (incarnation %s), and the new incarnation would be unencrypted; %s"
              .formatted(task, encryptedName.get(), advice));
    }
  }

  private boolean isEncrypted(BackupLayout layout) {
    try {
      return new CheckpointStore(store, layout).readCheckpoint().task().encrypted();
    } catch (DamagedBackupException _) {
      // A lost checkpoint is a reason to start a task again. The first intact file decides.
      for (var files = store.listObjects(layout.getSnapshotRootDirectory()).iterator();
          files.hasNext(); ) {
        ObjectSummary file = files.next();
        try {
          var _ = BlockFileReader.open(store, file.name(), file.sizeBytes(), Encryption.NONE);
          return false;
        } catch (KeysetException _) {
          return true;
        } catch (DamagedBackupException _) {
          // A damaged file is no evidence.
        }
      }
      return false;
    }
  }
}
