package io.tidemark.restore.proof;

import io.tidemark.api.DamagedBackupException;
import io.tidemark.api.KeyRange;
import io.tidemark.api.Timestamps;

/** The intact objects do not prove the requested time. */
public final class UnprovenTimeException extends DamagedBackupException {
  private final long provenTs;

  /**
   * Creates the error for {@code range}.
   *
   * @param cause names the missing or damaged object
   */
  public UnprovenTimeException(long requestedTs, long provenTs, KeyRange range, String cause) {
    this(requestedTs, provenTs, range, cause, "");
  }

  private UnprovenTimeException(
      long requestedTs, long provenTs, KeyRange range, String cause, String suffix) {
    super(
        "cannot prove range '%s' at %s: %s; the latest provable time is %s%s"
            .formatted(
                range, Timestamps.format(requestedTs), cause, Timestamps.format(provenTs), suffix));
    this.provenTs = provenTs;
  }

  /** Creates the error for a damaged compacted log, which its segments may still replace. */
  public static UnprovenTimeException forCompactedLog(
      long requestedTs, long provenTs, KeyRange range, String cause) {
    return new UnprovenTimeException(
        requestedTs,
        provenTs,
        range,
        cause,
        ", or later if the segments of that log still exist, which '--to latest-provable' tries");
  }

  public long getProvenTs() {
    return provenTs;
  }
}
