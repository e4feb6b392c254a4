package io.tidemark.mongodb.bson;

import com.google.common.hash.Hasher;
import com.google.common.hash.Hashing;
import java.math.BigDecimal;
import java.math.RoundingMode;
import org.bson.BsonType;
import org.bson.types.Decimal128;

/** The hash function of MongoDB's hashed shard keys. */
public final class ShardKeyHash {
  private static final BigDecimal MIN_LONG = BigDecimal.valueOf(Long.MIN_VALUE);
  private static final BigDecimal MAX_LONG = BigDecimal.valueOf(Long.MAX_VALUE);

  private ShardKeyHash() {}

  /** Returns what {@code $toHashedIndexKey} returns for {@code value}. */
  @SuppressWarnings("deprecation") // The server uses MD5.
  public static long computeHash(RawElement value) {
    Hasher hasher = Hashing.md5().newHasher().putInt(/* i= */ 0);
    hasher.putInt(SortKeyWriter.getCanonicalType(value.type()));
    addContent(hasher, value);
    return hasher.hash().asLong();
  }

  private static void addContent(Hasher hasher, RawElement value) {
    switch (value.type()) {
      case INT32 -> hasher.putLong(value.asInt32());
      case DOUBLE -> {
        double number = Double.longBitsToDouble(value.asInt64());
        hasher.putLong(number == 0x1p63 ? Long.MIN_VALUE : (long) number);
      }
      case DECIMAL128 -> hasher.putLong(roundDecimal(SortKeyWriter.readDecimal(value)));
      case DOCUMENT, ARRAY -> {
        for (RawElement field : value.listFields()) {
          hasher.putInt(SortKeyWriter.getCanonicalType(field.type()));
          hasher.putBytes(field.bytes(), field.nameOffset(), field.getNameSize() + 1);
          addContent(hasher, field);
        }
        hasher.putInt(SortKeyWriter.getCanonicalType(BsonType.END_OF_DOCUMENT));
      }
      case JAVASCRIPT_WITH_SCOPE -> {
        RawElement code = SortKeyWriter.readCode(value);
        hasher.putBytes(code.bytes(), code.valueOffset() + Integer.BYTES, code.asInt32());
        addContent(hasher, SortKeyWriter.readScope(value));
      }
      default -> hasher.putBytes(value.bytes(), value.valueOffset(), value.getValueSize());
    }
  }

  private static long roundDecimal(Decimal128 number) {
    return number.isFinite()
        ? new BigDecimal(number.toString())
            .max(MIN_LONG)
            .min(MAX_LONG)
            .setScale(0, RoundingMode.HALF_EVEN)
            .longValue()
        : (long) number.doubleValue();
  }
}
