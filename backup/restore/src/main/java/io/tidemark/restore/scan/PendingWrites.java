package io.tidemark.restore.scan;

import static com.google.common.base.Preconditions.checkState;

import io.tidemark.api.Change;
import io.tidemark.api.Key;
import io.tidemark.api.feed.OpenLock;
import io.tidemark.archive.format.BlockFileReader;
import io.tidemark.archive.format.RecordBuffer;
import io.tidemark.archive.format.Records;
import io.tidemark.archive.format.TransactionBlocks;
import io.tidemark.archive.proto.DecisionBlock;
import io.tidemark.archive.proto.SegmentFooter;
import io.tidemark.archive.proto.StoredLock;
import io.tidemark.restore.proto.JoinInput;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;

/**
 * The records, stored locks and decisions that a {@link TailBuffer} has read ahead of its resolved
 * time. It has no I/O. Thread-safe.
 *
 * <p>A write up to a proven time lacks its record only if a watermark at or after that time passed
 * its lock, which had then not expired. So a lock is needed until its decision or its expiry.
 */
final class PendingWrites {
  private static final class Transaction {
    /** A lock can be stored more than once. Copies that differ stay, so that the merge fails. */
    final Set<OpenLock> locks = new HashSet<>();

    long expiryTs;
    long sizeBytes;
  }

  private record Decisions(DecisionBlock block, long maxCommitTs) {}

  private final long maxBytes;
  private final Map<Long, Transaction> transactionsByStartTs = new HashMap<>();
  private final List<Decisions> decisions = new ArrayList<>();
  private List<byte[]> blocks = new ArrayList<>();
  private long sizeBytes;

  PendingWrites(long maxBytes) {
    this.maxBytes = maxBytes;
  }

  /** Reads those locks and decisions of a segment that can belong to a write of {@code filter}. */
  static JoinInput.Builder readJoinInput(BlockFileReader reader, RecordFilter filter) {
    SegmentFooter segment = reader.getFooter().getSegment();
    var input = JoinInput.newBuilder();
    if (segment.getLocks().getExpiryTs() > filter.afterTs()) {
      reader.readLocks().getLocksList().stream()
          .filter(lock -> filter.ranges().contains(Key.of(lock.getKey())))
          .forEach(input::addLocks);
    }
    if (segment.getDecisions().getMaxCommitTs() > filter.afterTs()) {
      input.setDecisions(reader.readDecisions());
    }
    return input;
  }

  /** Returns whether input has been dropped for lack of memory. That is permanent. */
  synchronized boolean hasOverflowed() {
    return sizeBytes > maxBytes;
  }

  /** Adds sorted blocks of records. */
  synchronized void addBlocks(List<byte[]> newBlocks) {
    newBlocks.forEach(block -> sizeBytes += block.length);
    if (!hasOverflowed()) {
      blocks.addAll(newBlocks);
    }
  }

  synchronized void addJoinInput(SegmentFooter segment, JoinInput input) {
    if (hasOverflowed()) {
      return;
    }
    for (StoredLock stored : input.getLocksList()) {
      Transaction transaction =
          transactionsByStartTs.computeIfAbsent(stored.getStartTs(), _ -> new Transaction());
      transaction.expiryTs = Math.max(transaction.expiryTs, segment.getLocks().getExpiryTs());
      if (transaction.locks.add(TransactionBlocks.decodeLock(stored))) {
        transaction.sizeBytes += stored.getSerializedSize();
        sizeBytes += stored.getSerializedSize();
      }
    }
    if (input.hasDecisions()) {
      addDecisions(input.getDecisions(), segment.getDecisions().getMaxCommitTs());
    }
  }

  synchronized void addDecisions(DecisionBlock block, long maxCommitTs) {
    decisions.add(new Decisions(block, maxCommitTs));
    sizeBytes += block.getSerializedSize();
  }

  /**
   * Removes the writes with {@code afterTs < commitTs <= untilTs}, and returns them in blocks that
   * are each sorted. A write can occur more than once. No record may be at or before {@code
   * afterTs}.
   */
  synchronized List<byte[]> takeWrites(long afterTs, long untilTs) {
    checkState(!hasOverflowed(), "input was dropped: maxBytes=%s", maxBytes);
    List<byte[]> dueBlocks = new ArrayList<>();
    List<byte[]> laterBlocks = new ArrayList<>();
    for (byte[] block : blocks) {
      var due = new RecordBuffer(block.length);
      var later = new RecordBuffer(0);
      for (int offset = 0; offset < block.length; offset += Records.getSize(block, offset)) {
        (Records.getCommitTs(block, offset) <= untilTs ? due : later).addRecord(block, offset);
      }
      dueBlocks.add(due.toByteArray());
      laterBlocks.add(later.toByteArray());
    }
    dueBlocks.add(joinLocks(afterTs, untilTs));
    dueBlocks.removeIf(block -> block.length == 0);
    laterBlocks.removeIf(block -> block.length == 0);
    blocks = laterBlocks;
    decisions.removeIf(pending -> pending.maxCommitTs() <= untilTs);
    transactionsByStartTs.values().removeIf(transaction -> transaction.expiryTs <= untilTs);
    sizeBytes =
        blocks.stream().mapToLong(block -> block.length).sum()
            + decisions.stream().mapToLong(pending -> pending.block().getSerializedSize()).sum()
            + transactionsByStartTs.values().stream().mapToLong(open -> open.sizeBytes).sum();
    return dueBlocks;
  }

  private byte[] joinLocks(long afterTs, long untilTs) {
    List<Change> changes = new ArrayList<>();
    for (Decisions pending : decisions) {
      TransactionBlocks.forEachDecision(
          pending.block(),
          (startTs, commitTs) -> {
            Transaction transaction =
                afterTs < commitTs && commitTs <= untilTs
                    ? transactionsByStartTs.remove(startTs)
                    : null;
            if (transaction != null) {
              transaction.locks.forEach(lock -> changes.add(lock.toChange(commitTs)));
            }
          });
    }
    var block = new RecordBuffer(0);
    changes.stream().sorted(Change.STORAGE_ORDER).forEachOrdered(block::addChange);
    return block.toByteArray();
  }
}
