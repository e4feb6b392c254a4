package io.tidemark.registry.standby;

import io.tidemark.api.IncarnationId;
import io.tidemark.api.KeyRanges;
import io.tidemark.api.TaskName;
import io.tidemark.api.restore.StandbyStore;
import io.tidemark.metadata.zookeeper.DocumentCodec;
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
 * @param rewind null unless the ranges are those of a former source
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
    long seedTs,
    @Nullable Rewind rewind) {
  /** Records that {@code savedFile} durably has what the rewind discards. */
  public record Rewind(StandbyStore.RewindKind kind, String savedFile) {}

  public StandbySpec withRewind(Rewind newRewind, IncarnationId incarnation, long timestamp) {
    return new StandbySpec(
        id,
        storageUrl,
        task,
        keysetPath,
        ranges,
        hasAllRanges,
        delay,
        incarnation,
        timestamp,
        newRewind);
  }

  public static StandbySpec decodeSettings(byte[] settings) {
    return DocumentCodec.decodeDocument("of the groups' standby", settings, StandbySpec.class);
  }

  public byte[] encodeSettings() {
    return DocumentCodec.encodeDocument(id, this);
  }

  public StandbyStore.Standby toStandby() {
    return new StandbyStore.Standby(id, ranges, seedTs, rewind != null);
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
