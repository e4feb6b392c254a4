package io.tidemark.api.restore;

import com.google.protobuf.ByteString;
import io.tidemark.api.Change;
import io.tidemark.api.GroupId;
import io.tidemark.api.Key;
import io.tidemark.api.KeyRanges;
import io.tidemark.api.feed.Lineage;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.Set;
import java.util.function.Consumer;

/**
 * A store whose ranges can follow a backup, and can be fenced when another store succeeds it. One
 * group decides between the two ends of a standby or a fence: it keeps the first that reaches it.
 *
 * <p>Implementations are thread-safe. Every method is idempotent, and throws {@link
 * UnavailableException} after a bounded time without success.
 */
public interface StandbyStore extends AutoCloseable {
  /**
   * Ranges that get the state at {@code seedTs}, and then the source's writes.
   *
   * @param isRewind whether they are those of a fenced former source, and not empty
   */
  record Standby(String id, KeyRanges ranges, long seedTs, boolean isRewind) {}

  /** How fenced ranges return to an earlier time. */
  enum RewindKind {
    /** They have no later write. */
    UNCHANGED,
    /** They have the history from that time. */
    UNDO,
    /** They are erased, and restored from the backup. */
    RESEED
  }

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
  void beginStandby(Standby standby, byte[] settings);

  /**
   * Returns the {@code settings} of the standby that the groups have, whatever the metadata says.
   */
  Optional<byte[]> findStandbySettings();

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

  /**
   * Sets a {@code fence} that no one can remove, so it needs no deciding group. A group that does
   * not answer delays no other, and the method throws only once the others have the fence.
   */
  void setFinalFence(Fence fence);

  /** Returns the fences that are neither final nor removed in at least one group. */
  Set<Fence> listOpenFences();

  /** Removes {@code fence} permanently, or returns false if it is final. */
  boolean tryRemoveFence(Fence fence);

  /** Returns whether each group can show that its log begins with its tracked lineage. */
  boolean containsLineages(Map<GroupId, Lineage> lineages);

  /**
   * Chooses how drained and fenced {@code ranges} return to {@code timestamp}. They must have every
   * write up to that time; see {@link #containsLineages}.
   */
  RewindKind planRewind(KeyRanges ranges, long timestamp);

  /**
   * Passes every write after {@code afterTs} to {@code consumer} at least once, from any thread.
   * The kind of the rewind must be {@code UNDO}.
   */
  void listLaterWrites(KeyRanges ranges, long afterTs, Consumer<List<Change>> consumer);

  /** Returns the pairs of drained and fenced {@code ranges} in key order. */
  Iterator<Map.Entry<Key, ByteString>> scanFencedRanges(KeyRanges ranges);

  /**
   * Discards the writes after the seed's time, or for {@code RESEED} all data that precedes the
   * seed.
   */
  void rewindRanges(Standby standby, RewindKind kind);

  @Override
  void close();
}
