package io.tidemark.restore.driver;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tidemark.api.IncarnationId;
import io.tidemark.api.TaskName;
import io.tidemark.archive.BackupLayout;
import io.tidemark.archive.StateObject;
import io.tidemark.archive.checkpoint.Checkpoint;
import io.tidemark.archive.checkpoint.CheckpointCodec;
import io.tidemark.archive.checkpoint.Publication;
import io.tidemark.archive.checkpoint.TaskDescriptor;
import io.tidemark.archive.encryption.Encryption;
import io.tidemark.archive.encryption.Keyset;
import io.tidemark.archive.encryption.Keysets;
import io.tidemark.archive.keys.KeyRecordStore;
import io.tidemark.archive.proto.Window;
import io.tidemark.archive.window.StoredWindow;
import io.tidemark.archive.window.WindowContents;
import io.tidemark.catalog.Backup;
import io.tidemark.catalog.BackupLocation;
import io.tidemark.catalog.Retentions;
import io.tidemark.storage.ObjectStore;
import io.tidemark.storage.ObjectStores;
import java.io.IOException;
import java.nio.file.Files;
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
    writeCheckpoint(store, RETENTION);
    recordRetention(keyset, RETENTION);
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

  /** A coordinator that may not write the window updates only the checkpoint. */
  @Test
  void longerRetentionOfTheCheckpointApplies() {
    writeCheckpoint(store, Duration.ofDays(90));

    assertThat(planChild().retention()).isEqualTo(Duration.ofDays(90));
  }

  @Test
  void childKeepsEverythingIfTheWindowIsEditedOrMissing() {
    recordRetention(Encryption.NONE, Duration.ofSeconds(1));
    assertThat(planChild().retention()).isNull();

    store.deleteObjects(List.of(layout.getWindowName(), layout.getKeyRecordName()));
    assertThat(planChild().retention()).isNull();

    store.putImmutable(layout.getKeyRecordName(), new byte[100]);
    assertThat(Retentions.readMinRetention(Backup.open(store, layout, keyset))).isEmpty();
  }

  /** Expected to fail: storage alone cannot show that a newer window has existed. */
  @Test
  void knownIssueChildTakesAReplayedEarlierRetention() {
    byte[] earlierWindow = store.getObject(layout.getWindowName()).orElseThrow().content();
    Duration expected = Duration.ofDays(90);
    writeCheckpoint(store, expected);
    recordRetention(keyset, expected);
    writeCheckpoint(store, RETENTION);
    assertThat(planChild().retention()).isEqualTo(expected);
    store.deleteObjects(List.of(layout.getWindowName()));
    store.putImmutable(layout.getWindowName(), earlierWindow);

    Duration retention = planChild().retention();

    assertThatThrownBy(() -> assertThat(retention).isEqualTo(expected))
        .isInstanceOf(AssertionError.class)
        .hasMessageContaining("but was: 720H");
  }

  /** Expected to fail: every key of the keyset authenticates a window. */
  @Test
  void knownIssueRetiredKeyAuthenticatesAWindow() throws IOException {
    Keyset retiredKeyset = keyset;
    Path rotatedFile = Files.copy(keyset.getFile(), directory.resolve("rotated.json"));
    Keysets.rotateKeyset(rotatedFile);
    keyset = loadKeyset(rotatedFile);
    var records = new KeyRecordStore(store, layout);
    records.addKey(keyset);
    records.retireKey(retiredKeyset.getPrimaryKeyId());
    recordRetention(retiredKeyset, Duration.ofSeconds(1));

    boolean isTrusted = Backup.open(store, layout, keyset).isWindowTrusted();

    assertThatThrownBy(() -> assertThat(isTrusted).isFalse()).isInstanceOf(AssertionError.class);
  }

  private void recordRetention(Encryption encryption, Duration retention) {
    Window window =
        WindowContents.setRetention(
            Backup.open(store, layout, keyset).window(), Optional.of(retention));
    StoredWindow.openObject(store, layout, encryption)
        .updateValue(StateObject.BRIEF_RETRIES, _ -> Optional.of(StoredWindow.ofTrusted(window)));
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
