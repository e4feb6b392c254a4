package io.tidemark.api.restore;

import io.tidemark.api.Change;
import io.tidemark.api.KeyRanges;
import java.util.List;
import java.util.OptionalLong;

/**
 * A store whose ranges can follow a backup, and can be fenced when another store succeeds it. One
 * group decides between the two ends of a standby or a fence: it keeps the first that reaches it.
 *
 * <p>Implementations are thread-safe. Every method is idempotent, and throws {@link
 * UnavailableException} after a bounded time without success.
 */
public interface StandbyStore extends AutoCloseable {
  /** Ranges that a restore to {@code seedTs} fills, and that then take the source's writes. */
  record Standby(String id, KeyRanges ranges, long seedTs) {}

  /**
   * Writes that bring {@code ranges} from {@code afterTs} to {@code untilTs}. If more writes of the
   * same period follow for these ranges, the two are equal.
   *
   * @param changes ordered by key, and then oldest first
   */
  record Batch(KeyRanges ranges, long afterTs, long untilTs, List<Change> changes) {}

  /** The bounds of the times that the ranges have reached. A range without data counts as 0. */
  record WrittenTimes(long minTs, long maxTs) {}

  /** Ranges of a source that refuse new writes, with {@code reason} in the error. */
  record Fence(String id, KeyRanges ranges, String reason) {}

  enum GroupState {
    ABSENT,
    READ_ONLY,
    PROMOTED
  }

  /** Returns a timestamp that is greater than every one that the cluster has issued. */
  long fetchTimestamp();

  /** Makes the ranges refuse clients. The next restore into them is the seed. */
  void beginStandby(Standby standby);

  WrittenTimes readWrittenTimes(Standby standby);

  /**
   * Stores {@code batch} durably. Several processes may write the same history at once.
   *
   * @throws InvalidInputException if a range has not reached the batch's start
   */
  void writeChanges(Standby standby, Batch batch);

  /** Makes reads of the current state see {@code appliedTs}, which every range has reached. */
  void publishAppliedTs(Standby standby, long appliedTs);

  /** Returns the state of every group. */
  List<GroupState> readGroupStates(Standby standby);

  /** Offers the promotion to the deciding group. Every range is at {@code promotedTs}. */
  void proposePromotion(Standby standby, long promotedTs);

  /** Makes all ranges writable, after the deciding group has accepted the promotion. */
  void finishPromotion(Standby standby, long promotedTs);

  /** Offers the stop to the deciding group. */
  void proposeStop(Standby standby);

  /**
   * Erases the standby's data and makes its ranges writable, unless it has been promoted.
   *
   * @param endSeed finishes or aborts the seed's restore, once none can begin
   */
  void finishStop(Standby standby, Runnable endSeed);

  /**
   * Sets {@code fence}, and ends every transaction that has a lock in its ranges.
   *
   * @return a timestamp above every commit in them, or empty if the fence has been removed
   */
  OptionalLong drainWrites(Fence fence);

  /** Sets {@code fence} permanently, or returns false if it has been removed. */
  boolean tryFinalizeFence(Fence fence);

  /** Removes {@code fence} permanently, or returns false if it is final. */
  boolean tryRemoveFence(Fence fence);

  @Override
  void close();
}
