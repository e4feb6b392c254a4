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
import io.tidemark.archive.encryption.KeyId;
import io.tidemark.archive.encryption.Keyset;
import io.tidemark.archive.encryption.Keysets;
import io.tidemark.archive.keys.KeyRecordStore;
import io.tidemark.archive.keys.SealedRetention;
import io.tidemark.catalog.Backup;
import io.tidemark.catalog.BackupLocation;
import io.tidemark.storage.ObjectStore;
import io.tidemark.storage.ObjectStores;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class ChildRetentionTest {
  private static final Duration RETENTION = Duration.ofDays(30);

  private final BackupLayout layout =
      new BackupLayout(new TaskName("payments"), IncarnationId.generate());

  @TempDir Path directory;
  private ObjectStore store;
  private Keyset keyset;

  @BeforeEach
  void createParent() {
    Keysets.createKeyset(directory.resolve("keyset.json"));
    keyset = loadKeyset(directory.resolve("keyset.json"));
    store = ObjectStores.open("file://" + directory);
    new KeyRecordStore(store, layout).createRecord(keyset);
    new SealedRetention(store, layout, keyset).writeRetention(Optional.of(RETENTION));
    writeCheckpoint(store, RETENTION);
  }

  @AfterEach
  void closeStore() {
    store.close();
  }

  @Test
  void editedCheckpointCannotShortenTheRetention() {
    assertThat(planChild().retention()).isEqualTo(RETENTION);

    writeCheckpoint(store, Duration.ofSeconds(1));

    assertThat(planChild().retention()).isEqualTo(RETENTION);
  }

  /** A coordinator of release 0.5.0 updates only the checkpoint. */
  @Test
  void longerRetentionOfTheCheckpointApplies() {
    writeCheckpoint(store, Duration.ofDays(90));

    assertThat(planChild().retention()).isEqualTo(Duration.ofDays(90));
  }

  @Test
  void childKeepsEverythingIfTheKeyRecordIsMissingOrDamaged() {
    store.deleteObjects(List.of(layout.getKeyRecordName()));
    assertThat(planChild().retention()).isNull();

    store.putImmutable(layout.getKeyRecordName(), new byte[100]);
    assertThat(planChild().retention()).isNull();
  }

  /** Expected to fail: storage alone cannot show that a newer key record has existed. */
  @Test
  void knownIssueChildTakesAReplayedEarlierRetention() {
    byte[] earlierRecord = store.getObject(layout.getKeyRecordName()).orElseThrow().content();
    Duration expected = Duration.ofDays(90);
    new SealedRetention(store, layout, keyset).writeRetention(Optional.of(expected));
    store.deleteObjects(List.of(layout.getKeyRecordName()));
    store.putImmutable(layout.getKeyRecordName(), earlierRecord);

    Duration retention = planChild().retention();

    assertThatThrownBy(() -> assertThat(retention).isEqualTo(expected))
        .isInstanceOf(AssertionError.class)
        .hasMessageContaining("but was: 720H");
  }

  @Test
  void ownerMovesTheSealedRetentionOffARetiredKey() {
    KeyId retiredKeyId = keyset.getPrimaryKeyId();
    Keysets.rotateKeyset(keyset.getFile());
    Path rotatedFile = directory.resolve("rotated.json");
    assertThat(keyset.getFile().toFile().renameTo(rotatedFile.toFile())).isTrue();
    keyset = loadKeyset(rotatedFile);
    var records = new KeyRecordStore(store, layout);
    records.addKey(keyset);
    records.retireKey(retiredKeyId);

    new SealedRetention(store, layout, keyset).restoreRetention(Optional.of(Duration.ofDays(1)));

    assertThat(
            KeyId.findInCiphertext(records.readRecord().orElseThrow().getRetention().toByteArray()))
        .contains(keyset.getPrimaryKeyId());
    writeCheckpoint(store, Duration.ofSeconds(1));
    assertThat(planChild().retention()).isEqualTo(RETENTION);
  }

  private static Keyset loadKeyset(Path file) {
    return Encryption.load(file).findKeyset().orElseThrow();
  }

  private Continuation planChild() {
    return Continuation.planChild(
        IncarnationId.generate(),
        Backup.open(store, layout, keyset),
        new BackupLocation("file://" + directory, layout, keyset.getFile()));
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
