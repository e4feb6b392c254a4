package io.tidemark.restore.verify;

import static com.google.common.base.Preconditions.checkArgument;

import com.google.errorprone.annotations.CanIgnoreReturnValue;
import io.tidemark.api.DamagedBackupException;
import io.tidemark.api.KeyRanges;
import io.tidemark.api.StateChecksum;
import io.tidemark.archive.window.VerificationPosition;
import io.tidemark.catalog.Backup;
import io.tidemark.restore.read.BackupReader;
import io.tidemark.restore.scan.ScanTotals;
import io.tidemark.restore.scan.StateSlices;
import io.tidemark.restore.sort.SortResources;
import java.util.HashSet;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.Function;

/**
 * Verifies a period of a backup while maintenance may change its window.
 *
 * <p>After a failure it reads the window again and continues from its position. An object that
 * maintenance has deleted is in no later window, so only a failure that repeats is damage.
 */
public final class BackupVerifier {
  private final VerificationRequest request;
  private final SortResources resources;

  public BackupVerifier(VerificationRequest request, SortResources resources) {
    this.request = request;
    this.resources = resources;
  }

  /** Verifies the request from its start. */
  @CanIgnoreReturnValue
  public VerificationProgress verifyBackup(Backup backup) {
    return verifyBackup(backup, VerificationPosition.START, ScanTotals.EMPTY, _ -> {});
  }

  /**
   * Verifies what follows {@code position}. If retention overtakes the verification, a request
   * without {@code fromTs} continues from the new earliest time, and one whose {@code fromTs} has
   * expired fails.
   *
   * @param totals what has been read before {@code position}
   * @param listener receives each advance, on the calling thread
   * @throws DamagedBackupException for the earliest damage
   */
  @CanIgnoreReturnValue
  public VerificationProgress verifyBackup(
      Backup backup,
      VerificationPosition position,
      ScanTotals totals,
      Consumer<VerificationProgress> listener) {
    return runPasses(
        backup,
        position,
        totals,
        listener,
        pass -> {
          pass.verifySteps();
          return pass.getProgress();
        });
  }

  /** A finished verification, and the checksum of the requested ranges at its last time. */
  public record ChecksumResult(VerificationProgress progress, StateChecksum checksum) {}

  /**
   * As {@link #verifyBackup} from the start, and computes the checksum from the same reads. The
   * request must have full depth and all shards.
   */
  public ChecksumResult verifyWithChecksum(
      Backup backup, ScanTotals totals, Consumer<VerificationProgress> listener) {
    checkArgument(
        request.depth() == VerificationRequest.Depth.FULL && request.shard().equals(Shard.ALL),
        "a checksum needs every block: request=%s",
        request);
    return runPasses(
        backup,
        VerificationPosition.START,
        totals,
        listener,
        pass -> {
          StateChecksum checksum = pass.verifyWithChecksum();
          return new ChecksumResult(pass.getProgress(), checksum);
        });
  }

  /**
   * Returns about the logical bytes that a verification of the request reads, from the manifests.
   * It does not count the uncompacted log.
   */
  public long estimateLogicalBytes(Backup backup) {
    KeyRanges ranges = backup.selectRanges(request.ranges());
    long fromTs = request.fromTs().orElse(backup.getEarliestTs());
    long toTs = request.toTs().orElse(backup.getCheckpointTs());
    long snapshotBytes =
        VerificationStep.planSteps(backup, fromTs, toTs, VerificationPosition.START).stream()
            .filter(VerificationStep.Snapshot.class::isInstance)
            .mapToLong(
                step ->
                    StateSlices.estimateDistribution(backup, step.afterTs(), ranges)
                        .getTotalBytes())
            .sum();
    long logBytes =
        StateSlices.estimateLogBytes(
            backup, backup.findSnapshot(fromTs).getSnapshotTs(), toTs, ranges);
    return (snapshotBytes + logBytes) / request.shard().count();
  }

  private <T> T runPasses(
      Backup backup,
      VerificationPosition position,
      ScanTotals totals,
      Consumer<VerificationProgress> listener,
      Function<VerificationPass, T> runPass) {
    var progress =
        new VerificationProgress(
            request.fromTs().orElse(backup.getEarliestTs()),
            request.toTs().orElse(backup.getCheckpointTs()),
            position,
            totals);
    BackupReader.checkInterval(backup, progress.fromTs(), progress.toTs());
    Set<String> failureMessages = new HashSet<>();
    for (Backup current = backup; ; ) {
      var pass = new VerificationPass(current, request, resources, progress, listener);
      try {
        return runPass.apply(pass);
      } catch (DamagedBackupException e) {
        if (backup.isWindowPinned() || !failureMessages.add(String.valueOf(e.getMessage()))) {
          throw e;
        }
      }
      current = Backup.open(backup.store(), backup.layout(), backup.encryption());
      progress = dropExpiredTimes(current, pass.getProgress());
    }
  }

  private VerificationProgress dropExpiredTimes(Backup current, VerificationProgress progress) {
    request.fromTs().ifPresent(current::checkTimestamp);
    long toTs =
        request.toTs().isEmpty() && progress.toTs() < current.getEarliestTs()
            ? current.getCheckpointTs()
            : progress.toTs();
    current.checkTimestamp(toTs);
    return new VerificationProgress(
        Math.max(progress.fromTs(), current.getEarliestTs()),
        toTs,
        progress.position(),
        progress.totals());
  }
}
