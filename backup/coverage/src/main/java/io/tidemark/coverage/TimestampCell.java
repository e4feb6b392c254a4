package io.tidemark.coverage;

/** A timestamp that any number of spans refer to. Only {@link ValueIndex} modifies it. */
sealed class TimestampCell implements SpanValue, Comparable<TimestampCell> permits SharedTimestamp {
  /** Orders cells that have equal timestamps. */
  final long id;

  long timestamp;
  int spanCount;

  TimestampCell(long id, long timestamp) {
    this.id = id;
    this.timestamp = timestamp;
  }

  @Override
  public int compareTo(TimestampCell other) {
    return timestamp != other.timestamp
        ? Long.compare(timestamp, other.timestamp)
        : Long.compare(id, other.id);
  }
}
