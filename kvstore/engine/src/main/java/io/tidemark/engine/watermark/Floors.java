package io.tidemark.engine.watermark;

import java.util.Map;

/** For some transactions, a timestamp at or below which each cannot commit. Immutable. */
public final class Floors {
  public static final Floors NONE = new Floors(Map.of(), Long.MAX_VALUE);

  private final Map<Long, Long> floorTsByStartTs;
  private final long targetTs;

  /** Takes ownership of {@code floorTsByStartTs}. */
  Floors(Map<Long, Long> floorTsByStartTs, long targetTs) {
    this.targetTs = targetTs;
    this.floorTsByStartTs = floorTsByStartTs;
  }

  /** Returns whether a floor has lifted a lock with {@code minCommitTs} as far as was asked. */
  boolean hasReachedTarget(long minCommitTs, long boundTs) {
    return minCommitTs <= targetTs && targetTs <= boundTs;
  }

  /** Returns the highest watermark that a lock with {@code minCommitTs} permits. */
  long computeBound(long startTs, long minCommitTs) {
    return Math.max(minCommitTs - 1, floorTsByStartTs.getOrDefault(startTs, 0L));
  }
}
