package io.tidemark.node.restore;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assumptions.assumeThat;

import com.google.protobuf.ByteString;
import io.tidemark.api.Change;
import io.tidemark.api.DamagedBackupException;
import io.tidemark.api.Key;
import io.tidemark.api.KeyRange;
import io.tidemark.api.KeyRanges;
import io.tidemark.api.StateChecksum;
import io.tidemark.api.Timestamps;
import io.tidemark.archive.encryption.Encryption;
import io.tidemark.archive.encryption.Keysets;
import io.tidemark.archive.proto.Image;
import io.tidemark.backupadapter.NodeAdapter;
import io.tidemark.backupadapter.StoreImageFormat;
import io.tidemark.catalog.BackupLocation;
import io.tidemark.compactor.ImageBuilder;
import io.tidemark.node.InProcessCluster;
import io.tidemark.restore.TestBackup;
import io.tidemark.restore.driver.RestoreDriver;
import io.tidemark.restore.driver.RestoreListener;
import io.tidemark.restore.driver.RestoreRequest;
import io.tidemark.restore.image.SnapshotImages;
import io.tidemark.restore.read.RecoveryTarget;
import io.tidemark.restore.sort.SortResources;
import io.tidemark.storage.ObjectStore;
import io.tidemark.storage.ObjectStores;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.api.io.TempDir;

/** Restores snapshots of ten images, each under its own prefix, and compares them with a model. */
class ImageRestoreTest {
  @RegisterExtension static final InProcessCluster cluster = new InProcessCluster(Map.of());

  private static final long START_TS =
      Timestamps.fromInstant(Instant.parse("2020-01-01T00:00:00Z"));
  private static final int KEY_COUNT = 6000;
  private static final int KEYS_PER_IMAGE = 600;

  /** With the key, a record has 1,000 bytes. */
  private static final int VALUE_BYTES = 993;

  @TempDir Path directory;
  private final Random random = new Random(1);
  private String prefix;
  private Path keysetFile;
  private TestBackup source;
  private TestBackup.Group group;
  private long loadedImageCount;
  private int attemptCount;

  @BeforeAll
  static void startWorkers() {
    cluster.listAdapters().forEach(NodeAdapter::startBackupServices);
  }

  @Test
  void ingestsEncryptedImagesWithTheirChangesAndMergesTheHotOne() throws IOException {
    keysetFile = directory.resolve("keyset.json");
    Keysets.createKeyset(keysetFile);
    List<Image> images = writeSnapshot("a/");
    writeRandomChanges();
    for (int index = 3 * KEYS_PER_IMAGE; index < 4 * KEYS_PER_IMAGE; index += 2) {
      group.commitWrite(formatKey(index), "h".repeat(VALUE_BYTES));
    }
    publishLog();

    assertRestoreIsExact(getPrefixRange());

    assertThat(images).hasSize(10);
    assertImageCount(9);
  }

  @Test
  void usesThePortableFilesForDamagedMissingAndReplacedImages() throws IOException {
    List<Image> images = writeSnapshot("b/");
    writeRandomChanges();
    publishLog();
    flipBit(getPath(images.get(0)));
    Files.delete(getPath(images.get(4)));
    Files.write(getPath(images.get(9)), Files.readAllBytes(getPath(images.get(8))));

    assertRestoreIsExact(getPrefixRange());

    assertImageCount(7);
  }

  @Test
  void usesOnlyTheImagesWithinTheRestoredRange() {
    var _ = writeSnapshot("c/");
    writeRandomChanges();
    publishLog();

    assertRestoreIsExact(KeyRange.ofUtf8(formatKey(100), formatKey(KEY_COUNT - 100)));

    assertImageCount(8);
  }

  @Test
  void refusesARangeWhoseImageAndPortableFileAreDamaged() throws IOException {
    List<Image> images = writeSnapshot("d/");
    publishLog();
    for (Image image : images) {
      flipBit(getPath(image));
    }
    flipBit(
        source.getPath(
            source
                .getStore()
                .listObjects(TestBackup.LAYOUT.getSnapshotDataDirectory(START_TS))
                .findFirst()
                .orElseThrow()
                .name()));

    assertThatThrownBy(() -> restoreRange(directory, getPrefixRange()))
        .isInstanceOf(DamagedBackupException.class);

    assertThat(cluster.scanPrefix(prefix)).isEmpty();
  }

