package io.tidemark.engine.mvcc;

import io.tidemark.engine.proto.GroupSnapshot;

/** The three timestamps of a group. None of them ever decreases. */
public final class GroupTimestamps {
  private long closedTs;
  private long retentionTs;
  private long gcTs;

  public GroupTimestamps(GroupSnapshot snapshot) {
    closedTs = snapshot.getClosedTs();
    retentionTs = snapshot.getRetentionTs();
    gcTs = snapshot.getGcTs();
  }

  /** No lock that is taken from now on can commit at or below this timestamp. */
  public long getClosedTs() {
    return closedTs;
  }

  /** Writes that committed at or below this timestamp may be missing from the changelogs. */
  public long getRetentionTs() {
    return retentionTs;
  }

  /** Reads and transactions below this timestamp are refused, as their versions may be gone. */
  public long getGcTs() {
    return gcTs;
  }

  public void raiseClosedTs(long timestamp) {
    closedTs = Math.max(closedTs, timestamp);
  }

  public void raiseRetentionTs(long timestamp) {
    retentionTs = Math.max(retentionTs, timestamp);
  }

  public void raiseGcTs(long timestamp) {
    gcTs = Math.max(gcTs, timestamp);
  }

  public void saveState(GroupSnapshot.Builder snapshot) {
    snapshot.setClosedTs(closedTs).setRetentionTs(retentionTs).setGcTs(gcTs);
  }
}
