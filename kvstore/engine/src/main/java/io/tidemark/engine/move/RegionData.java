package io.tidemark.engine.move;

import com.google.common.primitives.Longs;
import com.google.protobuf.ByteString;
import io.tidemark.api.Change;
import io.tidemark.api.Key;
import io.tidemark.api.KeyRange;
import io.tidemark.api.KeyRanges;
import io.tidemark.api.feed.OffsetRange;
import io.tidemark.engine.changelog.Changelog;
import io.tidemark.engine.changelog.ChangelogIterator;
import io.tidemark.engine.mvcc.ExpiringRows;
import io.tidemark.engine.mvcc.VersionStore;
import io.tidemark.engine.proto.ChangelogRecord;
import io.tidemark.engine.proto.LockState;
import io.tidemark.engine.proto.MovePage;
import io.tidemark.engine.proto.MoveStage;
import io.tidemark.engine.proto.OutgoingMove;
import io.tidemark.engine.proto.PinnedCommit;
import io.tidemark.engine.storage.PreparedRead;
import io.tidemark.engine.storage.RowIterator;
import io.tidemark.engine.storage.RowMessages;
import io.tidemark.engine.storage.Storage;
import io.tidemark.engine.storage.StorageReader;
import io.tidemark.engine.storage.Table;
import io.tidemark.engine.transaction.Lock;
import io.tidemark.engine.transaction.LockTable;
import io.tidemark.engine.transaction.OutcomeStore;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;

/** Everything that a group stores about a key range, as rows that a move can copy. */
public final class RegionData {
  private final Storage storage;
  private final VersionStore versions;
  private final LockTable locks;
  private final OutcomeStore outcomes;

  public RegionData(
      Storage storage, VersionStore versions, LockTable locks, OutcomeStore outcomes) {
    this.storage = storage;
    this.versions = versions;
    this.locks = locks;
    this.outcomes = outcomes;
  }

  /** Prepares to fill {@code page} from its start, up to the end of the move's current phase. */
  PreparedRead<MovePage> prepareExport(OutgoingMove move, MovePageBuilder page) {
    KeyRange range = KeyRange.fromMessage(move.getRegion().getRange());
    KeyRange rowKeys = ExpiringRows.encodeRange(range);
    List<PinnedCommit> pins = outcomes.exportPins(range);
    List<Lock> regionLocks = locks.findLocks(range).toList();
    return snapshot -> {
      exportTable(snapshot, Table.LATEST, range, MoveStage.LATEST_VERSIONS, page);
      exportTable(snapshot, Table.HISTORY, rowKeys, MoveStage.OLD_VERSIONS, page);
      if (move.hasPrecopyOffset()) {
        var offsets = new OffsetRange(move.getPrecopyOffset(), page.getReadOffset());
        exportChanges(snapshot, offsets, range, page);
      }
      if (!move.hasHandoff()) {
        return page.buildPrecopyPage(storage);
      }
      exportTable(snapshot, Table.OUTCOMES, rowKeys, MoveStage.STORED_OUTCOMES, page);
      for (PinnedCommit pin : pins) {
        page.offerRow(MoveStage.PINNED_COMMITS, Key.of(pin.getRowKey()), pin::toByteArray);
      }
      for (Lock lock : regionLocks) {
        page.offerRow(MoveStage.LOCKS, lock.key(), () -> lock.toMessage().toByteArray());
      }
      return page.buildReleasedPage(move.getHandoff());
    };
  }

  /** Prepares to count the latest versions in {@code ranges}. */
  public PreparedRead<Long> prepareRowCount(KeyRanges ranges) {
    return snapshot -> {
      long rowCount = 0;
      try (RowIterator rows = snapshot.openIterator(Table.LATEST, ranges.ranges())) {
        while (rows.advanceRow()) {
          rowCount++;
        }
      }
      return rowCount;
    };
  }