  /** Never regenerate the fixture: add another. */
  @Test
  void ingestsStoredImagesOfTheFirstFormat() throws IOException {
    prefix = "e/";
    Path fixture = Path.of("src/test/resources/fixtures/images-1").toAbsolutePath();

    StateChecksum checksum = restoreRange(fixture, getPrefixRange());

    assertThat(checksum)
        .hasToString(Files.readString(fixture.resolve("checksum.txt")).strip())
        .isEqualTo(
            cluster.getClient().openSnapshot().computeChecksum(KeyRanges.of(getPrefixRange())));
    assertImageCount(10);
  }

  /** An attempt that a slow machine has interrupted does not report its images. */
  private void assertImageCount(long expected) {
    assumeThat(attemptCount).isOne();
    assertThat(loadedImageCount).isEqualTo(expected);
  }

  private List<Image> writeSnapshot(String keyPrefix) {
    prefix = keyPrefix;
    source = new TestBackup(directory, Encryption.load(keysetFile), START_TS);
    source.writeSnapshot(
        KeyRanges.of(getPrefixRange()),
        List.of(getPrefixRange()),
        IntStream.range(0, KEY_COUNT)
            .mapToObj(
                index -> TestBackup.createPut(formatKey(index), START_TS, "v".repeat(VALUE_BYTES)))
            .toArray(Change[]::new));
    group = source.addGroup(1, KeyRange.ALL);
    publishLog();
    var format = new StoreImageFormat();
    new ImageBuilder(List.of(format), SortResources.forProcess(), KEYS_PER_IMAGE * 1000)
        .buildImages(source.openBackup());
    return SnapshotImages.readImages(source.openBackup(), START_TS, format.getName(), KeyRanges.ALL)
        .listEnclosed(KeyRange.ALL);
  }

  /** Replaces, adds and deletes keys, also at the bounds of images and outside their keys. */
  private void writeRandomChanges() {
    for (int count = 0; count < 500; count++) {
      int index = random.nextInt(KEY_COUNT);
      int boundIndex = Math.max(0, index / KEYS_PER_IMAGE * KEYS_PER_IMAGE - random.nextInt(2));
      group.commitWrite(
          formatKey(count % 10 == 0 ? boundIndex : index) + (random.nextBoolean() ? "" : "+"),
          random.nextInt(3) == 0 ? null : "n".repeat(random.nextInt(20)));
    }
    group.commitWrite(prefix, "first");
    group.commitWrite(prefix + "z", "last");
  }

  private void publishLog() {
    long checkpointTs = source.issueTimestamp();
    group.flushSegment();
    source.publishCheckpoint(checkpointTs);
  }

  private void assertRestoreIsExact(KeyRange range) {
    Map<Key, ByteString> expected =
        source.getExpectedState(Long.MAX_VALUE).stream()
            .filter(change -> range.contains(change.key()))
            .collect(Collectors.toMap(Change::key, Change::value));

    StateChecksum checksum = restoreRange(directory, range);

    assertThat(cluster.scanPrefix(prefix)).isEqualTo(expected);
    assertThat(checksum)
        .isEqualTo(cluster.getClient().openSnapshot().computeChecksum(KeyRanges.of(range)));
  }

  private StateChecksum restoreRange(Path backupDirectory, KeyRange range) {
    var location = new BackupLocation("file://" + backupDirectory, TestBackup.LAYOUT, keysetFile);
    var listener =
        new RestoreListener() {
          @Override
          public void onProgress(Stage stage, double fraction) {
            attemptCount += stage == Stage.SORTING ? 1 : 0;
          }

          @Override
          public void onImagesLoaded(long imageCount) {
            loadedImageCount += imageCount;
          }
        };
    try (var driver = new RestoreDriver(cluster.getConfig());
        ObjectStore store = ObjectStores.open(location.storageUrl())) {
      var request = new RestoreRequest(location, new RecoveryTarget.Latest(), KeyRanges.of(range));
      return driver.runRestore(store, request, listener).checksum();
    }
  }

  private Path getPath(Image image) {
    return source.getPath(image.getFile().getName());
  }

  private static void flipBit(Path file) throws IOException {
    byte[] content = Files.readAllBytes(file);
    content[content.length / 4] ^= 1;
    Files.write(file, content);
  }

  private KeyRange getPrefixRange() {
    return KeyRange.ofPrefix(Key.ofUtf8(prefix));
  }

  private String formatKey(int index) {
    return "%s%05d".formatted(prefix, index);
  }
}
