package io.tidemark.feedcontract;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.Iterables;
import com.google.common.collect.Lists;
import com.google.protobuf.ByteString;
import io.tidemark.api.Change;
import io.tidemark.api.Key;
import io.tidemark.api.KeyRange;
import io.tidemark.api.KeyRanges;
import io.tidemark.api.StateChecksum;
import io.tidemark.api.feed.RangeDelete;
import io.tidemark.api.source.MergeOperator;
import io.tidemark.api.source.Row;
import io.tidemark.catalog.Backup;
import io.tidemark.catalog.IncarnationSelector;
import io.tidemark.restore.read.BackupReader;
import io.tidemark.restore.read.ChangeFollower;
import io.tidemark.restore.scan.ScanTotals;
import io.tidemark.restore.sort.SortResources;
import io.tidemark.restore.verify.BackupVerifier;
import io.tidemark.restore.verify.VerificationRequest;
import java.util.ArrayList;
import java.util.List;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.Random;
import java.util.TreeMap;
import java.util.function.LongFunction;

/** Compares everything that can be read from a backup with the store's own states. */
record BackupComparison(
    Backup backup, LongFunction<List<Row>> readState, SortResources resources, Random random) {
  private static final int SAMPLED_TIME_COUNT = 8;

  void assertBackupIsExact() {
    var reader = new BackupReader(backup, resources);
    List<Record> writes = new ArrayList<>();
    reader.exportChanges(
        backup.getEarliestTs(), backup.getCheckpointTs(), KeyRanges.ALL, writes::add, writes::add);
    List<Long> times = Lists.newArrayList(backup.getEarliestTs(), backup.getCheckpointTs());
    for (int index = 0; index < SAMPLED_TIME_COUNT && !writes.isEmpty(); index++) {
      Record write = writes.get(random.nextInt(writes.size()));
      long commitTs =
          write instanceof Change change ? change.commitTs() : ((RangeDelete) write).commitTs();
      times.add(commitTs - random.nextInt(2));
    }
    times.forEach(timestamp -> assertStateIsExact(reader, timestamp));

    List<Row> finalRows = readExpectedRows(reader, backup.getCheckpointTs());
    assertThat(replayWrites(readExpectedRows(reader, backup.getEarliestTs()), writes))
        .as("the earliest state with the listed changes")
        .isEqualTo(finalRows);
    assertThat(
            new BackupVerifier(VerificationRequest.FULL, resources)
                .verifyWithChecksum(backup, ScanTotals.EMPTY, _ -> {})
                .checksum())
        .isEqualTo(computeChecksum(finalRows));
    assertThat(Iterables.limit(followWrites(), writes.size())).containsExactlyElementsOf(writes);
  }

  private void assertStateIsExact(BackupReader reader, long timestamp) {
    List<Row> expected = readExpectedRows(reader, timestamp);
    assertThat(exportRows(reader, timestamp, KeyRange.ALL))
        .as("state at %d", timestamp)
        .isEqualTo(expected);
    assertThat(reader.computeChecksum(timestamp, KeyRanges.ALL))
        .isEqualTo(computeChecksum(expected));
    if (!expected.isEmpty()) {
      int firstIndex = random.nextInt(expected.size());
      int lastIndex = random.nextInt(firstIndex, expected.size());
      var range =
          new KeyRange(
              expected.get(firstIndex).key(), expected.get(lastIndex).key().getSuccessor());
      assertThat(
              exportRows(
                  new BackupReader(backup, resources, /* sliceBytes= */ 1), timestamp, range))
          .as("%s at %d, read in slices", range, timestamp)
          .isEqualTo(expected.subList(firstIndex, lastIndex + 1));
    }
  }

  private List<Row> readExpectedRows(BackupReader reader, long timestamp) {
    return readState.apply(reader.findSourceVersion(timestamp).orElse(timestamp));
  }

  private static List<Row> exportRows(BackupReader reader, long timestamp, KeyRange range) {
    List<Row> rows = new ArrayList<>();
    reader.exportState(
        timestamp,
        KeyRanges.of(range),
        change -> rows.add(new Row(change.key(), Objects.requireNonNull(change.value()))));
    return rows;
  }

  private static StateChecksum computeChecksum(List<Row> rows) {
    long hashSum = 0;
    for (Row row : rows) {
      byte[] value = row.value().toByteArray();
      hashSum +=
          StateChecksum.hashPair(row.key().getBytes(), 0, row.key().size(), value, 0, value.length);
    }
    return new StateChecksum(rows.size(), hashSum);
  }

  private static List<Row> replayWrites(List<Row> initialRows, List<Record> writes) {
    NavigableMap<Key, ByteString> state = new TreeMap<>();
    initialRows.forEach(row -> state.put(row.key(), row.value()));
    for (Record write : writes) {
      if (write instanceof RangeDelete delete) {
        state.subMap(delete.range().startKey(), delete.range().endKey()).clear();
      } else if (write instanceof Change(Key key, _, ByteString value, _, String operator)) {
        if (value == null) {
          state.remove(key);
        } else if (operator == null) {
          state.put(key, value);
        } else {
          state.computeIfPresent(
              key,
              (_, base) -> MergeOperator.loadOperator(operator).applyOperand(key, base, value));
        }
      }
    }
    return state.entrySet().stream()
        .map(entry -> new Row(entry.getKey(), entry.getValue()))
        .toList();
  }

  /**
   * Follows from the earliest time. The task may have published more since the backup was opened.
   */
  private List<Record> followWrites() {
    List<Record> writes = new ArrayList<>();
    var selector =
        new IncarnationSelector(
            backup.store(),
            backup.store().getUrl(),
            backup.layout().task(),
            Optional.empty(),
            backup.encryption());
    try (var follower =
        new ChangeFollower(
            selector, OptionalLong.of(backup.getEarliestTs()), KeyRanges.ALL, resources)) {
      while (follower.getResolvedTs() < backup.getCheckpointTs()) {
        assertThat(follower.readNextPeriod(writes::add, writes::add)).isTrue();
      }
    }
    return writes;
  }
}
