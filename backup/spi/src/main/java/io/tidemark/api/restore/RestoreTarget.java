package io.tidemark.api.restore;

import io.tidemark.api.GroupId;
import io.tidemark.api.InvalidInputException;
import io.tidemark.api.Key;
import io.tidemark.api.KeyRange;
import io.tidemark.api.KeyRanges;
import io.tidemark.api.Route;
import io.tidemark.api.UnavailableException;
import java.util.List;
import java.util.Map;
import java.util.Optional;

/**
 * The cluster that a restore fills, as the restore command sees it. Records take another path,
 * through each node's {@link RestoreSink}.
 *
 * <p>Implementations are thread-safe. Every method is idempotent, and throws {@link
 * UnavailableException} after a bounded time without success.
 */
public interface RestoreTarget extends AutoCloseable {
  /**
   * The restores that one group knows, independently of the cluster's metadata.
   *
   * @param rangesByUnfinishedId the ranges that each unfinished restore has reserved or fenced
   * @param committedIds the most recent restores that the group has committed
   */
  record StoredRestores(Map<String, KeyRanges> rangesByUnfinishedId, List<String> committedIds) {}

  /**
   * Throws if the store refuses every restore now. It precedes the record of a new one, which an
   * abort could not remove from such a store.
   */
  default void checkWritable() {}

  /** Returns a timestamp that is greater than every one that the cluster has issued. */
  long fetchTimestamp();

  /** Returns the first live key of {@code ranges}. */
  Optional<Key> findFirstKey(KeyRanges ranges);

  /** Returns every group, in a stable order, with the names of the nodes that store it. */
  Map<GroupId, List<String>> listReplicas();

  /** Returns the name of the node that is presumed to lead {@code group}. */
  String findLeader(GroupId group);

  /** Partitions {@code ranges} by group, in key order. The result is a hint until it is fenced. */
  List<Route> locateRanges(KeyRanges ranges);

  /** Splits at the bounds of {@code range}, and moves the regions between them to {@code group}. */
  void assignRange(KeyRange range, GroupId group);

  /** Makes {@code group} refuse reads and writes in {@code ranges}, which it need not hold. */
  void reserveRanges(String restoreId, GroupId group, KeyRanges ranges);

  /**
   * Erases the old versions in {@code ranges} and keeps them in {@code group} for ingestion. Ranges
   * that the same restore has already fenced keep their contents.
   *
   * @return false, with nothing changed, if the group does not hold all of {@code ranges}
   * @throws InvalidInputException if they contain a live key or a lock
   */
  boolean fenceRanges(String restoreId, GroupId group, KeyRanges ranges);

  /**
   * Makes {@code group} serve what the restore has ingested, and refuse every read and transaction
   * in those ranges that has a timestamp below {@code endTs}.
   *
   * @param endTs issued after all ranges were fenced, and above the restored time
   */
  void commitRestore(String restoreId, GroupId group, long endTs);

  /** Erases what the restore has ingested in {@code group}, and makes its ranges serve again. */
  void abortRestore(String restoreId, GroupId group);

  /** Reflects every call for {@code group} that has returned. */
  StoredRestores listRestores(GroupId group);

  @Override
  void close();
}
