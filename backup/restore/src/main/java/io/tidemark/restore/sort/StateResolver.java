package io.tidemark.restore.sort;

import com.google.common.collect.Iterators;
import com.google.common.collect.Range;
import com.google.common.collect.RangeMap;
import com.google.common.collect.TreeRangeMap;
import com.google.protobuf.ByteString;
import io.tidemark.api.Change;
import io.tidemark.api.DamagedBackupException;
import io.tidemark.api.InvalidInputException;
import io.tidemark.api.Key;
import io.tidemark.api.Limits;
import io.tidemark.api.Timestamps;
import io.tidemark.api.feed.RangeDelete;
import io.tidemark.api.source.MergeOperator;
import io.tidemark.archive.format.RecordBuffer;
import io.tidemark.archive.format.Records;
import java.util.Collection;
import java.util.HashMap;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/**
 * Applies merge records and range deletes to the versions of a {@link RecordCursor}. Only a read of
 * the state needs it; a compacted log keeps both as they are. Not thread-safe.
 */
public final class StateResolver {
  /** A longer chain goes through a temporary file, because it applies in reverse storage order. */
  private static final int MAX_CHAIN_BYTES = 256 << 10;

  private final SortResources resources;
  private final RangeMap<Key, Long> deleteTsByKey = TreeRangeMap.create();
  private final boolean hasRangeDeletes;
  private final Map<String, MergeOperator> operatorsByName = new HashMap<>();

  /** {@code rangeDeletes} has all of those from the snapshot up to the time of the state. */
  public StateResolver(Collection<RangeDelete> rangeDeletes, SortResources resources) {
    this.resources = resources;
    hasRangeDeletes = !rangeDeletes.isEmpty();
    rangeDeletes.stream()
        .sorted()
        .forEachOrdered(
            delete ->
                deleteTsByKey.put(
                    Range.closedOpen(delete.range().startKey(), delete.range().endKey()),
                    delete.commitTs()));
  }

  /** Returns whether a range delete after the record has erased its key. */
  boolean isDeleted(byte[] block, int offset) {
    if (!hasRangeDeletes) {
      return false;
    }
    Long deleteTs = deleteTsByKey.get(Key.wrap(Records.copyKey(block, offset)));
    return deleteTs != null && Records.getCommitTs(block, offset) < deleteTs;
  }

  /**
   * Returns the put that results from the cursor's merge record and the older versions of its key,
   * or empty if the key has no value. The cursor stays at that key.
   */
  Optional<byte[]> mergeChain(RecordCursor cursor) {
    var chain = new ChainBlocks(cursor);
    if (!chain.hasNext()) {
      return Optional.empty();
    }
    Iterator<byte[]> firstBlock = Iterators.singletonIterator(chain.next());
    if (!chain.hasNext()) {
      return applyChain(firstBlock);
    }
    var records = new RecordCursor(List.of(Iterators.concat(firstBlock, chain)), VersionPolicy.ALL);
    try (SortedRun run = SortedRun.writeRun(records, resources)) {
      return applyChain(run.readBlocksInReverse());
    }
  }

  /** {@code blocks} starts with the oldest block, and each block with its newest record. */
  private Optional<byte[]> applyChain(Iterator<byte[]> blocks) {
    Change current = null;
    while (blocks.hasNext()) {
      for (Change record : Records.decodeChanges(blocks.next()).reversed()) {
        String name = record.mergeOperator();
        current =
            name == null
                ? record
                : applyMerge(
                    operatorsByName.computeIfAbsent(name, MergeOperator::loadOperator),
                    current,
                    record);
      }
    }
    if (current == null || current.value() == null) {
      return Optional.empty();
    }
    var buffer = new RecordBuffer(0);
    buffer.addChange(current);
    return Optional.of(buffer.toByteArray());
  }

  private static @Nullable Change applyMerge(
      MergeOperator operator, @Nullable Change base, Change merge) {
    ByteString operand = Objects.requireNonNull(merge.value());
    try {
      if (base == null || base.value() == null) {
        if (operator.permitsMissingBase(merge.key(), operand)) {
          return null;
        }
        throw new InvalidInputException("the key has no earlier value");
      }
      ByteString value = operator.applyOperand(merge.key(), base.value(), operand);
      var result =
          new Change(merge.key(), merge.commitTs(), Objects.requireNonNull(value), base.lease());
      Limits.checkBackupRecord(result);
      return result;
    } catch (InvalidInputException e) {
      // The message omits the key, because the compactor stores it in clear.
      throw new DamagedBackupException(
          "operator '%s' cannot apply a merge record committed at %s: %s; 'backup changes' lists the keys of that commit"
              .formatted(operator.getName(), Timestamps.format(merge.commitTs()), e.getMessage()),
          e);
    }
  }

  /**
   * The versions of one key, from the cursor's record down to a put, a delete or a range delete.
   */
  private final class ChainBlocks implements Iterator<byte[]> {
    private final RecordCursor cursor;
    private boolean hasRecord;

    ChainBlocks(RecordCursor cursor) {
      this.cursor = cursor;
      hasRecord = !isDeleted(cursor.getBlock(), cursor.getOffset());
    }

    @Override
    public boolean hasNext() {
      return hasRecord;
    }

    @Override
    public byte[] next() {
      var block = new RecordBuffer(0);
      while (hasRecord && block.getSize() < MAX_CHAIN_BYTES) {
        block.addRecord(cursor.getBlock(), cursor.getOffset());
        hasRecord =
            Records.isMerge(cursor.getBlock(), cursor.getOffset())
                && cursor.advanceOlderVersion()
                && !isDeleted(cursor.getBlock(), cursor.getOffset());
      }
      return block.toByteArray();
    }
  }
}
