package io.tidemark.metadata.task;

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
 * The settings of one incarnation, which never change.
 *
 * @param storageUrl the storage root; the incarnation's objects are under {@code NAME/INCARNATION/}
 * @param retention the length of the restorable window, or null to keep everything
 * @param keysetPath the path of the encryption keyset on every server, or null for no encryption;
 *     the keys themselves never enter the registry
 * @param idleFlushInterval replaces {@code flushInterval} while no group has writes, unless it is
 *     null. Release 0.4.0 cannot read a registry that has one.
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
    @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable Duration idleFlushInterval) {
  public static final Duration MIN_FLUSH_INTERVAL = Duration.ofMillis(10);
  public static final Duration MAX_FLUSH_INTERVAL = Duration.ofHours(1);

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

  /** Returns the longest time between two flushes of a healthy node. */
  public Duration getMaxFlushInterval() {
    return Objects.requireNonNullElse(idleFlushInterval, flushInterval);
  }

  public Optional<Path> findKeysetFile() {
    return Optional.ofNullable(keysetPath).map(Path::of);
  }
}
