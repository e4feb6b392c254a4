package io.tidemark.restore.scan;

import static io.tidemark.restore.TestBackup.LAYOUT;
import static io.tidemark.restore.TestBackup.START_TS;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tidemark.api.Change;
import io.tidemark.api.DamagedBackupException;
import io.tidemark.api.Key;
import io.tidemark.api.KeyRange;
import io.tidemark.api.KeyRanges;
import io.tidemark.archive.encryption.Encryption;
import io.tidemark.archive.format.BlockFileWriter;
import io.tidemark.archive.format.Records;
import io.tidemark.archive.format.SealedFile;
import io.tidemark.archive.manifest.FileRanges;
import io.tidemark.archive.manifest.ManifestWriter;
import io.tidemark.archive.proto.FileReference;
import io.tidemark.catalog.Backup;
import io.tidemark.catalog.Inventory;
import io.tidemark.restore.TestBackup;
import io.tidemark.restore.read.BackupReader;
import io.tidemark.restore.sort.SortResources;
import io.tidemark.storage.ObjectStore;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Reads a base snapshot in which each file covers two regions that are not adjacent. */
class PagedSnapshotTest {
  private static final int REGION_COUNT = 24;
  private static final int GROUP_COUNT = 3;
  private static final int KEYS_PER_REGION = 20;
  private static final String VALUE = "v".repeat(60_000);
  private static final KeyRanges TASK_RANGES = KeyRanges.of(createRange(0, REGION_COUNT));

  private TestBackup source;
  private ObjectStore store;

  @BeforeEach
  void openStore(@TempDir Path directory) {
    source = new TestBackup(directory, Encryption.NONE);
    store = source.getStore();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void restoreSortsNoRecordOfABaseSnapshot(boolean isOldRelease) {
    Backup backup = writeBackup(isOldRelease);
    // What a resumed restore has left: parts of regions, and only one region of some files.
    KeyRanges ranges =
        TASK_RANGES.subtract(KeyRanges.of(KeyRange.ofUtf8("02-07", "04-11"), createRange(9, 10)));
    List<byte[]> sortedBlocks = new ArrayList<>();
    List<Change> state = new ArrayList<>();
    try (var scanner =
        new LocalFileScanner(
            store,
            LAYOUT.incarnation(),
            Encryption.NONE,
            SortResources.forProcess(),
            sortedBlocks::addAll)) {
      var scan = new BackupScan(backup, ranges, scanner, ScanObserver.NONE);
      DeferredFiles files = scan.scanState(START_TS, _ -> true);
      DeferredFiles.readBlocks(files.findOverlapping(ranges), backup::openFile, 1)
          .forEachRemaining(block -> state.addAll(Records.decodeChanges(block)));
      assertThat(scan.getTotals().recordCount()).isEqualTo(state.size());
    }

    assertThat(sortedBlocks).isEmpty();
    assertThat(state).isEqualTo(listChanges(ranges));
  }

  @Test
  void narrowReadNeedsOnlyItsPages() throws IOException {
    Backup backup = writeBackup(false);
    Files.delete(source.getPath(listPages(backup).getLast().getName()));

    KeyRanges ranges = KeyRanges.of(createRange(1, 3));
    assertThat(exportState(backup, ranges)).isEqualTo(listChanges(ranges));
  }

  @ParameterizedTest
  @ValueSource(strings = {"is missing", "has been replaced", "checksum mismatch"})
  void damagedPageFailsTheRead(String expectedError) throws IOException {
    List<FileReference> pages = listPages(writeBackup(false));
    Path page = source.getPath(pages.get(1).getName());
    switch (expectedError) {
      case "is missing" -> Files.delete(page);
      case "has been replaced" ->
          Files.copy(
              source.getPath(pages.get(2).getName()), page, StandardCopyOption.REPLACE_EXISTING);
      default -> {
        byte[] content = Files.readAllBytes(page);
        content[10] ^= 1;
        Files.write(page, content);
      }
    }

    Backup backup = source.openBackup();
    assertThatThrownBy(() -> exportState(backup, KeyRanges.ALL))
        .isInstanceOf(DamagedBackupException.class)
        .hasMessageContainingAll(pages.get(1).getName(), expectedError);
    assertThatThrownBy(() -> Inventory.checkSnapshot(backup, backup.findSnapshot(START_TS)))
        .hasMessageContaining(pages.get(1).getName());
  }

  @Test
  void pagesAreNotSurplusObjects() {
    Backup backup = writeBackup(false);

    assertThat(Inventory.checkSnapshot(backup, backup.findSnapshot(START_TS))).isEmpty();
  }

  private static List<FileReference> listPages(Backup backup) {
    return backup.readSnapshotManifest(backup.findSnapshot(START_TS)).listPages();
  }

  private static List<Change> exportState(Backup backup, KeyRanges ranges) {
    List<Change> state = new ArrayList<>();
    new BackupReader(backup, SortResources.forProcess()).exportState(START_TS, ranges, state::add);
    return state;
  }

  private Backup writeBackup(boolean isOldRelease) {
    var manifest =
        new ManifestWriter(
            LAYOUT,
            START_TS,
            PagedSnapshotTest::createWriter,
            (name, page) -> store.putImmutable(name, page.content()),
            isOldRelease ? Long.MAX_VALUE : 200);
    IntStream.range(0, REGION_COUNT)
        .filter(region -> region / GROUP_COUNT % 2 == 0)
        .mapToObj(this::writeFile)
        .map(file -> isOldRelease ? file.toBuilder().clearCoveredRanges().build() : file)
        .sorted(FileRanges.FILE_ORDER)
        .forEach(manifest::addFile);
    store.putImmutable(
        LAYOUT.getManifestName(START_TS), manifest.sealManifest(TASK_RANGES).content());
    source.publishCheckpoint(START_TS);
    return source.openBackup();
  }

  private FileReference writeFile(int firstRegion) {
    int secondRegion = firstRegion + GROUP_COUNT;
    KeyRanges ranges =
        KeyRanges.of(
            createRange(firstRegion, firstRegion + 1), createRange(secondRegion, secondRegion + 1));
    BlockFileWriter writer = createWriter();
    listChanges(ranges).forEach(writer::addChange);
    SealedFile file = writer.sealSnapshotFile(START_TS, ranges);
    String name = LAYOUT.generateSnapshotFileName(START_TS);
    store.putImmutable(name, file.content());
    return file.metadata().toReference(name);
  }

  private static BlockFileWriter createWriter() {
    return new BlockFileWriter(LAYOUT.incarnation(), Encryption.NONE);
  }

  private static List<Change> listChanges(KeyRanges ranges) {
    return IntStream.range(0, REGION_COUNT * KEYS_PER_REGION)
        .mapToObj(index -> "%02d-%02d".formatted(index / KEYS_PER_REGION, index % KEYS_PER_REGION))
        .filter(key -> ranges.contains(Key.ofUtf8(key)))
        .map(key -> TestBackup.createPut(key, 1, VALUE))
        .toList();
  }

  private static KeyRange createRange(int startRegion, int endRegion) {
    return KeyRange.ofUtf8("%02d".formatted(startRegion), "%02d".formatted(endRegion));
  }
}
