package io.tidemark.cli.kv;

import com.google.protobuf.ByteString;
import com.google.protobuf.UnsafeByteOperations;
import io.tidemark.api.InvalidInputException;
import io.tidemark.api.Key;
import io.tidemark.api.Limits;
import io.tidemark.cli.option.Encoding;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Optional;
import tools.jackson.core.JsonParser;
import tools.jackson.core.JsonToken;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.NullNode;

/** Parses one line of {@code kv apply}, and stops at the first write that exceeds a limit. */
final class TransactionLineParser {
  private final JsonParser parser;
  private final Encoding encoding;
  private final Map<Key, Optional<ByteString>> writes = new HashMap<>();
  private final Map<Key, Optional<ByteString>> expectedValues = new LinkedHashMap<>();

  /** These two count the written and the expected keys, and the written values. */
  private int keyCount;

  private long byteCount;

  private long expectedByteCount;

  /** {@code parser} must be at the first token of the line. */
  TransactionLineParser(JsonParser parser, Encoding encoding) {
    this.parser = parser;
    this.encoding = encoding;
  }

  TransactionLine parseLine() {
    checkInput(parser.hasToken(JsonToken.START_OBJECT), "expected a JSON object");
    JsonNode id = NullNode.getInstance();
    for (String name = parser.nextName(); name != null; name = parser.nextName()) {
      parser.nextToken();
      switch (name) {
        case "id" -> id = parser.readValueAsTree();
        case "puts" -> parseArray(name, this::parsePut);
        case "deletes" ->
            parseArray(name, () -> addWrite(parseBytes("a deleted key"), Optional.empty()));
        case "expect" -> parseArray(name, this::parseExpectedValue);
        default ->
            throw new InvalidInputException(
                "unknown field '%s'; expected id, puts, deletes or expect".formatted(name));
      }
    }
    checkInput(parser.nextToken() == null, "expected one JSON object per line");
    return new TransactionLine(id, writes, expectedValues);
  }

  private void parseArray(String name, Runnable elementParser) {
    if (parser.hasToken(JsonToken.VALUE_NULL)) {
      return;
    }
    checkInput(parser.hasToken(JsonToken.START_ARRAY), name + " must be an array");
    while (parser.nextToken() != JsonToken.END_ARRAY) {
      elementParser.run();
    }
  }

  private void parsePut() {
    checkInput(parser.hasToken(JsonToken.START_OBJECT), "each element of puts must be an object");
    byte[] key = null;
    byte[] value = null;
    for (String name = parser.nextName(); name != null; name = parser.nextName()) {
      parser.nextToken();
      switch (name) {
        case "key" -> key = parseBytes(name);
        case "value" -> value = parseBytes(name);
        default ->
            throw new InvalidInputException(
                "unknown field '%s' in a put; expected key or value".formatted(name));
      }
    }
    if (key == null || value == null) {
      throw new InvalidInputException("a put needs both key and value");
    }
    Limits.checkValueSize(value.length);
    addWrite(key, Optional.of(UnsafeByteOperations.unsafeWrap(value)));
  }

  /** A missing value is an error, so that a misspelled line does not expect an absent key. */
  private void parseExpectedValue() {
    checkInput(parser.hasToken(JsonToken.START_OBJECT), "each element of expect must be an object");
    byte[] key = null;
    byte[] value = null;
    boolean hasValue = false;
    for (String name = parser.nextName(); name != null; name = parser.nextName()) {
      parser.nextToken();
      switch (name) {
        case "key" -> key = parseBytes(name);
        case "value" -> {
          value = parser.hasToken(JsonToken.VALUE_NULL) ? null : parseBytes(name);
          hasValue = true;
        }
        default ->
            throw new InvalidInputException(
                "unknown field '%s' in expect; expected key or value".formatted(name));
      }
    }
    if (key == null || !hasValue) {
      throw new InvalidInputException(
          "each element of expect needs both key and value; a null value means absent");
    }
    addExpectedValue(key, Optional.ofNullable(value).map(UnsafeByteOperations::unsafeWrap));
  }

  private void addExpectedValue(byte[] keyBytes, Optional<ByteString> value) {
    Limits.checkValueSize(countBytes(value));
    Key key = addKey(keyBytes);
    Optional<ByteString> replaced = expectedValues.put(key, value);
    if (replaced == null) {
      expectedByteCount += countBytes(value);
    } else if (!replaced.equals(value)) {
      throw new InvalidInputException(
          "key '%s' has two different values in expect".formatted(encoding.formatKey(key)));
    }
    Limits.checkTransactionSize(keyCount, Math.max(byteCount, expectedByteCount));
  }

  private Key addKey(byte[] keyBytes) {
    Limits.checkKeySize(keyBytes.length);
    Key key = Key.wrap(keyBytes);
    if (!writes.containsKey(key) && !expectedValues.containsKey(key)) {
      keyCount++;
      byteCount += key.size();
    }
    return key;
  }

  private byte[] parseBytes(String subject) {
    checkInput(parser.hasToken(JsonToken.VALUE_STRING), subject + " must be a string");
    return encoding.parseBytes(parser.getString());
  }

  /**
   * The last of several puts of a key wins. A put and a delete have no order, so both is an error.
   */
  private void addWrite(byte[] keyBytes, Optional<ByteString> value) {
    Key key = addKey(keyBytes);
    Optional<ByteString> replaced = writes.put(key, value);
    if (replaced != null && replaced.isPresent() != value.isPresent()) {
      throw new InvalidInputException(
          "key '%s' is in both puts and deletes".formatted(encoding.formatKey(key)));
    }
    byteCount += countBytes(value) - (replaced == null ? 0 : countBytes(replaced));
    Limits.checkTransactionSize(keyCount, byteCount);
  }

  private static int countBytes(Optional<ByteString> value) {
    return value.map(ByteString::size).orElse(0);
  }

  private static void checkInput(boolean condition, String message) {
    if (!condition) {
      throw new InvalidInputException(message);
    }
  }
}
