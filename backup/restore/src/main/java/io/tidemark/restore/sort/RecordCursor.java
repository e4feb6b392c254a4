package io.tidemark.restore.sort;

import com.google.common.collect.Iterators;
import io.tidemark.api.Change;
import io.tidemark.api.DamagedBackupException;
import io.tidemark.api.Key;
import io.tidemark.api.StateChecksum;
import io.tidemark.api.Timestamps;
import io.tidemark.archive.format.Records;
import java.nio.ByteBuffer;
import java.util.Iterator;
import java.util.List;
import java.util.stream.Stream;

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

  /** Moves to the next record that the policy keeps, and returns false if there is none. */
  public boolean advanceRecord() {
    while (inputs.length > 0 && !inputs[winner].isExhausted) {
      MergeInput input = inputs[winner];
      boolean isKept = !isSuperseded(input);
      block = input.block;
      offset = input.offset;
      highPrefix = input.highPrefix;
      lowPrefix = input.lowPrefix;
      input.advanceRecord();
      updateTree();
      if (isKept) {
        return true;
      }
    }
    return false;
  }

  /**
   * As {@link #advanceRecord}, skipping deletes: the state, if the policy keeps newest versions.
   */
  public boolean advanceLiveRecord() {
    while (advanceRecord()) {
      if (!Records.isDelete(block, offset)) {
        return true;
      }
    }
    return false;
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

  private boolean isSuperseded(MergeInput input) {
    if (input.highPrefix != highPrefix
        || input.lowPrefix != lowPrefix
        || block.length == 0
        || Records.compareKeys(block, offset, input.block, input.offset) != 0) {
      return false;
    }
    long commitTs = Records.getCommitTs(block, offset);
    if (commitTs != Records.getCommitTs(input.block, input.offset)) {
      return policy == VersionPolicy.NEWEST;
    }
    if (!Records.haveEqualValues(block, offset, input.block, input.offset)) {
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
