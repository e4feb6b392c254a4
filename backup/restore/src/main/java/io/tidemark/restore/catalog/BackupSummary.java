package io.tidemark.restore.catalog;

import com.google.common.collect.Range;
import io.tidemark.api.Timestamps;
import io.tidemark.archive.checkpoint.CheckpointState;
import io.tidemark.runtime.text.JsonTimestamp;
import java.util.Locale;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * The restorable window of an incarnation. {@code earliestTs} and {@code checkpointTs} are null if
 * nothing is restorable.
 *
 * @param damage why the checkpoint or the window object is unreadable, or null
 */
public record BackupSummary(
    String task,
    String incarnation,
    @Nullable String clusterId,
    @Nullable CheckpointState state,
    @JsonTimestamp @Nullable Long startTs,
    @JsonTimestamp @Nullable Long earliestTs,
    @JsonTimestamp @Nullable Long checkpointTs,
    @Nullable String damage) {

  /** Returns whether the window contains any time of {@code period}. */
  boolean canRestoreAny(Range<Long> period) {
    return earliestTs != null
        && checkpointTs != null
        && Range.closed(earliestTs, checkpointTs).isConnected(period);
  }

  /** Returns whether it has published, and had started by the end of {@code period}. */
  boolean hasStartedBy(Range<Long> period) {
    return startTs != null && checkpointTs != null && Range.atLeast(startTs).isConnected(period);
  }

  public String describeState() {
    return state == null ? "damaged" : state.name().toLowerCase(Locale.ROOT);
  }

  public String describeWindow() {
    if (earliestTs == null || checkpointTs == null) {
      return Objects.requireNonNullElse(
          damage, "nothing is restorable until the base snapshot completes");
    }
    return Timestamps.format(earliestTs) + " to " + Timestamps.format(checkpointTs);
  }
}
