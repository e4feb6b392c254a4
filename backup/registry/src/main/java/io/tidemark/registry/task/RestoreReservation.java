package io.tidemark.registry.task;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.tidemark.api.IncarnationId;
import io.tidemark.api.KeyRanges;
import io.tidemark.api.TaskName;
import java.util.UUID;
import org.jspecify.annotations.Nullable;

/**
 * A restore into this cluster. Ingestion bypasses the changelog, so no task may cover {@code
 * ranges} while the restore is active, nor start before {@code endTs} afterward.
 *
 * @param id unique to one restore, and kept when that restore resumes
 * @param ranges the restored ranges while active, and their span afterward
 * @param source the incarnation that is being restored
 * @param restoredTs the time that is being restored, pinned for a resumed restore
 * @param endTs a timestamp of this cluster after the last ingestion, or null while active
 * @param childName the name that an active restore holds for the task that will continue its backup
 */
public record RestoreReservation(
    String id,
    KeyRanges ranges,
    IncarnationId source,
    long restoredTs,
    @Nullable Long endTs,
    @Nullable TaskName childName) {
  /** Begins the ID of a standby, which holds its ranges like a restore until it ends. */
  public static final String STANDBY_ID_PREFIX = "standby-";

  public RestoreReservation(
      String id, KeyRanges ranges, IncarnationId source, long restoredTs, @Nullable Long endTs) {
    this(id, ranges, source, restoredTs, endTs, null);
  }

  /** Creates an active reservation. */
  public RestoreReservation(String id, KeyRanges ranges, IncarnationId source, long restoredTs) {
    this(id, ranges, source, restoredTs, null);
  }

  public RestoreReservation withChildName(TaskName name) {
    return new RestoreReservation(id, ranges, source, restoredTs, endTs, name);
  }

  public boolean isStandby() {
    return id.startsWith(STANDBY_ID_PREFIX);
  }

  /** Returns whether this is a standby, and {@code restore} is exactly its seed. */
  boolean isSeededBy(RestoreReservation restore) {
    return isStandby()
        && !restore.isStandby()
        && restore.childName == null
        && restore.ranges.equals(ranges)
        && restore.source.equals(source)
        && restore.restoredTs == restoredTs;
  }

  public boolean isActive() {
    return endTs == null;
  }

  /** Returns the ID of the incarnation that continues the backup, if the restore starts one. */
  public IncarnationId deriveChildId() {
    return new IncarnationId(UUID.nameUUIDFromBytes(("child/" + id).getBytes(UTF_8)).toString());
  }

  /** Returns whether the restore may have written after {@code timestamp}. */
  boolean endsAfter(long timestamp) {
    return endTs == null || endTs > timestamp;
  }

  /** Keeps only the span of the ranges, so that a task on the same ranges fits in the registry. */
  RestoreReservation finishAt(long newEndTs) {
    return new RestoreReservation(id, KeyRanges.of(ranges.getSpan()), source, restoredTs, newEndTs);
  }
}
