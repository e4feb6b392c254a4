package io.tidemark.engine.admin;

import com.google.common.collect.Iterables;
import com.google.protobuf.ByteString;
import io.tidemark.api.InvalidInputException;
import io.tidemark.api.Key;
import io.tidemark.api.KeyRange;
import io.tidemark.api.KeyRanges;
import io.tidemark.api.Limits;
import io.tidemark.api.proto.LockInfo;
import io.tidemark.api.proto.Mutation;
import io.tidemark.api.proto.RollbackPlan;
import io.tidemark.api.proto.RollbackProgress;
import io.tidemark.api.proto.RollbackStep;
import io.tidemark.engine.changelog.StagedChunks;
import io.tidemark.engine.move.OutgoingMoves;
import io.tidemark.engine.mvcc.GroupTimestamps;
import io.tidemark.engine.proto.RollbackState;
import io.tidemark.engine.region.AccessChecker;
import io.tidemark.engine.region.RegionTable;
import io.tidemark.engine.region.RestoreFences;
import io.tidemark.engine.region.RollbackFences;
import io.tidemark.engine.transaction.LockTable;
import io.tidemark.engine.watermark.DependencyTracker;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.atomic.AtomicBoolean;

/**
 * Commits the writes of a rollback, which exceed the memory for locks, at one timestamp.
 *
 * <p>The writes are staged on disk under a fence, where they hold nothing back. The commit
 * timestamp is fetched after every group is prepared, so it is above every read and watermark so
 * far.
 */
public final class RollbackWriter {
  /** Receives each write at the moment at which it commits. */
  @FunctionalInterface
  public interface CommitSink {
    void commitWrite(Mutation mutation, long commitTs);
  }

  // One chunk is applied in one Raft entry, and delays the group's other writes for that long.
  private static final int MAX_CHUNK_BYTES = 256 << 10;
  private static final int MAX_CHUNK_WRITES = 1024;

  private static final int MAX_REPORTED_LOCKS = 256;

  private final GroupTimestamps timestamps;
  private final RegionTable regions;
  private final RestoreFences fences;
  private final RollbackFences rollbacks;
  private final LockTable locks;
  private final OutgoingMoves moves;
  private final StagedChunks chunks;
  private final DependencyTracker dependencies;
  private final CommitSink commitSink;

  /** Whether deleted chunks may still take disk space. Not replicated state. */
  private final AtomicBoolean hasDeletedChunks = new AtomicBoolean();

  public RollbackWriter(
      GroupTimestamps timestamps,
      RegionTable regions,
      RestoreFences fences,
      LockTable locks,
      OutgoingMoves moves,
      StagedChunks chunks,
      DependencyTracker dependencies,
      CommitSink commitSink) {
    this.dependencies = dependencies;
    this.timestamps = timestamps;
    this.regions = regions;
    this.fences = fences;
    this.rollbacks = fences.getRollbacks();
    this.locks = locks;
    this.moves = moves;
    this.chunks = chunks;
    this.commitSink = commitSink;
  }

  public RollbackProgress runStep(RollbackStep step) {
    String id = step.getRollbackId();
    if (step.hasFinish() || step.hasAbort()) {
      rollbacks.findRollback(id).ifPresent(rollback -> endRollback(rollback, step));
      fences.removeFence(id, step.hasFinish());
      return RollbackProgress.newBuilder().setFinished(fences.hasCommitted(id)).build();
    }
    RollbackState.Builder rollback = getRollback(step).toBuilder();
    var progress = RollbackProgress.newBuilder();
    switch (step.getKindCase()) {
      case FENCE -> {
        fenceRanges(rollback, KeyRanges.fromMessages(step.getFence().getRangesList()));
        progress.addAllLocks(Iterables.limit(listLocks(rollback), MAX_REPORTED_LOCKS));
      }
      case STAGE -> stageWrites(rollback, step.getStage().getMutationsList());
      case PREPARE -> prepareCommit(rollback, step);
      case COMMIT -> setCommitTs(rollback, step);
      case APPLY -> applyChunk(rollback, step.getApply());
      case FINISH, ABORT, KIND_NOT_SET -> {}
    }
    rollbacks.putRollback(rollback.build());
    return progress
        .setStagedWriteCount(rollback.getStagedWriteCount())
        .setPendingChunkCount(rollback.getEndChunk() - rollback.getNextChunk())
        .setCommitTs(rollback.getCommitTs())
        .build();
  }

  public List<RollbackState> listRollbacks() {
    return rollbacks.listRollbacks();
  }

  public long sumStagedBytes() {
    long byteCount = 0;
    for (RollbackState rollback : rollbacks.listRollbacks()) {
      byteCount += rollback.getStagedBytes();
    }
    return byteCount;
  }

  /** Returns whether a rollback with staged writes has ended since the previous call. */
  public boolean pollDeletedChunks() {
    return hasDeletedChunks.getAndSet(false);
  }

  private RollbackState getRollback(RollbackStep step) {
    String id = step.getRollbackId();
    Optional<RollbackState> rollback = rollbacks.findRollback(id);
    checkStep(
        rollback.isPresent() || (step.hasFence() && !fences.hasEnded(id)),
        id,
        "is not in progress");
    return rollback.orElseGet(() -> RollbackState.newBuilder().setRollbackId(id).build());
  }

  private void fenceRanges(RollbackState.Builder rollback, KeyRanges ranges) {
    String id = rollback.getRollbackId();
    KeyRanges fenced = RollbackFences.getRanges(rollback.build());
    for (KeyRange range : ranges.subtract(fenced)) {
      checkStep(!rollback.hasPlan(), id, "is prepared");
      regions.checkHeld(range);
      moves.checkNotMoving(range);
      checkStep(
          !fences.isFenced(range) && !fences.isReserved(range) && !rollbacks.isFenced(range),
          id,
          "overlaps a restore or another rollback in range %s; end that one with --abort"
              .formatted(range));
    }
    rollback.clearRanges().addAllRanges(fenced.union(ranges).toMessages());
  }

