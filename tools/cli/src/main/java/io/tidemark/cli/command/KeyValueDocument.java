package io.tidemark.cli.command;

import com.google.protobuf.ByteString;
import io.tidemark.api.Key;
import io.tidemark.cli.option.Encoding;

/** One output line of {@code kv scan} and of {@code export}, which operators compare. */
public record KeyValueDocument(String key, String value) {
  public static KeyValueDocument of(Key key, ByteString value, Encoding encoding) {
    return new KeyValueDocument(encoding.formatKey(key), encoding.formatValue(value));
  }
}
