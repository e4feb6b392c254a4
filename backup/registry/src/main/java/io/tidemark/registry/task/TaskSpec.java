package io.tidemark.registry.task;

import com.fasterxml.jackson.annotation.JsonInclude;
import io.tidemark.api.IncarnationId;
import io.tidemark.api.InvalidInputException;
import io.tidemark.api.KeyRanges;
import io.tidemark.api.TaskName;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Objects;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/**
 * The settings of one incarnation. Only the intervals and the retention can change.
 *
 * @param storageUrl the storage root; the incarnation's objects are under {@code NAME/INCARNATION/}
 * @param retention the length of the restorable window, or null to keep everything
 * @param keysetPath the path of the encryption keyset on every server, or null for no encryption;
 *     the keys themselves never enter the registry
 * @param idleFlushInterval replaces {@code flushInterval} while no group has writes, unless it is
 *     null. Release 0.4.0 cannot read a registry that has one.
 * @param joinedTaskId the {@linkplain #getTaskId ID} of the task that this incarnation has joined
 *     as a further destination, or null for a task's first. It needs protocol version 4.
 */
public record TaskSpec(
    TaskName name,
    IncarnationId incarnation,
    String storageUrl,
    long startTs,
    KeyRanges ranges,
    Duration flushInterval,
    @Nullable Duration retention,
    @Nullable String keysetPath,
    @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable Duration idleFlushInterval,
    @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable IncarnationId joinedTaskId) {
  public static final Duration MIN_FLUSH_INTERVAL = Duration.ofMillis(10);
  public static final Duration MAX_FLUSH_INTERVAL = Duration.ofHours(1);

  public static final Duration DEFAULT_FLUSH_INTERVAL = Duration.ofMillis(250);
  public static final Duration DEFAULT_IDLE_FLUSH_INTERVAL = Duration.ofSeconds(2);
  private static final Duration LARGE_CLUSTER_FLUSH_INTERVAL = Duration.ofMillis(160);
  private static final int MAX_SMALL_CLUSTER_NODE_COUNT = 16;

  public TaskSpec {
    if (ranges.isEmpty()) {
      throw new InvalidInputException("task '%s' has no ranges".formatted(name));
    }
    if (flushInterval.compareTo(MIN_FLUSH_INTERVAL) < 0
        || flushInterval.compareTo(MAX_FLUSH_INTERVAL) > 0) {
      throw new InvalidInputException(
          "flush interval must be between 10ms and 1h: %dms".formatted(flushInterval.toMillis()));
    }
    if (retention != null && !retention.isPositive()) {
      throw new InvalidInputException(
          "retention must be positive: %dms".formatted(retention.toMillis()));
    }
  }

  /** Creates the settings of a task's first destination. */
  public TaskSpec(
      TaskName name,
      IncarnationId incarnation,
      String storageUrl,
      long startTs,
      KeyRanges ranges,
      Duration flushInterval,
      @Nullable Duration retention,
      @Nullable String keysetPath,
      @Nullable Duration idleFlushInterval) {
    this(
        name,
        incarnation,
        storageUrl,
        startTs,
        ranges,
        flushInterval,
        retention,
        keysetPath,
        idleFlushInterval,
        null);
  }

  /** Creates the settings of a task that flushes at {@code flushInterval} even while it is idle. */
  public TaskSpec(
      TaskName name,
      IncarnationId incarnation,
      String storageUrl,
      long startTs,
      KeyRanges ranges,
      Duration flushInterval,
      @Nullable Duration retention,
      @Nullable String keysetPath) {
    this(
        name, incarnation, storageUrl, startTs, ranges, flushInterval, retention, keysetPath, null);
  }

  /** Creates the settings of an unencrypted task that keeps everything. */
  public TaskSpec(
      TaskName name,
      IncarnationId id,
      String url,
      long startTs,
      KeyRanges ranges,
      Duration interval) {
    this(name, id, url, startTs, ranges, interval, /* retention= */ null, /* keysetPath= */ null);
  }

  /**
   * Returns the default flush interval of a busy cluster. A large one waits for the slowest of many
   * groups, and needs a shorter interval for a lag of 1 s. See journal/one-second-lag.md.
   */
  public static Duration chooseFlushInterval(int nodeCount) {
    return nodeCount > MAX_SMALL_CLUSTER_NODE_COUNT
        ? LARGE_CLUSTER_FLUSH_INTERVAL
        : DEFAULT_FLUSH_INTERVAL;
  }

  /** Sets an interval that applies whether or not the cluster has writes. */
  public TaskSpec withFlushInterval(Duration newInterval) {
    return new TaskSpec(
        name,
        incarnation,
        storageUrl,
        startTs,
        ranges,
        newInterval,
        retention,
        keysetPath,
        null,
        joinedTaskId);
  }

  public TaskSpec withRetention(Duration newRetention) {
    return new TaskSpec(
        name,
        incarnation,
        storageUrl,
        startTs,
        ranges,
        flushInterval,
        newRetention,
        keysetPath,
        idleFlushInterval,
        joinedTaskId);
  }

  /** Returns the ID that the destinations of one task share: the incarnation of its first. */
  public IncarnationId getTaskId() {
    return Objects.requireNonNullElse(joinedTaskId, incarnation);
  }

  /** Returns the settings of another destination of this task. */
  public TaskSpec createDestination(IncarnationId newIncarnation, String newUrl, long newStartTs) {
    return new TaskSpec(
        name,
        newIncarnation,
        newUrl,
        newStartTs,
        ranges,
        flushInterval,
        retention,
        keysetPath,
        idleFlushInterval,
        getTaskId());
  }

  public boolean hasSameIntervals(TaskSpec other) {
    return flushInterval.equals(other.flushInterval)
        && Objects.equals(idleFlushInterval, other.idleFlushInterval);
  }

  /** Returns the longest time between two flushes of a healthy node. */
  public Duration getMaxFlushInterval() {
    return Objects.requireNonNullElse(idleFlushInterval, flushInterval);
  }

  public Optional<Path> findKeysetFile() {
    return Optional.ofNullable(keysetPath).map(Path::of);
  }
}
