package io.tidemark.api.source;

import io.tidemark.api.InvalidInputException;
import io.tidemark.api.KeyRange;
import io.tidemark.api.KeyRanges;
import io.tidemark.api.UnavailableException;
import java.util.List;

/**
 * A store that the restore command fills through ordinary writes.
 *
 * <p>Implementations are thread-safe. Every call returns within a bounded time, or throws {@link
 * UnavailableException}; the caller then repeats it.
 */
public interface BatchTarget extends ProgressStore, AutoCloseable {
  /**
   * Returns the first rows of {@code range}, in key order and up to about {@code maxBytes}. The
   * result is empty only if the range has no row. The progress record is not a row.
   */
  List<Row> scanRows(KeyRange range, int maxBytes);

  /**
   * Durably writes {@code rows}, which are in key order. It need not be atomic, and writing a row
   * again is harmless. It should write nothing once the progress record that this object last
   * stored has been deleted.
   *
   * @throws InvalidInputException naming the key and the limit, if the store cannot hold a row
   */
  void writeRows(List<Row> rows);

  /**
   * Returns whether {@link #writeRows} gives each row that has a lease a new one with that TTL.
   * Rows with equal leases share one. They are written last and not read back, because they can
   * expire.
   */
  default boolean supportsLeases() {
    return false;
  }

  /** Returns the keys that hold the progress record. A restore omits a backup's rows in them. */
  default KeyRanges getReservedRanges() {
    return KeyRanges.of();
  }

  @Override
  void close();
}
