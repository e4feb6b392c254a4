package io.tidemark.engine.transaction;

import static java.util.Objects.requireNonNull;

import com.google.common.primitives.Longs;
import com.google.errorprone.annotations.CanIgnoreReturnValue;
import io.tidemark.api.Key;
import io.tidemark.api.KeyRange;
import io.tidemark.api.proto.ForgetTransactionRequest;
import io.tidemark.api.proto.TransactionStatus;
import io.tidemark.engine.mvcc.ExpiringRows;
import io.tidemark.engine.mvcc.GroupTimestamps;
import io.tidemark.engine.mvcc.VersionStore;
import io.tidemark.engine.proto.GroupSnapshot;
import io.tidemark.engine.proto.PinnedCommit;
import io.tidemark.engine.region.RegionTable;
import io.tidemark.engine.storage.RowIterator;
import io.tidemark.engine.storage.Storage;
import io.tidemark.engine.storage.StorageReader;
import io.tidemark.engine.storage.Table;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.NavigableSet;
import java.util.OptionalLong;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;

/**
 * The outcomes of the transactions whose primary key is in the group.
 *
 * <p>A commit is recorded by the primary's version, which garbage collection may remove while
 * another group still has a lock of the transaction. That lock would then be rolled back. So a
 * commit is also <em>pinned</em> until its client reports that no lock remains. Pins last for
 * milliseconds and are kept in memory; those of clients that died are moved to storage, until a
 * node has resolved their locks and forgets them.
 *
 * <p>A rollback record only has to refuse a late prewrite, so it expires when the garbage
 * collection timestamp does that instead.
 */
public final class OutcomeStore {
  /** A pinned commit. Pins sort by commit timestamp. */
  public record Pin(long commitTs, long startTs) implements Comparable<Pin> {
    @Override
    public int compareTo(Pin other) {
      int order = Long.compare(commitTs, other.commitTs);
      return order != 0 ? order : Long.compare(startTs, other.startTs);
    }
  }

  private final Storage storage;
  private final VersionStore versions;
  private final GroupTimestamps timestamps;
  private final NavigableMap<Key, Long> pinnedCommitTsByRowKey = new TreeMap<>();
  private final NavigableSet<Pin> pinsByCommitTs = new TreeSet<>();

  /** No stored row has a later start timestamp, so a new transaction needs no lookup. */
  private long maxStoredStartTs;

  public OutcomeStore(
      Storage storage, VersionStore versions, GroupTimestamps timestamps, GroupSnapshot snapshot) {
    this.storage = storage;
    this.versions = versions;
    this.timestamps = timestamps;
    snapshot.getPinnedCommitsList().forEach(this::importPin);
    try (RowIterator rows = storage.openIterator(Table.OUTCOMES, List.of(KeyRange.ALL))) {
      while (rows.advanceRow()) {
        recordStoredRow(rows.getKey());
      }
    }
  }

  /** Returns the recorded outcome of a transaction that has no primary lock. */
  @Nullable TransactionStatus findOutcome(Key primaryKey, long startTs) {
    Key rowKey = ExpiringRows.encodeRowKey(primaryKey, startTs);
    Long pinnedCommitTs = pinnedCommitTsByRowKey.get(rowKey);
    if (pinnedCommitTs != null) {
      return TransactionStatuses.createCommitted(pinnedCommitTs);
    }
    OptionalLong commitTs = versions.findCommitTs(primaryKey, startTs, timestamps.getGcTs());
    return commitTs.isPresent()
        ? TransactionStatuses.createCommitted(commitTs.getAsLong())
        : findStoredOutcome(rowKey);
  }

  boolean isRolledBack(Key primaryKey, long startTs) {
    return TransactionStatuses.ROLLED_BACK.equals(
        findStoredOutcome(ExpiringRows.encodeRowKey(primaryKey, startTs)));
  }

  void recordRollback(Key primaryKey, long startTs) {
    storeRow(
        ExpiringRows.encodeRowKey(primaryKey, startTs),
        ExpiringRows.encodeRowValue(startTs + 1, new byte[0]));
  }

  void pinCommit(Key primaryKey, long startTs, long commitTs) {
    putPin(ExpiringRows.encodeRowKey(primaryKey, startTs), commitTs);
  }

  void unpinCommit(Key primaryKey, long startTs) {
    Key rowKey = ExpiringRows.encodeRowKey(primaryKey, startTs);
    if (removePin(rowKey) == null && !isRolledBack(primaryKey, startTs)) {
      storage.deleteRow(Table.OUTCOMES, rowKey);
    }
  }

  /**
   * Returns the pins that committed above {@code afterTs} and at or below {@code maxCommitTs}.
   * Those at or below the garbage collection timestamp may be missing.
   */
  public Collection<Pin> findPinsBetween(long afterTs, long maxCommitTs) {
    return afterTs >= maxCommitTs
        ? List.of()
        : Collections.unmodifiableSet(
            pinsByCommitTs.subSet(
                new Pin(afterTs, Long.MAX_VALUE), new Pin(maxCommitTs, Long.MAX_VALUE)));
  }

