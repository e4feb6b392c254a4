package io.tidemark.node.feed;

import static java.util.Comparator.comparingLong;

import com.google.common.collect.Comparators;
import com.google.common.collect.Lists;
import io.prometheus.metrics.core.metrics.Counter;
import io.tidemark.api.GroupId;
import io.tidemark.api.TidemarkException;
import io.tidemark.api.Timestamps;
import io.tidemark.api.proto.LockInfo;
import io.tidemark.client.TidemarkClient;
import io.tidemark.node.group.HostedGroup;
import java.time.Duration;
import java.util.List;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Supplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Finishes, expires or pushes transactions through Raft, as a reader does. No flush waits for it.
 * Thread-safe.
 */
public final class LockPusher {
  private static final Logger logger = LoggerFactory.getLogger(LockPusher.class);

  /** A client is very unlikely to be committing a transaction that is this old. */
  private static final Duration ABANDONED_LOCK_AGE = Duration.ofSeconds(10);

  private static final Duration PUSH_TIMEOUT = Duration.ofSeconds(2);

  /** When the cluster is slow every lock is old, and pushes add to its load. */
  private static final int MAX_CONCURRENT_PUSHES = 256;

  private static final Counter PUSHED_TRANSACTIONS =
      Counter.builder()
          .name("tidemark_node_lock_pushes_total")
          .help("Transactions whose old locks this node has tried to resolve or push through Raft.")
          .register();

  private final TidemarkClient client;
  private final Set<GroupId> activeGroups = ConcurrentHashMap.newKeySet();

  public LockPusher(TidemarkClient client) {
    this.client = client;
  }

  /**
   * Resolves the oldest locks of dead clients, which otherwise stay until a read or a write meets
   * them. A push raises a live transaction's {@code min_commit_ts}, so none is starved.
   */
  public void resolveAbandonedLocks(HostedGroup group) {
    if (group.getStore().getStatus().lockCount() > 0) {
      long currentTs = client.fetchTimestamp();
      List<LockInfo> locks =
          group
              .getStore()
              .listBlockingLocks(Timestamps.minus(currentTs, ABANDONED_LOCK_AGE))
              .stream()
              .collect(
                  Comparators.least(
                      MAX_CONCURRENT_PUSHES, comparingLong(LockInfo::getMinCommitTs)));
      pushLocks(group.getId(), locks, currentTs);
    }
  }

  /** Pushes some locks in the background, unless the previous call for the group is running. */
  void startPush(GroupId group, Supplier<List<LockInfo>> lockSource, long currentTs) {
    List<LockInfo> locks = activeGroups.contains(group) ? List.of() : lockSource.get();
    if (!locks.isEmpty() && activeGroups.add(group)) {
      Thread.startVirtualThread(
          () -> {
            try {
              pushLocks(group, locks, currentTs);
            } finally {
              activeGroups.remove(group);
            }
          });
    }
  }

  private void pushLocks(GroupId group, List<LockInfo> locks, long currentTs) {
    try {
      for (List<LockInfo> batch : Lists.partition(locks, MAX_CONCURRENT_PUSHES)) {
        PUSHED_TRANSACTIONS.inc(batch.size());
        client.getLockResolver().pushLocks(group, batch, currentTs, PUSH_TIMEOUT);
      }
    } catch (TidemarkException e) {
      logger.warn("Cannot push the locks of group {}: {}", group, e.getMessage());
    }
  }
}
