package io.tidemark.restore.sort;

import static com.google.common.base.Preconditions.checkState;

import com.google.common.collect.AbstractIterator;
import com.google.common.collect.Iterators;
import io.tidemark.api.Change;
import io.tidemark.api.DamagedBackupException;
import io.tidemark.api.InvalidInputException;
import io.tidemark.api.Key;
import io.tidemark.api.StateChecksum;
import io.tidemark.api.Timestamps;
import io.tidemark.archive.format.RecordBuffer;
import io.tidemark.archive.format.Records;
import java.nio.ByteBuffer;
import java.util.Iterator;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Merges sorted sequences of blocks with a loser tree, without copying or allocating per record.
 * The cursor starts before the first record, and throws {@link DamagedBackupException} if two
 * copies of a version differ. Not thread-safe.
 */
public final class RecordCursor {
  private final MergeInput[] inputs;
  private final VersionPolicy policy;

  /** The index of the input that lost at each internal node. Input i is leaf {@code length + i}. */
  private final int[] losers;

  private int winner;
  private byte[] block = new byte[0];
  private int offset;
  private long highPrefix;
  private long lowPrefix;
  private @Nullable StateResolver resolver;

  public RecordCursor(List<Iterator<byte[]>> sequences, VersionPolicy policy) {
    this(sequences.stream().map(blocks -> Iterators.transform(blocks, ByteBuffer::wrap)), policy);
  }

  RecordCursor(Stream<Iterator<ByteBuffer>> sequences, VersionPolicy policy) {
    this.inputs = sequences.map(MergeInput::new).toArray(MergeInput[]::new);
    this.policy = policy;
    this.losers = new int[inputs.length];
    this.winner = inputs.length == 0 ? 0 : buildTree(1);
  }

  /** Fills the subtree of {@code node} and returns its winner. */
  private int buildTree(int node) {
    if (node >= inputs.length) {
      return node - inputs.length;
    }
    int left = buildTree(2 * node);
    int right = buildTree(2 * node + 1);
    boolean leftWins = inputs[left].precedes(inputs[right]);
    losers[node] = leftWins ? right : left;
    return leftWins ? left : right;
  }

  /**
   * Makes {@link #advanceLiveRecord} apply merge records and range deletes. The cursor and its
   * inputs must have kept the {@linkplain VersionPolicy#MERGE_CHAIN merge chains}.
   */
  public RecordCursor withResolver(StateResolver stateResolver) {
    checkState(policy == VersionPolicy.MERGE_CHAIN, "policy=%s; expected MERGE_CHAIN", policy);
    resolver = stateResolver;
    return this;
  }

  /** Moves to the next record that the policy keeps, and returns false if there is none. */
  public boolean advanceRecord() {
    byte[] keptBlock = block;
    int keptOffset = offset;
    while (inputs.length > 0 && !inputs[winner].isExhausted) {
      MergeInput input = inputs[winner];
      boolean isKept =
          !hasCurrentKey(input) || (!isCopy(input) && keepsOlderVersion(keptBlock, keptOffset));
      consumeRecord(input);
      if (isKept) {
        return true;
      }
    }
    return false;
  }

  private boolean keepsOlderVersion(byte[] keptBlock, int keptOffset) {
    return policy == VersionPolicy.ALL
        || (policy == VersionPolicy.MERGE_CHAIN && Records.isMerge(keptBlock, keptOffset));
  }

  /** Moves to the previous version of the current key, and returns false if there is none. */
  boolean advanceOlderVersion() {
    while (!inputs[winner].isExhausted && hasCurrentKey(inputs[winner])) {
      boolean isCopy = isCopy(inputs[winner]);
      consumeRecord(inputs[winner]);
      if (!isCopy) {
        return true;
      }
    }
    return false;
  }

  private void consumeRecord(MergeInput input) {
    block = input.block;
    offset = input.offset;
    highPrefix = input.highPrefix;
    lowPrefix = input.lowPrefix;
    input.advanceRecord();
    updateTree();
  }