  /** Moves old pins to storage. Those of keys that are not held stay, as a move is copying them. */
  public void spillOldPins(RegionTable regions) {
    List<Key> rowKeys =
        pinnedCommitTsByRowKey.entrySet().stream()
            .filter(pin -> pin.getValue() <= timestamps.getGcTs())
            .map(Map.Entry::getKey)
            .filter(rowKey -> regions.holdsKey(ExpiringRows.decodeKey(rowKey)))
            .toList();
    for (Key rowKey : rowKeys) {
      byte[] commitTs = Longs.toByteArray(requireNonNull(removePin(rowKey)));
      storeRow(rowKey, ExpiringRows.encodeRowValue(Long.MAX_VALUE, commitTs));
    }
  }

  /**
   * Returns the requests that would remove the first {@code limit} pins that have been moved to
   * storage and committed at or before {@code maxCommitTs}.
   */
  public static List<ForgetTransactionRequest> listStoredPins(
      StorageReader reader, long maxCommitTs, int limit) {
    List<ForgetTransactionRequest> pins = new ArrayList<>();
    try (RowIterator rows = reader.openIterator(Table.OUTCOMES, List.of(KeyRange.ALL))) {
      while (pins.size() < limit && rows.advanceRow()) {
        TransactionStatus outcome = decodeOutcome(rows.getValue());
        if (outcome.getState() == TransactionStatus.State.COMMITTED
            && outcome.getCommitTs() <= maxCommitTs) {
          pins.add(
              ForgetTransactionRequest.newBuilder()
                  .setPrimaryKey(ExpiringRows.decodeKey(rows.getKey()).toByteString())
                  .setStartTs(ExpiringRows.decodeTimestamp(rows.getKey()))
                  .build());
        }
      }
    }
    return pins;
  }

  /** Returns the in-memory pins of the primary keys in {@code range}, in row key order. */
  public List<PinnedCommit> exportPins(KeyRange range) {
    return findPins(range).entrySet().stream()
        .map(
            pin ->
                PinnedCommit.newBuilder()
                    .setRowKey(pin.getKey().toByteString())
                    .setCommitTs(pin.getValue())
                    .build())
        .toList();
  }

  /** The only way in which a row enters {@link Table#OUTCOMES}. */
  public void storeRow(Key rowKey, byte[] row) {
    recordStoredRow(rowKey);
    storage.putRow(Table.OUTCOMES, rowKey, row);
  }

  public void importPin(PinnedCommit pin) {
    putPin(Key.of(pin.getRowKey()), pin.getCommitTs());
  }

  public void eraseRange(KeyRange range) {
    List.copyOf(findPins(range).keySet()).forEach(this::removePin);
    storage.deleteRanges(Table.OUTCOMES, List.of(ExpiringRows.encodeRange(range)));
  }

  public void saveState(GroupSnapshot.Builder snapshot) {
    snapshot.addAllPinnedCommits(exportPins(KeyRange.ALL));
  }

  private void recordStoredRow(Key rowKey) {
    maxStoredStartTs = Math.max(maxStoredStartTs, ExpiringRows.decodeTimestamp(rowKey));
  }

  private void putPin(Key rowKey, long commitTs) {
    pinnedCommitTsByRowKey.put(rowKey, commitTs);
    pinsByCommitTs.add(new Pin(commitTs, ExpiringRows.decodeTimestamp(rowKey)));
  }

  /** Returns the commit timestamp of the removed pin, if there was one. */
  @CanIgnoreReturnValue
  private @Nullable Long removePin(Key rowKey) {
    Long commitTs = pinnedCommitTsByRowKey.remove(rowKey);
    if (commitTs != null) {
      pinsByCommitTs.remove(new Pin(commitTs, ExpiringRows.decodeTimestamp(rowKey)));
    }
    return commitTs;
  }

  private SortedMap<Key, Long> findPins(KeyRange range) {
    KeyRange rowKeys = ExpiringRows.encodeRange(range);
    return pinnedCommitTsByRowKey.subMap(rowKeys.startKey(), rowKeys.endKey());
  }

  private @Nullable TransactionStatus findStoredOutcome(Key rowKey) {
    byte[] row =
        ExpiringRows.decodeTimestamp(rowKey) <= maxStoredStartTs
            ? storage.findValue(Table.OUTCOMES, rowKey)
            : null;
    if (row == null || ExpiringRows.decodeExpiryTs(row) <= timestamps.getGcTs()) {
      return null;
    }
    return decodeOutcome(row);
  }

  private static TransactionStatus decodeOutcome(byte[] row) {
    return row.length == ExpiringRows.PAYLOAD_OFFSET
        ? TransactionStatuses.ROLLED_BACK
        : TransactionStatuses.createCommitted(
            ByteBuffer.wrap(row).getLong(ExpiringRows.PAYLOAD_OFFSET));
  }
}