  /** Stores one row. Rows must arrive in the order of their positions, each of them once. */
  void importRow(MoveStage stage, Key key, ByteString value) {
    switch (stage) {
      case LATEST_VERSIONS -> storage.putRow(Table.LATEST, key, value.toByteArray());
      case OLD_VERSIONS -> storage.putRow(Table.HISTORY, key, value.toByteArray());
      case RECENT_CHANGES -> {
        // The pre-copy may have seen this write or a newer one. It read the history afterward, so
        // it has then copied this version too.
        ChangelogRecord record = RowMessages.parseRow(ChangelogRecord.parser(), value);
        Change change = Changelog.toChange(record);
        versions.putVersion(
            change.key(),
            versions.readLatestRow(change.key()),
            record.getStartTs(),
            change.commitTs(),
            change.value());
      }
      case STORED_OUTCOMES -> outcomes.storeRow(key, value.toByteArray());
      case PINNED_COMMITS -> outcomes.importPin(RowMessages.parseRow(PinnedCommit.parser(), value));
      case LOCKS ->
          locks.putLock(Lock.fromMessage(RowMessages.parseRow(LockState.parser(), value)));
      case COMPLETE, UNRECOGNIZED ->
          throw new IllegalArgumentException("stage " + stage + " has no rows");
    }
  }

  /** Stores a file of versions. It may repeat rows, but none of a stage that has been completed. */
  void importFile(MovePage page, Optional<Path> existingFile) {
    KeyRange range = KeyRange.fromMessage(page.getRegion().getRange());
    boolean isLatest = page.getStart().getStage() == MoveStage.LATEST_VERSIONS;
    Table table = isLatest ? Table.LATEST : Table.HISTORY;
    KeyRanges rowKeys = KeyRanges.of(isLatest ? range : ExpiringRows.encodeRange(range));
    if (page.hasAttachmentChecksum()) {
      storage.ingestAttachment(
          table, rowKeys, existingFile.orElseThrow(), page.getAttachmentChecksum(), List.of());
    } else {
      storage.ingestFile(table, rowKeys, page.getFile(), existingFile);
    }
  }

  /** Makes the imported files of {@code range} visible to scans. */
  void completeFiles(KeyRange range) {
    storage.completeIngestion(Table.LATEST, range);
    storage.completeIngestion(Table.HISTORY, ExpiringRows.encodeRange(range));
  }

  void eraseRange(KeyRange range) {
    versions.eraseRanges(List.of(range));
    outcomes.eraseRange(range);
    locks.eraseRange(range);
  }

  private static void exportTable(
      StorageReader snapshot,
      Table table,
      KeyRange rowKeys,
      MoveStage stage,
      MovePageBuilder page) {
    List<KeyRange> remaining =
        page.findRemainingKeys(stage).flatMap(rowKeys::intersect).stream().toList();
    try (RowIterator rows = snapshot.openIterator(table, remaining)) {
      while (!page.isFull() && rows.advanceRow()) {
        page.offerRow(stage, rows.getKey(), rows::getValue);
      }
    }
  }

  /** Exports the writes to {@code range} at {@code offsets}. The key of a row is its offset. */
  private static void exportChanges(
      StorageReader snapshot, OffsetRange offsets, KeyRange range, MovePageBuilder page) {
    Optional<KeyRange> remaining = page.findRemainingKeys(MoveStage.RECENT_CHANGES);
    if (remaining.isEmpty()) {
      return;
    }
    byte[] startKey = remaining.get().startKey().getBytes();
    long firstOffset = startKey.length == 0 ? offsets.first() : Longs.fromByteArray(startKey);
    try (var records =
        new ChangelogIterator(snapshot, new OffsetRange(firstOffset, offsets.last()))) {
      while (!page.isFull() && records.hasNext()) {
        long offset = records.getNextOffset();
        ChangelogRecord record = records.next();
        if (range.contains(Key.of(record.getKey()))) {
          page.offerRow(
              MoveStage.RECENT_CHANGES, Position.ofChange(offset).key(), record::toByteArray);
        }
      }
    }
  }
}
