package io.tidemark.node.feed;

import static com.google.common.util.concurrent.Uninterruptibles.joinUninterruptibly;
import static java.util.Comparator.comparingLong;

import com.google.common.collect.Comparators;
import com.google.errorprone.annotations.CanIgnoreReturnValue;
import io.prometheus.metrics.core.datapoints.Timer;
import io.prometheus.metrics.core.metrics.Counter;
import io.prometheus.metrics.core.metrics.Histogram;
import io.prometheus.metrics.model.snapshots.Unit;
import io.tidemark.api.KeyRanges;
import io.tidemark.api.TidemarkException;
import io.tidemark.api.Timestamps;
import io.tidemark.api.feed.Watermark;
import io.tidemark.api.proto.LockInfo;
import io.tidemark.client.TidemarkClient;
import io.tidemark.node.batch.Urgency;
import io.tidemark.node.group.HostedGroup;
import io.tidemark.runtime.LatencyHistograms;
import io.tidemark.runtime.concurrent.Poller;
import io.tidemark.runtime.config.StoreConfig;
import io.tidemark.store.proto.Command;
import java.time.Duration;
import java.util.Iterator;
import java.util.List;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Produces watermarks that are as close to the present as the group's locks allow. Thread-safe. */
public final class TimestampCloser {
  private static final Logger logger = LoggerFactory.getLogger(TimestampCloser.class);

  /** A client is very unlikely to be committing a transaction that is this old. */
  private static final Duration ABANDONED_LOCK_AGE = Duration.ofSeconds(10);

  private static final Duration PUSH_TIMEOUT = Duration.ofSeconds(2);
  private static final Duration PUSH_RETRY_INTERVAL = Duration.ofMillis(20);
  private static final int LOCK_AGE_PER_WAIT = 3;

  /** When the cluster is slow every lock is old, and pushes add to its load. */
  static final int MAX_TRANSACTIONS_PER_PUSH = 256;

  private static final Counter PUSHED_TRANSACTIONS =
      Counter.builder()
          .name("tidemark_node_lock_pushes_total")
          .help("Transactions whose old locks this node has tried to resolve or push.")
          .register();
  private static final Histogram STAGE_SECONDS =
      LatencyHistograms.createBuilder("tidemark_node_close_stage_seconds")
          .help("Time of each stage of closing a timestamp.")
          .labelNames("stage")
          .register();
  private static final Histogram LOCK_LAG_SECONDS =
      LatencyHistograms.createBuilder("tidemark_node_lock_lag_seconds")
          .help("How far locks hold a group's lowest watermark below its closed timestamp.")
          .register();

  private final TidemarkClient client;
  private final StoreConfig config;

  public TimestampCloser(TidemarkClient client, StoreConfig config) {
    this.client = client;
    this.config = config;
  }

  /** Resolves the locks of dead clients, which otherwise stay until a flush or a read. */
  public void resolveAbandonedLocks(HostedGroup group) {
    if (group.getStore().getStatus().lockCount() > 0) {
      long currentTs = client.fetchTimestamp();
      pushLocks(group, listOldLocks(group, currentTs, ABANDONED_LOCK_AGE), currentTs);
    }
  }

  /**
   * Keeps the closed timestamp of a busy group recent. Otherwise a transaction that started long
   * ago takes a lock that is already a whole flush interval behind. See journal/early-flush.md.
   */
  public void refreshClosedTimestamp(HostedGroup group) {
    if (group.getStore().getStatus().lockCount() > 0) {
      group.executeCommand(
          Command.newBuilder().setCloseTimestamp(client.fetchTimestamp()), Urgency.PACED);
    }
  }

  /** Closes a fresh timestamp, resolves old locks under a deadline and reads the watermark. */
  Watermark closeTimestamp(HostedGroup group) {
    long currentTs = timeStage("timestamp", client::fetchTimestamp);
    // Closing comes first, or a slow transaction could take an old lock during the push.
    Command.Builder command = Command.newBuilder().setCloseTimestamp(currentTs);
    timeStage("replicate", () -> group.executeCommand(command, Urgency.IMMEDIATE));
    List<LockInfo> oldLocks = listOldLocks(group, currentTs, config.lockPushAge());
    if (!oldLocks.isEmpty()) {
      awaitLockPush(group, oldLocks, currentTs);
    }
    Watermark watermark = timeStage("watermark", group.getStore()::readWatermark);
    LOCK_LAG_SECONDS.observe(
        Unit.millisToSeconds(watermark.computeLockLag(KeyRanges.ALL).toMillis()));
    return watermark;
  }

  /**
   * Pushes the old locks, and waits briefly for that. A slow push continues in the background, and
   * benefits the next watermark. An unresolved lock only keeps its own region's watermark low.
   */
  private void awaitLockPush(HostedGroup group, List<LockInfo> oldLocks, long currentTs) {
    // A push fails while the primary's prewrite is still in flight, and succeeds if repeated.
    var poller = new Poller(config.lockPushTimeout(), PUSH_RETRY_INTERVAL);
    Iterator<List<LockInfo>> attempts =
        Stream.iterate(oldLocks, _ -> listOldLocks(group, currentTs, config.lockPushAge()))
            .iterator();
    Thread pusher =
        Thread.startVirtualThread(
            () -> poller.waitUntil(() -> pushLocks(group, attempts.next(), currentTs).isEmpty()));
    Duration lockAge =
        Duration.ofMillis(Timestamps.toMillis(currentTs - oldLocks.getFirst().getMinCommitTs()));
    try (Timer _ = STAGE_SECONDS.labelValues("lock_push").startTimer()) {
      joinUninterruptibly(pusher, computePushWait(config, lockAge));
    }
  }

  /**
   * Returns how long a flush waits for a push. The wait delays every region of the node, so it
   * stays well below the age that the push can remove. See journal/early-flush.md.
   */
  static Duration computePushWait(StoreConfig config, Duration lockAge) {
    // A push takes one entry in the primary's group and one in this group.
    return Comparators.min(
        lockAge.minus(config.lockPushAge()).dividedBy(LOCK_AGE_PER_WAIT),
        config.lockPushTimeout().plus(config.batchInterval().multipliedBy(2)));
  }

  /** Returns the locks that are worth another attempt. */
  @CanIgnoreReturnValue
  private List<LockInfo> pushLocks(HostedGroup group, List<LockInfo> locks, long currentTs) {
    PUSHED_TRANSACTIONS.inc(locks.size());
    try {
      return client.getLockResolver().pushLocks(group.getId(), locks, currentTs, PUSH_TIMEOUT);
    } catch (TidemarkException e) {
      logger.warn("Cannot push the locks of group {}: {}", group.getId(), e.getMessage());
      return List.of();
    }
  }

  /**
   * Returns the locks that hold the watermark lowest, oldest first. A push raises their {@code
   * min_commit_ts}, so the next call returns other transactions and none is starved.
   */
  private static List<LockInfo> listOldLocks(HostedGroup group, long currentTs, Duration age) {
    return group.getStore().listBlockingLocks(Timestamps.minus(currentTs, age)).stream()
        .collect(
            Comparators.least(MAX_TRANSACTIONS_PER_PUSH, comparingLong(LockInfo::getMinCommitTs)));
  }

  private static <T> T timeStage(String stage, Supplier<T> action) {
    try (Timer _ = STAGE_SECONDS.labelValues(stage).startTimer()) {
      return action.get();
    }
  }
}
