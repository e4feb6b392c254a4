package io.tidemark.engine.region;

import com.google.common.collect.EvictingQueue;
import io.tidemark.api.KeyRange;
import io.tidemark.api.KeyRanges;
import io.tidemark.api.proto.ListRestoresResponse;
import io.tidemark.engine.proto.GroupSnapshot;
import io.tidemark.engine.proto.RestoreFenceState;
import io.tidemark.engine.proto.RestoredRanges;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.Queue;
import java.util.TreeMap;
import java.util.stream.Stream;

/** The ranges that restores are filling, and those whose history a restore has replaced. */
public final class RestoreFences {
  /** How many ended restores are remembered, so that a late command cannot fence ranges again. */
  private static final int MAX_ENDED_RESTORES = 64;

  /** Neither set serves clients. Only {@code fenced} takes files, and it cannot move. */
  private record Fence(KeyRanges fenced, KeyRanges reserved) {
    Fence uniteWith(Fence other) {
      return new Fence(fenced.union(other.fenced), reserved.union(other.reserved));
    }
  }

  private final Map<String, Fence> fencesByRestoreId = new TreeMap<>();
  private final Queue<String> endedRestoreIds = EvictingQueue.create(MAX_ENDED_RESTORES);
  private final Queue<String> committedRestoreIds = EvictingQueue.create(MAX_ENDED_RESTORES);
  private final NavigableMap<Long, KeyRanges> rangesByMinReadTs = new TreeMap<>();
  private final RollbackFences rollbacks;
  private final RangeRoles roles;

  public RestoreFences(GroupSnapshot snapshot) {
    rollbacks = new RollbackFences(snapshot);
    for (RestoreFenceState fence : snapshot.getRestoreFencesList()) {
      addFence(
          fence.getRestoreId(),
          KeyRanges.fromMessages(fence.getRangesList()),
          KeyRanges.fromMessages(fence.getReservedRangesList()));
    }
    endedRestoreIds.addAll(snapshot.getEndedRestoreIdsList());
    committedRestoreIds.addAll(snapshot.getCommittedRestoreIdsList());
    importRestoredRanges(snapshot.getRestoredRangesList());
    roles = new RangeRoles(this, snapshot.getRoles());
  }

  public RangeRoles getRoles() {
    return roles;
  }

  public RollbackFences getRollbacks() {
    return rollbacks;
  }

  public Optional<KeyRanges> findFence(String restoreId) {
    return Optional.ofNullable(fencesByRestoreId.get(restoreId)).map(Fence::fenced);
  }

  public boolean hasEnded(String restoreId) {
    return endedRestoreIds.contains(restoreId);
  }

  public boolean hasCommitted(String restoreId) {
    return committedRestoreIds.contains(restoreId);
  }

  /** Returns the unfinished restores, and the last restores and rollbacks that committed. */
  public ListRestoresResponse listRestores() {
    var response = ListRestoresResponse.newBuilder().addAllCommittedRestoreIds(committedRestoreIds);
    fencesByRestoreId.forEach(
        (restoreId, fence) ->
            response
                .addRestoresBuilder()
                .setRestoreId(restoreId)
                .addAllRanges(fence.fenced().union(fence.reserved()).toMessages()));
    return response.build();
  }

  public void addFence(String restoreId, KeyRanges fenced, KeyRanges reserved) {
    fencesByRestoreId.merge(restoreId, new Fence(fenced, reserved), Fence::uniteWith);
  }

  /** Ends a restore or a rollback. */
  public void removeFence(String restoreId, boolean isCommit) {
    rollbacks.removeRollback(restoreId);
    fencesByRestoreId.remove(restoreId);
    if (!hasEnded(restoreId)) {
      endedRestoreIds.add(restoreId);
      if (isCommit) {
        committedRestoreIds.add(restoreId);
      }
    }
  }

  /** Returns whether no range is restricted, which is the normal case. */
  public boolean isEmpty() {
    return fencesByRestoreId.isEmpty() && rangesByMinReadTs.isEmpty() && roles.isEmpty();
  }

  public boolean isFenced(KeyRange range) {
    return fencesByRestoreId.values().stream().anyMatch(fence -> fence.fenced().overlaps(range));
  }

  public boolean isReserved(KeyRange range) {
    return fencesByRestoreId.values().stream().anyMatch(fence -> fence.reserved().overlaps(range));
  }

  /**
   * Returns whether a restore has replaced what a read of {@code range} at {@code readTs} needs.
   */
  public boolean isHistoryReplaced(KeyRange range, long readTs) {
    return rangesByMinReadTs.tailMap(readTs, false).values().stream()
        .anyMatch(ranges -> ranges.overlaps(range));
  }

  public void raiseMinReadTs(KeyRanges ranges, long minReadTs) {
    rangesByMinReadTs.merge(minReadTs, ranges, KeyRanges::union);
  }

  /** Forgets the read limits that {@code gcTs} implies. */
  public void dropReadLimits(long gcTs) {
    rangesByMinReadTs.headMap(gcTs, true).clear();
    rollbacks.getRangesByMinStartTs().headMap(gcTs, true).clear();
  }

  public List<RestoredRanges> exportRestoredRanges(KeyRange range) {
    return Stream.concat(
            exportLimits(rangesByMinReadTs, range, /* keepsHistory= */ false),
            exportLimits(rollbacks.getRangesByMinStartTs(), range, /* keepsHistory= */ true))
        .toList();
  }

  private static Stream<RestoredRanges> exportLimits(
      Map<Long, KeyRanges> rangesByTs, KeyRange range, boolean keepsHistory) {
    return rangesByTs.entrySet().stream()
        .filter(entry -> entry.getValue().overlaps(range))
        .map(
            entry ->
                RestoredRanges.newBuilder()
                    .setMinReadTs(entry.getKey())
                    .addAllRanges(entry.getValue().intersect(range).toMessages())
                    .setKeepsHistory(keepsHistory)
                    .build());
  }

  public void importRestoredRanges(List<RestoredRanges> messages) {
    for (RestoredRanges message : messages) {
      KeyRanges ranges = KeyRanges.fromMessages(message.getRangesList());
      if (message.getKeepsHistory()) {
        rollbacks.raiseMinStartTs(ranges, message.getMinReadTs());
      } else {
        raiseMinReadTs(ranges, message.getMinReadTs());
      }
    }
  }

  public void saveState(GroupSnapshot.Builder snapshot) {
    fencesByRestoreId.forEach(
        (restoreId, fence) ->
            snapshot
                .addRestoreFencesBuilder()
                .setRestoreId(restoreId)
                .addAllRanges(fence.fenced().toMessages())
                .addAllReservedRanges(fence.reserved().toMessages()));
    snapshot.addAllRollbacks(rollbacks.listRollbacks());
    roles.exportState(KeyRange.ALL).ifPresent(snapshot::setRoles);
    snapshot.addAllEndedRestoreIds(endedRestoreIds);
    snapshot.addAllCommittedRestoreIds(committedRestoreIds);
    snapshot.addAllRestoredRanges(exportRestoredRanges(KeyRange.ALL));
  }
}
