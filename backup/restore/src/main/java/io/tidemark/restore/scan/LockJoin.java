package io.tidemark.restore.scan;

import static java.util.stream.Collectors.groupingBy;

import io.tidemark.api.Change;
import io.tidemark.api.Key;
import io.tidemark.api.KeyRanges;
import io.tidemark.api.Timestamps;
import io.tidemark.api.feed.OpenLock;
import io.tidemark.archive.format.BlockFileReader;
import io.tidemark.archive.format.RecordBuffer;
import io.tidemark.archive.format.Records;
import io.tidemark.archive.format.TransactionBlocks;
import io.tidemark.archive.proto.DecisionSummary;
import io.tidemark.archive.proto.LockSummary;
import io.tidemark.archive.proto.SegmentFooter;
import io.tidemark.restore.proto.JoinInput;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;

/**
 * Turns stored locks into records, for a read up to one time. It has no I/O. Not thread-safe.
 *
 * <p>A write up to that time can lack its record only if its lock was open at a watermark at or
 * after that time. Such a lock has not expired, and its transaction commits at most {@link
 * OpenLock#MAX_AGE} earlier. So only the end of the log takes part, however long the log is.
 */
public final class LockJoin {
  private static final int BLOCK_BYTES = 128 << 10;

  /**
   * The joined records.
   *
   * @param blocks all of them, sorted
   * @param totals counts those whose real record the read has not met
   */
  public record Result(List<byte[]> blocks, ScanTotals totals) {}

  private final long afterTs;
  private final long untilTs;
  private final List<JoinInput> inputs = new ArrayList<>();
  private final Set<String> objectsWithLocks = new HashSet<>();
  private boolean hasLocks;

  /** Creates the join for the writes with {@code afterTs < commitTs <= untilTs}. */
  public LockJoin(long afterTs, long untilTs) {
    this.afterTs = Math.max(afterTs, computeWindowStartTs(untilTs) - 1);
    this.untilTs = untilTs;
  }

  /** Returns the earliest time at which a joined record can commit. */
  private static long computeWindowStartTs(long untilTs) {
    return Timestamps.minus(untilTs, OpenLock.MAX_AGE);
  }

  private static boolean needsLocks(SegmentFooter segment, long untilTs) {
    LockSummary locks = segment.getLocks();
    return segment.hasLocks()
        && locks.getMinCommitTs() <= untilTs
        && untilTs <= locks.getExpiryTs();
  }

  /** Reads a segment's locks and decisions, as far as a read of {@code ranges} needs them. */
  public static JoinInput.Builder readInput(
      BlockFileReader reader, KeyRanges ranges, long untilTs) {
    SegmentFooter segment = reader.getFooter().getSegment();
    var input = JoinInput.newBuilder();
    // A read to another time may need the other frames, and must not find new damage.
    reader.checkTransactionFrames();
    if (needsLocks(segment, untilTs)) {
      reader.readLocks().getLocksList().stream()
          .filter(
              lock -> lock.getMinCommitTs() <= untilTs && ranges.contains(Key.of(lock.getKey())))
          .forEach(input::addLocks);
    }
    DecisionSummary decisions = segment.getDecisions();
    if (decisions.getMaxCommitTs() >= computeWindowStartTs(untilTs)
        && decisions.getMinCommitTs() <= untilTs) {
      input.setDecisions(reader.readDecisions());
    }
    return input;
  }

  /** Adds the hashes of those selected records of {@code block} that may equal a joined one. */
  static void addVersionHashes(byte[] block, long untilTs, JoinInput.Builder input) {
    long windowStartTs = computeWindowStartTs(untilTs);
    for (int offset = 0; offset < block.length; offset += Records.getSize(block, offset)) {
      if (Records.getCommitTs(block, offset) >= windowStartTs) {
        input.addVersionHashes(Records.hashVersion(block, offset));
      }
    }
  }

  /** Adds a segment of the object {@code name}. */
  public void addSegment(String name, SegmentFooter segment, JoinInput input) {
    if (needsLocks(segment, untilTs)) {
      objectsWithLocks.add(name);
    }
    hasLocks |= input.getLocksCount() > 0;
    if (input.getSerializedSize() > 0) {
      inputs.add(input);
    }
  }

  /** Returns whether a segment has locks that the join needs and was not given. */
  boolean lacksLocks(String name, SegmentFooter segment) {
    return needsLocks(segment, untilTs) && !objectsWithLocks.contains(name);
  }

  /** Returns whether the result depends on decisions, which can belong to any key of the task. */
  boolean hasLocks() {
    return hasLocks;
  }

  /** Joins the segments so far. The result is complete if they prove all keys up to the time. */
  public Result joinLocks() {
    Map<Long, List<OpenLock>> locksByStartTs =
        inputs.stream()
            .flatMap(input -> input.getLocksList().stream())
            .map(TransactionBlocks::decodeLock)
            .collect(groupingBy(OpenLock::startTs));
    // A lock can be stored more than once. Copies that differ stay, so that the merge refuses them.
    Set<Change> changes = new HashSet<>();
    for (JoinInput input : inputs) {
      TransactionBlocks.forEachDecision(
          input.getDecisions(),
          (startTs, commitTs) -> {
            if (afterTs < commitTs && commitTs <= untilTs) {
              locksByStartTs
                  .getOrDefault(startTs, List.of())
                  .forEach(lock -> changes.add(lock.toChange(commitTs)));
            }
          });
    }
    return encodeResult(changes.stream().sorted(Change.STORAGE_ORDER).toList());
  }

  private Result encodeResult(List<Change> changes) {
    List<byte[]> blocks = new ArrayList<>();
    Map<Long, Integer> unmetBytesByHash = new HashMap<>();
    var block = new RecordBuffer(BLOCK_BYTES);
    for (Change change : changes) {
      int offset = block.getSize();
      block.addChange(change);
      unmetBytesByHash.put(Records.hashVersion(block.getData(), offset), change.getLogicalBytes());
      if (block.getSize() >= BLOCK_BYTES) {
        blocks.add(block.toByteArray());
        block.clear();
      }
    }
    if (!block.isEmpty()) {
      blocks.add(block.toByteArray());
    }
    inputs.forEach(input -> input.getVersionHashesList().forEach(unmetBytesByHash::remove));
    return new Result(
        blocks,
        new ScanTotals(
            0,
            unmetBytesByHash.size(),
            unmetBytesByHash.values().stream().mapToLong(Integer::longValue).sum()));
  }
}
