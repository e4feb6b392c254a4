package io.tidemark.restore.driver;

import io.tidemark.api.KeyRanges;
import io.tidemark.archive.BackupLayout;
import io.tidemark.catalog.BackupLocation;
import io.tidemark.restore.operation.OperationRequest;
import io.tidemark.restore.read.RecoveryTarget;
import java.util.Optional;

/**
 * What to restore.
 *
 * @param ranges all keys for the task's ranges, or else ranges within those
 * @param continuesBackup whether the target then backs the ranges up as a child of the restored
 *     incarnation
 */
public record RestoreRequest(
    BackupLocation location, RecoveryTarget target, KeyRanges ranges, boolean continuesBackup) {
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
