package io.tidemark.registry.timeline;

import io.tidemark.api.KeyRanges;
import io.tidemark.api.source.ChangeSource;
import io.tidemark.api.source.VersionRecords;
import io.tidemark.api.store.ClockStep;
import io.tidemark.api.store.SourceStore;
import io.tidemark.metadata.MetadataClient;
import java.util.List;

/** Answers a coordinator from the timeline of a source, which it closes. */
public final class TimelineSourceStore implements SourceStore {
  private final ChangeSource source;
  private final Timeline timeline;

  public TimelineSourceStore(MetadataClient metadata, ChangeSource source) {
    this.source = source;
    timeline = new Timeline(metadata, source);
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
    source.close();
  }
}
