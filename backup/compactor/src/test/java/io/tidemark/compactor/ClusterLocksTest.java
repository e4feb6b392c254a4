package io.tidemark.compactor;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.api.IncarnationId;
import io.tidemark.api.TaskName;
import io.tidemark.archive.BackupLayout;
import io.tidemark.archive.checkpoint.CheckpointStore;
import io.tidemark.archive.checkpoint.TaskDescriptor;
import io.tidemark.storage.ObjectStore;
import java.util.List;
import java.util.Optional;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Which backups of removed tasks a cluster keeps locked. */
class ClusterLocksTest {
  private static final BackupLayout LAYOUT =
      new BackupLayout(new TaskName("payments"), new IncarnationId("first"));

  private final ObjectStore store = new InMemoryObjectStore();

  @BeforeEach
  void storeSnapshot() {
    store.putImmutable(LAYOUT.getManifestName(1), new byte[1]);
  }

  @Test
  void onlyItsOwnClusterLocksABackupUntilItIsDeleted() {
    new CheckpointStore(store, LAYOUT)
        .createCheckpoint(
            new TaskDescriptor(
                LAYOUT.task(), LAYOUT.incarnation(), "own", 1, Optional.empty(), false));
    assertThat(isLockedBy("own")).isTrue();
    assertThat(isLockedBy("other")).isFalse();

    store.deleteObjects(List.of(LAYOUT.getManifestName(1)));

    assertThat(isLockedBy("own")).isFalse();
  }

  @Test
  void missingOrDamagedCheckpointKeepsTheLock() {
    assertThat(isLockedBy("own")).isTrue();
    store.putImmutable(LAYOUT.getCheckpointName(), new byte[10]);
    assertThat(isLockedBy("own")).isTrue();
  }

  @Test
  void rebuiltCheckpointKeepsTheLock() {
    new CheckpointStore(store, LAYOUT)
        .createCheckpoint(
            TaskDescriptor.createRebuilt(LAYOUT, 1, /* encrypted= */ false, Optional.empty()));
    assertThat(isLockedBy("own")).isTrue();
  }

  private boolean isLockedBy(String clusterId) {
    return ClusterLocks.hasBackupOfCluster(store, LAYOUT.task(), clusterId);
  }
}
