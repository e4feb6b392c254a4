package io.tidemark.compactor;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.primitives.Longs;
import com.google.protobuf.ByteString;
import io.tidemark.api.Timestamps;
import io.tidemark.archive.format.DamagedObjectException;
import io.tidemark.archive.proto.CompactedLogEntry;
import io.tidemark.archive.proto.Retirement;
import io.tidemark.archive.proto.Window;
import io.tidemark.archive.window.StoredWindow;
import io.tidemark.catalog.Backup;
import io.tidemark.catalog.StoredDirectory;
import io.tidemark.catalog.window.WindowTransitions;
import java.util.List;
import java.util.Optional;
import java.util.Set;

/**
 * Authenticates the times that an encrypted backup has given up. Its window is in clear, so a
 * holder of the keyset stores there, encrypted, each time up to which it has decided to expire the
 * history. Later times are protected by {@link ReplacementCheck}, which reads encrypted manifests.
 */
record ExpirySeal(Backup backup) {
  /** Returns the time before which the history may be deleted. */
  long readExpiredTs() {
    return readExpiredTs(backup.window());
  }

  private long readExpiredTs(Window window) {
    return backup
        .encryption()
        .findKeyset()
        .map(
            keyset ->
                keyset
                    .tryDecrypt(window.getSealedExpiredTs().toByteArray(), getAssociatedData())
                    .map(Longs::fromByteArray)
                    .orElse(Long.MIN_VALUE))
        .orElse(window.getEarliestTs());
  }

  /**
   * Raises the sealed time of {@code window} to {@code expiredTs}, at most to its earliest time.
   *
   * @param expiredTs must not derive from a stored {@code earliest_ts}, which anyone can raise
   */
  Window sealExpiredTs(Window window, long expiredTs) {
    long sealedTs = Math.min(expiredTs, window.getEarliestTs());
    if (sealedTs <= readExpiredTs(window)) {
      return window;
    }
    byte[] ciphertext =
        backup.encryption().encrypt(Longs.toByteArray(sealedTs), getAssociatedData());
    return window.toBuilder().setSealedExpiredTs(ByteString.copyFrom(ciphertext)).build();
  }

  /** Throws {@link DamagedObjectException} if {@link #findProblem} finds one. */
  void checkWindow() {
    Optional<String> problem = findProblem();
    if (problem.isPresent()) {
      throw new DamagedObjectException(backup.layout().getWindowName(), problem.get());
    }
  }

  /** Describes why a deletion by this window could lose a time that has not expired. */
  Optional<String> findProblem() {
    return backup.encryption().isEnabled()
        ? findUnsealedExpiry().or(this::findLogProblem)
        : Optional.empty();
  }

  /** Describes stored history that the window has dropped without a sealed time that permits it. */
  Optional<String> findUnsealedExpiry() {
    long firstTs = backup.window().getSnapshots(0).getSnapshotTs();
    if (firstTs <= readExpiredTs()) {
      return Optional.empty();
    }
    Set<String> namedDirectories =
        Set.copyOf(WindowTransitions.listNamedDirectories(backup.window()));
    List<StoredDirectory> dropped =
        StoredDirectory.listDirectories(backup).stream()
            .filter(directory -> directory.afterTs() < firstTs)
            .filter(directory -> !namedDirectories.contains(directory.name()))
            .toList();
    return StoredDirectory.selectNonEmpty(backup.store(), dropped).stream()
        .findFirst()
        .map(
            directory ->
                "gives up the times before %s, but the keyset does not authenticate that, so %s is kept; it was edited, or written by a release before 0.6.0. To regain those times, %s. To discard them, run 'tidemark backup truncate --before %d'"
                    .formatted(
                        Timestamps.format(firstTs),
                        directory.name(),
                        StoredWindow.REPAIR_HINT,
                        firstTs));
  }

  /** {@link ReplacementCheck} assumes ordered logs, and finds no gap after the last one. */
  private Optional<String> findLogProblem() {
    long previousTs = Long.MIN_VALUE;
    for (CompactedLogEntry log : backup.window().getCompactedLogsList()) {
      if (log.getAfterTs() < previousTs || log.getUntilTs() <= previousTs) {
        return Optional.of("names compacted logs that overlap; " + StoredWindow.REPAIR_HINT);
      }
      previousTs = log.getUntilTs();
    }
    return backup.window().getRetirementsList().stream()
        .filter(Retirement::hasDirectory)
        .flatMap(
            retirement -> StoredDirectory.parseName(backup, retirement.getDirectory()).stream())
        .filter(directory -> directory.kind() == StoredDirectory.Kind.COMPACTED_LOG)
        .filter(directory -> directory.afterTs() >= backup.getCompactedTs())
        .findFirst()
        .map(
            directory ->
                "retires %s, which no compacted log replaces; %s"
                    .formatted(directory.name(), StoredWindow.REPAIR_HINT));
  }

  private byte[] getAssociatedData() {
    return (backup.layout().incarnation() + "/expired").getBytes(UTF_8);
  }
}
