package io.tidemark.api;

import org.jspecify.annotations.Nullable;

/** A backup object is missing or corrupt, or the objects do not prove the requested time. */
public class DamagedBackupException extends TidemarkException {
  public DamagedBackupException(String message) {
    super(message);
  }

  public DamagedBackupException(String message, @Nullable Throwable cause) {
    super(message, cause);
  }
}
