package io.tidemark.registry.standby;

import io.tidemark.api.IncarnationId;
import io.tidemark.api.KeyRanges;
import io.tidemark.api.TaskName;
import io.tidemark.api.restore.StandbyStore;
import io.tidemark.registry.task.RestoreReservation;
import java.nio.file.Path;
import java.time.Duration;
import org.jspecify.annotations.Nullable;

/**
 * The settings of a standby, which never change.
 *
 * @param id also that of its reservation in the task registry
 * @param keysetPath the path of the keyset on every node, or null for no encryption
 * @param hasAllRanges whether {@code ranges} are all of the task's
 * @param delay how far the standby stays behind the clock
 */
public record StandbySpec(
    String id,
    String storageUrl,
    TaskName task,
    @Nullable String keysetPath,
    KeyRanges ranges,
    boolean hasAllRanges,
    Duration delay,
    IncarnationId seedIncarnation,
    long seedTs) {
  public StandbyStore.Standby toStandby() {
    return new StandbyStore.Standby(id, ranges, seedTs);
  }

  public RestoreReservation toReservation() {
    return new RestoreReservation(id, ranges, seedIncarnation, seedTs);
  }

  /** Returns the ID of the standby's pin, of its successor record and of its child incarnation. */
  public IncarnationId deriveChildId() {
    return toReservation().deriveChildId();
  }

  public @Nullable Path getKeysetFile() {
    return keysetPath == null ? null : Path.of(keysetPath);
  }
}
