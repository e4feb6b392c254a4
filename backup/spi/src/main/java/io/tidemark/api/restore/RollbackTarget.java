package io.tidemark.api.restore;

import com.fasterxml.jackson.annotation.JsonInclude;
import com.fasterxml.jackson.annotation.JsonSetter;
import com.fasterxml.jackson.annotation.Nulls;
import com.google.protobuf.ByteString;
import io.tidemark.api.GroupId;
import io.tidemark.api.Key;
import io.tidemark.api.KeyRanges;
import io.tidemark.api.feed.Dependency;
import java.time.Duration;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/**
 * A live store that can commit any number of writes to fenced ranges at one timestamp. They pass
 * through its change feed like other writes.
 *
 * <p>Every method is idempotent, and throws {@link UnavailableException} after a bounded time
 * without success.
 */
public interface RollbackTarget extends AutoCloseable {
  /**
   * What the store needs to commit the staged writes, and how long it expects that to take.
   *
   * @param dependencies the entries that ended the staging. Empty before protocol version 3, whose
   *     readers refuse the field.
   */
  record CommitPlan(
      List<GroupId> groups,
      Duration expectedDuration,
      @JsonSetter(nulls = Nulls.AS_EMPTY) @JsonInclude(JsonInclude.Include.NON_EMPTY)
          List<Dependency> dependencies) {
    public CommitPlan(List<GroupId> groups, Duration expectedDuration) {
      this(groups, expectedDuration, List.of());
    }
  }

  /**
   * An unfinished rollback, as the store knows it.
   *
   * @param plan present if it has begun to commit; lists only the groups that have not finished
   */
  record StoredRollback(String id, Optional<CommitPlan> plan) {}

  /** Receives writes in key order. Every attempt of a rollback must add the same ones. */
  interface Staging {
    /** A null {@code value} is a delete. */
    void addWrite(Key key, @Nullable ByteString value);

    /** Returns once all writes are durable. They are not visible yet. */
    CommitPlan finishStaging();
  }

  /** Receives the writes of a preview, in key order. It sends none of them. */
  interface SpaceCheck {
    /** A null {@code value} is a delete. */
    void addWrite(Key key, @Nullable ByteString value);

    /** Throws if a server lacks the disk space to stage and commit its share of the writes. */
    void checkDiskSpace();
  }

  SpaceCheck beginSpaceCheck(KeyRanges ranges);

  /** Returns a timestamp that is greater than every one that the store has issued. */
  long fetchTimestamp();

  /**
   * Returns the current pairs in key order. They are one snapshot only if the ranges are fenced.
   */
  Iterator<Map.Entry<Key, ByteString>> scanRanges(KeyRanges ranges);

  /** Makes {@code ranges} read-only, and ends every transaction that has locks in them. */
  Staging fenceRanges(String rollbackId, KeyRanges ranges);

  /**
   * Begins the commit, which the store then completes without the command. A store that has no such
   * step begins it in {@link #commitRollback}.
   */
  default void prepareRollback(String rollbackId, CommitPlan plan) {}

  /**
   * Commits the staged writes, and returns their timestamp once it has passed and all are readable.
   * After this call has begun, the rollback cannot be aborted.
   */
  long commitRollback(String rollbackId, CommitPlan plan);

  /** Lifts the fence of a committed rollback, for the transactions that begin from now on. */
  void finishRollback(String rollbackId, CommitPlan plan);

  /**
   * Drops the staged writes and lifts the fence.
   *
   * @return false, with no committing write dropped, if the rollback has begun to commit or has
   *     finished. In the second case, the fences that a late command has set are lifted.
   */
  boolean tryAbortRollback(String rollbackId);

  /** Returns whether a group of {@code plan} has finished or aborted the rollback. */
  boolean hasEndedInAnyGroup(String rollbackId, CommitPlan plan);

  /** Returns the rollbacks that have a fence in {@code ranges}. */
  List<StoredRollback> listRollbacks(KeyRanges ranges);

  @Override
  void close();
}