  private List<LockInfo> listLocks(RollbackState.Builder rollback) {
    return locks.listBlockingLocks(
        RollbackFences.getRanges(rollback.build()).ranges(), Long.MAX_VALUE);
  }

  private void stageWrites(RollbackState.Builder rollback, List<Mutation> mutations) {
    List<Mutation> newWrites = selectNewWrites(rollback, mutations);
    int startIndex = 0;
    int byteCount = 0;
    for (int endIndex = 1; endIndex <= newWrites.size(); endIndex++) {
      byteCount += newWrites.get(endIndex - 1).getSerializedSize();
      if (byteCount >= MAX_CHUNK_BYTES
          || endIndex - startIndex == MAX_CHUNK_WRITES
          || endIndex == newWrites.size()) {
        chunks.putChunk(
            rollback.getRollbackId(),
            rollback.getEndChunk(),
            newWrites.subList(startIndex, endIndex));
        rollback
            .setEndChunk(rollback.getEndChunk() + 1)
            .setStagedBytes(rollback.getStagedBytes() + byteCount)
            .setLastStagedKey(
                ByteString.copyFrom(newWrites.get(endIndex - 1).getKey().asReadOnlyByteBuffer()));
        startIndex = endIndex;
        byteCount = 0;
      }
    }
    rollback.setStagedWriteCount(rollback.getStagedWriteCount() + newWrites.size());
  }

  /**
   * The fenced state does not change, so every attempt computes the same writes, and sends them in
   * key order. Those up to the last staged key are therefore repetitions.
   */
  private List<Mutation> selectNewWrites(RollbackState.Builder rollback, List<Mutation> mutations) {
    String id = rollback.getRollbackId();
    checkStep(listLocks(rollback).isEmpty(), id, "has locks in its ranges");
    KeyRanges ranges = RollbackFences.getRanges(rollback.build());
    Key lastKey = Key.of(rollback.getLastStagedKey());
    List<Mutation> newWrites = new ArrayList<>();
    for (Mutation mutation : mutations) {
      Limits.checkKeySize(mutation.getKey().size());
      Limits.checkValueSize(mutation.getValue().size());
      Key key = Key.of(mutation.getKey());
      checkStep(ranges.contains(key), id, "has a write outside its fence");
      if (key.compareTo(lastKey) > 0) {
        newWrites.add(mutation);
        lastKey = key;
      }
    }
    checkStep(newWrites.isEmpty() || !rollback.hasPlan(), id, "is prepared");
    return newWrites;
  }

  private void prepareCommit(RollbackState.Builder rollback, RollbackStep step) {
    RollbackPlan plan = step.getPrepare();
    checkStep(plan.getGroupsCount() > 0, rollback.getRollbackId(), "has a plan without groups");
    if (!rollback.hasPlan()) {
      rollback.setPlan(plan).setMinCommitTs(timestamps.getClosedTs() + 1);
      Iterables.concat(plan.getStagingPositionsList(), step.getDependenciesList())
          .forEach(position -> dependencies.recordDependency(position, rollback.getMinCommitTs()));
    }
  }

  private void setCommitTs(RollbackState.Builder rollback, RollbackStep step) {
    long commitTs = step.getCommit();
    AccessChecker.checkTimestamp("commit_ts", commitTs);
    if (rollback.getCommitTs() == 0) {
      checkStep(
          rollback.hasPlan() && commitTs >= rollback.getMinCommitTs(),
          rollback.getRollbackId(),
          "is not prepared for commit_ts=" + commitTs);
      rollback.setCommitTs(commitTs).setMinCommitTs(commitTs);
      // Those of the prepare end before commitTs, so the staging positions are repeated.
      rollback
          .getPlan()
          .getStagingPositionsList()
          .forEach(position -> dependencies.recordDependency(position, commitTs));
    }
    step.getDependenciesList()
        .forEach(position -> dependencies.recordDependency(position, rollback.getCommitTs()));
  }

  private void applyChunk(RollbackState.Builder rollback, long index) {
    checkStep(rollback.getCommitTs() != 0, rollback.getRollbackId(), "is not committed");
    if (index == rollback.getNextChunk() && index < rollback.getEndChunk()) {
      for (Mutation mutation : chunks.removeChunk(rollback.getRollbackId(), index)) {
        commitSink.commitWrite(mutation, rollback.getCommitTs());
        rollback.setStagedBytes(rollback.getStagedBytes() - mutation.getSerializedSize());
      }
      rollback.setNextChunk(index + 1);
    }
  }

  private void endRollback(RollbackState rollback, RollbackStep step) {
    String id = rollback.getRollbackId();
    hasDeletedChunks.compareAndSet(false, rollback.getEndChunk() > 0);
    if (step.hasAbort()) {
      checkStep(!rollback.hasPlan(), id, "is prepared");
      chunks.dropChunks(id, rollback.getEndChunk());
      return;
    }
    checkStep(
        rollback.getCommitTs() != 0
            && rollback.getNextChunk() == rollback.getEndChunk()
            && step.getFinish() > rollback.getCommitTs(),
        id,
        "is not applied below end_ts=" + step.getFinish());
    rollbacks.raiseMinStartTs(RollbackFences.getRanges(rollback), step.getFinish());
  }

  private static void checkStep(boolean condition, String rollbackId, String failure) {
    if (!condition) {
      throw new InvalidInputException("rollback " + rollbackId + " " + failure);
    }
  }
}
