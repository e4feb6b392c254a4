package io.tidemark.restore.read;

import com.google.errorprone.annotations.CanIgnoreReturnValue;
import io.tidemark.api.InvalidInputException;
import io.tidemark.api.KeyRanges;
import io.tidemark.api.Timestamps;
import io.tidemark.api.store.ClockStep;
import io.tidemark.archive.BackupLayout;
import io.tidemark.archive.encryption.Encryption;
import io.tidemark.catalog.Backup;
import io.tidemark.catalog.BackupLocation;
import io.tidemark.restore.proof.UnprovenTimeException;
import io.tidemark.restore.scan.DamagedSnapshotException;
import io.tidemark.storage.ObjectStore;
import java.util.Optional;
import java.util.function.Function;

/** A time and ranges to recover, and the view of the backup to recover them from. */
public record RecoveryPoint(Backup backup, long timestamp, KeyRanges ranges) {
  /** Resolves {@code target} without reading records, so a damaged block may still fail a read. */
  public static RecoveryPoint resolveTarget(
      ObjectStore store,
      BackupLocation location,
      RecoveryTarget target,
      KeyRanges requestedRanges) {
    return readTarget(store, location, target, requestedRanges, Function.identity());
  }

  /**
   * Resolves {@code target} and applies {@code read} to it. For the latest provable time, it
   * applies {@code read} again, to another point, after an {@link UnprovenTimeException} or a
   * {@link DamagedSnapshotException}.
   */
  @CanIgnoreReturnValue
  public static <T> T readTarget(
      ObjectStore store,
      BackupLocation location,
      RecoveryTarget target,
      KeyRanges requestedRanges,
      Function<RecoveryPoint, T> read) {
    BackupLayout layout = location.layout();
    Encryption encryption = Encryption.load(location.keysetFile());
    if (target instanceof RecoveryTarget.LatestProvable(long limitTs)) {
      return new ProvableTimeSearch(store, layout, encryption, limitTs, requestedRanges)
          .readLatestPoint(read);
    }
    Backup backup = Backup.open(store, layout, encryption).withManifestCache();
    long timestamp = target.findTimestamp().orElse(backup.getCheckpointTs());
    backup.checkTimestamp(timestamp);
    if (target instanceof RecoveryTarget.At at && at.isWallTime()) {
      checkWallTime(backup, timestamp);
    }
    return read.apply(new RecoveryPoint(backup, timestamp, backup.selectRanges(requestedRanges)));
  }

  private static void checkWallTime(Backup backup, long timestamp) {
    Optional<ClockStep> step = backup.checkpoint().findClockStep(timestamp);
    if (step.isPresent()) {
      throw new InvalidInputException(
          "time %s is ambiguous: the backup's clock stepped back or disagreed with another, or 'backup repair' could not rule that out, so the writes made between %s and %s can have later timestamps; pass a time outside that period, 'latest', or a decimal timestamp, which 'backup changes' prints for each write"
              .formatted(
                  Timestamps.toInstant(timestamp),
                  Timestamps.format(step.get().afterTs()),
                  Timestamps.format(step.get().untilTs())));
    }
  }
}
