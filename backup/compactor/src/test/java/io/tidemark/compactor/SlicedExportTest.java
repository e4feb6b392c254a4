package io.tidemark.compactor;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.api.Change;
import io.tidemark.api.KeyRange;
import io.tidemark.api.KeyRanges;
import io.tidemark.archive.encryption.Encryption;
import io.tidemark.catalog.Backup;
import io.tidemark.restore.TestBackup;
import io.tidemark.restore.read.BackupReader;
import io.tidemark.restore.scan.StateSlices;
import io.tidemark.restore.sort.SortResources;
import io.tidemark.runtime.config.MaintenanceConfig;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class SlicedExportTest {
  private static final int KEY_COUNT = 200;
  private static final int KEYS_PER_FILE = 10;
  private static final long SLICE_BYTES = 3000;

  private final Random random = new Random(1);

  @Test
  void slicesEqualTheStateBeforeAndAfterTheCompactedTime(@TempDir Path directory) {
    var source = new TestBackup(directory, Encryption.NONE);
    source.writeSnapshot(
        KeyRanges.of(createRange(0, KEY_COUNT)),
        IntStream.iterate(0, index -> index < KEY_COUNT, index -> index + KEYS_PER_FILE)
            .mapToObj(index -> createRange(index, index + KEYS_PER_FILE))
            .toList(),
        IntStream.range(0, KEY_COUNT)
            .mapToObj(index -> TestBackup.createPut(formatKey(index), 1, "v".repeat(100)))
            .toArray(Change[]::new));
    TestBackup.Group group = source.addGroup(1, KeyRange.ALL);
    List<Long> timestamps = new ArrayList<>();
    timestamps.add(publishWrites(source, group));
    timestamps.add(publishWrites(source, group));
    var _ =
        new BackupMaintainer(MaintenanceConfig.loadDefaults(), SortResources.forProcess())
            .compactLog(source.openBackup());
    timestamps.add(publishWrites(source, group));
    timestamps.add(publishWrites(source, group));
    Backup backup = source.openBackup();
    var reader = new BackupReader(backup, SortResources.forProcess(), SLICE_BYTES);
    KeyRanges ranges = KeyRanges.of(createRange(3, 77), createRange(112, 195));

    for (long timestamp : timestamps) {
      List<Change> state = new ArrayList<>();
      reader.exportState(timestamp, ranges, state::add);

      assertThat(StateSlices.splitRanges(backup, timestamp, ranges, SLICE_BYTES))
          .hasSizeGreaterThan(3);
      assertThat(state)
          .isEqualTo(
              source.getExpectedState(timestamp).stream()
                  .filter(change -> ranges.contains(change.key()))
                  .toList());
      assertThat(reader.computeChecksum(timestamp, ranges).keyCount()).isEqualTo(state.size());
    }
  }

  private long publishWrites(TestBackup source, TestBackup.Group group) {
    for (int index = 0; index < KEY_COUNT / 2; index++) {
      group.commitWrite(
          formatKey(random.nextInt(KEY_COUNT)), random.nextBoolean() ? null : "value " + index);
    }
    long checkpointTs = source.issueTimestamp();
    group.flushSegment();
    source.publishCheckpoint(checkpointTs);
    return checkpointTs;
  }

  private static KeyRange createRange(int start, int end) {
    return KeyRange.ofUtf8(formatKey(start), formatKey(end));
  }

  private static String formatKey(int index) {
    return "%04d".formatted(index);
  }
}
