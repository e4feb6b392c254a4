package io.tidemark.store.watermark;

import java.util.Map;

/** For some transactions, a timestamp at or below which each cannot commit. Immutable. */
public final class Floors {
  public static final Floors NONE = new Floors(Map.of());

  private final Map<Long, Long> floorTsByStartTs;

  /** Takes ownership of {@code floorTsByStartTs}. */
  Floors(Map<Long, Long> floorTsByStartTs) {
    this.floorTsByStartTs = floorTsByStartTs;
  }

  /** Returns the highest watermark that a lock with {@code minCommitTs} permits. */
  long computeBound(long startTs, long minCommitTs) {
    return Math.max(minCommitTs - 1, floorTsByStartTs.getOrDefault(startTs, 0L));
  }
}
