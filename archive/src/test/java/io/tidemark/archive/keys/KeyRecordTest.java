package io.tidemark.archive.keys;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tidemark.api.IncarnationId;
import io.tidemark.api.KeyRanges;
import io.tidemark.api.TaskName;
import io.tidemark.api.UnavailableException;
import io.tidemark.archive.BackupLayout;
import io.tidemark.archive.encryption.Encryption;
import io.tidemark.archive.encryption.Keyset;
import io.tidemark.archive.encryption.KeysetException;
import io.tidemark.archive.encryption.Keysets;
import io.tidemark.archive.format.BlockFileReader;
import io.tidemark.archive.format.BlockFileWriter;
import io.tidemark.archive.format.LogObjects;
import io.tidemark.archive.proto.SegmentFooter;
import io.tidemark.archive.storage.ObjectStore;
import io.tidemark.archive.storage.ObjectStores;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.atomic.AtomicReference;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class KeyRecordTest {
  private static final BackupLayout LAYOUT =
      new BackupLayout(new TaskName("payments"), new IncarnationId("first"));

  @TempDir private Path directory;
  private ObjectStore store;
  private KeyRecordStore records;
  private Keyset original;
  private Keyset rotated;
  private Keyset foreign;

  @BeforeEach
  void createKeysets() throws IOException {
    store = ObjectStores.open("file://" + directory);
    store.putImmutable(LAYOUT.getCheckpointName(), new byte[1]);
    records = new KeyRecordStore(store, LAYOUT);
    Keysets.createKeyset(directory.resolve("original"));
    Keysets.createKeyset(directory.resolve("foreign"));
    Keysets.rotateKeyset(Files.copy(directory.resolve("original"), directory.resolve("rotated")));
    original = loadKeyset("original");
    rotated = loadKeyset("rotated");
    foreign = loadKeyset("foreign");
  }

  @Test
  void writerUsesRotatedKeyOnlyOnceItIsAdded() {
    records.createRecord(original);
    WriteKeySelector selector = createSelector(rotated);
    assertThatThrownBy(selector::createWriter)
        .isInstanceOf(KeysetException.class)
        .hasMessageContainingAll(
            "key " + rotated.getPrimaryKeyId(), "[" + original.getPrimaryKeyId() + "]", "rotated");

    records.addKey(rotated);

    selector.checkKey();
    var _ = storeObject(original);
    var _ = storeObject(rotated);
    var _ = storeObject(rotated);
    assertThat(records.countObjectsByKey())
        .isEqualTo(Map.of(original.getPrimaryKeyId(), 1L, rotated.getPrimaryKeyId(), 2L));
  }

  @Test
  void countsACombinedObjectForTheKeyOfEachSegment() {
    List<byte[]> segments =
        Stream.of(original, rotated, rotated)
            .map(
                keyset ->
                    new BlockFileWriter(LAYOUT.incarnation(), keyset)
                        .sealSegment(SegmentFooter.getDefaultInstance())
                        .content())
            .toList();
    store.putImmutable(
        LAYOUT.generateCombinedName(Instant.EPOCH, "node-1", Set.of()),
        LogObjects.combineSegments(segments));

    assertThat(records.countObjectsByKey())
        .isEqualTo(Map.of(original.getPrimaryKeyId(), 1L, rotated.getPrimaryKeyId(), 1L));
  }

  @Test
  void refusesOtherKeyWithThePermittedId() throws IOException {
    records.createRecord(original);
    Files.writeString(
        directory.resolve("same-id"),
        Files.readString(foreign.getFile())
            .replace(foreign.getPrimaryKeyId().toString(), original.getPrimaryKeyId().toString()));
    Keyset sameId = loadKeyset("same-id");

    assertThat(sameId.getPrimaryKeyId()).isEqualTo(original.getPrimaryKeyId());
    assertThatThrownBy(createSelector(sameId)::checkKey).isInstanceOf(KeysetException.class);
  }

  @Test
  void deletedRecordDoesNotLiftARefusal() {
    records.createRecord(original);
    WriteKeySelector selector = createSelector(foreign);
    assertThatThrownBy(selector::checkKey).isInstanceOf(KeysetException.class);
    store.deleteObjects(List.of(LAYOUT.getRootDirectory() + "keys"));
    assertThatThrownBy(selector::checkKey).isInstanceOf(KeysetException.class);
  }

  @Test
  void locationWithoutTheIncarnationPermitsNoKey() throws IOException {
    records.createRecord(original);
    try (ObjectStore emptyStore =
        ObjectStores.open("file://" + Files.createDirectory(directory.resolve("empty")))) {
      var location = new AtomicReference<>(emptyStore);
      var selector = new WriteKeySelector(location::get, LAYOUT, foreign);
      assertThatThrownBy(selector::createWriter)
          .isInstanceOf(UnavailableException.class)
          .hasMessageContaining(LAYOUT.getCheckpointName());

      location.set(store);

      assertThatThrownBy(selector::createWriter).isInstanceOf(KeysetException.class);
    }
  }

  @Test
  void refusesToAddKeysetThatLacksAPermittedKey() {
    records.createRecord(original);
    assertThatThrownBy(() -> records.addKey(foreign))
        .hasMessageContaining("lacks keys [" + original.getPrimaryKeyId());
  }

  @Test
  void incarnationWithoutRecordAdoptsOnlyAKeysetThatReadsItsObjects() {
    var _ = storeObject(original);
    assertThatThrownBy(() -> records.addKey(foreign))
        .hasMessageContaining("lacks keys [" + original.getPrimaryKeyId());

    records.addKey(original);

    createSelector(original).checkKey();
    assertThatThrownBy(createSelector(foreign)::checkKey).isInstanceOf(KeysetException.class);
  }

  @Test
  void retiresAnyKeyButTheLast() {
    records.createRecord(original);
    assertThatThrownBy(() -> records.retireKey(original.getPrimaryKeyId()))
        .hasMessageContaining("the only key");
    assertThatThrownBy(() -> records.retireKey(foreign.getPrimaryKeyId()))
        .hasMessageContaining("no recorded key " + foreign.getPrimaryKeyId());
    records.addKey(rotated);

    records.retireKey(original.getPrimaryKeyId());

    createSelector(rotated).checkKey();
    assertThatThrownBy(createSelector(original)::checkKey).isInstanceOf(KeysetException.class);
  }

  @Test
  void readErrorNamesObjectAndKey() {
    String name = storeObject(rotated);
    assertThatThrownBy(() -> BlockFileReader.download(store, name, original))
        .isInstanceOf(KeysetException.class)
        .hasMessageContainingAll(name, "key " + rotated.getPrimaryKeyId());
  }

  private Keyset loadKeyset(String name) {
    return Encryption.load(directory.resolve(name)).findKeyset().orElseThrow();
  }

  private WriteKeySelector createSelector(Keyset keyset) {
    return new WriteKeySelector(() -> store, LAYOUT, keyset);
  }

  private String storeObject(Keyset keyset) {
    String name = LAYOUT.generateSnapshotFileName(1);
    store.putImmutable(
        name, createSelector(keyset).createWriter().sealSnapshotFile(1, KeyRanges.ALL).content());
    return name;
  }
}
