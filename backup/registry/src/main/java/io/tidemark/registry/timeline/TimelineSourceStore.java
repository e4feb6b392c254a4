package io.tidemark.registry.timeline;

import io.tidemark.api.KeyRanges;
import io.tidemark.api.TidemarkException;
import io.tidemark.api.source.ChangeSource;
import io.tidemark.api.source.VersionRecords;
import io.tidemark.api.store.ClockStep;
import io.tidemark.api.store.SourceStore;
import io.tidemark.metadata.MetadataClient;
import io.tidemark.runtime.concurrent.PeriodicTask;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;

/** Answers a coordinator from the timeline of a source, which it closes. */
public final class TimelineSourceStore implements SourceStore {
  private static final Duration WARNING_INTERVAL = Duration.ofSeconds(5);

  private final ChangeSource source;
  private final Timeline timeline;
  private final PeriodicTask warningTask;
  private volatile List<String> warnings = List.of();

  public TimelineSourceStore(
      MetadataClient metadata, ChangeSource source, StorageTimeReader storageTimes) {
    this.source = source;
    timeline = new Timeline(metadata, source, storageTimes);
    warningTask = PeriodicTask.start("read-source-warnings", WARNING_INTERVAL, this::readWarnings);
  }

  private void readWarnings() {
    List<String> current = new ArrayList<>();
    try {
      timeline.readClockWarning().ifPresent(current::add);
      String historyId = timeline.getCachedPage().historyId();
      if (!historyId.isEmpty()) {
        current.addAll(source.readWarnings(historyId));
      }
    } catch (TidemarkException _) {
      // This fault stalls the tasks, and their blockers name it.
    }
    warnings = List.copyOf(current);
  }

  @Override
  public List<String> listWarnings() {
    return warnings;
  }

  /** The result is at least the timestamp of every acknowledged commit. */
  @Override
  public long fetchTimestamp() {
    return timeline.advanceTimeline().closedTs();
  }

  @Override
  public long fetchTimestampBound() {
    return timeline.readClosedTs();
  }

  @Override
  public long chooseStartTimestamp() {
    return timeline.beginSnapshot();
  }

  @Override
  public KeyRanges extendTaskRanges(KeyRanges ranges) {
    return ranges.union(KeyRanges.of(VersionRecords.RANGE));
  }

  @Override
  public List<ClockStep> readClockSteps() {
    return timeline.readClockSteps();
  }

  @Override
  public void close() {
    warningTask.close();
    source.close();
  }
}
