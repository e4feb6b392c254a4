package io.tidemark.api;

import java.util.function.Supplier;
import java.util.regex.Pattern;

/** Size limits of the store. Each check throws {@link InvalidInputException}. */
public final class Limits {
  public static final int MAX_KEY_BYTES = 4096;
  public static final int MAX_VALUE_BYTES = 1 << 20;

  /** The largest value in a backup. Other stores allow more than {@link #MAX_VALUE_BYTES}. */
  public static final int MAX_BACKUP_VALUE_BYTES = 16 << 20;

  public static final int MAX_OPERATOR_NAME_BYTES = 16;

  private static final Pattern OPERATOR_NAME =
      Pattern.compile("[!-~]{1," + MAX_OPERATOR_NAME_BYTES + "}");

  public static final int MAX_TRANSACTION_KEYS = 100_000;
  public static final long MAX_TRANSACTION_BYTES = 64L << 20;

  /** Approximates the heap that a lock and its index entries take, apart from their bytes. */
  public static final int LOCK_OVERHEAD_BYTES = 256;

  /** Approximates the heap that a row of a scan takes, apart from its bytes. */
  public static final int SCANNED_ROW_OVERHEAD_BYTES = 128;

  /** Transactions whose locks take this much heap in one group lock their keys one at a time. */
  public static final long LARGE_LOCK_BYTES = 8 << 20;

  /**
   * The most blind transactions that share the lock of one key. Each can commit 1 above the
   * previous one, so placement skips this many timestamps after each batch.
   */
  public static final int MAX_SHARED_LOCKS = 128;

  /** Placement ignores further keys in one route lookup. */
  public static final int MAX_ROUTE_LOOKUP_KEYS = 256;

  /** Placement returns at most this many route pages in one lookup. */
  public static final int MAX_ROUTE_PAGES = 32;

  private Limits() {}

  public static void checkKeySize(int byteCount) {
    if (byteCount == 0) {
      throw new InvalidInputException(
          "key is empty; the limit is 1 to " + MAX_KEY_BYTES + " bytes");
    }
    checkLimit("key", byteCount, MAX_KEY_BYTES, "bytes");
  }

  public static void checkValueSize(int byteCount) {
    checkLimit("value", byteCount, MAX_VALUE_BYTES, "bytes");
  }

  /** Checks a value from a backup, which may be of a store with a higher limit. */
  public static void checkRestoredValueSize(int byteCount, Supplier<Key> key) {
    if (byteCount > MAX_VALUE_BYTES) {
      checkLimit(
          "the target cannot hold key '%s': its value".formatted(key.get()),
          byteCount,
          MAX_VALUE_BYTES,
          "bytes");
    }
  }

  /** Allows the empty key, under which a backup records the versions of its source. */
  public static void checkBackupRecord(Change change) {
    int keyBytes = change.key().size();
    checkLimit("key", keyBytes, MAX_KEY_BYTES, "bytes");
    checkLimit("value", change.getLogicalBytes() - keyBytes, MAX_BACKUP_VALUE_BYTES, "bytes");
    String operator = change.mergeOperator();
    if (operator != null
        && (change.value() == null
            || keyBytes == 0
            || !OPERATOR_NAME.matcher(operator).matches())) {
      throw new InvalidInputException(
          "merge needs a key, an operand and an operator name of 1 to %d visible ASCII characters; the name is '%s'"
              .formatted(MAX_OPERATOR_NAME_BYTES, operator));
    }
  }

  public static void checkTransactionSize(int keyCount, long byteCount) {
    checkLimit("transaction", keyCount, MAX_TRANSACTION_KEYS, "keys");
    checkLimit("transaction", byteCount, MAX_TRANSACTION_BYTES, "bytes");
  }

  private static void checkLimit(String subject, long actual, long limit, String unit) {
    if (actual > limit) {
      throw new InvalidInputException(
          "%s has %d %s; the limit is %d %s".formatted(subject, actual, unit, limit, unit));
    }
  }
}
