package io.tidemark.node.group;

import com.google.common.base.Ticker;
import io.tidemark.api.GroupId;
import io.tidemark.runtime.file.LocalFiles;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.HashMap;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;

/**
 * Decides whether a node's disk can hold replicas. One failure of a replica does not count, nor
 * does the long rebuild that may follow it. Thread-safe.
 */
final class DiskHealth {
  static final Duration PROBE_INTERVAL = Duration.ofSeconds(5);
  static final Duration PROBE_TIMEOUT = Duration.ofSeconds(10);

  /** Failures of one replica form a series if each follows the previous one within this time. */
  static final Duration MAX_FAILURE_GAP = Duration.ofSeconds(30);

  static final int MIN_FAILURE_COUNT = 3;

  private record FailureSeries(int count, long lastNanos, String description) {}

  private final Ticker ticker;
  private final Map<GroupId, FailureSeries> failures = new HashMap<>();
  private OptionalLong probeStartNanos = OptionalLong.empty();
  private Optional<String> probeFailure = Optional.empty();

  DiskHealth(Ticker ticker) {
    this.ticker = ticker;
  }

  /** Writes, syncs and reads a file, which also tests the disk of a node without replicas. */
  void probeDisk(Path directory) {
    startProbe();
    try {
      Path file = Files.createDirectories(directory).resolve("disk-probe");
      String contents = Long.toString(ticker.read());
      LocalFiles.syncPath(Files.writeString(file, contents));
      if (!Files.readString(file).equals(contents)) {
        throw new IOException(file + " differs from what was written");
      }
      finishProbe(Optional.empty());
    } catch (IOException e) {
      finishProbe(Optional.of("the disk of %s has failed: %s".formatted(directory, e)));
    }
  }

  synchronized void startProbe() {
    probeStartNanos = OptionalLong.of(ticker.read());
  }

  synchronized void recordReplicaFailure(GroupId group, String description) {
    dropEndedSeries();
    int count = failures.containsKey(group) ? failures.get(group).count() : 0;
    failures.put(group, new FailureSeries(count + 1, ticker.read(), description));
  }

  /** Describes why the disk cannot hold replicas at present, if it cannot. Never blocks. */
  synchronized Optional<String> findFailure() {
    if (probeStartNanos.stream().anyMatch(start -> hasElapsed(PROBE_TIMEOUT, start))) {
      return Optional.of(
          "the disk has not completed a write in %d s".formatted(PROBE_TIMEOUT.toSeconds()));
    }
    dropEndedSeries();
    return probeFailure.or(
        () ->
            failures.values().stream()
                .filter(series -> series.count() >= MIN_FAILURE_COUNT)
                .map(FailureSeries::description)
                .findFirst());
  }

  private synchronized void finishProbe(Optional<String> failure) {
    probeStartNanos = OptionalLong.empty();
    probeFailure = failure;
  }

  private void dropEndedSeries() {
    failures.values().removeIf(series -> hasElapsed(MAX_FAILURE_GAP, series.lastNanos()));
  }

  private boolean hasElapsed(Duration duration, long startNanos) {
    return ticker.read() - startNanos > duration.toNanos();
  }
}
