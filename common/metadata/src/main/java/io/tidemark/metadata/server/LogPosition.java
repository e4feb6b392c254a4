package io.tidemark.metadata.server;

import java.util.Comparator;

/**
 * The end of a server's history, in the order of ZooKeeper's elections.
 *
 * @param epoch the epoch of the last leader that the server synchronized with
 * @param zxid the last logged transaction, or -1 on an empty disk
 */
record LogPosition(long epoch, long zxid) implements Comparable<LogPosition> {
  static final LogPosition EMPTY = new LogPosition(0, -1);

  private static final Comparator<LogPosition> ORDER =
      Comparator.comparingLong(LogPosition::epoch).thenComparingLong(LogPosition::zxid);

  boolean hasData() {
    return zxid >= 0;
  }

  boolean covers(LogPosition other) {
    return compareTo(other) >= 0;
  }

  @Override
  public int compareTo(LogPosition other) {
    return ORDER.compare(this, other);
  }
}