  /**
   * As {@link #advanceRecord}, skipping deletes: the state, if the policy keeps newest versions. It
   * never stops at a merge record, and refuses one unless it has a {@linkplain #withResolver
   * resolver}.
   */
  public boolean advanceLiveRecord() {
    while (advanceRecord()) {
      if (Records.isMerge(block, offset)
          ? resolveMergeChain()
          : !Records.isDelete(block, offset)
              && (resolver == null || !resolver.isDeleted(block, offset))) {
        return true;
      }
    }
    return false;
  }

  /** Consumes the current key. Returns whether it has a value, which is then the current record. */
  private boolean resolveMergeChain() {
    if (resolver == null) {
      throw new InvalidInputException(
          "the target cannot apply the backup's merge records of operator '%s'; restore with --target, or use export"
              .formatted(Records.decodeOperatorName(block, offset)));
    }
    Optional<byte[]> merged = resolver.mergeChain(this);
    while (advanceOlderVersion()) {
      // The chain has superseded it.
    }
    if (merged.isPresent()) {
      block = merged.get();
      offset = 0;
    }
    return merged.isPresent();
  }

  /** Returns copies of the remaining live records, in blocks of about {@code blockBytes}. */
  public Iterator<byte[]> readLiveBlocks(int blockBytes) {
    return new AbstractIterator<>() {
      private final RecordBuffer records = new RecordBuffer(0);

      @Override
      protected byte @Nullable [] computeNext() {
        records.clear();
        while (records.getSize() < blockBytes && advanceLiveRecord()) {
          records.addRecord(block, offset);
        }
        return records.isEmpty() ? endOfData() : records.toByteArray();
      }
    };
  }

  /** As {@link #advanceLiveRecord}, also skipping the record of the source's version. */
  public boolean advanceRow() {
    while (advanceLiveRecord()) {
      if (Records.getKeyLength(block, offset) > 0) {
        return true;
      }
    }
    return false;
  }

  /** Returns the checksum of the remaining rows. The policy must keep only newest versions. */
  public StateChecksum computeChecksum() {
    long keyCount = 0;
    long hashSum = 0;
    while (advanceRow()) {
      keyCount++;
      hashSum += Records.hashPair(block, offset);
    }
    return new StateChecksum(keyCount, hashSum);
  }

  private boolean hasCurrentKey(MergeInput input) {
    return input.highPrefix == highPrefix
        && input.lowPrefix == lowPrefix
        && block.length > 0
        && Records.compareKeys(block, offset, input.block, input.offset) == 0;
  }

  /** Returns whether {@code input}, which has the current key, also has the current version. */
  private boolean isCopy(MergeInput input) {
    long commitTs = Records.getCommitTs(block, offset);
    if (commitTs != Records.getCommitTs(input.block, input.offset)) {
      return false;
    }
    if (!Records.areConsistentCopies(block, offset, input.block, input.offset)) {
      throw new DamagedBackupException(
          "the backup has two different values for key '%s', both committed at %s"
              .formatted(Key.wrap(Records.copyKey(block, offset)), Timestamps.format(commitTs)));
    }
    return true;
  }

  private void updateTree() {
    int candidate = winner;
    for (int node = (inputs.length + winner) >>> 1; node > 0; node >>>= 1) {
      int opponent = losers[node];
      if (inputs[opponent].precedes(inputs[candidate])) {
        losers[node] = candidate;
        candidate = opponent;
      }
    }
    winner = candidate;
  }

  /** Returns the block that holds the current record. */
  public byte[] getBlock() {
    return block;
  }

  /** Returns the offset of the current record in its block. */
  public int getOffset() {
    return offset;
  }

  /** Returns a copy of the current record. */
  public Change decodeChange() {
    return Records.decodeChange(block, offset);
  }
}
