package io.tidemark.archive.keys;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.base.Ticker;
import com.google.common.reflect.Reflection;
import io.tidemark.api.IncarnationId;
import io.tidemark.api.KeyRange;
import io.tidemark.api.KeyRanges;
import io.tidemark.api.TaskName;
import io.tidemark.api.Timestamps;
import io.tidemark.api.UnavailableException;
import io.tidemark.archive.BackupLayout;
import io.tidemark.archive.checkpoint.CheckpointStore;
import io.tidemark.archive.checkpoint.ParentLink;
import io.tidemark.archive.checkpoint.TaskDescriptor;
import io.tidemark.archive.encryption.Encryption;
import io.tidemark.archive.encryption.Keyset;
import io.tidemark.archive.encryption.KeysetException;
import io.tidemark.archive.encryption.Keysets;
import io.tidemark.archive.format.BlockFileReader;
import io.tidemark.archive.format.BlockFileWriter;
import io.tidemark.archive.format.LogObjects;
import io.tidemark.archive.manifest.InheritedManifests;
import io.tidemark.archive.proto.FileFooter;
import io.tidemark.archive.proto.SegmentFooter;
import io.tidemark.archive.proto.SnapshotEntry;
import io.tidemark.archive.proto.SnapshotManifest;
import io.tidemark.archive.proto.Window;
import io.tidemark.storage.ObjectStore;
import io.tidemark.storage.ObjectStores;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class KeyRecordTest {
  private static final BackupLayout LAYOUT =
      new BackupLayout(new TaskName("payments"), new IncarnationId("first"));
  private static final Instant START_TIME = Instant.parse("2027-01-01T00:00:00Z");

  @TempDir private Path directory;
  private ObjectStore store;
  private KeyRecordStore records;
  private Keyset original;
  private Keyset rotated;
  private Keyset foreign;

  @BeforeEach
  void createKeysets() throws IOException {
    store = ObjectStores.open("file://" + directory);
    new CheckpointStore(store, LAYOUT)
        .createCheckpoint(
            new TaskDescriptor(
                LAYOUT.task(),
                LAYOUT.incarnation(),
                "cluster",
                Timestamps.fromInstant(START_TIME),
                Optional.empty(),
                true));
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
    assertThat(records.countObjectsByKey().objectCounts())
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

    assertThat(records.countObjectsByKey().objectCounts())
        .isEqualTo(Map.of(original.getPrimaryKeyId(), 1L, rotated.getPrimaryKeyId(), 1L));
  }

  @Test
  void childNeedsTheKeysOfItsAncestors() {
    records.createRecord(original);
    var _ = storeObject(original);
    KeyRecordStore grandchild = createChild("third", createChild("second", records));
    grandchild.createRecord(foreign);

    assertThat(grandchild.countObjectsByKey().objectCounts())
        .isEqualTo(Map.of(original.getPrimaryKeyId(), 1L));
    assertThatThrownBy(() -> grandchild.addKey(foreign))
        .hasMessageContaining("lacks keys [" + original.getPrimaryKeyId());
  }

  private KeyRecordStore createChild(String incarnation, KeyRecordStore parent) {
    var layout = new BackupLayout(LAYOUT.task(), new IncarnationId(incarnation));
    long restoredTs = Timestamps.fromInstant(START_TIME);
    new CheckpointStore(store, layout)
        .createCheckpoint(
            new TaskDescriptor(
                layout.task(),
                layout.incarnation(),
                "cluster",
                restoredTs + 1,
                Optional.empty(),
                /* encrypted= */ true,
                Optional.of(
                    new ParentLink(
                        parent.layout().incarnation(), restoredTs, /* hasAllRanges= */ true))));
    return new KeyRecordStore(store, layout);
  }

  @Test
  void countsManifestPagesAndReplayStates() {
    for (String name :
        List.of(
            LAYOUT.generateManifestPageName(1),
            LAYOUT.generateCompactedLogDirectory(1, 2) + "replay-state")) {
      store.putImmutable(
          name,
          new BlockFileWriter(LAYOUT.incarnation(), original)
              .sealFile(FileFooter.newBuilder())
              .content());
    }

    assertThat(records.countObjectsByKey().objectCounts())
        .isEqualTo(Map.of(original.getPrimaryKeyId(), 2L));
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
    storeSegment(original, START_TIME);
    assertThatThrownBy(() -> records.addKey(foreign))
        .hasMessageContaining("lacks keys [" + original.getPrimaryKeyId());

    records.addKey(original);

    createSelector(original).checkKey();
    assertThatThrownBy(createSelector(foreign)::checkKey).isInstanceOf(KeysetException.class);
  }

  @Test
  void absentRecordPermitsOnlyTheKeyOfTheNewestSegments() {
    storeSegment(original, START_TIME.plusSeconds(1));

    createSelector(original).checkKey();
    assertThatThrownBy(createSelector(foreign)::checkKey).isInstanceOf(KeysetException.class);
    assertThatThrownBy(createSelector(rotated)::checkKey).isInstanceOf(KeysetException.class);
  }

  @Test
  void absentRecordDoesNotPermitAKeyThatIsNoLongerInUse() {
    storeSegment(original, START_TIME.minusSeconds(1));
    storeSegment(rotated, START_TIME.plusSeconds(1));

    createSelector(rotated).checkKey();
    assertThatThrownBy(createSelector(original)::checkKey).isInstanceOf(KeysetException.class);
  }

  @Test
  void absentRecordPermitsNoKeyThatLacksTheSnapshotEvenIfSegmentsUseIt() {
    storeSnapshotWindow(original);
    createSelector(original).checkKey();
    storeSegment(foreign, START_TIME.plusSeconds(1));
    storeSegment(original, START_TIME.plusSeconds(2));

    createSelector(original).checkKey();
    assertThatThrownBy(createSelector(foreign)::checkKey).isInstanceOf(KeysetException.class);
  }

  @Test
  void incarnationWithoutObjectsPermitsNoKeyUntilTheOwnerRecordsOne() {
    WriteKeySelector selector = createSelector(original);
    assertThatThrownBy(selector::checkKey).hasMessageContaining("permits no key");

    records.restoreRecord(original);

    selector.checkKey();
    assertThatThrownBy(createSelector(foreign)::checkKey).isInstanceOf(KeysetException.class);
  }

  @Test
  void ownerRestoresEveryKeyInUseAndNoneOfAForeignKeyset() {
    storeSegment(original, START_TIME.plusSeconds(1));
    storeSegment(rotated, START_TIME.plusSeconds(2));
    assertThatThrownBy(() -> records.restoreRecord(foreign)).isInstanceOf(KeysetException.class);
    assertThat(records.readRecord()).isEmpty();

    records.restoreRecord(rotated);

    assertThat(KeyRecordStore.listPermittedKeyIds(records.readRecord().orElseThrow()))
        .containsExactlyInAnyOrder(original.getPrimaryKeyId(), rotated.getPrimaryKeyId());
    createSelector(original).checkKey();
    createSelector(rotated).checkKey();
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
    records.createRecord(rotated);
    String name = storeObject(rotated);
    assertThatThrownBy(() -> BlockFileReader.download(store, name, original))
        .isInstanceOf(KeysetException.class)
        .hasMessageContainingAll(name, "key " + rotated.getPrimaryKeyId());
  }

  @Test
  void idleWriterRefusesAKeyThatWasRetiredMeanwhile() {
    records.createRecord(original);
    var nowNanos = new AtomicLong();
    var ticker =
        new Ticker() {
          @Override
          public long read() {
            return nowNanos.get();
          }
        };
    var selector = new WriteKeySelector(() -> store, LAYOUT, original, ticker);
    selector.checkKey();
    records.addKey(rotated);
    records.retireKey(original.getPrimaryKeyId());

    nowNanos.set(Duration.ofMinutes(1).toNanos());

    assertThatThrownBy(selector::createWriter).isInstanceOf(KeysetException.class);
  }

  @Test
  void writerWithoutStorageAccessRefusesAKeyThatItsRelayReportsAsRetired() {
    records.createRecord(original);
    var nowNanos = new AtomicLong();
    var ticker =
        new Ticker() {
          @Override
          public long read() {
            return nowNanos.get();
          }
        };
    var location = new AtomicReference<>(store);
    var selector = new WriteKeySelector(location::get, LAYOUT, original, ticker);
    selector.checkKey();

    records.addKey(rotated);
    records.retireKey(original.getPrimaryKeyId());
    location.set(
        Reflection.newProxy(
            ObjectStore.class,
            (_, _, _) -> {
              throw new UnavailableException("storage is unreachable");
            }));
    nowNanos.set(Duration.ofDays(1).toNanos());

    selector.recordRetiredKeys(List.of((int) rotated.getPrimaryKeyId().value()));
    selector.checkKey();

    selector.recordRetiredKeys(List.of((int) original.getPrimaryKeyId().value()));

    assertThatThrownBy(selector::createWriter).isInstanceOf(UnavailableException.class);
  }

  /** Of 600 ciphertexts of a RAW key, about five start like the prefix of another key. */
  @Test
  void objectsOfARawKeyAreCountedAndNeedThatKey() throws IOException {
    Path rawFile = directory.resolve("raw");
    Files.writeString(rawFile, Files.readString(original.getFile()).replace("TINK", "RAW"));
    Keyset raw = loadKeyset("raw");
    for (int index = 0; index < 600; index++) {
      Path file =
          directory.resolve(LAYOUT.getSegmentName(START_TIME.plusSeconds(1), "node-1", 1, index));
      Files.createDirectories(file.getParent());
      Files.write(
          file,
          new BlockFileWriter(LAYOUT.incarnation(), raw)
              .sealSegment(SegmentFooter.getDefaultInstance())
              .content());
    }
    assertThat(records.countObjectsByKey()).isEqualTo(new KeyCounts(new TreeMap<>(), 600));
    assertThatThrownBy(() -> records.addKey(foreign)).hasMessageContaining("RAW");

    records.restoreRecord(raw);
    Keysets.rotateKeyset(rawFile);
    records.addKey(loadKeyset("raw"));
    records.retireKey(raw.getPrimaryKeyId());

    assertThat(records.countObjectsByKey().objectCounts())
        .isEqualTo(Map.of(raw.getPrimaryKeyId(), 600L));
  }

  @Test
  void baseManifestNamesOnlyAParentThatTheRestoreHasAuthenticated() {
    var link = new ParentLink(new IncarnationId("parent"), 5, /* hasAllRanges= */ true);
    var forged = new ParentLink(link.incarnation(), 4, /* hasAllRanges= */ true);
    records.createRecord(original);
    assertThatThrownBy(() -> sealInheritedManifest(link, _ -> false))
        .hasMessageContaining("which neither");
    assertThat(sealInheritedManifest(link, link::equals).getParent())
        .as("the child of a restore of release 0.5.0")
        .isEqualTo(link.toMessage());
    assertThatThrownBy(() -> sealInheritedManifest(forged, link::equals))
        .hasMessageContaining("which neither");

    records.createRecord(original, link);
    records.addKey(rotated);

    assertThat(sealInheritedManifest(link, _ -> false).getParent()).isEqualTo(link.toMessage());
    assertThatThrownBy(() -> sealInheritedManifest(forged, link::equals))
        .hasMessageContaining("which neither");
  }

  @Test
  void registryAuthenticatesAllRangesOnlyIfTheParentHasNoOthers() {
    records.createRecord(original);
    var parent = new BackupLayout(LAYOUT.task(), new IncarnationId("parent"));
    KeyRanges parentRanges = KeyRanges.of(KeyRange.ofUtf8("a", "m"));
    KeyRanges someRanges = KeyRanges.of(KeyRange.ofUtf8("a", "b"));
    store.putImmutable(
        parent.getManifestName(1),
        new BlockFileWriter(parent.incarnation(), original)
            .sealManifest(1, parentRanges, List.of())
            .content());
    Window.Builder window = Window.newBuilder().setEarliestTs(1);
    window.addSnapshotsBuilder().setSnapshotTs(1).setManifestName(parent.getManifestName(1));
    store.putImmutable(
        parent.getWindowName(),
        new BlockFileWriter(parent.incarnation(), Encryption.NONE)
            .sealFile(FileFooter.newBuilder().setWindow(window))
            .content());
    var whole = new ParentLink(parent.incarnation(), 5, /* hasAllRanges= */ true);
    var partial = new ParentLink(parent.incarnation(), 5, /* hasAllRanges= */ false);

    var _ = InheritedManifests.sealManifest(records, original, whole, 6, parentRanges, _ -> true);
    var _ = InheritedManifests.sealManifest(records, original, partial, 6, someRanges, _ -> true);
    assertThatThrownBy(
            () ->
                InheritedManifests.sealManifest(records, original, whole, 6, someRanges, _ -> true))
        .hasMessageContaining("which neither");
  }

  private SnapshotManifest sealInheritedManifest(
      ParentLink link, Predicate<ParentLink> isRegisteredParent) {
    return InheritedManifests.sealManifest(
            records,
            rotated.withPrimaryKey(original.getPrimaryKeyId()),
            link,
            6,
            KeyRanges.ALL,
            isRegisteredParent)
        .metadata()
        .footer()
        .getManifest();
  }

  /** Expected to fail: a task that release 0.4.0 paused before a rotation needs 'keyset add'. */
  @Test
  void knownIssueKeyThatWasRotatedDuringAPauseOfRelease040IsRefused() {
    storeSegment(original, START_TIME.plusSeconds(1));
    records.restoreRecord(rotated);

    assertThatThrownBy(
            () -> assertThatCode(createSelector(rotated)::checkKey).doesNotThrowAnyException())
        .isInstanceOf(AssertionError.class)
        .hasMessageContaining("is not among the keys");
  }

  private Keyset loadKeyset(String name) {
    return Encryption.load(directory.resolve(name)).findKeyset().orElseThrow();
  }

  private WriteKeySelector createSelector(Keyset keyset) {
    return new WriteKeySelector(() -> store, LAYOUT, keyset);
  }

  /** Writes without a check of the key, as release 0.4.0 does. */
  private void storeSegment(Keyset keyset, Instant sealTime) {
    store.putImmutable(
        LAYOUT.getSegmentName(sealTime, "node-1", 1, 1),
        new BlockFileWriter(LAYOUT.incarnation(), keyset)
            .sealSegment(SegmentFooter.getDefaultInstance())
            .content());
  }

  private void storeSnapshotWindow(Keyset keyset) {
    String name = LAYOUT.getManifestName(1);
    store.putImmutable(
        name,
        new BlockFileWriter(LAYOUT.incarnation(), keyset)
            .sealFile(FileFooter.newBuilder())
            .content());
    var window =
        Window.newBuilder()
            .setEarliestTs(1)
            .addSnapshots(SnapshotEntry.newBuilder().setSnapshotTs(1).setManifestName(name));
    store.putImmutable(
        LAYOUT.getWindowName(),
        new BlockFileWriter(LAYOUT.incarnation(), Encryption.NONE)
            .sealFile(FileFooter.newBuilder().setWindow(window))
            .content());
  }

  private String storeObject(Keyset keyset) {
    String name = LAYOUT.generateSnapshotFileName(1);
    store.putImmutable(
        name, createSelector(keyset).createWriter().sealSnapshotFile(1, KeyRanges.ALL).content());
    return name;
  }
}
