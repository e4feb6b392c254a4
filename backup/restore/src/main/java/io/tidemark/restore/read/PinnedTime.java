package io.tidemark.restore.read;

import org.jspecify.annotations.Nullable;

/**
 * The time of an unfinished restore or rollback, and the rule for which commands resume it.
 *
 * @param targetKind how the first command chose {@code timestamp}, or null if that is not recorded
 * @param storageUrl the first command's storage, with any {@code --as-of}, or null if not recorded
 */
public record PinnedTime(
    long timestamp, @Nullable TargetKind targetKind, @Nullable String storageUrl) {
  /**
   * Returns whether {@code target} is this timestamp, or the keyword that chose it in the same
   * storage. A keyword means another time in a copy or in an earlier view of the bucket.
   */
  public boolean isRequestedBy(RecoveryTarget target, String requestedStorageUrl) {
    return target instanceof RecoveryTarget.At(long requestedTs, _)
        ? requestedTs == timestamp
        : TargetKind.fromTarget(target) == targetKind && requestedStorageUrl.equals(storageUrl);
  }
}
