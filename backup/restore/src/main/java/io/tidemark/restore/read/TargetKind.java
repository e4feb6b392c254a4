package io.tidemark.restore.read;

/** How a command chose its time. Unfinished restores and rollbacks store it by name. */
public enum TargetKind {
  TIME,
  LATEST,
  LATEST_PROVABLE;

  public static TargetKind fromTarget(RecoveryTarget target) {
    return switch (target) {
      case RecoveryTarget.At _ -> TIME;
      case RecoveryTarget.Latest _ -> LATEST;
      case RecoveryTarget.LatestProvable _ -> LATEST_PROVABLE;
    };
  }
}
