package io.tidemark.catalog;

import io.tidemark.api.DamagedBackupException;
import io.tidemark.archive.BackupLayout;

/** The window of an incarnation records that an operator has deleted its data. */
public final class DeletedBackupException extends DamagedBackupException {
  public DeletedBackupException(BackupLayout layout) {
    super(
        "incarnation %s of task '%s' has been deleted"
            .formatted(layout.incarnation(), layout.task()));
  }
}
