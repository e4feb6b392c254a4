package io.tidemark.coordinator.statemachine;

import io.tidemark.api.GroupId;
import io.tidemark.api.Timestamps;
import io.tidemark.api.feed.FlushReport;
import io.tidemark.api.feed.StreamFlush;
import io.tidemark.api.feed.Watermark;
import java.time.Duration;
import java.util.HashMap;
import java.util.Map;

/**
 * Tells from the reports whether the cluster is idle. One write needs a new watermark from every
 * group, so no node can decide that alone. Not thread-safe.
 */
final class WriteActivity {
  /** How far the checkpoint must be past the last write, so that a short pause changes nothing. */
  private static final Duration QUIET_PERIOD = Duration.ofSeconds(2);

  private final Map<GroupId, Long> offsets = new HashMap<>();
  private long lastWriteTs;

  void recordReport(FlushReport report) {
    for (StreamFlush stream : report.streams()) {
      Watermark watermark = stream.watermark();
      if (watermark.offset() > offsets.getOrDefault(watermark.group(), -1L)) {
        offsets.put(watermark.group(), watermark.offset());
        lastWriteTs = Math.max(lastWriteTs, watermark.closedTs());
      }
    }
  }

  boolean isIdle(long checkpointTs) {
    return !offsets.isEmpty() && checkpointTs >= Timestamps.plus(lastWriteTs, QUIET_PERIOD);
  }
}
