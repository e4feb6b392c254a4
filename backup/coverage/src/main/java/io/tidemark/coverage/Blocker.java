package io.tidemark.coverage;

import io.tidemark.api.GroupId;
import io.tidemark.api.KeyRange;
import java.util.OptionalLong;
import org.jspecify.annotations.Nullable;

/**
 * A range that holds the checkpoint back.
 *
 * @param timestamp the range's proven timestamp, or empty if it was never reported
 * @param group the group whose flush would advance the range, or null if no report names one
 * @param node the node that last reported {@code group}, or null if none has
 */
public record Blocker(
    KeyRange range,
    OptionalLong timestamp,
    Reason reason,
    @Nullable GroupId group,
    @Nullable String node) {
  /** What the reports show about why a range is behind. */
  public enum Reason {
    /** No newer report covers the range. */
    NO_REPORT,
    /** A transaction's lock holds the region's watermark. */
    LOCK,
    /** The range was reported, but a group that held it earlier has not flushed its writes. */
    PREDECESSOR,
    /**
     * The range was reported with a retention timestamp above the baseline, so history may be gone.
     */
    RETENTION
  }
}
