package io.tidemark.mongodb.bson;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.primitives.Ints;
import com.google.protobuf.ByteString;
import io.tidemark.api.InvalidInputException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import org.bson.BsonDocument;
import org.bson.BsonType;
import org.bson.RawBsonDocument;
import org.jspecify.annotations.Nullable;

/**
 * A view of one BSON element in {@code bytes}, which must not be modified. Its name is {@code
 * [nameOffset, valueOffset - 1)} and its value is {@code [valueOffset, endOffset)}.
 */
public record RawElement(
    byte[] bytes, BsonType type, int nameOffset, int valueOffset, int endOffset) {
  public static final RawElement NULL = ofValue(BsonType.NULL, new byte[0]);

  /** Returns an element without a name. */
  public static RawElement ofValue(BsonType type, byte[] value) {
    return new RawElement(value, type, -1, 0, value.length);
  }

  public static RawElement ofDocument(byte[] bytes, int offset) {
    return new RawElement(
        bytes, BsonType.DOCUMENT, offset - 1, offset, offset + readInt32(bytes, offset));
  }

  public static RawElement ofDocument(ByteString document) {
    return ofDocument(document.toByteArray(), 0);
  }

  public static RawElement ofDocument(BsonDocument document) {
    RawBsonDocument raw =
        document instanceof RawBsonDocument it
            ? it
            : new RawBsonDocument(document, new org.bson.codecs.BsonDocumentCodec());
    ByteBuffer buffer = raw.getByteBuffer().asNIO();
    return ofDocument(buffer.array(), buffer.arrayOffset() + buffer.position());
  }

  private static int readInt32(byte[] bytes, int offset) {
    return Ints.fromBytes(bytes[offset + 3], bytes[offset + 2], bytes[offset + 1], bytes[offset]);
  }

  /** Returns the fields of a document, or the items of an array. */
  public List<RawElement> listFields() {
    List<RawElement> fields = new ArrayList<>();
    for (int offset = valueOffset + Integer.BYTES;
        bytes[offset] != 0;
        offset = fields.getLast().endOffset) {
      fields.add(parseElement(offset));
    }
    return fields;
  }

  /** Returns the first field with {@code name}, which has one character for each byte. */
  public @Nullable RawElement findField(String name) {
    for (int offset = valueOffset + Integer.BYTES; bytes[offset] != 0; ) {
      RawElement field = parseElement(offset);
      if (field.hasName(name)) {
        return field;
      }
      offset = field.endOffset;
    }
    return null;
  }

  public RawElement getField(String name) {
    RawElement field = findField(name);
    if (field == null) {
      throw new InvalidInputException("a BSON document lacks the field '%s'".formatted(name));
    }
    return field;
  }

  public RawElement getFirstField() {
    return parseElement(valueOffset + Integer.BYTES);
  }

  private RawElement parseElement(int offset) {
    BsonType fieldType = BsonType.findByValue(bytes[offset] & 0xff);
    int start = skipCString(offset + 1);
    int size =
        switch (fieldType) {
          case NULL, UNDEFINED, MIN_KEY, MAX_KEY -> 0;
          case BOOLEAN -> 1;
          case INT32 -> 4;
          case DOUBLE, DATE_TIME, TIMESTAMP, INT64 -> 8;
          case OBJECT_ID -> 12;
          case DECIMAL128 -> 16;
          case DOCUMENT, ARRAY, JAVASCRIPT_WITH_SCOPE -> readInt32(bytes, start);
          case STRING, JAVASCRIPT, SYMBOL -> readInt32(bytes, start) + 4;
          case BINARY -> readInt32(bytes, start) + 5;
          case DB_POINTER -> readInt32(bytes, start) + 16;
          case REGULAR_EXPRESSION -> skipCString(skipCString(start)) - start;
          case null, default ->
              throw new InvalidInputException("unknown BSON type " + bytes[offset]);
        };
    return new RawElement(bytes, fieldType, offset + 1, start, start + size);
  }

  private int skipCString(int offset) {
    int end = offset;
    while (bytes[end] != 0) {
      end++;
    }
    return end + 1;
  }

  public boolean hasName(String name) {
    if (name.length() != getNameSize()) {
      return false;
    }
    for (int index = 0; index < name.length(); index++) {
      if ((bytes[nameOffset + index] & 0xff) != name.charAt(index)) {
        return false;
      }
    }
    return true;
  }

  /** Returns one character for each byte, so that a name that is not valid UTF-8 is preserved. */
  public String getName() {
    return new String(bytes, nameOffset, getNameSize(), ISO_8859_1);
  }

  public int getNameSize() {
    return valueOffset - 1 - nameOffset;
  }

  public int getValueSize() {
    return endOffset - valueOffset;
  }

  public String asString() {
    return new String(bytes, valueOffset + Integer.BYTES, getValueSize() - 5, UTF_8);
  }

  public int asInt32() {
    return readInt32(bytes, valueOffset);
  }

  public long asInt64() {
    return readInt64(0);
  }

  long readInt64(int offset) {
    return Integer.toUnsignedLong(readInt32(bytes, valueOffset + offset))
        | (long) readInt32(bytes, valueOffset + offset + Integer.BYTES) << 32;
  }

  /** Returns the content of a binary value. */
  public ByteString asBinary() {
    return ByteString.copyFrom(bytes, valueOffset + 5, getValueSize() - 5);
  }

  public RawBsonDocument asDocument() {
    return new RawBsonDocument(bytes, valueOffset, getValueSize());
  }

  public ByteString copyValue() {
    return ByteString.copyFrom(bytes, valueOffset, getValueSize());
  }
}
