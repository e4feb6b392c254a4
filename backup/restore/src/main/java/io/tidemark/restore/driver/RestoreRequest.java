package io.tidemark.restore.driver;

import io.tidemark.api.KeyRanges;
import io.tidemark.restore.catalog.BackupLocation;
import io.tidemark.restore.read.RecoveryTarget;

/**
 * What to restore.
 *
 * @param ranges all keys for the task's ranges, or else ranges within those
 */
public record RestoreRequest(BackupLocation location, RecoveryTarget target, KeyRanges ranges) {}
