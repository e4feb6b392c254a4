package io.tidemark.restore.rollback;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.Iterators;
import com.google.common.collect.PeekingIterator;
import com.google.protobuf.ByteString;
import io.tidemark.api.Key;
import io.tidemark.api.StateChecksum;
import java.util.Iterator;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** Merges the desired pairs with the live ones, into the writes that make them equal. Pure. */
final class StateDifference {
  @FunctionalInterface
  interface WriteSink {
    /** A null {@code value} is a delete. */
    void addWrite(Key key, @Nullable ByteString value);
  }

  private final PeekingIterator<Map.Entry<Key, ByteString>> livePairs;
  private final WriteSink sink;
  private long putCount;
  private long deleteCount;
  private long logicalBytes;
  private StateChecksum checksum = StateChecksum.EMPTY;

  /** {@code livePairs} are in key order, and so are the writes that {@code sink} gets. */
  StateDifference(Iterator<Map.Entry<Key, ByteString>> livePairs, WriteSink sink) {
    this.livePairs = Iterators.peekingIterator(livePairs);
    this.sink = sink;
  }

  /** Adds the next desired pair, in key order. */
  void addPair(Key key, ByteString value) {
    deleteKeysBelow(key);
    checksum = checksum.plus(StateChecksum.of(key.getBytes(), value.toByteArray()));
    boolean isLive = livePairs.hasNext() && requireNonNull(livePairs.peek()).getKey().equals(key);
    if (!isLive || !requireNonNull(livePairs.next()).getValue().equals(value)) {
      putCount++;
      logicalBytes += key.size() + value.size();
      sink.addWrite(key, value);
    }
  }

  RollbackSummary finishDifference() {
    deleteKeysBelow(Key.MAXIMUM);
    return new RollbackSummary(putCount, deleteCount, logicalBytes, checksum);
  }

  private void deleteKeysBelow(Key endKey) {
    while (livePairs.hasNext() && requireNonNull(livePairs.peek()).getKey().compareTo(endKey) < 0) {
      Key key = requireNonNull(livePairs.next()).getKey();
      deleteCount++;
      logicalBytes += key.size();
      sink.addWrite(key, null);
    }
  }
}
