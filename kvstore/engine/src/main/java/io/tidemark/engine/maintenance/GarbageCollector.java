package io.tidemark.engine.maintenance;

import io.tidemark.api.Key;
import io.tidemark.api.KeyRange;
import io.tidemark.api.KeyRanges;
import io.tidemark.engine.move.OutgoingMoves;
import io.tidemark.engine.mvcc.ExpiringRows;
import io.tidemark.engine.mvcc.GroupTimestamps;
import io.tidemark.engine.mvcc.VersionStore;
import io.tidemark.engine.region.RangeRoles;
import io.tidemark.engine.region.RegionTable;
import io.tidemark.engine.storage.PreparedRead;
import io.tidemark.engine.storage.RowIterator;
import io.tidemark.engine.storage.Storage;
import io.tidemark.engine.storage.Table;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Predicate;

/**
 * Deletes expired rows, a page at a time. It never scans {@link Table#LATEST}, so its cost follows
 * the recent overwrites and deletes and not the size of the data.
 */
public final class GarbageCollector {
  /** The tables whose rows expire. */
  public static final List<Table> TABLES = List.of(Table.HISTORY, Table.OUTCOMES);

  private static final int PAGE_ROW_COUNT = 1024;

  /**
   * The expired rows in one page of a table.
   *
   * @param deletedKeys the keys whose newest version may be an expired delete
   * @param remainingRows the row keys after the page, if it is not the last
   */
  public record Garbage(
      Table table, List<Key> rowKeys, List<Key> deletedKeys, Optional<KeyRange> remainingRows) {}

  private final Storage storage;
  private final GroupTimestamps timestamps;
  private final RegionTable regions;
  private final RangeRoles roles;
  private final VersionStore versions;
  private final OutgoingMoves moves;

  public GarbageCollector(
      Storage storage,
      GroupTimestamps timestamps,
      RegionTable regions,
      RangeRoles roles,
      VersionStore versions,
      OutgoingMoves moves) {
    this.storage = storage;
    this.timestamps = timestamps;
    this.regions = regions;
    this.roles = roles;
    this.versions = versions;
    this.moves = moves;
  }

  public PreparedRead<Garbage> prepareSearch(Table table, KeyRange searchedRows) {
    long gcTs = timestamps.getGcTs();
    List<Map.Entry<KeyRanges, Long>> holds = roles.listHistoryHolds();
    return snapshot -> {
      List<Key> rowKeys = new ArrayList<>();
      List<Key> deletedKeys = new ArrayList<>();
      try (RowIterator rows = snapshot.openIterator(table, List.of(searchedRows))) {
        for (int rowCount = 0; rows.advanceRow(); rowCount++) {
          if (rowCount == PAGE_ROW_COUNT) {
            var remainingRows = new KeyRange(rows.getKey(), searchedRows.endKey());
            return new Garbage(table, rowKeys, deletedKeys, Optional.of(remainingRows));
          }
          byte[] row = rows.getValue();
          long expiryTs = ExpiringRows.decodeExpiryTs(row);

          if (expiryTs <= gcTs && !isHeld(holds, rows.getKey(), expiryTs)) {
            rowKeys.add(rows.getKey());
            if (table == Table.HISTORY && VersionStore.decodeHistory(row).value() == null) {
              deletedKeys.add(ExpiringRows.decodeKey(rows.getKey()));
            }
          }
        }
      }
      return new Garbage(table, rowKeys, deletedKeys, Optional.empty());
    };
  }

  /** A standby is behind the group's clock, and a fenced source keeps what a rewind needs. */
  private static boolean isHeld(List<Map.Entry<KeyRanges, Long>> holds, Key rowKey, long expiryTs) {
    for (Map.Entry<KeyRanges, Long> hold : holds) {
      if (expiryTs > hold.getValue() && hold.getKey().contains(ExpiringRows.decodeKey(rowKey))) {
        return true;
      }
    }
    return false;
  }

  /**
   * Deletes {@code garbage}, except in ranges that are moving: the target inherits the garbage
   * collection timestamp of the release, and needs every version from there on.
   */
  public void deleteGarbage(Garbage garbage) {
    KeyRanges movingRanges = moves.getMovingRanges();
    Predicate<Key> isCollectable = key -> regions.holdsKey(key) && !movingRanges.contains(key);
    for (Key rowKey : garbage.rowKeys()) {
      if (isCollectable.test(ExpiringRows.decodeKey(rowKey))) {
        storage.deleteRow(garbage.table(), rowKey);
      }
    }
    for (Key key : garbage.deletedKeys()) {
      if (isCollectable.test(key)) {
        versions.collectDelete(key, Math.min(timestamps.getGcTs(), roles.getMaxGcTs(key)));
      }
    }
  }
}
