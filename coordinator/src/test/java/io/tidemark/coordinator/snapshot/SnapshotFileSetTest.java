package io.tidemark.coordinator.snapshot;

import static io.tidemark.coordinator.Fixtures.START_TS;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tidemark.api.KeyRange;
import io.tidemark.api.KeyRanges;
import io.tidemark.archive.encryption.Encryption;
import io.tidemark.archive.format.BlockFileReader;
import io.tidemark.archive.format.BlockFileWriter;
import io.tidemark.archive.storage.ObjectStores;
import io.tidemark.coordinator.Fixtures;
import io.tidemark.coordinator.context.TaskStorage;
import java.nio.file.Path;
import java.util.Arrays;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class SnapshotFileSetTest {
  private TaskStorage storage;

  @BeforeEach
  void openStorage(@TempDir Path directory) {
    storage = new TaskStorage(Fixtures.SPEC, ObjectStores.open("file://" + directory));
  }

  @Test
  void resumesFromIntactFilesOfThisSnapshotOnly() {
    storeFile(sealFile(START_TS, "", "g"));
    storeFile(sealFile(START_TS, "e", "m"));
    storeFile(sealFile(START_TS + 1, "m", "t"));
    storeFile(Arrays.copyOf(sealFile(START_TS, "t", ""), 20));

    SnapshotFileSet files = SnapshotFileSet.loadFiles(storage);

    assertThat(files.listUncoveredRanges()).containsExactly(KeyRange.ofUtf8("m", ""));
    assertThatThrownBy(files::writeManifest).hasMessageContaining("incomplete");
  }

  @Test
  void keepsTheManifestOfAnEarlierOwner() {
    storeFile(sealFile(START_TS, "", ""));
    SnapshotFileSet.loadFiles(storage).writeManifest();
    storeFile(sealFile(START_TS, "a", "b"));
    SnapshotFileSet.loadFiles(storage).writeManifest();

    var manifest =
        BlockFileReader.download(
            storage.store(), storage.getLayout().getManifestName(START_TS), Encryption.NONE);
    assertThat(manifest.getFooter().getManifest().getFilesList()).hasSize(1);
  }

  private static byte[] sealFile(long snapshotTs, String startKey, String endKey) {
    return new BlockFileWriter(Fixtures.INCARNATION, Encryption.NONE)
        .sealSnapshotFile(snapshotTs, KeyRanges.of(KeyRange.ofUtf8(startKey, endKey)))
        .content();
  }

  private void storeFile(byte[] content) {
    storage.store().putImmutable(storage.getLayout().generateSnapshotFileName(START_TS), content);
  }
}
