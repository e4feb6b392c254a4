package io.tidemark.restore.driver;

import io.tidemark.api.KeyRanges;
import io.tidemark.archive.BackupLayout;
import io.tidemark.catalog.BackupLocation;
import io.tidemark.restore.operation.OperationRequest;
import io.tidemark.restore.read.RecoveryTarget;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/**
 * What to restore.
 *
 * @param ranges all keys for the task's ranges, or else ranges within those
 * @param continuesBackup whether the target then backs the ranges up as a child of the restored
 *     incarnation
 * @param takeover makes a continued restore name itself the successor of that incarnation
 */
public record RestoreRequest(
    BackupLocation location,
    RecoveryTarget target,
    KeyRanges ranges,
    boolean continuesBackup,
    @Nullable Takeover takeover) {
  public RestoreRequest(
      BackupLocation location, RecoveryTarget target, KeyRanges ranges, boolean continuesBackup) {
    this(location, target, ranges, continuesBackup, null);
  }

  public RestoreRequest(BackupLocation location, RecoveryTarget target, KeyRanges ranges) {
    this(location, target, ranges, /* continuesBackup= */ false);
  }

  OperationRequest toOperationRequest() {
    BackupLayout layout = location.layout();
    return OperationRequest.of(
            layout.task(), ranges, Optional.of(layout.incarnation()), target, location.storageUrl())
        .withContinuesBackup(continuesBackup);
  }
}
