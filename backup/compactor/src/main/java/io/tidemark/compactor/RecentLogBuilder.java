package io.tidemark.compactor;

import com.google.common.base.CharMatcher;
import io.tidemark.archive.proto.CompactedLogEntry;
import io.tidemark.catalog.Backup;
import io.tidemark.catalog.RecentLogs;
import io.tidemark.catalog.RecentLogs.StoredFile;
import io.tidemark.catalog.window.BackupWrites;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.OptionalLong;
import java.util.Set;
import java.util.stream.Collectors;

/**
 * Builds the {@link RecentLogs} of a backup, and divides them by time among the compactors.
 *
 * <p>A compactor stores a claim in the directory of the log that it starts, and the others continue
 * after that period. Their proof starts from the replay state of the last finished log, and reads
 * only the footers of the segments in between. A claim counts while its compactor is live. Claims
 * only avoid duplicate work: a reader uses a log only after logs that reach its start.
 */
final class RecentLogBuilder {
  /**
   * The next period that nobody builds.
   *
   * @param finishedLogs those before it, in time order
   * @param nextStartTs the start of a later log, if the period is a hole
   */
  record Plan(List<CompactedLogEntry> finishedLogs, long afterTs, OptionalLong nextStartTs) {}

  private static final CharMatcher NAME_CHARACTERS =
      CharMatcher.inRange('a', 'z')
          .or(CharMatcher.inRange('A', 'Z'))
          .or(CharMatcher.anyOf("0123456789-."));

  private final FileOperations operations;
  private final SpanPolicy spans;

  RecentLogBuilder(FileOperations operations, Duration logSpan) {
    this.operations = operations;
    this.spans = new SpanPolicy(logSpan);
  }

  /**
   * Adds a recent log if one is due, and returns whether it was.
   *
   * @param name this compactor's, which must not run two calls for one backup at once
   * @param peerNames the other live compactors
   */
  boolean tryAddLog(Backup backup, String name, Set<String> peerNames) {
    Set<String> peerClaims =
        peerNames.stream().map(RecentLogBuilder::getClaimName).collect(Collectors.toSet());
    Plan plan = planNextLog(backup.getCompactedTs(), listLogs(backup, peerClaims));
    long untilTs = plan.nextStartTs().orElse(backup.getCheckpointTs());
    // A peer can have read a later checkpoint.
    if (untilTs > backup.getCheckpointTs()
        || (plan.nextStartTs().isEmpty() && !spans.isRecentLogDue(backup, plan.afterTs()))) {
      return false;
    }
    String directory = RecentLogs.generateDirectory(backup.layout(), plan.afterTs(), untilTs);
    Backup view =
        backup.pinWindow(
            backup.window().toBuilder().addAllCompactedLogs(plan.finishedLogs()).build());
    if (peerClaims.isEmpty()) {
      storeLog(view, plan.afterTs(), untilTs, directory, operations);
      return true;
    }
    String claimName = directory + getClaimName(name);
    try {
      if (tryClaim(backup, plan.afterTs(), claimName, peerClaims)) {
        storeLog(view, plan.afterTs(), untilTs, directory, operations);
      }
      return true;
    } finally {
      backup.store().deleteObjects(List.of(claimName));
    }
  }

  /** Lists the manifests and those claims. */
  private static List<StoredFile> listLogs(Backup backup, Set<String> claimNames) {
    return RecentLogs.listFiles(backup, backup.getCompactedTs(), Long.MAX_VALUE)
        .filter(file -> file.isManifest() || claimNames.contains(file.fileName()))
        .toList();
  }

  /** Follows {@code logs}, which are manifests and claims in the order of their end times. Pure. */
  static Plan planNextLog(long compactedTs, List<StoredFile> logs) {
    List<CompactedLogEntry> finishedLogs = new ArrayList<>();
    long coveredTs = compactedTs;
    for (StoredFile log : logs) {
      if (log.continuesFrom(coveredTs)) {
        coveredTs = log.untilTs();
      }
      long finishedTs = finishedLogs.isEmpty() ? compactedTs : finishedLogs.getLast().getUntilTs();
      if (log.isManifest() && finishedTs < log.untilTs() && log.untilTs() <= coveredTs) {
        finishedLogs.add(log.toEntry());
      }
    }
    long afterTs = coveredTs;
    return new Plan(
        finishedLogs,
        afterTs,
        logs.stream().mapToLong(StoredFile::afterTs).filter(startTs -> startTs > afterTs).min());
  }

  /** Of two claims that see each other, the one with the later name withdraws. */
  private static boolean tryClaim(
      Backup backup, long afterTs, String claimName, Set<String> peerClaims) {
    BackupWrites.uploadObject(backup, claimName, new byte[1]);
    return listLogs(backup, peerClaims).stream()
        .noneMatch(
            log -> log.continuesFrom(afterTs) && log.object().name().compareTo(claimName) < 0);
  }

  private static String getClaimName(String compactorName) {
    return NAME_CHARACTERS.negate().replaceFrom(compactorName, '_') + ".claim";
  }

  /** Stores the log that follows {@code recent}, a view with the earlier recent logs. */
  static void storeLog(Backup recent, long untilTs, FileOperations operations) {
    long afterTs = recent.getCompactedTs();
    storeLog(
        recent,
        afterTs,
        untilTs,
        RecentLogs.generateDirectory(recent.layout(), afterTs, untilTs),
        operations);
  }

  private static void storeLog(
      Backup view, long afterTs, long untilTs, String directory, FileOperations operations) {
    var _ =
        LogCompactor.writeLog(
            view,
            LogCompactor.createEntry(afterTs, untilTs, directory),
            directory + "replay-state",
            operations.sortSegments(view, afterTs, untilTs, directory));
  }
}
