package io.tidemark.compactor;

import io.tidemark.archive.BackupLayout;
import io.tidemark.archive.format.DamagedObjectException;
import io.tidemark.archive.proto.CompactedLogEntry;
import io.tidemark.archive.window.StoredWindow;
import io.tidemark.catalog.Backup;
import io.tidemark.catalog.StoredDirectory;
import io.tidemark.restore.proof.UnprovenTimeException;
import io.tidemark.restore.scan.BackupScan;
import io.tidemark.restore.scan.LocalFileScanner;
import io.tidemark.restore.scan.ScanObserver;
import io.tidemark.restore.sort.SortResources;
import java.util.List;
import java.util.Optional;

/**
 * Finds what a rebuilt window omits although a time may depend on it. Maintenance would take such a
 * snapshot or log for an abandoned upload, and delete it. It only reads.
 *
 * @param directories describes each omitted snapshot or log that may be needed
 * @param unprovenEnd present if the segments after the last log do not prove the checkpoint
 */
record OmittedObjects(List<String> directories, Optional<String> unprovenEnd) {
  static OmittedObjects inspectWindow(Backup rebuilt) {
    long firstSnapshotTs = rebuilt.window().getSnapshots(0).getSnapshotTs();
    Optional<UnprovenTimeException> unproven = proveUncompactedLog(rebuilt);
    long provenTs = unproven.map(UnprovenTimeException::getProvenTs).orElse(Long.MAX_VALUE);
    List<StoredDirectory> candidates =
        StoredDirectory.listDirectories(rebuilt).stream()
            .filter(
                directory ->
                    directory.kind() == StoredDirectory.Kind.SNAPSHOT
                        ? directory.untilTs() < firstSnapshotTs
                        : directory.untilTs() > provenTs)
            .toList();
    List<String> omitted =
        StoredDirectory.selectNonEmpty(rebuilt.store(), candidates).stream()
            .map(directory -> directory.name() + "manifest is missing or damaged")
            .toList();
    // A truncation leaves at most one log before the first snapshot, for its replay state.
    List<CompactedLogEntry> logs = rebuilt.window().getCompactedLogsList();
    if (omitted.isEmpty() && logs.size() > 1 && logs.get(1).getUntilTs() <= firstSnapshotTs) {
      omitted =
          List.of(
              "the snapshot that precedes %s is missing"
                  .formatted(logs.getFirst().getManifestName()));
    }
    if (omitted.isEmpty() && !rebuilt.dependsOnParent() && isPinnedInParent(rebuilt)) {
      omitted =
          List.of(
              rebuilt.layout().getManifestName(rebuilt.checkpoint().task().startTs())
                  + " is missing");
    }
    return new OmittedObjects(omitted, unproven.map(UnprovenTimeException::getMessage));
  }

  /** An inherited base is only a manifest, so the parent's pin is its only other trace. */
  private static boolean isPinnedInParent(Backup child) {
    try {
      return child
          .checkpoint()
          .task()
          .parent()
          .flatMap(
              link ->
                  StoredWindow.readWindow(
                      child.store(), new BackupLayout(child.layout().task(), link.incarnation())))
          .stream()
          .flatMap(stored -> stored.window().getPinsList().stream())
          .anyMatch(pin -> pin.getChild().equals(child.layout().incarnation().value()));
    } catch (DamagedObjectException _) {
      return true;
    }
  }

  private static Optional<UnprovenTimeException> proveUncompactedLog(Backup backup) {
    try (var scanner = new LocalFileScanner(backup, SortResources.forProcess(), _ -> {})) {
      new BackupScan(backup, backup.readTaskRanges(), scanner.selectFooters(), ScanObserver.NONE)
          .scanLog(
              Math.max(backup.getCompactedTs(), backup.getEarliestTs()),
              backup.getCheckpointTs(),
              BackupScan.Strictness.NEEDED_OBJECTS);
      return Optional.empty();
    } catch (UnprovenTimeException e) {
      return Optional.of(e);
    }
  }
}
