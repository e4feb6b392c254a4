package io.tidemark.api.restore;

import com.fasterxml.jackson.annotation.JsonSetter;
import com.fasterxml.jackson.annotation.Nulls;
import com.google.protobuf.ByteString;
import io.tidemark.api.GroupId;
import io.tidemark.api.InvalidInputException;
import io.tidemark.api.Key;
import io.tidemark.api.KeyRanges;
import io.tidemark.api.UnavailableException;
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
 * without success. It throws {@link InvalidInputException} if the state of the rollback in a group
 * forbids the step.
 */
public interface RollbackTarget extends AutoCloseable {
  /**
   * What the store needs to commit the staged writes, and how long it expects that to take.
   *
   * @param dependencies the entries that ended the staging. Absent in a plan of release 0.5.0.
   */
  record CommitPlan(
      List<GroupId> groups,
      Duration expectedDuration,
      @JsonSetter(nulls = Nulls.AS_EMPTY) List<Dependency> dependencies) {
    public CommitPlan(List<GroupId> groups, Duration expectedDuration) {
      this(groups, expectedDuration, List.of());
    }
  }

  /**
   * An unfinished rollback in one group.
   *
   * @param plan present once the group is prepared
   */
  record StoredRollback(String id, KeyRanges ranges, Optional<CommitPlan> plan) {}

  /**
   * The rollbacks that one group knows, independently of the cluster's metadata.
   *
   * @param committedIds the most recent ones that it has finished; read after {@code unfinished}
   */
  record StoredRollbacks(List<StoredRollback> unfinished, List<String> committedIds) {
    public Optional<StoredRollback> findRollback(String rollbackId) {
      return unfinished.stream().filter(rollback -> rollback.id().equals(rollbackId)).findFirst();
    }
  }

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

  /**
   * Throws if the store refuses every rollback now. It precedes the record of a new one, which an
   * abort could not remove from such a store.
   */
  default void checkWritable() {}

  /** Returns a timestamp that is greater than every one that the store has issued. */
  long fetchTimestamp();

  /**
   * Returns the current pairs in key order. They are one snapshot only if the ranges are fenced.
   */
  Iterator<Map.Entry<Key, ByteString>> scanRanges(KeyRanges ranges);

  /** Makes {@code ranges} read-only, and ends every transaction that has locks in them. */
  Staging fenceRanges(String rollbackId, KeyRanges ranges);

  /** Returns how many writes the groups of {@code plan} have staged, including applied ones. */
  long countStagedWrites(String rollbackId, CommitPlan plan);

  /** Prepares the first group. The store then completes the commit without the command. */
  void prepareRollback(String rollbackId, CommitPlan plan);

  /**
   * Commits the staged writes, and returns their timestamp once it has passed and all are readable.
   * It fails if the groups have different timestamps.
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

  List<GroupId> listGroups();

  /** Returns one element for each of {@code groups}. It reflects every call that has returned. */
  List<StoredRollbacks> listRollbacks(List<GroupId> groups);

  @Override
  void close();
}
