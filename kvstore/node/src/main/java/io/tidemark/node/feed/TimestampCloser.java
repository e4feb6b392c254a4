package io.tidemark.node.feed;

import com.google.common.cache.CacheBuilder;
import com.google.common.cache.CacheLoader;
import com.google.common.cache.LoadingCache;
import com.google.common.collect.Comparators;
import com.google.common.collect.Lists;
import io.grpc.Deadline;
import io.prometheus.metrics.core.datapoints.Timer;
import io.prometheus.metrics.core.metrics.Histogram;
import io.prometheus.metrics.model.snapshots.Unit;
import io.tidemark.api.KeyRanges;
import io.tidemark.api.Timestamps;
import io.tidemark.api.UnavailableException;
import io.tidemark.api.feed.OpenLock;
import io.tidemark.api.feed.WatermarkWithLocks;
import io.tidemark.client.TidemarkClient;
import io.tidemark.engine.proto.Command;
import io.tidemark.engine.transaction.LockedTransaction;
import io.tidemark.engine.watermark.FloorTracker;
import io.tidemark.engine.watermark.Floors;
import io.tidemark.node.batch.ProposalPriority;
import io.tidemark.node.group.HostedGroup;
import io.tidemark.runtime.LatencyHistograms;
import io.tidemark.runtime.concurrent.Deadlines;
import io.tidemark.runtime.config.StoreConfig;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Supplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Produces watermarks that are as close to the present as the group's locks allow. Thread-safe. */
public final class TimestampCloser {
  private static final Logger logger = LoggerFactory.getLogger(TimestampCloser.class);

  /**
   * A lock that is this far behind gets a floor request beyond the usual limit, or a push if it
   * needs one. A push can reject the commit of a transaction without allows_later_commit, which
   * then has this long before the next one.
   */
  private static final Duration OVERDUE_AGE = Duration.ofSeconds(1);

  /** Most locks end before this age, so a floor request for a younger one would be wasted. */
  private static final Duration MIN_FLOOR_AGE = Duration.ofMillis(150);

  /** How long a group is refreshed at the full rate after a watermark or snapshot needed floors. */
  private static final Duration FLOOR_DEMAND_LIFETIME = Duration.ofSeconds(10);

  /** Suffices to request the floor of a lock before it is too old to store. */
  private static final Duration SLOW_REFRESH_INTERVAL = OVERDUE_AGE.dividedBy(2);

  /** How long after its last flush a task is assumed to need floors. */
  private static final Duration FLUSH_TIMEOUT = Duration.ofMinutes(1);

  /** Keeps an entry far below its size limit. */
  private static final int MAX_COMMANDS_PER_ENTRY = 16_384;

  private static final Histogram STAGE_SECONDS =
      LatencyHistograms.createBuilder("tidemark_node_close_stage_seconds")
          .help("Time of each stage of closing a timestamp.")
          .labelNames("stage")
          .register();
  private static final Histogram LOCK_LAG_SECONDS =
      LatencyHistograms.createBuilder("tidemark_node_lock_lag_seconds")
          .help("How far locks hold a group's lowest watermark below the time of its flush.")
          .register();

  private static final class ReplicaState {
    final FloorCollector collector;

    /** Floors that are true at this replica's applied position, and at every later one. */
    volatile Floors floors = Floors.NONE;

    /** For each recent flush, the primary keys of the locks that it can store. */
    final Set<KeyRanges> storableRanges =
        Collections.newSetFromMap(
            CacheBuilder.newBuilder()
                .expireAfterWrite(FLUSH_TIMEOUT)
                .<KeyRanges, Boolean>build()
                .asMap());

    /** The time of the latest base snapshot, which waits for the locks up to it. */
    volatile long snapshotTs;

    volatile Deadline floorDemandExpiry = Deadlines.createDeadline(Duration.ZERO);
    volatile Deadline nextSlowRefresh = Deadlines.createDeadline(Duration.ZERO);

    ReplicaState(FloorCollector collector) {
      this.collector = collector;
    }

    void recordFloorDemand() {
      floorDemandExpiry = Deadlines.createDeadline(FLOOR_DEMAND_LIFETIME);
    }

    boolean isRefreshDue() {
      return !floorDemandExpiry.isExpired() || nextSlowRefresh.isExpired();
    }
  }

  private final TidemarkClient client;
  private final StoreConfig config;
  private final Duration floorAge;
  private final FloorService floorService;
  private final LockPusher pusher;

  /** By replica and not by group, since a restarted replica can be at an earlier position. */
  private final LoadingCache<HostedGroup, ReplicaState> states;

  public TimestampCloser(
      TidemarkClient client,
      StoreConfig config,
      FloorService floorService,
      FloorClient floorClient) {
    this.client = client;
    this.config = config;
    floorAge = Comparators.max(MIN_FLOOR_AGE, config.lockPushAge());
    this.floorService = floorService;
    pusher = new LockPusher(client);
    states =
        CacheBuilder.newBuilder()
            .weakKeys()
            .build(
                CacheLoader.from(
                    () ->
                        new ReplicaState(new FloorCollector(floorClient, client.getRouteCache()))));
  }

