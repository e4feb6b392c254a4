package io.tidemark.backupadapter.retention;

import com.google.common.collect.Comparators;
import io.prometheus.metrics.core.metrics.Gauge;
import io.tidemark.api.Timestamps;
import io.tidemark.api.UnavailableException;
import io.tidemark.metadata.topology.MedianSetting;
import io.tidemark.node.group.HostedGroup;
import io.tidemark.registry.task.TaskRecord;
import io.tidemark.registry.task.TaskRegistry;
import io.tidemark.runtime.config.StoreConfig;
import io.tidemark.runtime.file.DiskReserve;
import java.time.Duration;
import java.util.Collection;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.LongSupplier;
import java.util.function.Predicate;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Fails a task before the history that it holds uses up the disk reserve, so that a backup never
 * stops the store. It needs neither backup storage nor a coordinator.
 */
final class BacklogLimiter {
  private static final Logger logger = LoggerFactory.getLogger(BacklogLimiter.class);
  private static final Gauge BACKLOG_RATIO =
      Gauge.builder()
          .name("tidemark_node_backlog_ratio")
          .help("The largest changelog on this node over the backlog limit. A task fails above 1.")
          .register();

  /**
   * The changelog that a disk at its reserve still keeps: enough for a task that is starting, and
   * for a healthy one, whose hold the owner raises every few seconds.
   */
  private static final Duration MIN_CHANGELOG_WINDOW = Duration.ofSeconds(15);

  private final String nodeName;
  private final StoreConfig config;
  private final ClusterBacklogLimit clusterLimit;
  private final DiskReserve nodeReserve;
  private final TaskRegistry registry;
  private final LongSupplier timestampSource;
  private volatile long projectedLimitBytes = Long.MAX_VALUE;

  /** The largest size of all changelogs since the disk reached its reserve. */
  private long peakRetainedBytes;

  BacklogLimiter(
      String nodeName,
      StoreConfig config,
      ClusterBacklogLimit clusterLimit,
      DiskReserve nodeReserve,
      TaskRegistry registry,
      LongSupplier timestampSource) {
    this.nodeName = nodeName;
    this.config = config;
    this.clusterLimit = clusterLimit;
    this.nodeReserve = nodeReserve;
    this.registry = registry;
    this.timestampSource = timestampSource;
  }

  long getProjectedLimitBytes() {
    return projectedLimitBytes;
  }

  /** Checks every replica of the node, since a follower's disk can be the smallest. */
  void enforceLimit(List<HostedGroup> groups) {
    Map<HostedGroup, Backlog> backlogs = new HashMap<>();
    for (HostedGroup group : groups) {
      try {
        backlogs.put(group, Backlog.measureBacklog(group));
      } catch (UnavailableException e) {
        logger.debug("Cannot measure the backlog of group {}: {}", group.getId(), e.getMessage());
      }
    }
    long limitBytes =
        clusterLimit.findLimitBytes(
            MedianSetting.MAX_BACKLOG_BYTES,
            bytes ->
                backlogs.values().stream().anyMatch(backlog -> backlog.retainedBytes() > bytes));
    DiskReserve reserve =
        nodeReserve.limitSize(
            clusterLimit.findLimitBytes(
                MedianSetting.DISK_RESERVE_BYTES,
                bytes -> isReserveUsedBy(backlogs.values(), nodeReserve.limitSize(bytes))));
    recordLargestBacklog(backlogs.values(), limitBytes, reserve);
    backlogs.forEach((group, backlog) -> enforceClusterLimit(group, backlog, limitBytes));
    long releasedBytes = measureReleasedBytes(backlogs.values(), reserve);
    if (isReserveUsedBy(backlogs.values(), reserve)) {
      protectReserve(backlogs.values(), reserve, releasedBytes);
    }
  }

  /** Returns by how much the changelogs have shrunk while the disk has stayed at its reserve. */
  private long measureReleasedBytes(Collection<Backlog> backlogs, DiskReserve reserve) {
    long retainedBytes = backlogs.stream().mapToLong(Backlog::retainedBytes).sum();
    peakRetainedBytes =
        reserve.measureAvailableBytes() < 0
            ? Math.max(peakRetainedBytes, retainedBytes)
            : retainedBytes;
    return peakRetainedBytes - retainedBytes;
  }

  private static boolean isReserveUsedBy(Collection<Backlog> backlogs, DiskReserve reserve) {
    long retainedBytes =
        backlogs.stream()
            .mapToLong(backlog -> backlog.retainedBytes() + backlog.oldVersionBytes())
            .sum();
    return reserve.measureAvailableBytes() < 0 && retainedBytes > reserve.getSignificantBytes();
  }

  private void recordLargestBacklog(
      Collection<Backlog> backlogs, long clusterLimitBytes, DiskReserve reserve) {
    Backlog largest =
        backlogs.stream()
            .max(Comparator.comparingLong(Backlog::retainedBytes))
            .orElse(new Backlog(0, 0, 0, Map.of()));
    long limitBytes =
        largest.projectLimitBytes(clusterLimitBytes, reserve, Math.max(1, backlogs.size()));
    projectedLimitBytes = limitBytes;
    BACKLOG_RATIO.set((double) largest.retainedBytes() / limitBytes);
  }

  private void enforceClusterLimit(HostedGroup group, Backlog backlog, long limitBytes) {
    if (backlog.retainedBytes() > limitBytes) {
      failTasks(
          task -> backlog.isHeldAboveLimitBy(task, limitBytes),
          "the changelog of group %s on %s has %d bytes; the limit, set by store.max_backlog_bytes, is %d bytes"
              .formatted(group.getId(), nodeName, backlog.retainedBytes(), limitBytes));
      raiseRetention(timestampSource.getAsLong(), config.historyWindow());
    }
  }

  private void protectReserve(
      Collection<Backlog> backlogs, DiskReserve reserve, long releasedBytes) {
    long currentTs = timestampSource.getAsLong();
    long stalledTs = Timestamps.minus(currentTs, MIN_CHANGELOG_WINDOW);
    // Released space returns only after a compaction. Half of the reserve may bridge that time.
    if (-reserve.measureAvailableBytes() > Math.min(releasedBytes, reserve.reserveBytes() / 2)) {
      failTasks(
          task -> Backlog.isDiskFilledBy(task, backlogs, stalledTs, reserve),
          "its backlog has used up the disk space of %s: %s"
              .formatted(nodeName, reserve.describeSpace()));
    }
    raiseRetention(currentTs, Comparators.min(config.historyWindow(), MIN_CHANGELOG_WINDOW));
  }

  private void failTasks(Predicate<TaskRecord> isAtFault, String reason) {
    // A failure is final, so it is decided on a fresh read and not on the cache.
    for (TaskRecord task : registry.readState().listLiveTasks()) {
      if (isAtFault.test(task)) {
        registry.failTask(task.getIncarnation(), reason);
        logger.error("Task {} has failed: {}", task.getName(), reason);
      }
    }
  }

  /**
   * The owning coordinator does this routinely, but the backlog may be due to its absence. Old
   * versions always keep the whole history window, because transactions read them.
   */
  private void raiseRetention(long currentTs, Duration changelogWindow) {
    registry.raiseRetention(
        Timestamps.minus(currentTs, changelogWindow),
        Timestamps.minus(currentTs, config.historyWindow()));
  }
}
