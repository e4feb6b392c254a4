package io.tidemark.restore.worker;

import io.tidemark.api.GroupId;
import io.tidemark.api.Route;
import io.tidemark.archive.format.Records;
import io.tidemark.restore.proto.RouteChecksum;
import io.tidemark.restore.sort.RecordCursor;
import java.util.List;
import java.util.stream.IntStream;

/**
 * The live rows of a slice with their groups. It sums the checksum of each route as it advances.
 */
final class RoutedRows {
  private final RecordCursor cursor;
  private final List<Route> routes;
  private final long[] keyCounts;
  private final long[] hashSums;
  private int routeIndex;
  private boolean hasRow;

  /** Starts at the first row. Every key of {@code cursor} must be within {@code routes}. */
  RoutedRows(RecordCursor cursor, List<Route> routes) {
    this.cursor = cursor;
    this.routes = routes;
    keyCounts = new long[routes.size()];
    hashSums = new long[routes.size()];
    advanceRow();
  }

  void advanceRow() {
    hasRow = cursor.advanceRow();
    if (hasRow) {
      byte[] block = getBlock();
      int offset = getOffset();
      while (Records.compareKey(block, offset, routes.get(routeIndex).range().endKey()) >= 0) {
        routeIndex++;
      }
      keyCounts[routeIndex]++;
      hashSums[routeIndex] += Records.hashPair(block, offset);
    }
  }

  boolean hasRow() {
    return hasRow;
  }

  GroupId getGroup() {
    return routes.get(routeIndex).group();
  }

  byte[] getBlock() {
    return cursor.getBlock();
  }

  int getOffset() {
    return cursor.getOffset();
  }

  /** Returns one checksum for each route, of the rows up to the current one. */
  List<RouteChecksum> listChecksums() {
    return IntStream.range(0, routes.size())
        .mapToObj(
            index ->
                RouteChecksum.newBuilder()
                    .setKeyCount(keyCounts[index])
                    .setHashSum(hashSums[index])
                    .build())
        .toList();
  }
}
