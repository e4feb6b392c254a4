package io.tidemark.testkit.history;

import io.tidemark.api.Key;
import io.tidemark.api.KeyRange;
import java.util.HexFormat;

/**
 * The ledger's key layout. An account is an unsigned 32-bit number. Its balance is stored at {@code
 * a/ACCOUNT} and its entries at {@code a/ACCOUNT/SEQUENCE}, both numbers as 8 hexadecimal digits.
 */
public final class LedgerKeys {
  private static final String PREFIX = "a/";
  private static final int BALANCE_KEY_BYTES = PREFIX.length() + 8;

  /** The range that holds every ledger key. */
  public static final KeyRange RANGE = KeyRange.ofPrefix(Key.ofUtf8(PREFIX));

  private LedgerKeys() {}

  public static Key getBalanceKey(int account) {
    return Key.ofUtf8(PREFIX + HexFormat.of().toHexDigits(account));
  }

  public static Key getEntryKey(int account, int sequence) {
    return Key.ofUtf8(
        PREFIX + HexFormat.of().toHexDigits(account) + "/" + HexFormat.of().toHexDigits(sequence));
  }

  public static boolean isBalanceKey(Key key) {
    return key.size() == BALANCE_KEY_BYTES && RANGE.contains(key);
  }
}
