package io.tidemark.replication;

/**
 * Receives the role changes of one replica. The {@code on...} calls arrive on the apply thread,
 * ordered with the applied entries, and must not block.
 */
public interface ReplicaListener {
  /**
   * Runs before the replica takes part in an election that would lose committed entries if a
   * majority of the disks were old copies. It may block. If it throws, the replica tries again.
   */
  void prepareLeaderlessRejoin();

  /** This replica leads in {@code term} and has applied every entry of earlier terms. */
  void onLeadershipGained(long term);

  /**
   * The replica stopped permanently because its disk or its state machine failed. Close it and
   * start it again with an empty state machine, or exit the process. A thread that cannot read the
   * log also calls this.
   */
  void onFailure(Throwable cause);

  /** A stored file is damaged, and the replica still runs. Any thread may call this. */
  void onDamage(Throwable cause);
}
