package io.tidemark.restore.read;

import io.tidemark.api.DamagedBackupException;
import io.tidemark.api.Key;
import io.tidemark.api.KeyRange;
import io.tidemark.api.KeyRanges;
import io.tidemark.archive.format.Records;
import io.tidemark.restore.scan.BackupScan;
import io.tidemark.restore.scan.ProvenState;
import io.tidemark.restore.scan.StateSlices;
import io.tidemark.restore.sort.RecordCursor;
import io.tidemark.restore.sort.SortResources;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.DoubleConsumer;
import java.util.function.Function;

/**
 * Delivers a large state in key order while it merges the files, without sorting them on local
 * disk. Unlike {@link BackupReader}, it can find a damaged block after it has delivered the keys
 * before it. Use an instance once.
 */
public final class StateStream<T> {
  private static final int PAGE_BYTES = 256 << 10;

  /** Bounds the temporary disk space, if more files overlap than a merge can keep open. */
  private static final long SLICE_BYTES = 1 << 30;

  /** A smaller state is checked completely before any of it is delivered. */
  private static final long MIN_STREAMED_BYTES = 64 << 20;

  private record Page<T>(T content, Key endKey) {}

  private final RecoveryPoint point;
  private final SortResources resources;
  private final Function<byte[], T> formatPage;
  private final Consumer<T> consumer;

  /** Every key below it has been delivered. */
  private Key nextKey = Key.MINIMUM;

  /**
   * {@code formatPage} receives sequences of {@link Records} in parallel. {@code consumer} runs on
   * the calling thread.
   */
  public StateStream(
      RecoveryPoint point,
      SortResources resources,
      Function<byte[], T> formatPage,
      Consumer<T> consumer) {
    this.point = point;
    this.resources = resources;
    this.formatPage = formatPage;
    this.consumer = consumer;
  }

  /** {@code progress} receives the fraction that has been delivered, after each slice. */
  public void exportState(DoubleConsumer progress) {
    exportState(MIN_STREAMED_BYTES, SLICE_BYTES, progress);
  }

  void exportState(long minStreamedBytes, long sliceBytes, DoubleConsumer progress) {
    try {
      if (StateSlices.splitRanges(
                  point.backup(), point.timestamp(), point.ranges(), minStreamedBytes)
              .size()
          > 1) {
        mergeFiles(sliceBytes, progress);
        return;
      }
    } catch (DamagedBackupException _) {
      // The reader follows a window that has changed meanwhile, and otherwise names the damage.
    }
    KeyRanges remaining = point.ranges().intersect(new KeyRange(nextKey, Key.MAXIMUM));
    if (!remaining.isEmpty()) {
      new BackupReader(point.backup(), resources)
          .exportPages(point.timestamp(), remaining, formatPage, consumer);
    }
  }

  private void mergeFiles(long sliceBytes, DoubleConsumer progress) {
    new VersionHistory(point.backup(), resources).checkState(point.timestamp());
    try (var state =
        new ProvenState(
            point.backup(),
            point.timestamp(),
            point.ranges(),
            BackupScan.Strictness.NEEDED_OBJECTS,
            resources)) {
      List<KeyRanges> slices = state.splitRanges(sliceBytes);
      for (int index = 0; index < slices.size(); index++) {
        nextKey = state.readRecords(slices.get(index), resources, _ -> {}, this::deliverPages);
        progress.accept((index + 1.0) / slices.size());
      }
    }
  }

  private Key deliverPages(RecordCursor cursor) {
    RowPages.deliverPages(
        RowPages.readAhead(cursor.readLiveBlocks(PAGE_BYTES)),
        resources,
        block ->
            new Page<>(
                formatPage.apply(RowPages.selectRows(block)),
                RowPages.findLastKey(block).getSuccessor()),
        page -> {
          consumer.accept(page.content());
          nextKey = page.endKey();
        });
    return nextKey;
  }
}
