package io.tidemark.archive.format;

import io.tidemark.api.DamagedBackupException;

/** One object is missing, truncated or corrupt, or is not the object that was expected. */
public final class DamagedObjectException extends DamagedBackupException {
  /** Creates the message "object {@code name} {@code problem}". */
  public DamagedObjectException(String name, String problem) {
    super("object " + name + " " + problem);
  }
}
