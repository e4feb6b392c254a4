package io.tidemark.compactor;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tidemark.api.KeyRange;
import io.tidemark.api.KeyRanges;
import io.tidemark.api.StateChecksum;
import io.tidemark.api.restore.ImageFormat;
import io.tidemark.api.restore.RestoreSink.VersionWriter;
import io.tidemark.archive.BackupLayout;
import io.tidemark.archive.encryption.Encryption;
import io.tidemark.archive.encryption.KeysetException;
import io.tidemark.archive.format.BlockFileReader;
import io.tidemark.archive.proto.Image;
import io.tidemark.catalog.Backup;
import io.tidemark.catalog.window.WindowTransitions;
import io.tidemark.restore.image.ImageFiles;
import io.tidemark.restore.image.SnapshotImages;
import io.tidemark.restore.read.BackupReader;
import io.tidemark.restore.sort.SortResources;
import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.InputStream;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Consumer;
import org.junit.jupiter.api.Test;

class ImageBuilderTest extends MaintenanceFixture {
  private static final String FORMAT_NAME = "test-1";

  /** An image is the concatenation of its keys and values. */
  private static final ImageFormat FORMAT =
      new ImageFormat() {
        @Override
        public String getName() {
          return FORMAT_NAME;
        }

        @Override
        public void buildImage(Consumer<VersionWriter> producer, Consumer<InputStream> consumer) {
          var output = new ByteArrayOutputStream();
          producer.accept(
              (data, offset, keyLength, valueLength, _) ->
                  output.write(data, offset, keyLength + valueLength));
          consumer.accept(new ByteArrayInputStream(output.toByteArray()));
        }
      };

  @Test
  void buildThatIsKilledAfterAnyWriteIsCompletedByTheNext() throws IOException {
    Backup backup = addSnapshot();
    var remainingWrites = new AtomicInteger();
    int killIndex = 0;
    do {
      store.deleteObjects(listImageObjects());
      remainingWrites.set(killIndex++);
      try {
        buildImages(
            Backup.open(killAfterWrites(store, remainingWrites), source.layout, Encryption.NONE));
      } catch (ProcessKilledException _) {
        buildImages(backup);
      }
      assertImagesHoldTheSnapshot(backup);
    } while (remainingWrites.get() < 0);
    List<String> names = listImageObjects();

    buildImages(backup);

    assertThat(killIndex).isGreaterThan(3);
    assertThat(listImageObjects()).isEqualTo(names);
  }

  @Test
  void onlyTheNewestSnapshotKeepsImagesUntilItIsDeleted() throws IOException {
    buildImages(addSnapshot());
    List<String> olderNames = listImageObjects();
    Backup backup = addSnapshot();

    buildImages(backup);
    createMaintainer().collectGarbage(backup);

    assertThat(listImageObjects()).doesNotContainAnyElementsOf(olderNames);
    assertImagesHoldTheSnapshot(backup);

    Backup newest = addSnapshot();
    createMaintainer()
        .collectGarbage(createMaintainer().truncateWindow(newest, getNewestTs(newest)));

    assertThat(listImageObjects()).isEmpty();
    source.assertWindowIsExact();
  }

  @Test
  void imagesOfAnEncryptedBackupNeedItsKeyset() throws IOException {
    source = new AgentWrittenBackup(store, createKeyset("keyset"), Optional.empty());
    Backup backup = addSnapshot();

    buildImages(backup);

    assertImagesHoldTheSnapshot(backup);
    for (String name : listImageObjects()) {
      assertThatThrownBy(() -> BlockFileReader.download(store, name, Encryption.NONE))
          .isInstanceOf(KeysetException.class);
    }
  }

  @Test
  void ignoresDamagedListsAndThoseOfAnotherSnapshot() {
    Backup older = addSnapshot();
    buildImages(older);
    Backup backup = addSnapshot();
    String olderDirectory = source.layout.getImageDirectory(getNewestTs(older));
    String newerDirectory = source.layout.getImageDirectory(getNewestTs(backup));
    for (String name : listImageObjects()) {
      store.putImmutable(name.replace(olderDirectory, newerDirectory), readObject(name));
    }
    store.putImmutable(
        SnapshotImages.getListPrefix(source.layout, getNewestTs(backup), FORMAT_NAME) + "9-x",
        new byte[100]);

    assertThat(readImages(older)).isNotEmpty();
    assertThat(readImages(backup)).isEmpty();
  }

  private Backup addSnapshot() {
    source.runWorkload(3, 4);
    return createMaintainer().addSnapshot(createMaintainer().compactLog(source.openBackup()));
  }

  private void buildImages(Backup backup) {
    long imageBytes = Math.max(1, exportState(backup, KeyRange.ALL).length() / 4);
    new ImageBuilder(List.of(FORMAT), new SortResources(directory, 1 << 20, 1), imageBytes)
        .buildImages(backup);
  }

  private void assertImagesHoldTheSnapshot(Backup backup) throws IOException {
    List<Image> images = readImages(backup);
    assertThat(images).hasSizeGreaterThan(1);
    assertThat(new KeyRanges(images.stream().map(SnapshotImages::getRange).toList()))
        .isEqualTo(backup.readTaskRanges());
    for (Image image : images) {
      KeyRange range = SnapshotImages.getRange(image);
      try (InputStream contents = ImageFiles.openImage(image, backup::openFile, 1 << 20)) {
        assertThat(new String(contents.readAllBytes(), ISO_8859_1))
            .isEqualTo(exportState(backup, range));
      }
      assertThat(new StateChecksum(image.getKeyCount(), image.getHashSum()))
          .isEqualTo(
              createReader(backup).computeChecksum(getNewestTs(backup), KeyRanges.of(range)));
    }
  }

  private String exportState(Backup backup, KeyRange range) {
    var text = new StringBuilder();
    createReader(backup)
        .exportState(
            getNewestTs(backup),
            backup.readTaskRanges().intersect(range),
            change ->
                text.append(
                    change.key().toByteString().concat(change.value()).toString(ISO_8859_1)));
    return text.toString();
  }

  private BackupReader createReader(Backup backup) {
    return new BackupReader(backup, new SortResources(directory, 1 << 20, 1));
  }

  private static List<Image> readImages(Backup backup) {
    return SnapshotImages.readImages(backup, getNewestTs(backup), FORMAT_NAME, KeyRanges.ALL)
        .listEnclosed(KeyRange.ALL);
  }

  private static long getNewestTs(Backup backup) {
    return WindowTransitions.getNewestSnapshotTs(backup.window());
  }

  private List<String> listImageObjects() {
    return source.listNames(source.layout.getSnapshotRootDirectory()).stream()
        .filter(BackupLayout::isImageObjectName)
        .toList();
  }
}
