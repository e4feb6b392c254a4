package io.tidemark.api.source;

import com.google.protobuf.ByteString;
import io.tidemark.api.Key;
import io.tidemark.api.Lease;

/** A live key, its value and its lease. */
public record Row(Key key, ByteString value, Lease lease) {
  public Row(Key key, ByteString value) {
    this(key, value, Lease.NONE);
  }

  /** Returns the size of the key plus the size of the value. */
  public int getLogicalBytes() {
    return key.size() + value.size();
  }
}
