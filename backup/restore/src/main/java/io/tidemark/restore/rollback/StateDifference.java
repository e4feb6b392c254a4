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
public final class StateDifference {
  @FunctionalInterface
  public interface WriteSink {
    /** A null {@code value} is a delete, and a null {@code liveValue} an absent key. */
    void addWrite(Key key, @Nullable ByteString value, @Nullable ByteString liveValue);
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
    ByteString liveValue = isLive ? requireNonNull(livePairs.next()).getValue() : null;
    if (!value.equals(liveValue)) {
      putCount++;
      logicalBytes += key.size() + value.size();
      sink.addWrite(key, value, liveValue);
    }
  }

  RollbackSummary finishDifference() {
    deleteKeysBelow(Key.MAXIMUM);
    return new RollbackSummary(putCount, deleteCount, logicalBytes, checksum);
  }

  private void deleteKeysBelow(Key endKey) {
    while (livePairs.hasNext() && requireNonNull(livePairs.peek()).getKey().compareTo(endKey) < 0) {
      Map.Entry<Key, ByteString> live = requireNonNull(livePairs.next());
      deleteCount++;
      logicalBytes += live.getKey().size();
      sink.addWrite(live.getKey(), null, live.getValue());
    }
  }
}
