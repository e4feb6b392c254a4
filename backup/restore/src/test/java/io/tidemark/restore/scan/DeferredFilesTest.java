package io.tidemark.restore.scan;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.withinPercentage;

import io.tidemark.api.Change;
import io.tidemark.api.KeyRange;
import io.tidemark.api.KeyRanges;
import io.tidemark.archive.encryption.Encryption;
import io.tidemark.catalog.Backup;
import io.tidemark.restore.TestBackup;
import io.tidemark.restore.sort.ExternalSorter;
import io.tidemark.restore.sort.KeySample;
import io.tidemark.restore.sort.RecordCursor;
import io.tidemark.restore.sort.SortResources;
import io.tidemark.restore.sort.VersionPolicy;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class DeferredFilesTest {
  private static final int KEY_COUNT = 1000;
  private static final int PAIR_BYTES = 6000;

  @TempDir private static Path directory;
  private static TestBackup source;
  private static Backup backup;

  /** The second file overlaps its neighbors, and the fourth is small. */
  @BeforeAll
  static void writeBackup() {
    source = new TestBackup(directory, Encryption.NONE);
    source.writeSnapshot(
        KeyRanges.of(createRange(0, KEY_COUNT)),
        List.of(
            createRange(0, 300),
            createRange(200, 450),
            createRange(400, 700),
            createRange(700, 750),
            createRange(750, KEY_COUNT)),
        IntStream.range(0, KEY_COUNT)
            .mapToObj(DeferredFilesTest::formatKey)
            .map(key -> TestBackup.createPut(key, 1, "v".repeat(PAIR_BYTES - key.length())))
            .toArray(Change[]::new));
    TestBackup.Group group = source.addGroup(1, KeyRange.ALL);
    for (int index = 0; index < KEY_COUNT; index += 3) {
      group.commitWrite(formatKey(index), index % 2 == 0 ? null : "updated");
    }
    long checkpointTs = source.issueTimestamp();
    group.flushSegment();
    source.publishCheckpoint(checkpointTs);
    backup = source.openBackup();
  }

  @ParameterizedTest
  @CsvSource({"0, 1000, 1100", "1, 1000, 1099", "400, 999, 599", "401, 760, 358"})
  void slicesOfDeferredAndSortedRecordsEqualTheState(int start, int end, int deferredKeyCount) {
    KeyRanges ranges = KeyRanges.of(createRange(start, end));
    long timestamp = backup.getCheckpointTs();
    List<Change> state = new ArrayList<>();
    try (var sorter = new ExternalSorter(SortResources.forProcess(), VersionPolicy.NEWEST);
        var scanner =
            new LocalFileScanner(
                backup.store(),
                backup.layout().incarnation(),
                Encryption.NONE,
                SortResources.forProcess(),
                sorter::addSequence)) {
      var scan = new BackupScan(backup, ranges, scanner, ScanObserver.NONE);
      DeferredFiles files = scan.scanState(timestamp, _ -> true);
      sorter.finishInput();
      sorter.consolidateRuns();
      assertThat(KeySample.sumBytes(files.listSamples()))
          .isCloseTo((long) deferredKeyCount * PAIR_BYTES, withinPercentage(1));
      assertThat(KeySample.sumBytes(sorter.listSamples())).isLessThan(60L * PAIR_BYTES);

      // These slices end within files, and also at the last key of one.
      for (int index = start; index < end; index += 23) {
        KeyRanges slice = ranges.intersect(createRange(index, index + 23));
        var cursor =
            new RecordCursor(
                List.of(
                    sorter.readBlocks(slice.getSpan()),
                    DeferredFiles.readBlocks(files.findOverlapping(slice), backup::openFile, 1)),
                VersionPolicy.NEWEST);
        while (cursor.advanceLiveRecord()) {
          state.add(cursor.decodeChange());
        }
      }
    }

    assertThat(state)
        .isEqualTo(
            source.getExpectedState(timestamp).stream()
                .filter(change -> ranges.contains(change.key()))
                .toList());
  }

  private static KeyRange createRange(int start, int end) {
    return KeyRange.ofUtf8(formatKey(start), formatKey(end));
  }

  private static String formatKey(int index) {
    return "%04d".formatted(index);
  }
}