  /** Returns how often to call {@link #refreshTimestamps}. */
  public Duration getRefreshInterval() {
    return floorAge.dividedBy(2);
  }

  /**
   * Keeps the closed timestamps and floors of {@code ledGroups} recent, without waiting for either.
   * Both a new lock and a floor start from the closed timestamp, so a group that has locks or is
   * asked for floors closes one, even if no task flushes it. While flushes store all of its locks,
   * it does so rarely.
   */
  public void refreshTimestamps(List<HostedGroup> ledGroups) {
    List<HostedGroup> groups = new ArrayList<>();
    for (HostedGroup group : ledGroups) {
      ReplicaState state = states.getUnchecked(group);
      boolean hasLocks = group.getLockUsage().heapBytes() > 0;
      if ((hasLocks && state.isRefreshDue()) || floorService.isRequested(group.getId())) {
        state.nextSlowRefresh = Deadlines.createDeadline(SLOW_REFRESH_INTERVAL);
        groups.add(group);
      } else if (!hasLocks) {
        state.collector.forgetTransactions();
      }
    }
    if (groups.isEmpty()) {
      return;
    }
    long currentTs = client.fetchTimestamp();
    Command command = Command.newBuilder().setCloseTimestamp(currentTs).build();
    for (HostedGroup group : groups) {
      var _ = group.getBatcher().submitCommands(List.of(command), ProposalPriority.PACED);
    }
    for (HostedGroup group : groups) {
      try (Timer _ = STAGE_SECONDS.labelValues("floors").startTimer()) {
        advanceOldLocks(group, currentTs);
      } catch (UnavailableException e) {
        logger.debug("Skipped the locks of group {}: {}", group.getId(), e.getMessage());
      }
    }
  }

  /**
   * Closes a fresh timestamp, and reads the watermark with the floors that are already known. It
   * passes the locks whose primary keys are in {@code storableRanges}.
   */
  public WatermarkWithLocks closeTimestamp(HostedGroup group, KeyRanges storableRanges) {
    ReplicaState state = states.getUnchecked(group);
    state.storableRanges.add(storableRanges);
    long currentTs = timeStage("timestamp", client::fetchTimestamp);
    FloorTracker.Close close = state.collector.prepareClose(currentTs);
    try (Timer _ = STAGE_SECONDS.labelValues("replicate").startTimer()) {
      for (List<Command> commands : Lists.partition(close.commands(), MAX_COMMANDS_PER_ENTRY)) {
        group.executeCommands(commands, ProposalPriority.IMMEDIATE);
      }
    }
    state.floors = close.floors();
    WatermarkWithLocks result =
        timeStage(
            "watermark",
            () ->
                group
                    .getStore()
                    .readWatermarkPastLocks(close.floors(), storableRanges, config.lockPushAge()));
    long lowestTs = result.watermark().getLowestTs();
    if (lowestTs < Timestamps.minus(currentTs, config.lockPushAge())) {
      state.recordFloorDemand();
    }
    LOCK_LAG_SECONDS.observe(
        Unit.millisToSeconds(Timestamps.toMillis(Math.max(0, currentTs - lowestTs))));
    return result;
  }

  /**
   * Returns the floors of the latest watermark, and asks for those that {@code snapshotTs} needs.
   */
  public Floors requestSnapshotFloors(HostedGroup group, long snapshotTs) {
    ReplicaState state = states.getUnchecked(group);
    state.snapshotTs = snapshotTs;
    state.recordFloorDemand();
    return state.floors;
  }

  private void advanceOldLocks(HostedGroup group, long currentTs) {
    if (group.getStore().listStreams().isEmpty()) {
      return;
    }
    long overdueTs = Timestamps.minus(currentTs, Comparators.max(OVERDUE_AGE, floorAge));

    long targetTs = Timestamps.minus(currentTs, floorAge);
    FloorCollector collector = states.getUnchecked(group).collector;
    collector.startRound(listTransactionsNeedingFloors(group, targetTs), targetTs, overdueTs);
    pusher.startPush(group.getId(), () -> collector.listLocksToPush(overdueTs), currentTs);
  }

  private List<LockedTransaction> listTransactionsNeedingFloors(HostedGroup group, long targetTs) {
    ReplicaState state = states.getUnchecked(group);
    // A lock gets its floor shortly before it becomes too old to store.
    long oldTs = Timestamps.minus(targetTs, OpenLock.MAX_AGE.minus(OVERDUE_AGE));
    List<LockedTransaction> transactions =
        new ArrayList<>(
            group.getStore().listUnboundedTransactions(Math.max(oldTs, state.snapshotTs)));
    for (KeyRanges ranges : state.storableRanges) {
      transactions.addAll(group.getStore().listUnstoredTransactions(ranges, targetTs));
    }
    Set<Long> startTimestamps = new HashSet<>();
    transactions.removeIf(transaction -> !startTimestamps.add(transaction.startTs()));
    return transactions;
  }

  private static <T> T timeStage(String stage, Supplier<T> action) {
    try (Timer _ = STAGE_SECONDS.labelValues(stage).startTimer()) {
      return action.get();
    }
  }
}
