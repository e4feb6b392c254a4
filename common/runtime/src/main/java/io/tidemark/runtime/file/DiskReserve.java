package io.tidemark.runtime.file;

import io.tidemark.api.TidemarkException;
import java.io.File;
import java.nio.file.Path;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/**
 * The free space on a node's disk that is kept for commits. Backlogs and restores may use only what
 * is free beyond it. Thread-safe.
 *
 * @param freeBytes measures the space that the file system has left for this process
 */
public record DiskReserve(long reserveBytes, LongSupplier freeBytes) {
  /** For a process that serves no commits. */
  public static final DiskReserve NONE = new DiskReserve(0, () -> Long.MAX_VALUE);

  /** Covers the Raft logs between two snapshots, and the output of concurrent compactions. */
  private static final long MAX_DEFAULT_BYTES = 4L << 30;

  /** Reserves {@code configuredBytes}, or if that is null a quarter of the disk, up to 4 GiB. */
  public static DiskReserve forDirectory(Path directory, @Nullable Long configuredBytes) {
    File file = directory.toFile();
    return new DiskReserve(
        configuredBytes != null
            ? configuredBytes
            : Math.min(file.getTotalSpace() / 4, MAX_DEFAULT_BYTES),
        file::getUsableSpace);
  }

  /** Returns a reserve of at most {@code maxBytes} on the same disk. */
  public DiskReserve limitSize(long maxBytes) {
    return new DiskReserve(Math.min(reserveBytes, maxBytes), freeBytes);
  }

  /** Returns the free space beyond the reserve, which is negative once the reserve is in use. */
  public long measureAvailableBytes() {
    return freeBytes.getAsLong() - reserveBytes;
  }

  /** Returns the least space whose release makes a difference to a disk that is at its reserve. */
  public long getSignificantBytes() {
    return reserveBytes / 8;
  }

  /** Throws {@link TidemarkException} if writing {@code byteCount} would use the reserve. */
  public void checkAvailable(long byteCount) {
    if (byteCount > measureAvailableBytes()) {
      throw new TidemarkException("not enough disk space: " + describeSpace());
    }
  }

  public String describeSpace() {
    return "%d bytes are free, and store.disk_reserve_bytes keeps %d bytes for commits"
        .formatted(freeBytes.getAsLong(), reserveBytes);
  }
}
