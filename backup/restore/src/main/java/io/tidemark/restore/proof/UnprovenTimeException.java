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
    super(
        "cannot prove range '%s' at %s: %s; the latest provable time is %s"
            .formatted(range, Timestamps.format(requestedTs), cause, Timestamps.format(provenTs)));
    this.provenTs = provenTs;
  }

  public long getProvenTs() {
    return provenTs;
  }
}
