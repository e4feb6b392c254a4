package io.tidemark.testkit.history;

import com.google.protobuf.ByteString;
import io.tidemark.api.Key;
import io.tidemark.api.StateChecksum;
import org.jspecify.annotations.Nullable;

/**
 * One write of a transaction.
 *
 * @param previousValue the value at the transaction's start timestamp, or null if there was none
 * @param value the new value, or null for a delete
 */
public record Write(Key key, @Nullable ByteString previousValue, @Nullable ByteString value) {
  /** Returns the amount by which this write changes the checksum of the store. */
  public StateChecksum computeChecksumDelta() {
    return computeChecksum(value).minus(computeChecksum(previousValue));
  }

  private StateChecksum computeChecksum(@Nullable ByteString version) {
    return version == null
        ? StateChecksum.EMPTY
        : StateChecksum.of(key.getBytes(), version.toByteArray());
  }
}
