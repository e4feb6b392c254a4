package io.tidemark.engine.storage;

import io.tidemark.api.KeyRange;
import io.tidemark.api.Limits;
import io.tidemark.protocol.DamagedFileException;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.Arrays;
import org.rocksdb.RocksDBException;
import org.rocksdb.Status;

/** Adapts calls to RocksDB's Java binding. */
public final class RocksCalls {
  /** Greater than every row key, since no row key starts with this many 0xff bytes. */
  private static final byte[] UPPER_BOUND = new byte[Limits.MAX_KEY_BYTES + 1];

  static {
    Arrays.fill(UPPER_BOUND, (byte) 0xff);
  }

  /** A call that returns nothing. */
  @FunctionalInterface
  public interface Call {
    void run() throws RocksDBException;
  }

  private RocksCalls() {}

  /** Runs {@code call}, and reports its failure as {@link UncheckedIOException}. */
  public static void runUnchecked(Call call) {
    try {
      call.run();
    } catch (RocksDBException exception) {
      throw toUnchecked(exception);
    }
  }

  public static UncheckedIOException toUnchecked(RocksDBException exception) {
    return new UncheckedIOException(toIoException("RocksDB failed", exception));
  }

  /** Returns a {@link DamagedFileException} if {@code exception} reports corruption. */
  static IOException toIoException(String context, RocksDBException exception) {
    String message = context + ": " + exception.getMessage();
    return hasCode(exception, Status.Code.Corruption)
        ? new DamagedFileException(message, exception)
        : new IOException(message, exception);
  }

  static boolean hasCode(RocksDBException exception, Status.Code code) {
    return exception.getStatus() != null && exception.getStatus().getCode() == code;
  }

  /** Returns the exclusive end of {@code range} as bytes, also if the range is unbounded. */
  static byte[] getEndBytes(KeyRange range) {
    return range.endKey().isMaximum() ? UPPER_BOUND : range.endKey().getBytes();
  }
}
