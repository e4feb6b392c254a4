package io.tidemark.restore.read;

import static io.tidemark.restore.TestBackup.START_TS;
import static io.tidemark.restore.TestBackup.createPut;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tidemark.api.Change;
import io.tidemark.api.DamagedBackupException;
import io.tidemark.api.KeyRange;
import io.tidemark.api.KeyRanges;
import io.tidemark.archive.encryption.Encryption;
import io.tidemark.archive.format.Records;
import io.tidemark.archive.proto.FileReference;
import io.tidemark.catalog.Backup;
import io.tidemark.restore.TestBackup;
import io.tidemark.restore.sort.SortResources;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A snapshot of three files, which is streamed in one slice for each. */
class StateStreamTest {
  private final List<Change> rows = new ArrayList<>();
  private final List<Double> fractions = new ArrayList<>();
  private TestBackup backup;
  private long checkpointTs;

  @BeforeEach
  void writeBackup(@TempDir Path directory) {
    backup = new TestBackup(directory, Encryption.NONE);
    backup.writeSnapshot(
        KeyRanges.ALL,
        List.of(KeyRange.ofUtf8("", "h"), KeyRange.ofUtf8("h", "p"), KeyRange.ofUtf8("p", "")),
        Stream.of("a", "b", "i", "j", "q")
            .map(key -> createPut(key, START_TS, "old"))
            .toArray(Change[]::new));
    var group = backup.addGroup(1, KeyRange.ALL);
    group.commitWrite("a", null);
    group.commitWrite("j", "new");
    checkpointTs = group.commitWrite("k", "new");
    group.flushSegment();
    backup.publishCheckpoint(checkpointTs);
  }

  @Test
  void mergesTheSnapshotWithTheSegments() {
    exportState(KeyRanges.ALL);

    assertThat(rows).isEqualTo(backup.getExpectedState(checkpointTs));
    assertThat(fractions).hasSizeGreaterThan(2).isSorted().endsWith(1.0);
  }

  @Test
  void selectsRangesInsideFiles() {
    var ranges = KeyRanges.of(KeyRange.ofUtf8("b", "j"), KeyRange.ofUtf8("k", "r"));

    exportState(ranges);

    assertThat(fractions).isNotEmpty();
    assertThat(rows)
        .isEqualTo(
            backup.getExpectedState(checkpointTs).stream()
                .filter(row -> ranges.contains(row.key()))
                .toList());
  }

  @Test
  void deliversNoKeyTwiceAndNoneAfterADamagedBlock() throws IOException {
    Path lastFile = backup.getPath(listSnapshotFiles().getLast().getName());
    byte[] content = Files.readAllBytes(lastFile);
    content[5] ^= 1;
    Files.write(lastFile, content);

    assertThatThrownBy(() -> exportState(KeyRanges.ALL)).isInstanceOf(DamagedBackupException.class);
    assertThat(rows).isNotEmpty();
    assertThat(backup.getExpectedState(checkpointTs))
        .startsWith(rows.toArray(Change[]::new))
        .hasSizeGreaterThan(rows.size());
  }

  @Test
  void deliversNothingIfAFileIsMissing() throws IOException {
    Files.delete(backup.getPath(listSnapshotFiles().getLast().getName()));

    assertThatThrownBy(() -> exportState(KeyRanges.ALL)).isInstanceOf(DamagedBackupException.class);
    assertThat(rows).isEmpty();
  }

  private List<FileReference> listSnapshotFiles() {
    Backup opened = backup.openBackup();
    return opened.readSnapshotManifest(opened.findSnapshot(START_TS)).streamFiles().toList();
  }

  private void exportState(KeyRanges ranges) {
    var point = new RecoveryPoint(backup.openBackup(), checkpointTs, ranges);
    new StateStream<List<Change>>(
            point, SortResources.forProcess(), Records::decodeChanges, rows::addAll)
        .exportState(/* minStreamedBytes= */ 1, /* sliceBytes= */ 1, fractions::add);
  }
}
