package io.tidemark.restore.standby;

import com.google.common.collect.AbstractIterator;
import io.tidemark.api.Change;
import io.tidemark.api.source.VersionRecords;
import io.tidemark.archive.format.RecordBuffer;
import io.tidemark.archive.format.Records;
import io.tidemark.restore.sort.RecordCursor;
import java.util.Iterator;
import org.jspecify.annotations.Nullable;

/**
 * A merge puts the newest version of a key first. With inverted timestamps it gives the oldest
 * first, without holding all versions of a key in memory.
 */
final class OldestFirst {
  private OldestFirst() {}

  static byte[] invertTimestamps(byte[] block) {
    var inverted = new RecordBuffer(block.length);
    Records.decodeChanges(block).stream()
        .map(OldestFirst::invertTimestamp)
        .sorted(Change.STORAGE_ORDER)
        .forEachOrdered(inverted::addChange);
    return inverted.toByteArray();
  }

  /** Returns the changes of a merge of inverted blocks, with their own timestamps. */
  static Iterator<Change> decodeChanges(RecordCursor cursor) {
    return new AbstractIterator<>() {
      @Override
      protected @Nullable Change computeNext() {
        return cursor.advanceRecord() ? invertTimestamp(cursor.decodeChange()) : endOfData();
      }
    };
  }

  private static Change invertTimestamp(Change change) {
    if (change.mergeOperator() != null || VersionRecords.isVersionRecord(change)) {
      throw PeriodReader.createUnsupportedSourceException();
    }
    return new Change(change.key(), Long.MAX_VALUE - change.commitTs(), change.value());
  }
}
