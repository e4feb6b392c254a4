package io.tidemark.registry.timeline;

import com.google.common.base.Ticker;
import io.grpc.Deadline;
import io.tidemark.api.IncarnationId;
import io.tidemark.api.UnavailableException;
import io.tidemark.registry.task.RegistryState;
import io.tidemark.registry.task.TaskRecord;
import io.tidemark.registry.task.TaskSpec;
import io.tidemark.registry.timeline.ClockComparison.StorageTime;
import io.tidemark.runtime.concurrent.Deadlines;
import java.time.Duration;
import java.time.Instant;
import java.time.InstantSource;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Future;
import java.util.function.Function;
import java.util.function.Supplier;

/**
 * The clock of a {@link Timeline}, which shows only times that a second clock confirms.
 * Thread-safe.
 */
final class ConfirmedClock implements InstantSource {
  /** No {@link ClockComparison} finds a confirmed time. */
  static final class DisagreementException extends UnavailableException {
    DisagreementException(String message) {
      super(message);
    }
  }

  /** The clock of the storage of one task. */
  record TaskClock(TaskSpec spec, StorageClock clock) {
    boolean isDirectory() {
      return spec.storageUrl().startsWith("file:");
    }

    Optional<StorageTime> findTime(long startNanos, long endNanos) {
      return clock.findTime(startNanos, endNanos).map(time -> new StorageTime(spec.name(), time));
    }

    Optional<String> findFailure() {
      return clock
          .findFailure()
          .map(
              cause ->
                  "cannot read the storage's clock of task %s, which must confirm the backup's: %s"
                      .formatted(spec.name(), cause));
    }
  }

  private static final Duration READ_INTERVAL = Duration.ofSeconds(10);

  /** The interval and the timeout of the reads of a storage's clock while no time is confirmed. */
  private static final Duration RETRY_INTERVAL = Duration.ofSeconds(1);

  private final InstantSource metadataClock;
  private final InstantSource localClock;
  private final Supplier<RegistryState> registry;
  private final Function<TaskSpec, StorageClock> clockFactory;
  private final Ticker ticker;
  private final Map<IncarnationId, StorageClock> storageClocks = new ConcurrentHashMap<>();

  /** {@code registry} must not be stale, because without a task no storage is compared. */
  ConfirmedClock(
      InstantSource metadataClock,
      InstantSource localClock,
      Supplier<RegistryState> registry,
      Function<TaskSpec, StorageClock> clockFactory,
      Ticker ticker) {
    this.metadataClock = metadataClock;
    this.localClock = localClock;
    this.registry = registry;
    this.clockFactory = clockFactory;
    this.ticker = ticker;
  }

  /**
   * @throws DisagreementException if the clocks disagree
   * @throws UnavailableException if a storage has not answered since this process started, and no
   *     other stands in for it
   */
  @Override
  public Instant instant() {
    ClockComparison comparison = compareClocks();
    return comparison
        .findConfirmedTime()
        .orElseThrow(
            () ->
                new DisagreementException(
                    "%s; the backup gives no write a time until the clocks agree within %d s"
                        .formatted(
                            comparison.describeDisagreement(),
                            ClockHistory.TOLERANCE.toSeconds())));
  }

  /** Describes the metadata server's clock if it is wrong and this process's stands in for it. */
  Optional<String> readWarning() {
    ClockComparison comparison = compareClocks();
    return Optional.of(comparison.describeDisagreement() + "; correct it")
        .filter(_ -> !comparison.isMetadataTimeConfirmed());
  }

  /** Starts the reads that are due, and returns the clock of each live task's storage. */
  List<TaskClock> refreshStorageClocks() {
    RegistryState state = registry.get();
    storageClocks.keySet().retainAll(state.listLiveIncarnations());
    List<TaskClock> clocks = state.listLiveTasks().stream().map(this::getTaskClock).toList();
    for (TaskClock task : clocks) {
      StorageClock clock = task.clock();
      var _ = clock.startRead(clock.findFailure().isEmpty() ? READ_INTERVAL : RETRY_INTERVAL);
    }
    return clocks;
  }

  private TaskClock getTaskClock(TaskRecord task) {
    return new TaskClock(
        task.spec(),
        storageClocks.computeIfAbsent(task.getIncarnation(), _ -> clockFactory.apply(task.spec())));
  }

  /** Reads the storages again before it reports that no time is confirmed. */
  private ClockComparison compareClocks() {
    List<TaskClock> clocks = refreshStorageClocks();
    // The failures are read first, so that a read which ends meanwhile is not taken for no clock.
    if (findBlockingFailure(clocks).isEmpty()) {
      ClockComparison comparison = readClocks(clocks);
      if (comparison.findConfirmedTime().isPresent()) {
        return comparison;
      }
    }
    Deadline deadline = Deadlines.createDeadline(RETRY_INTERVAL);
    for (Future<Boolean> read :
        clocks.stream().map(task -> task.clock().startRead(RETRY_INTERVAL)).toList()) {
      var _ = Deadlines.awaitResult(read, deadline);
    }
    Optional<String> failure = findBlockingFailure(clocks);
    if (failure.isPresent()) {
      throw new UnavailableException(failure.get());
    }
    return readClocks(clocks);
  }

  /**
   * Describes a storage that has not answered, unless the clock of a service stands in for it. That
   * of a directory cannot, because it is usually this machine's.
   */
  private Optional<String> findBlockingFailure(List<TaskClock> clocks) {
    long nowNanos = ticker.read();
    if (clocks.stream()
        .anyMatch(task -> !task.isDirectory() && task.findTime(nowNanos, nowNanos).isPresent())) {
      return Optional.empty();
    }
    return clocks.stream().flatMap(task -> task.findFailure().stream()).findFirst();
  }

  private ClockComparison readClocks(List<TaskClock> clocks) {
    long startNanos = ticker.read();
    Instant metadataTime = metadataClock.instant();
    Instant localTime = localClock.instant();
    long endNanos = ticker.read();
    return new ClockComparison(
        metadataTime,
        new TimeBounds(localTime.minusNanos(endNanos - startNanos), localTime),
        clocks.stream().flatMap(task -> task.findTime(startNanos, endNanos).stream()).toList());
  }
}
