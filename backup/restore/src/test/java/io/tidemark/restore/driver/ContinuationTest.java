package io.tidemark.restore.driver;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tidemark.api.IncarnationId;
import io.tidemark.api.InvalidInputException;
import io.tidemark.api.KeyRanges;
import io.tidemark.api.TaskName;
import io.tidemark.archive.BackupLayout;
import io.tidemark.archive.checkpoint.Checkpoint;
import io.tidemark.archive.checkpoint.CheckpointCodec;
import io.tidemark.archive.checkpoint.Publication;
import io.tidemark.archive.checkpoint.TaskDescriptor;
import io.tidemark.archive.encryption.Encryption;
import io.tidemark.archive.encryption.Keysets;
import io.tidemark.archive.format.BlockFileWriter;
import io.tidemark.catalog.Backup;
import io.tidemark.catalog.BackupCatalog;
import io.tidemark.catalog.BackupLocation;
import io.tidemark.storage.ObjectStore;
import io.tidemark.storage.ObjectStores;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class ContinuationTest {
  private static final long START_TS = 100;

  @TempDir private Path directory;
  private ObjectStore store;
  private Path keysetFile;

  @BeforeEach
  void openStore() {
    store = ObjectStores.open("file://" + directory);
    keysetFile = directory.resolve("keyset.json");
    Keysets.createKeyset(keysetFile);
  }

  @Test
  void childOfAnEncryptedParentIsEncrypted() {
    assertThat(planChild(createBackup("payments", keysetFile)).keysetPath())
        .isEqualTo(keysetFile.toString());
  }

  @Test
  void childIsEncryptedWhateverTheParentsCleartextFlagSays() {
    BackupLocation parent = createBackup("payments", keysetFile);
    Checkpoint stored = new BackupCatalog(store).readCheckpoint(parent.layout());
    var forged =
        new TaskDescriptor(
            parent.layout().task(),
            parent.layout().incarnation(),
            "cluster",
            START_TS,
            Optional.empty(),
            /* encrypted= */ false);
    store.deleteObjects(List.of(parent.layout().getCheckpointName()));
    store.putImmutable(
        parent.layout().getCheckpointName(),
        CheckpointCodec.encodeCheckpoint(
            Checkpoint.createSynthetic(forged, stored.publication().orElseThrow())));

    assertThat(planChild(parent).keysetPath()).isEqualTo(keysetFile.toString());
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void refusesAnUnencryptedChildBesideAnEncryptedIncarnation(boolean isCheckpointLost) {
    BackupLocation parent = createBackup("payments", null);
    BackupLayout encrypted = createBackup("payments", keysetFile).layout();
    if (isCheckpointLost) {
      store.deleteObjects(List.of(encrypted.getCheckpointName()));
    }

    assertThatThrownBy(() -> planChild(parent))
        .isInstanceOf(InvalidInputException.class)
        .hasMessageContainingAll("has an encrypted backup", encrypted.incarnation().value());
  }

  @Test
  void acceptsAnUnencryptedChildBesideOtherTasksAndDamagedUnencryptedIncarnations() {
    var _ = createBackup("payments-2", keysetFile);
    store.deleteObjects(List.of(createBackup("payments", null).layout().getCheckpointName()));

    assertThat(planChild(createBackup("payments", null)).keysetPath()).isNull();
  }

  private Continuation planChild(BackupLocation parent) {
    return Continuation.planChild(
        IncarnationId.generate(),
        Backup.open(store, parent.layout(), Encryption.load(parent.keysetFile())),
        parent);
  }

  /** Stores an empty backup, which is unencrypted if {@code keyset} is null. */
  private BackupLocation createBackup(String task, Path keyset) {
    var layout = new BackupLayout(new TaskName(task), IncarnationId.generate());
    String manifestName = layout.getManifestName(START_TS);
    store.putImmutable(
        manifestName,
        new BlockFileWriter(layout.incarnation(), Encryption.load(keyset))
            .sealManifest(START_TS, KeyRanges.ALL, List.of())
            .content());
    var descriptor =
        new TaskDescriptor(
            layout.task(),
            layout.incarnation(),
            "cluster",
            START_TS,
            Optional.empty(),
            keyset != null);
    var publication = new Publication(START_TS, layout.toRelativeName(manifestName), Map.of());
    store.putImmutable(
        layout.getCheckpointName(),
        CheckpointCodec.encodeCheckpoint(Checkpoint.createSynthetic(descriptor, publication)));
    return new BackupLocation("file://" + directory, layout, keyset);
  }
}
