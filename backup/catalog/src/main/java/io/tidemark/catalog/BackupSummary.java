package io.tidemark.catalog;

import com.google.common.collect.Range;
import io.tidemark.api.Timestamps;
import io.tidemark.archive.checkpoint.CheckpointState;
import io.tidemark.archive.checkpoint.ParentLink;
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
    @Nullable String damage,
    @Nullable Parent parent,
    boolean deleted) {

  /** The {@link ParentLink} of a continued incarnation. */
  public record Parent(String incarnation, @JsonTimestamp long restoredTs, boolean hasAllRanges) {
    static Parent fromLink(ParentLink link) {
      return new Parent(link.incarnation().value(), link.restoredTs(), link.hasAllRanges());
    }
  }

  /**
   * Returns whether this incarnation has taken over the history of {@code other}: it continues all
   * ranges of {@code other}, which has published nothing since.
   */
  boolean supersedes(BackupSummary other) {
    return parent != null
        && startTs != null
        && parent.incarnation().equals(other.incarnation())
        && parent.hasAllRanges()
        && (other.deleted() || (other.checkpointTs() != null && other.checkpointTs() < startTs));
  }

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
    if (deleted) {
      return "nothing; the data has been deleted";
    }
    if (earliestTs == null || checkpointTs == null) {
      return Objects.requireNonNullElse(
          damage,
          parent == null
              ? "nothing is restorable until the base snapshot completes"
              : "nothing is restorable until the restore completes");
    }
    return Timestamps.format(earliestTs)
        + " to "
        + Timestamps.format(checkpointTs)
        + (parent == null ? "" : ", continuing " + parent.incarnation());
  }
}
