package io.tidemark.restore.standby;

import com.google.protobuf.UnsafeByteOperations;
import io.tidemark.api.Key;
import io.tidemark.api.KeyRange;
import io.tidemark.archive.format.RecordBuffer;
import io.tidemark.archive.format.Records;
import io.tidemark.restore.proto.ReadPeriodResponse;
import io.tidemark.restore.sort.KeySample;
import io.tidemark.restore.sort.RecordCursor;
import io.tidemark.restore.sort.VersionPolicy;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;

/** One worker's writes of a period, as one sequence in {@link OldestFirst} order. Immutable. */
final class SealedPeriod {
  private static final int BLOCK_BYTES = 16 << 10;

  /** A worker holds one page of each other worker. */
  private static final int PAGE_BYTES = 1 << 20;

  private final List<byte[]> blocks = new ArrayList<>();

  /** Merges {@code writes}, whose blocks are each sorted. */
  SealedPeriod(List<byte[]> writes) {
    List<Iterator<byte[]>> sequences =
        writes.stream()
            .map(block -> List.of(OldestFirst.invertTimestamps(block)).iterator())
            .toList();
    var block = new RecordBuffer(2 * BLOCK_BYTES);
    for (var cursor = new RecordCursor(sequences, VersionPolicy.ALL); cursor.advanceRecord(); ) {
      block.addRecord(cursor.getBlock(), cursor.getOffset());
      if (block.getSize() >= BLOCK_BYTES) {
        blocks.add(block.toByteArray());
        block.clear();
      }
    }
    if (!block.isEmpty()) {
      blocks.add(block.toByteArray());
    }
  }

  List<KeySample> listSamples() {
    return blocks.stream()
        .map(block -> new KeySample(Key.wrap(Records.copyKey(block, 0)), block.length))
        .toList();
  }

  /** Returns the records in {@code range}, from the block at {@code firstIndex} onwards. */
  ReadPeriodResponse readPage(KeyRange range, int firstIndex) {
    var page = ReadPeriodResponse.newBuilder();
    int pageBytes = 0;
    for (int index = firstIndex; startsBefore(index, range.endKey()); index++) {
      if (pageBytes >= PAGE_BYTES) {
        return page.setNextBlockIndex(index).build();
      }
      if (startsBefore(index + 1, range.startKey())) {
        continue;
      }
      byte[] block = blocks.get(index);
      int startOffset = Records.seekRecord(block, 0, range.startKey());
      int length = Records.seekRecord(block, startOffset, range.endKey()) - startOffset;
      if (length > 0) {
        page.addBlocks(UnsafeByteOperations.unsafeWrap(block, startOffset, length));
        pageBytes += length;
      }
    }
    return page.build();
  }

  private boolean startsBefore(int index, Key bound) {
    return index < blocks.size() && Records.compareKey(blocks.get(index), 0, bound) < 0;
  }
}
