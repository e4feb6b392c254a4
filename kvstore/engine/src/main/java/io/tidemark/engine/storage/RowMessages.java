package io.tidemark.engine.storage;

import com.google.protobuf.ByteString;
import com.google.protobuf.CodedInputStream;
import com.google.protobuf.InvalidProtocolBufferException;
import com.google.protobuf.Parser;
import java.io.UncheckedIOException;

/** Parses row values that are protobuf messages. */
public final class RowMessages {
  private RowMessages() {}

  /** Returns a message whose bytes fields share the memory of {@code row}. */
  public static <T> T parseRow(Parser<T> parser, ByteString row) {
    CodedInputStream input = row.newCodedInput();
    input.enableAliasing(true);
    try {
      return parser.parseFrom(input);
    } catch (InvalidProtocolBufferException exception) {
      throw new UncheckedIOException("a row of " + row.size() + " bytes is corrupt", exception);
    }
  }
}
