package io.tidemark.restore.read;

import com.google.common.collect.Iterators;
import com.google.common.collect.Streams;
import io.tidemark.api.Key;
import io.tidemark.archive.format.RecordBuffer;
import io.tidemark.archive.format.Records;
import io.tidemark.restore.sort.SortResources;
import io.tidemark.runtime.concurrent.ReadAheadIterator;
import java.util.Iterator;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.stream.Gatherers;

/** Converts blocks of {@link Records} on all threads, and delivers the results in order. */
final class RowPages {
  private static final int PAGES_PER_THREAD = 4;
  private static final int PAGES_PER_HAND_OFF = 8;

  private RowPages() {}

  /** Runs {@code consumer} on the calling thread. */
  static <P, T> void deliverPages(
      Iterator<P> pages, SortResources resources, Function<P, T> formatPage, Consumer<T> consumer) {
    Streams.stream(pages)
        .gather(Gatherers.mapConcurrent(PAGES_PER_THREAD * resources.threadCount(), formatPage))
        .forEachOrdered(consumer);
  }

  /** Produces {@code pages} on another thread, several at a time to spare hand-offs. */
  static <P> Iterator<P> readAhead(Iterator<P> pages) {
    return Iterators.concat(
        Iterators.transform(
            new ReadAheadIterator<>(Iterators.partition(pages, PAGES_PER_HAND_OFF)),
            List::iterator));
  }

  /** Returns {@code block} without deletes and version records. */
  static byte[] selectRows(byte[] block) {
    int offset = 0;
    while (offset < block.length && isRow(block, offset)) {
      offset += Records.getSize(block, offset);
    }
    if (offset == block.length) {
      return block;
    }
    var rows = new RecordBuffer(block.length);
    for (offset = 0; offset < block.length; offset += Records.getSize(block, offset)) {
      if (isRow(block, offset)) {
        rows.addRecord(block, offset);
      }
    }
    return rows.toByteArray();
  }

  private static boolean isRow(byte[] block, int offset) {
    return Records.getKeyLength(block, offset) > 0 && !Records.isDelete(block, offset);
  }

  /** Returns the key of the last record of {@code block}, which is not empty. */
  static Key findLastKey(byte[] block) {
    int lastOffset = 0;
    for (int offset = 0; offset < block.length; offset += Records.getSize(block, offset)) {
      lastOffset = offset;
    }
    return Key.wrap(Records.copyKey(block, lastOffset));
  }
}
