package io.tidemark.mongodb.bson;

import com.google.common.primitives.Ints;
import com.google.common.primitives.Longs;
import com.google.errorprone.annotations.CanIgnoreReturnValue;
import java.math.BigDecimal;
import java.util.Arrays;
import org.bson.BsonType;
import org.bson.types.Decimal128;

/**
 * Encodes BSON values so that their unsigned byte order is MongoDB's order with the simple
 * collation. Values that MongoDB considers equal, such as 1 and 1.0, have the same bytes. No
 * encoding is a prefix of another. Stored keys contain it, so it never changes. Not thread-safe.
 */
public final class SortKeyWriter {
  private static final int NAN = 1;
  private static final int NEGATIVE_INFINITY = 2;
  private static final int NEGATIVE = 3;
  private static final int ZERO = 4;
  private static final int POSITIVE = 5;
  private static final int POSITIVE_INFINITY = 6;

  private final org.bson.io.BasicOutputBuffer buffer = new org.bson.io.BasicOutputBuffer(64);

  /** Returns the server's rank of a type. Values of one rank are compared with each other. */
  static int getCanonicalType(BsonType type) {
    return switch (type) {
      case MIN_KEY -> -1;
      case END_OF_DOCUMENT, UNDEFINED -> 0;
      case NULL -> 5;
      case DOUBLE, INT32, INT64, DECIMAL128 -> 10;
      case STRING, SYMBOL -> 15;
      case DOCUMENT -> 20;
      case ARRAY -> 25;
      case BINARY -> 30;
      case OBJECT_ID -> 35;
      case BOOLEAN -> 40;
      case DATE_TIME -> 45;
      case TIMESTAMP -> 47;
      case REGULAR_EXPRESSION -> 50;
      case DB_POINTER -> 55;
      case JAVASCRIPT -> 60;
      case JAVASCRIPT_WITH_SCOPE -> 65;
      case MAX_KEY -> 127;
    };
  }

  static Decimal128 readDecimal(RawElement value) {
    return Decimal128.fromIEEE754BIDEncoding(value.readInt64(Long.BYTES), value.asInt64());
  }

  /** Returns the scope of JavaScript code, which follows the total size and the code. */
  static RawElement readScope(RawElement value) {
    return RawElement.ofDocument(value.bytes(), readCode(value).endOffset());
  }

  static RawElement readCode(RawElement value) {
    int offset = value.valueOffset() + Integer.BYTES;
    int size = (int) value.readInt64(Integer.BYTES);
    return new RawElement(
        value.bytes(), BsonType.STRING, offset - 1, offset, offset + Integer.BYTES + size);
  }

  @CanIgnoreReturnValue
  public SortKeyWriter addBytes(byte[] bytes) {
    buffer.writeBytes(bytes);
    return this;
  }

  @CanIgnoreReturnValue
  public SortKeyWriter addValue(RawElement value) {
    writeType(value);
    writeContent(value);
    return this;
  }

  public byte[] toByteArray() {
    return Arrays.copyOf(buffer.getInternalBuffer(), buffer.getSize());
  }

  /** Never writes 0, which ends a document. */
  private void writeType(RawElement value) {
    buffer.writeByte(getCanonicalType(value.type()) + 2);
  }

  private void writeContent(RawElement value) {
    switch (value.type()) {
      case INT32 -> writeDecimal(BigDecimal.valueOf(value.asInt32()));
      case INT64 -> writeDecimal(BigDecimal.valueOf(value.asInt64()));
      case DOUBLE -> {
        double number = Double.longBitsToDouble(value.asInt64());
        if (Double.isFinite(number)) {
          writeDecimal(new BigDecimal(number));
        } else {
          writeNonFinite(number);
        }
      }
      case DECIMAL128 -> {
        Decimal128 number = readDecimal(value);
        if (number.isFinite()) {
          // Unlike bigDecimalValue, this accepts a negative zero.
          writeDecimal(new BigDecimal(number.toString()));
        } else {
          writeNonFinite(number.doubleValue());
        }
      }
      case STRING, SYMBOL, JAVASCRIPT ->
          writeString(value.bytes(), value.valueOffset() + Integer.BYTES, value.endOffset() - 1);
      case DOCUMENT, ARRAY -> {
        for (RawElement field : value.listFields()) {
          writeType(field);
          if (value.type() == BsonType.DOCUMENT) {
            writeString(field.bytes(), field.nameOffset(), field.valueOffset() - 1);
          }
          writeContent(field);
        }
        buffer.writeByte(0);
      }
      case JAVASCRIPT_WITH_SCOPE -> {
        writeContent(readCode(value));
        writeContent(readScope(value));
      }
      case BINARY, DB_POINTER -> {
        buffer.writeBytes(Ints.toByteArray(value.asInt32()));
        buffer.writeBytes(
            value.bytes(),
            value.valueOffset() + Integer.BYTES,
            value.getValueSize() - Integer.BYTES);
      }
      case DATE_TIME -> buffer.writeBytes(Longs.toByteArray(value.asInt64() ^ Long.MIN_VALUE));
      case TIMESTAMP -> buffer.writeBytes(Longs.toByteArray(value.asInt64()));
      default -> buffer.writeBytes(value.bytes(), value.valueOffset(), value.getValueSize());
    }
  }

  /** Writes 0 as 0 255, and ends with 0 0. */
  private void writeString(byte[] bytes, int startOffset, int endOffset) {
    for (int offset = startOffset; offset < endOffset; offset++) {
      buffer.writeByte(bytes[offset]);
      if (bytes[offset] == 0) {
        buffer.writeByte(0xff);
      }
    }
    buffer.writeByte(0);
    buffer.writeByte(0);
  }

  private void writeNonFinite(double number) {
    buffer.writeByte(
        Double.isNaN(number) ? NAN : number < 0 ? NEGATIVE_INFINITY : POSITIVE_INFINITY);
  }

  /** Writes the sign, the decimal exponent and the pairs of digits, inverted if it is negative. */
  private void writeDecimal(BigDecimal number) {
    if (number.signum() == 0) {
      buffer.writeByte(ZERO);
      return;
    }
    int mask = number.signum() < 0 ? 0xff : 0;
    buffer.writeByte(mask == 0 ? POSITIVE : NEGATIVE);
    int exponent = number.precision() - number.scale() + 0x8000;
    buffer.writeByte((exponent >> 8) ^ mask);
    buffer.writeByte(exponent ^ mask);
    String digits = number.stripTrailingZeros().unscaledValue().abs().toString();
    for (int index = 0; index < digits.length(); index += 2) {
      int low = index + 1 < digits.length() ? digits.charAt(index + 1) - '0' : 0;
      buffer.writeByte(((digits.charAt(index) - '0') * 10 + low + 1) ^ mask);
    }
    buffer.writeByte(mask);
  }
}
