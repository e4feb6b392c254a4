package io.tidemark.engine.region;

import com.google.protobuf.ByteString;
import io.tidemark.api.InvalidInputException;
import io.tidemark.api.Key;
import io.tidemark.api.KeyRange;
import io.tidemark.api.KeyRanges;
import io.tidemark.api.Limits;
import io.tidemark.api.Timestamps;
import io.tidemark.api.proto.KvError;
import io.tidemark.engine.error.OperationFailedException;
import io.tidemark.engine.mvcc.GroupTimestamps;
import java.util.List;
import java.util.Optional;

/** Decides whether a group may serve a key. A refusal is an {@link OperationFailedException}. */
public final class AccessChecker {
  private final RegionTable regions;
  private final RestoreFences fences;
  private final GroupTimestamps timestamps;

  public AccessChecker(RegionTable regions, RestoreFences fences, GroupTimestamps timestamps) {
    this.regions = regions;
    this.fences = fences;
    this.timestamps = timestamps;
  }

  /** Rejects a timestamp that cannot be stored in a row key, or that has no successor. */
  public static void checkTimestamp(String parameter, long timestamp) {
    if (timestamp <= 0 || timestamp == Long.MAX_VALUE) {
      throw new InvalidInputException(parameter + " " + timestamp + " is not a valid timestamp");
    }
  }

  /** Returns {@code bytes} as a key that is valid and that the group holds. */
  public Key parseHeldKey(ByteString bytes) {
    Limits.checkKeySize(bytes.size());
    Key key = Key.of(bytes);
    if (!regions.holdsKey(key)) {
      throw new OperationFailedException(KvError.Code.WRONG_GROUP, key, "is not in this group");
    }
    return key;
  }

  /** Checks that the group has the versions of {@code key} from {@code timestamp} onwards. */
  public void checkReadable(Key key, long timestamp) {
    if (fences.isEmpty()) {
      checkNotCollected(key, timestamp);
    } else {
      checkReadable(KeyRange.ofKey(key), timestamp);
    }
  }

  /** Checks that the current state of {@code key} is at this cluster's time, not a standby's. */
  public void checkCurrent(Key key, long readTs) {
    if (!fences.getRoles().isEmpty()) {
      checkCurrent(KeyRange.ofKey(key), readTs);
    }
  }

  public void checkCurrent(KeyRange range, long readTs) {
    RangeRoles roles = fences.getRoles();
    if (roles.getStandbyRanges().overlaps(range)) {
      throw OperationFailedException.ofStandbyRead(
          range.startKey(), readTs, roles.getStandbyRole());
    }
  }

  /** Checks that {@code key} has the history that it had when a snapshot was opened. */
  public void checkSameHistory(Key key, long openTs) {
    if (fences.getRoles().hasStandbyAfter(openTs)) {
      fences.getRoles().checkSameHistory(KeyRange.ofKey(key), openTs);
    }
  }

  public void checkSameHistory(Iterable<KeyRange> ranges, long openTs) {
    if (fences.getRoles().hasStandbyAfter(openTs)) {
      ranges.forEach(range -> fences.getRoles().checkSameHistory(range, openTs));
    }
  }

  public void checkReadable(KeyRange range, long timestamp) {
    KeyRanges standbyRanges = fences.getRoles().getStandbyRanges();
    standbyRanges.clip(range).forEach(part -> fences.getRoles().checkStandbyRead(part, timestamp));
    for (KeyRange part :
        standbyRanges.isEmpty() ? List.of(range) : standbyRanges.complement().clip(range)) {
      checkNotCollected(part.startKey(), timestamp);
      checkNotRestored(part, timestamp);
    }
  }

  /**
   * Checks that no role or rollback keeps the transaction with {@code startTs} from locking {@code
   * key}.
   */
  public void checkLockable(Key key, long startTs) {
    if (!fences.getRoles().isEmpty()) {
      Optional<String> refusal = fences.getRoles().findWriteRefusal(KeyRange.ofKey(key));
      if (refusal.isPresent()) {
        throw new OperationFailedException(KvError.Code.RESTORING, key, refusal.get());
      }
    }
    RollbackFences rollbacks = fences.getRollbacks();
    if (rollbacks.isEmpty()) {
      return;
    }
    if (rollbacks.isFenced(KeyRange.ofKey(key))) {
      throw new OperationFailedException(
          KvError.Code.RESTORING,
          key,
          "is in a range that is being rolled back; if that command has died, run it again or with --abort");
    }
    if (rollbacks.isRewrittenAfter(key, startTs)) {
      throw new OperationFailedException(
          KvError.Code.WRITE_CONFLICT,
          key,
          "is in a range that was rolled back after start_ts=" + startTs);
    }
  }

  /** Checks that no rollback has yet to write {@code key} at or below {@code readTs}. */
  public void checkRollbacksApplied(Key key, long readTs) {
    if (!fences.getRollbacks().isEmpty()) {
      checkRollbacksApplied(KeyRange.ofKey(key), readTs);
    }
  }

  public void checkRollbacksApplied(KeyRange range, long readTs) {
    if (readTs > fences.getRollbacks().computeResolvedTs(range)) {
      throw new OperationFailedException(
          KvError.Code.LOCKED, range.startKey(), "is in a range whose rollback is committing");
    }
  }

  private void checkNotCollected(Key key, long timestamp) {
    if (timestamp < timestamps.getGcTs()) {
      throw new OperationFailedException(
          KvError.Code.TIMESTAMP_TOO_OLD,
          key,
          "has no history at %s: the garbage collection timestamp is %s"
              .formatted(Timestamps.format(timestamp), Timestamps.format(timestamps.getGcTs())));
    }
  }

  private void checkNotRestored(KeyRange range, long timestamp) {
    if (fences.isFenced(range) || fences.isReserved(range)) {
      throw new OperationFailedException(
          KvError.Code.RESTORING, range.startKey(), "is in a range that is being restored");
    }
    if (fences.isHistoryReplaced(range, timestamp)) {
      throw new OperationFailedException(
          KvError.Code.TIMESTAMP_TOO_OLD,
          range.startKey(),
          "has no history at %s: its range has been restored"
              .formatted(Timestamps.format(timestamp)));
    }
  }
}
