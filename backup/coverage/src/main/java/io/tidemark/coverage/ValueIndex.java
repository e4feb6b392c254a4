package io.tidemark.coverage;

import java.util.HashMap;
import java.util.Map;
import java.util.OptionalLong;
import java.util.TreeSet;

/** Reference counts of the values that spans refer to, sorted by timestamp. */
final class ValueIndex {
  private final TreeSet<TimestampCell> referencedCells = new TreeSet<>();

  /** One cell for each constant timestamp, so that adjacent equal spans coalesce. */
  private final Map<Long, TimestampCell> constantCells = new HashMap<>();

  private int unknownSpanCount;
  private long nextCellId;

  TimestampCell getConstantCell(long timestamp) {
    TimestampCell cell = constantCells.get(timestamp);
    return cell != null ? cell : new TimestampCell(nextCellId++, timestamp);
  }

  SharedTimestamp createSharedTimestamp(long timestamp) {
    return new SharedTimestamp(nextCellId++, timestamp);
  }

  void setTimestamp(SharedTimestamp cell, long timestamp) {
    boolean referenced = referencedCells.remove(cell);
    cell.timestamp = timestamp;
    if (referenced) {
      referencedCells.add(cell);
    }
  }

  void addReference(SpanValue value) {
    if (value == SpanValue.Absent.UNKNOWN) {
      unknownSpanCount++;
    } else if (value instanceof TimestampCell cell && cell.spanCount++ == 0) {
      referencedCells.add(cell);
      if (!(cell instanceof SharedTimestamp)) {
        constantCells.put(cell.timestamp, cell);
      }
    }
  }

  void removeReference(SpanValue value) {
    if (value == SpanValue.Absent.UNKNOWN) {
      unknownSpanCount--;
    } else if (value instanceof TimestampCell cell && --cell.spanCount == 0) {
      referencedCells.remove(cell);
      constantCells.remove(cell.timestamp, cell);
    }
  }

  OptionalLong findMinimumTs() {
    return unknownSpanCount > 0
        ? OptionalLong.empty()
        : OptionalLong.of(referencedCells.first().timestamp);
  }
}
