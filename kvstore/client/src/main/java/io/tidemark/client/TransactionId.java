package io.tidemark.client;

import com.google.common.primitives.Longs;
import io.tidemark.api.InvalidInputException;
import io.tidemark.api.Key;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** Names a transaction for {@link TidemarkClient#resolveOutcome}, in any client of its cluster. */
public record TransactionId(long startTs, Key primaryKey) {
  private static final Pattern FORMAT = Pattern.compile("([0-9]+):((?:[0-9a-f]{2})++)");

  /**
   * Parses the result of {@link #toString}.
   *
   * @throws InvalidInputException if {@code text} has another format
   */
  public static TransactionId parse(String text) {
    Matcher matcher = FORMAT.matcher(text);
    Long startTs = matcher.matches() ? Longs.tryParse(matcher.group(1)) : null;
    if (startTs == null) {
      throw new InvalidInputException(
          "transaction ID '%s' is not START_TS:PRIMARY_KEY_IN_HEX".formatted(text));
    }
    return new TransactionId(startTs, Key.parseHex(matcher.group(2)));
  }

  @Override
  public String toString() {
    return startTs + ":" + primaryKey.toHex();
  }
}
