package io.tidemark.restore.scan;

import io.tidemark.api.DamagedBackupException;
import io.tidemark.api.IncarnationId;
import io.tidemark.api.KeyRange;
import io.tidemark.api.Timestamps;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/** A snapshot does not hold the state of a range. */
public final class DamagedSnapshotException extends DamagedBackupException {
  private @Nullable DamagedBackupException parentFailure;

  public DamagedSnapshotException(long snapshotTs, KeyRange range, String cause) {
    super(
        "cannot prove range '%s' at %s: %s; no time is provable from this snapshot"
            .formatted(range, Timestamps.format(snapshotTs), cause));
  }

  /** Creates the error of an inherited base. An earlier time of the parent is no state of it. */
  public static DamagedSnapshotException forParent(
      long snapshotTs, KeyRange range, IncarnationId parent, DamagedBackupException failure) {
    var exception =
        new DamagedSnapshotException(
            snapshotTs,
            range,
            "in parent incarnation %s, %s".formatted(parent, failure.getMessage()));
    exception.parentFailure = failure;
    return exception;
  }

  public Optional<DamagedBackupException> findParentFailure() {
    return Optional.ofNullable(parentFailure);
  }
}
