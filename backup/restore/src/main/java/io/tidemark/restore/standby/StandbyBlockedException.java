package io.tidemark.restore.standby;

import io.tidemark.api.DamagedBackupException;
import io.tidemark.api.TidemarkException;
import io.tidemark.api.UnavailableException;
import io.tidemark.registry.standby.StandbyRecord;

/** The standby cannot advance, for a reason that its status names. */
final class StandbyBlockedException extends TidemarkException {
  private final StandbyRecord.Reason reason;

  StandbyBlockedException(StandbyRecord.Reason reason, String message) {
    super(message);
    this.reason = reason;
  }

  static StandbyBlockedException forMissingSeed(String cause) {
    return new StandbyBlockedException(
        StandbyRecord.Reason.NEEDS_SEED,
        cause + "; run 'tidemark standby stop', and then start the standby again");
  }

  static StandbyRecord.Reason classifyFailure(RuntimeException failure) {
    return switch (failure) {
      case StandbyBlockedException blocked -> blocked.reason;
      case UnavailableException _ -> StandbyRecord.Reason.UNAVAILABLE;
      case DamagedBackupException _ -> StandbyRecord.Reason.BACKUP_DAMAGED;
      default -> StandbyRecord.Reason.FAILED;
    };
  }
}
