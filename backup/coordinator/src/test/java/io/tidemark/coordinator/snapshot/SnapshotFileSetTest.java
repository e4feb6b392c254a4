package io.tidemark.coordinator.snapshot;

import static io.tidemark.coordinator.Fixtures.START_TS;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.reflect.Reflection;
import com.google.errorprone.annotations.CanIgnoreReturnValue;
import io.tidemark.api.DamagedBackupException;
import io.tidemark.api.KeyRange;
import io.tidemark.api.KeyRanges;
import io.tidemark.api.UnavailableException;
import io.tidemark.archive.BackupLayout;
import io.tidemark.archive.encryption.Encryption;
import io.tidemark.archive.format.BlockFileReader;
import io.tidemark.archive.format.BlockFileWriter;
import io.tidemark.archive.manifest.FileRanges;
import io.tidemark.archive.manifest.StoredManifest;
import io.tidemark.coordinator.Fixtures;
import io.tidemark.coordinator.context.TaskStorage;
import io.tidemark.runtime.concurrent.RetryPolicy;
import io.tidemark.storage.ObjectStore;
import io.tidemark.storage.ObjectStores;
import java.lang.reflect.InvocationHandler;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class SnapshotFileSetTest {
  private static final FileCatalog.Limits LIMITS = new FileCatalog.Limits(2000, 10_000);
  private static final int FILE_COUNT = 500;

  private final AtomicInteger footerReadCount = new AtomicInteger();
  private final AtomicInteger objectReadCount = new AtomicInteger();
  private volatile int footerReadsPerFailure = Integer.MAX_VALUE;
  private TaskStorage storage;

  @BeforeEach
  void openStorage(@TempDir Path directory) {
    ObjectStore store = ObjectStores.open("file://" + directory);
    InvocationHandler handler =
        (_, method, arguments) -> {
          if (method.getName().equals("getRange")
              && footerReadCount.incrementAndGet() % footerReadsPerFailure == 0) {
            throw new UnavailableException("injected read failure");
          }
          if (method.getName().equals("getObject")) {
            objectReadCount.incrementAndGet();
          }
          return method.invoke(store, arguments);
        };
    storage = new TaskStorage(Fixtures.SPEC, Reflection.newProxy(ObjectStore.class, handler));
  }

  @Test
  void addsAFileThroughAFailedRead() {
    SnapshotFileSet files = loadFiles();
    byte[] content = sealFile(START_TS, "", "");
    footerReadsPerFailure = 100;
    footerReadCount.set(99);

    files.addFile(storeFile(content), content.length);

    assertThat(files.isComplete()).isTrue();
  }

  @Test
  void resumesFromIntactFilesOfThisSnapshotOnly() {
    storeFile(sealFile(START_TS, "", "g"));
    storeFile(sealFile(START_TS, "e", "m"));
    storeFile(sealFile(START_TS + 1, "m", "t"));
    storeFile(Arrays.copyOf(sealFile(START_TS, "t", ""), 20));

    SnapshotFileSet files = loadFiles();

    assertThat(files.listUncoveredRanges()).containsExactly(KeyRange.ofUtf8("m", ""));
    assertThatThrownBy(() -> files.writeManifest()).hasMessageContaining("incomplete");
  }

  @Test
  void keepsTheManifestOfAnEarlierOwner() {
    storeFile(sealFile(START_TS, "", ""));
    loadFiles().writeManifest();
    storeFile(sealFile(START_TS, "a", "b"));
    loadFiles().writeManifest();

    assertThat(readManifest().streamFiles()).hasSize(1);
  }

  @Test
  void manifestListsNoFileThatOnlyAnEarlierOwnerFound() {
    String missingName = storeFile(sealFile(START_TS, "", ""));
    loadFiles().writeManifest();
    storage.store().deleteObjects(List.of(missingName));
    String rescannedName = storeFile(sealFile(START_TS, "", ""));

    String manifestName = loadFiles().writeManifest();

    assertThat(readManifest(manifestName).streamFiles().map(file -> file.getName()))
        .containsExactly(rescannedName);
  }

  @Test
  void newOwnerReadsOnlyTheFootersThatNoPartLists() {
    addShuffledFiles(loadFiles());
    footerReadCount.set(0);

    SnapshotFileSet resumed = loadFiles();
    resumed.writeManifest();

    assertThat(footerReadCount).hasValueLessThan(20);
    StoredManifest manifest = readManifest();
    assertThat(manifest.listPages()).hasSizeGreaterThan(10);
    assertThat(manifest.streamFiles().toList())
        .hasSize(FILE_COUNT)
        .doesNotHaveDuplicates()
        .isSortedAccordingTo(FileRanges.FILE_ORDER);
    assertThat(manifest.sumStoredBytes()).isEqualTo(resumed.getStoredBytes());
  }

  @Test
  void manifestNeedsALinearNumberOfReads() {
    SnapshotFileSet files = loadFiles();
    addShuffledFiles(files);
    long partCount =
        storage.store().listObjects(storage.getLayout().getSnapshotPartDirectory(START_TS)).count();
    objectReadCount.set(0);

    files.writeManifest();

    assertThat(objectReadCount).hasValueBetween((int) partCount + 1, 3 * (int) partCount);
  }

  @Test
  void loadContinuesAfterAFailedRead() {
    IntStream.range(0, FILE_COUNT).forEach(index -> storeFile(sealIndexedFile(index)));
    footerReadsPerFailure = 200;
    var files = new SnapshotFileSet(storage, LIMITS);

    RetryPolicy.ofFixedDelay(Duration.ZERO).withMaxAttempts(20).runWithRetries(files::loadFiles);

    assertThat(files.isComplete()).isTrue();
    files.writeManifest();
    assertThat(readManifest().streamFiles()).hasSize(FILE_COUNT);
  }

  @Test
  void partDoesNotVouchForAMissingFile() {
    String firstName = addShuffledFiles(loadFiles()).getFirst();
    storage.store().deleteObjects(List.of(firstName));

    assertThat(loadFiles().listUncoveredRanges()).hasSize(1);
  }

  @Test
  void missingPartFailsTheManifestAndTheNextLoadReadsItsFooters() {
    SnapshotFileSet files = loadFiles();
    addShuffledFiles(files);
    String directory = storage.getLayout().getSnapshotPartDirectory(START_TS);
    String partName = storage.store().listObjects(directory).findFirst().orElseThrow().name();
    storage.store().deleteObjects(List.of(partName));

    assertThatThrownBy(() -> files.writeManifest()).isInstanceOf(DamagedBackupException.class);
    loadFiles().writeManifest();
    assertThat(readManifest().streamFiles()).hasSize(FILE_COUNT);
  }

  /** Returns the names in the order of their addition. */
  private List<String> addShuffledFiles(SnapshotFileSet files) {
    List<Integer> indexes = new ArrayList<>(IntStream.range(0, FILE_COUNT).boxed().toList());
    Collections.shuffle(indexes, new Random(1));
    List<String> names = new ArrayList<>();
    for (int index : indexes) {
      byte[] content = sealIndexedFile(index);
      names.add(storeFile(content));
      files.addFile(names.getLast(), content.length);
      files.storeFullParts();
    }
    return names;
  }

  private SnapshotFileSet loadFiles() {
    var files = new SnapshotFileSet(storage, LIMITS);
    files.loadFiles();
    return files;
  }

  private StoredManifest readManifest() {
    return readManifest(storage.getLayout().getManifestName(START_TS));
  }

  private StoredManifest readManifest(String name) {
    BackupLayout layout = storage.getLayout();
    var root = BlockFileReader.download(storage.store(), name, Encryption.NONE);
    return new StoredManifest(
        storage.store(), layout, Encryption.NONE, root.getFooter().getManifest());
  }

  private static byte[] sealIndexedFile(int index) {
    return sealFile(
        START_TS,
        index == 0 ? "" : "%04d".formatted(index),
        index == FILE_COUNT - 1 ? "" : "%04d".formatted(index + 1));
  }

  private static byte[] sealFile(long snapshotTs, String startKey, String endKey) {
    return new BlockFileWriter(Fixtures.INCARNATION, Encryption.NONE)
        .sealSnapshotFile(snapshotTs, KeyRanges.of(KeyRange.ofUtf8(startKey, endKey)))
        .content();
  }

  @CanIgnoreReturnValue
  private String storeFile(byte[] content) {
    String name = storage.getLayout().generateSnapshotFileName(START_TS);
    storage.store().putImmutable(name, content);
    return name;
  }
}
