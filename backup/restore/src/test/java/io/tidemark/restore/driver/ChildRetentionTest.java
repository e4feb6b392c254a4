package io.tidemark.restore.driver;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tidemark.api.IncarnationId;
import io.tidemark.api.TaskName;
import io.tidemark.archive.BackupLayout;
import io.tidemark.archive.checkpoint.Checkpoint;
import io.tidemark.archive.checkpoint.CheckpointCodec;
import io.tidemark.archive.checkpoint.Publication;
import io.tidemark.archive.checkpoint.TaskDescriptor;
import io.tidemark.archive.encryption.Encryption;
import io.tidemark.archive.encryption.Keysets;
import io.tidemark.archive.storage.ObjectStore;
import io.tidemark.archive.storage.ObjectStores;
import io.tidemark.restore.catalog.Backup;
import io.tidemark.restore.catalog.BackupLocation;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class ChildRetentionTest {
  private final BackupLayout layout =
      new BackupLayout(new TaskName("payments"), IncarnationId.generate());

  /** Expected to fail: no encrypted object records the retention of a task. */
  @Test
  void knownIssueChildOfAnEncryptedParentTakesAnEditedRetention(@TempDir Path directory) {
    Path keysetFile = directory.resolve("keyset.json");
    Keysets.createKeyset(keysetFile);
    Duration original = Duration.ofDays(30);
    var location = new BackupLocation("file://" + directory, layout, keysetFile);
    try (ObjectStore store = ObjectStores.open(location.storageUrl())) {
      writeCheckpoint(store, original);
      writeCheckpoint(store, Duration.ofSeconds(1));

      Continuation child =
          Continuation.planChild(
              IncarnationId.generate(),
              Backup.open(store, layout, Encryption.load(keysetFile)),
              location);

      assertThatThrownBy(() -> assertThat(child.retention()).isEqualTo(original))
          .isInstanceOf(AssertionError.class)
          .hasMessageContaining("but was: 1S");
    }
  }

  /** It needs no key. */
  private void writeCheckpoint(ObjectStore store, Duration retention) {
    long startTs = 100;
    var task =
        new TaskDescriptor(
            layout.task(),
            layout.incarnation(),
            "cluster",
            startTs,
            Optional.of(retention),
            /* encrypted= */ true);
    var publication =
        new Publication(startTs, layout.toRelativeName(layout.getManifestName(startTs)), Map.of());
    store.deleteObjects(List.of(layout.getCheckpointName()));
    store.putImmutable(
        layout.getCheckpointName(),
        CheckpointCodec.encodeCheckpoint(Checkpoint.createSynthetic(task, publication)));
  }
}
