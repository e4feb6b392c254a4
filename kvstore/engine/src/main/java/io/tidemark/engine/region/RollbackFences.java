package io.tidemark.engine.region;

import io.tidemark.api.Key;
import io.tidemark.api.KeyRange;
import io.tidemark.api.KeyRanges;
import io.tidemark.engine.proto.GroupSnapshot;
import io.tidemark.engine.proto.RollbackState;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.TreeMap;

/**
 * The ranges that rollbacks are rewriting, and those that they have rewritten.
 *
 * <p>A prepared rollback acts as one lock on all its ranges: until its last chunk is applied, no
 * read and no watermark reaches its {@code min_commit_ts}.
 */
public final class RollbackFences {
  private final Map<String, RollbackState> rollbacksById = new TreeMap<>();
  private final NavigableMap<Long, KeyRanges> rangesByMinStartTs = new TreeMap<>();

  RollbackFences(GroupSnapshot snapshot) {
    snapshot.getRollbacksList().forEach(this::putRollback);
  }

  public Optional<RollbackState> findRollback(String rollbackId) {
    return Optional.ofNullable(rollbacksById.get(rollbackId));
  }

  public List<RollbackState> listRollbacks() {
    return List.copyOf(rollbacksById.values());
  }

  public void putRollback(RollbackState rollback) {
    rollbacksById.put(rollback.getRollbackId(), rollback);
  }

  void removeRollback(String rollbackId) {
    rollbacksById.remove(rollbackId);
  }

  public static KeyRanges getRanges(RollbackState rollback) {
    return KeyRanges.fromMessages(rollback.getRangesList());
  }

  /** Returns whether {@code rollback} is prepared and has chunks that are not applied. */
  public static boolean holdsWatermark(RollbackState rollback) {
    return rollback.hasPlan() && rollback.getNextChunk() < rollback.getEndChunk();
  }

  /** Returns whether no range is restricted, which is the normal case. */
  boolean isEmpty() {
    return rollbacksById.isEmpty() && rangesByMinStartTs.isEmpty();
  }

  public boolean isFenced(KeyRange range) {
    return rollbacksById.values().stream().anyMatch(state -> getRanges(state).overlaps(range));
  }

  /** Returns the timestamp at or below which no rollback can still write in {@code range}. */
  public long computeResolvedTs(KeyRange range) {
    long resolvedTs = Long.MAX_VALUE;
    for (RollbackState rollback : rollbacksById.values()) {
      if (holdsWatermark(rollback) && getRanges(rollback).overlaps(range)) {
        resolvedTs = Math.min(resolvedTs, rollback.getMinCommitTs() - 1);
      }
    }
    return resolvedTs;
  }

  /** Returns whether a rollback of {@code key} ended after {@code startTs}. */
  boolean isRewrittenAfter(Key key, long startTs) {
    return rangesByMinStartTs.tailMap(startTs, false).values().stream()
        .anyMatch(ranges -> ranges.contains(key));
  }

  public void raiseMinStartTs(KeyRanges ranges, long minStartTs) {
    rangesByMinStartTs.merge(minStartTs, ranges, KeyRanges::union);
  }

  NavigableMap<Long, KeyRanges> getRangesByMinStartTs() {
    return rangesByMinStartTs;
  }
}
