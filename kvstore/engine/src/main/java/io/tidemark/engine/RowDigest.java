package io.tidemark.engine;

import com.google.common.hash.Hasher;
import com.google.common.hash.Hashing;
import io.tidemark.api.Key;
import io.tidemark.api.KeyRange;
import io.tidemark.engine.mvcc.ExpiringRows;
import io.tidemark.engine.mvcc.Version;
import io.tidemark.engine.mvcc.VersionStore;
import io.tidemark.engine.proto.ComputeDigest;
import io.tidemark.engine.proto.RowPosition;
import io.tidemark.engine.storage.RowIterator;
import io.tidemark.engine.storage.StorageReader;
import io.tidemark.engine.storage.Table;
import java.util.List;

/**
 * A hash of a slice of a replica's rows and of its counters. Replicas that have applied the same
 * entries compute the same one, whatever garbage each has collected.
 *
 * @param nextPosition the start of the next slice. The first follows the last.
 */
public record RowDigest(long hash, RowPosition nextPosition) {
  /** The truncation of the changelog also affects open snapshots, so only its offsets count. */
  private static final List<Table> TABLES = List.of(Table.LATEST, Table.HISTORY, Table.OUTCOMES);

  /** Computes a digest. {@code status} and {@code reader} show the same applied position. */
  public static RowDigest computeDigest(
      ComputeDigest command, GroupStatus status, StorageReader reader) {
    Hasher hasher =
        Hashing.murmur3_128()
            .newHasher()
            .putLong(status.gcTs())
            .putLong(status.changelogOffsets().first())
            .putLong(status.changelogOffsets().last())
            .putLong(status.regionCount())
            .putLong(status.lockCount());
    long byteCount = 0;
    Key startKey = Key.of(command.getStart().getRowKey());
    for (int index = command.getStart().getTableIndex(); index < TABLES.size(); index++) {
      Table table = TABLES.get(index);
      try (RowIterator rows =
          reader.openIterator(table, List.of(new KeyRange(startKey, Key.MAXIMUM)))) {
        while (rows.advanceRow()) {
          if (byteCount >= command.getMaxBytes()) {
            // Replicas may stop at different rows here, because they have different garbage.
            var next = RowPosition.newBuilder().setTableIndex(index);
            return new RowDigest(
                hasher.hash().asLong(), next.setRowKey(rows.getKey().toByteString()).build());
          }
          byteCount += hashRow(hasher, table, rows.getKey(), rows.getValue(), status.gcTs());
        }
      }
      startKey = Key.MINIMUM;
    }
    return new RowDigest(hasher.hash().asLong(), RowPosition.getDefaultInstance());
  }

  /** Returns the size of the row, or 0 if another replica may lack it. */
  private static int hashRow(Hasher hasher, Table table, Key key, byte[] row, long gcTs) {
    if (table != Table.LATEST && ExpiringRows.decodeExpiryTs(row) <= gcTs) {
      return 0;
    }
    if (table == Table.OUTCOMES) {
      hasher.putBytes(row);
    } else {
      Version version =
          table == Table.LATEST ? VersionStore.decodeLatest(row) : VersionStore.decodeHistory(row);
      // A later write moves such a delete to the history only where it has not been collected.
      // That also decides hasHistory, which is therefore left out.
      if (version.value() == null && version.commitTs() <= gcTs) {
        return 0;
      }
      int valueBytes = version.value() == null ? 0 : version.value().size();
      hasher.putLong(version.commitTs()).putLong(version.startTs());
      hasher.putBoolean(version.value() == null).putBytes(row, row.length - valueBytes, valueBytes);
    }
    hasher.putBytes(key.getBytes()).putInt(key.size());
    return key.size() + row.length;
  }
}
