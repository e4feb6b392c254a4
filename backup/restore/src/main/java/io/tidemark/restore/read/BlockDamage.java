package io.tidemark.restore.read;

import io.tidemark.api.DamagedBackupException;
import io.tidemark.archive.proto.SnapshotEntry;
import io.tidemark.catalog.Backup;
import io.tidemark.restore.proof.UnprovenTimeException;
import io.tidemark.restore.scan.DamagedSnapshotException;
import java.util.HashSet;
import java.util.NavigableSet;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;

/** The damage that reads of the data have found, and that footers do not show. Not thread-safe. */
final class BlockDamage {
  private final Set<Long> snapshotTimes = new HashSet<>();
  private final Set<String> logManifestNames = new HashSet<>();

  /** The times past which a read of the segments has failed. */
  private final NavigableSet<Long> segmentLimits = new TreeSet<>();

  /** A read of changes also needs the log before a snapshot, so no snapshot bypasses its damage. */
  private long maxSnapshotTs = Long.MAX_VALUE;

  private @Nullable BlockDamage parentDamage;

  /** Records the failure of a read of {@code timestamp}. Returns false if it adds nothing. */
  boolean recordFailure(Backup view, long timestamp, DamagedBackupException failure) {
    if (failure instanceof UnprovenTimeException unproven) {
      long provenTs = unproven.getProvenTs();
      if (provenTs < view.findSnapshot(timestamp).getSnapshotTs()) {
        maxSnapshotTs = Math.min(maxSnapshotTs, provenTs);
      }
      return provenTs < timestamp
          && view.window().getCompactedLogsList().stream()
              .filter(log -> log.getUntilTs() > provenTs)
              .findFirst()
              .map(log -> logManifestNames.add(log.getManifestName()))
              .orElseGet(() -> segmentLimits.add(provenTs));
    }
    return failure instanceof DamagedSnapshotException snapshot
        && (snapshot
                .findParentFailure()
                .filter(cause -> recordParentFailure(view, cause))
                .isPresent()
            || snapshotTimes.add(view.findSnapshot(timestamp).getSnapshotTs()));
  }

  private boolean recordParentFailure(Backup view, DamagedBackupException failure) {
    return view.dependsOnParent()
        && getParentDamage()
            .recordFailure(view.openParent(), view.getParentLink().restoredTs(), failure);
  }

  BlockDamage getParentDamage() {
    if (parentDamage == null) {
      parentDamage = new BlockDamage();
    }
    return parentDamage;
  }

  boolean excludesSnapshot(SnapshotEntry snapshot) {
    return snapshot.getSnapshotTs() > maxSnapshotTs
        || snapshotTimes.contains(snapshot.getSnapshotTs());
  }

  /** Returns the latest time that {@code view} can reach from {@code snapshotTs} without damage. */
  long findLimitTs(Backup view, long snapshotTs) {
    return view.window().getCompactedLogsList().stream()
        .filter(log -> log.getUntilTs() > snapshotTs)
        .filter(log -> logManifestNames.contains(log.getManifestName()))
        .findFirst()
        .map(log -> Math.max(log.getAfterTs(), snapshotTs))
        .or(
            () ->
                Optional.ofNullable(
                    segmentLimits.ceiling(Math.max(view.getCompactedTs(), snapshotTs))))
        .orElse(Long.MAX_VALUE);
  }
}
