package io.tidemark.api.source;

import com.google.protobuf.ByteString;
import io.tidemark.api.Key;

/** A live key and its value. */
public record Row(Key key, ByteString value) {
  /** Returns the size of the key plus the size of the value. */
  public int getLogicalBytes() {
    return key.size() + value.size();
  }
}
