package io.tidemark.restore.scan;

import io.tidemark.api.DamagedBackupException;
import io.tidemark.api.KeyRange;
import io.tidemark.api.Timestamps;

/** A snapshot does not hold the state of a range. */
public final class DamagedSnapshotException extends DamagedBackupException {
  public DamagedSnapshotException(long snapshotTs, KeyRange range, String cause) {
    super(
        "cannot prove range '%s' at %s: %s; no time is provable from this snapshot"
            .formatted(range, Timestamps.format(snapshotTs), cause));
  }
}
