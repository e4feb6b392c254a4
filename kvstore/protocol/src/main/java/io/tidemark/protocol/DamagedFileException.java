package io.tidemark.protocol;

import com.google.common.base.Throwables;
import java.io.IOException;
import org.jspecify.annotations.Nullable;

/** A file of a replica is missing or has wrong contents, so only another replica can repair it. */
public final class DamagedFileException extends IOException {
  private static final long serialVersionUID = 1;

  /** The only form in which both the JDK and RocksDB report {@code EIO}. */
  private static final String EIO_MESSAGE = "Input/output error";

  public DamagedFileException(String message) {
    super(message);
  }

  public DamagedFileException(String message, @Nullable Throwable cause) {
    super(message, cause);
  }

  /**
   * Returns whether damaged contents or a bad sector caused {@code failure}. A full or read-only
   * disk and a lack of file descriptors are not damage.
   */
  public static boolean isCauseOf(Throwable failure) {
    return Throwables.getCausalChain(failure).stream()
        .anyMatch(
            cause ->
                cause instanceof DamagedFileException
                    || (cause instanceof IOException
                        && String.valueOf(cause.getMessage()).contains(EIO_MESSAGE)));
  }
}
