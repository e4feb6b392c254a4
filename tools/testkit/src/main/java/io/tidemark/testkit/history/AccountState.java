package io.tidemark.testkit.history;

import static java.nio.charset.StandardCharsets.US_ASCII;

import com.google.protobuf.ByteString;
import com.google.protobuf.UnsafeByteOperations;
import io.tidemark.api.TidemarkException;
import java.util.Arrays;
import java.util.SplittableRandom;
import org.jspecify.annotations.Nullable;

/**
 * The value of a balance or an entry. Balances can be negative, and always add up to zero.
 *
 * <p>The stored form is the ASCII text {@code BALANCE SEQUENCE PAYMENT_TS PADDING}. The padding is
 * a pseudorandom function of the fields with 6 bits a byte, so a value compresses by at most 4:3
 * and a history only has to record the fields.
 *
 * @param sequence the number of payments that have changed the account
 * @param paymentTs the start timestamp of the last of them
 */
public record AccountState(long balance, int sequence, long paymentTs) {
  /** The state of an account that has no balance key. */
  public static final AccountState INITIAL = new AccountState(0, 0, 0);

  /** With its key, a put is about 200 bytes. */
  private static final int VALUE_BYTES = 190;

  private static final byte[] ALPHABET =
      "ABCDEFGHIJKLMNOPQRSTUVWXYZabcdefghijklmnopqrstuvwxyz0123456789+/".getBytes(US_ASCII);
  private static final int CHARACTERS_PER_LONG = 10;

  /** Parses a stored value; null stands for an absent key. */
  public static AccountState decodeValue(@Nullable ByteString value) {
    if (value == null) {
      return INITIAL;
    }
    String text = value.toString(US_ASCII);
    String[] fields = text.split(" ", 4);
    try {
      return new AccountState(
          Long.parseLong(fields[0]), Integer.parseInt(fields[1]), Long.parseLong(fields[2]));
    } catch (NumberFormatException | IndexOutOfBoundsException e) {
      throw new TidemarkException("value is not a ledger account state: '" + text + "'", e);
    }
  }

  public ByteString encodeBalance() {
    return encodeValue(paymentTs);
  }

  /** An entry has other padding than its balance, so that the pair does not compress. */
  public ByteString encodeEntry() {
    return encodeValue(paymentTs * 31);
  }

  private ByteString encodeValue(long seed) {
    byte[] fields = (balance + " " + sequence + " " + paymentTs + " ").getBytes(US_ASCII);
    byte[] value = Arrays.copyOf(fields, VALUE_BYTES);
    var random = new SplittableRandom(seed ^ Long.reverse(balance * 31 + sequence));
    for (int index = fields.length; index < VALUE_BYTES; ) {
      long bits = random.nextLong();
      int endIndex = Math.min(index + CHARACTERS_PER_LONG, VALUE_BYTES);
      for (; index < endIndex; index++, bits >>>= 6) {
        value[index] = ALPHABET[(int) bits & 63];
      }
    }
    return UnsafeByteOperations.unsafeWrap(value);
  }
}
