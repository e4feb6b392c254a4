package io.tidemark.feedcontract;

import com.google.protobuf.ByteString;
import io.tidemark.api.GroupId;
import io.tidemark.api.IncarnationId;
import io.tidemark.api.Key;
import io.tidemark.api.feed.ChangeFeed;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Random;

/**
 * Gives {@link ChangeFeedContract} control of a running store. Implementations are thread-safe. The
 * suite's keys begin with a lowercase ASCII letter; spread those over several groups.
 */
public interface StoreHarness {
  /** A task for which the store retains all history after {@code startTs}. */
  record Task(IncarnationId incarnation, long registryVersion, long startTs) {}

  /** A transaction whose writes are in the store, but are not committed. */
  interface PreparedTransaction {
    /** Commits, and returns the commit timestamp. Throws if the transaction does not commit. */
    long commitTransaction();

    void abortTransaction();
  }

  /** Returns every replication group. The set does not change during a test. */
  List<GroupId> listGroups();

  /** Returns the feed of every node. */
  List<ChangeFeed> listFeeds();

  /** Registers a new incarnation whose start time is below every later commit. */
  Task registerTask();

  /** Runs a transaction up to its commit decision. An absent value deletes its key. */
  PreparedTransaction prepareTransaction(Map<Key, Optional<ByteString>> writes);

  /**
   * Makes one random change of the kinds that the store supports, such as a split, a merge, a move
   * or a leader transfer, that affects {@code key}. Transactions are running meanwhile.
   */
  void changeTopology(Key key, Random random);
}
