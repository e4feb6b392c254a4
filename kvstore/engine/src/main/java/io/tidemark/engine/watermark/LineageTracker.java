package io.tidemark.engine.watermark;

import com.google.common.collect.Lists;
import io.tidemark.api.ProtocolVersion;
import io.tidemark.api.Timestamps;
import io.tidemark.api.feed.Lineage;
import io.tidemark.api.proto.LogPosition;
import io.tidemark.engine.mvcc.GroupTimestamps;
import io.tidemark.engine.proto.GroupSnapshot;
import io.tidemark.engine.proto.LeaderEpochState;
import io.tidemark.protocol.LateCommits;
import java.util.ArrayList;
import java.util.List;

/**
 * Tracks the {@link Lineage} of the applied entries. It keeps each epoch that ended at or after the
 * retention timestamp, and therefore the one that any live task's checkpoint names. It also keeps
 * those that a commit after that timestamp can name; see {@link LateCommits}.
 */
public final class LineageTracker {
  private final int group;
  private final GroupTimestamps timestamps;
  private final List<LeaderEpochState> epochs;
  private long appliedIndex;
  private long rejoinTerm;
  private long rejoinTs;

  public LineageTracker(GroupTimestamps timestamps, GroupSnapshot snapshot) {
    group = snapshot.getGroup();
    this.timestamps = timestamps;
    epochs = new ArrayList<>(snapshot.getLineage().getEpochsList());
    appliedIndex = snapshot.getLineage().getAppliedIndex();
    rejoinTerm = snapshot.getLineage().getRejoinTerm();
    rejoinTs = snapshot.getLineage().getRejoinTs();
  }

  /** Records that a leaderless rejoin before {@code term} precedes the closed timestamp. */
  public void recordRejoin(long term) {
    if (term > rejoinTerm) {
      rejoinTerm = term;
      rejoinTs = timestamps.getClosedTs();
    }
  }

  public long getRejoinTerm() {
    return rejoinTerm;
  }

  long getRejoinTs() {
    return rejoinTs;
  }

  /**
   * Records an entry, before its commands are applied.
   *
   * @param heldTs no epoch expires that ended at or after this time
   */
  public void recordEntry(long index, long epochId, ProtocolVersion version, long heldTs) {
    // An epoch includes the entries of Raft's own before it, which can have replaced lost ones.
    long firstIndex = epochs.isEmpty() ? index : appliedIndex + 1;
    appliedIndex = index;
    if (epochs.isEmpty() || epochs.getLast().getEpoch().getId() != epochId) {
      epochs.add(
          LeaderEpochState.newBuilder()
              .setEpoch(new Lineage.LeaderEpoch(epochId, firstIndex).toMessage())
              .setInitialClosedTs(timestamps.getClosedTs())
              .build());
    }
    long retentionTs = timestamps.getRetentionTs();
    long expiryTs = version.isAtLeast(ProtocolVersion.V4) ? getExpiryTs(retentionTs) : retentionTs;
    epochs.subList(0, countExpiredEpochs(Math.min(expiryTs, heldTs))).clear();
  }

  /** See {@link Lineage#containsEntry}. */
  public boolean containsEntry(LogPosition position) {
    return getLineage().containsEntry(position.getIndex(), position.getEpochId());
  }

  /** Returns the first entry of the epochs that {@code retentionTs} would keep. */
  public long findFirstRetainedIndex(long retentionTs) {
    return epochs.isEmpty()
        ? 0
        : epochs.get(countExpiredEpochs(getExpiryTs(retentionTs))).getEpoch().getFirstIndex();
  }

  private static long getExpiryTs(long retentionTs) {
    return Timestamps.minus(retentionTs, LateCommits.EXTRA_EPOCH_RETENTION);
  }

  private int countExpiredEpochs(long expiryTs) {
    int count = 0;
    while (count + 1 < epochs.size() && epochs.get(count + 1).getInitialClosedTs() < expiryTs) {
      count++;
    }
    return count;
  }

  /** Returns the position of the last recorded entry, of which there must be one. */
  public LogPosition getPosition() {
    return LogPosition.newBuilder()
        .setGroup(group)
        .setIndex(appliedIndex)
        .setEpochId(epochs.getLast().getEpoch().getId())
        .setClosedTs(timestamps.getClosedTs())
        .build();
  }

  Lineage getLineage() {
    return new Lineage(
        appliedIndex,
        timestamps.getClosedTs(),
        Lists.transform(epochs, state -> Lineage.LeaderEpoch.fromMessage(state.getEpoch())));
  }

  public void saveState(GroupSnapshot.Builder snapshot) {
    snapshot
        .getLineageBuilder()
        .setAppliedIndex(appliedIndex)
        .addAllEpochs(epochs)
        .setRejoinTerm(rejoinTerm)
        .setRejoinTs(rejoinTs);
  }
}
