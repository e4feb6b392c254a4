package io.tidemark.engine.mvcc;

import com.google.protobuf.ByteString;
import io.tidemark.api.Key;
import io.tidemark.api.KeyRange;
import io.tidemark.engine.storage.RowIterator;
import io.tidemark.engine.storage.Storage;
import io.tidemark.engine.storage.StorageReader;
import io.tidemark.engine.storage.Table;
import java.util.ArrayList;
import java.util.List;
import java.util.OptionalLong;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * The committed versions of a group's keys.
 *
 * <p>The newest version of a key is in {@link Table#LATEST}, so writes and current reads are point
 * lookups. A version moves to {@link Table#HISTORY} when it is superseded, and expires at the
 * commit timestamp of its successor. Replicas delete expired rows at different times, so no answer
 * at or above the garbage collection timestamp depends on whether such a row still exists.
 */
public final class VersionStore {
  /** The result of looking up a key's newest version. {@code bytes} is null if it has none. */
  public record LatestRow(byte @Nullable [] bytes) {
    public @Nullable Version decodeVersion() {
      return bytes == null ? null : decodeLatest(bytes);
    }

    /** Returns 0 if the key has no version. */
    public long getCommitTs() {
      return bytes == null ? 0 : decodeLatest(bytes).commitTs();
    }

    public int getByteCount() {
      return bytes == null ? 0 : bytes.length;
    }
  }

  private final Storage storage;

  public VersionStore(Storage storage) {
    this.storage = storage;
  }

  public LatestRow readLatestRow(Key key) {
    return new LatestRow(storage.findValue(Table.LATEST, key));
  }

  public @Nullable Version findLatest(Key key) {
    return readLatestRow(key).decodeVersion();
  }

  /** Decodes the value of a row of {@link Table#LATEST}. */
  public static Version decodeLatest(byte[] row) {
    return Version.decodeVersion(row, 0);
  }

  /** Returns the version of {@code key} that a read at {@code readTs} sees, possibly a delete. */
  public static @Nullable Version findVisible(
      StorageReader reader, Key key, Version latest, long readTs) {
    if (latest.commitTs() <= readTs) {
      return latest;
    }
    if (!latest.hasHistory()) {
      return null;
    }
    KeyRange interval = ExpiringRows.encodeInterval(key, readTs, 0);
    try (RowIterator rows = reader.openIterator(Table.HISTORY, List.of(interval))) {
      if (!rows.advanceRow()) {
        return null;
      }
      // A row that expired by readTs was superseded by a delete that has been collected first.
      byte[] row = rows.getValue();
      return ExpiringRows.decodeExpiryTs(row) <= readTs ? null : decodeHistory(row);
    }
  }

  /** Returns when a transaction committed {@code key}, if that was after {@code gcTs}. */
  public OptionalLong findCommitTs(Key key, long startTs, long gcTs) {
    return findVersionAfter(key, Math.max(startTs, gcTs), version -> version.startTs() == startTs);
  }

  /**
   * Returns whether a transaction that started after {@code timestamp} has committed {@code key}.
   * {@code timestamp} must not be below the garbage collection timestamp.
   */
  public boolean hasWriterStartedAfter(Key key, long timestamp) {
    return findVersionAfter(key, timestamp, version -> version.startTs() > timestamp).isPresent();
  }

  /** Returns the commit timestamp of the newest matching version above {@code floorTs}. */
  private OptionalLong findVersionAfter(Key key, long floorTs, Predicate<Version> condition) {
    Version latest = findLatest(key);
    if (latest == null || latest.commitTs() <= floorTs) {
      return OptionalLong.empty();
    }
    if (condition.test(latest)) {
      return OptionalLong.of(latest.commitTs());
    }
    KeyRange interval = ExpiringRows.encodeInterval(key, latest.commitTs(), floorTs + 1);
    try (RowIterator rows = storage.openIterator(Table.HISTORY, List.of(interval))) {
      while (rows.advanceRow()) {
        Version version = decodeHistory(rows.getValue());
        if (condition.test(version)) {
          return OptionalLong.of(version.commitTs());
        }
      }
    }
    return OptionalLong.empty();
  }

  /** Makes a write the newest version of its key, unless {@code currentRow} is as new. */
  public void putVersion(
      Key key, LatestRow currentRow, long startTs, long commitTs, @Nullable ByteString value) {
    byte[] previousRow = currentRow.bytes();
    if (previousRow != null) {
      long previousTs = decodeLatest(previousRow).commitTs();
      if (previousTs >= commitTs) {
        return;
      }
      putHistory(key, previousTs, commitTs, previousRow);
    }
    byte[] row = new Version(commitTs, startTs, value, previousRow != null).encodeVersion();
    storage.putRow(Table.LATEST, key, row);
    if (value == null) {
      // Garbage collection scans only the history. This row leads it to the delete.
      putHistory(key, commitTs, commitTs, row);
    }
  }

  /**
   * Leaves {@code key} only the value that it had at {@code timestamp}, if it has a later version.
   */
  public void revertKey(Key key, long timestamp) {
    Version latest = findLatest(key);
    if (latest == null || latest.commitTs() <= timestamp) {
      return;
    }
    Version visible = findVisible(storage, key, latest, timestamp);
    List<Key> rowKeys = new ArrayList<>();
    try (RowIterator rows =
        storage.openIterator(
            Table.HISTORY, List.of(ExpiringRows.encodeInterval(key, Long.MAX_VALUE, 0)))) {
      while (rows.advanceRow()) {
        rowKeys.add(rows.getKey());
      }
    }
    rowKeys.forEach(rowKey -> storage.deleteRow(Table.HISTORY, rowKey));
    if (visible == null || visible.value() == null) {
      storage.deleteRow(Table.LATEST, key);
    } else {
      storage.putRow(
          Table.LATEST,
          key,
          new Version(
                  visible.commitTs(), visible.startTs(), visible.value(), /* hasHistory= */ false)
              .encodeVersion());
    }
  }

  /** Removes the newest version of {@code key} if it is a delete at or below {@code gcTs}. */
  public void collectDelete(Key key, long gcTs) {
    Version latest = findLatest(key);
    if (latest != null && latest.value() == null && latest.commitTs() <= gcTs) {
      storage.deleteRow(Table.LATEST, key);
    }
  }

  /** Removes every version in {@code ranges}, which are sorted and disjoint. */
  public void eraseRanges(List<KeyRange> ranges) {
    storage.deleteRanges(Table.LATEST, ranges);
    storage.deleteRanges(Table.HISTORY, ranges.stream().map(ExpiringRows::encodeRange).toList());
  }

  /** Decodes the value of a row of {@link Table#HISTORY}. */
  public static Version decodeHistory(byte[] row) {
    return Version.decodeVersion(row, ExpiringRows.PAYLOAD_OFFSET);
  }

  private void putHistory(Key key, long versionTs, long expiryTs, byte[] version) {
    storage.putRow(
        Table.HISTORY,
        ExpiringRows.encodeRowKey(key, versionTs),
        ExpiringRows.encodeRowValue(expiryTs, version));
  }
}
