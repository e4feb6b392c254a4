package io.tidemark.catalog;

import io.tidemark.api.KeyRanges;
import io.tidemark.archive.format.BlockFileReader;
import io.tidemark.archive.format.DamagedObjectException;
import io.tidemark.archive.manifest.StoredManifest;
import io.tidemark.archive.proto.FileReference;
import io.tidemark.archive.proto.SnapshotEntry;
import io.tidemark.storage.ObjectSummary;
import java.util.Set;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * Checks the manifest of a rolling snapshot whose window entry has no file ID. Release 0.4.0 wrote
 * such entries, and stored the parts of a snapshot in the same form as its manifest. A part
 * declares fewer ranges than the task has, so any other object that shows more ranges exposes it.
 */
final class UnidentifiedManifests {
  private UnidentifiedManifests() {}

  static void checkRanges(Backup backup, SnapshotEntry entry, StoredManifest manifest) {
    KeyRanges declared = manifest.getTaskRanges();
    if (declared.equals(KeyRanges.ALL)) {
      return;
    }
    SnapshotEntry oldest = backup.window().getSnapshots(0);
    if (oldest.getSnapshotTs() < entry.getSnapshotTs()) {
      checkEnclosed(
          entry,
          declared,
          oldest.getManifestName(),
          () -> backup.readSnapshotManifest(oldest).getTaskRanges());
    }
    Set<String> listedNames =
        manifest.streamFiles().map(FileReference::getName).collect(Collectors.toSet());
    try (Stream<ObjectSummary> files =
        backup
            .store()
            .listObjects(backup.layout().getSnapshotDataDirectory(entry.getSnapshotTs()))) {
      files
          .filter(file -> !listedNames.contains(file.name()))
          .forEach(
              file ->
                  checkEnclosed(
                      entry, declared, file.name(), () -> readCoveredRanges(backup, file)));
    }
  }

  private static KeyRanges readCoveredRanges(Backup backup, ObjectSummary file) {
    var footer =
        BlockFileReader.open(backup.store(), file.name(), file.sizeBytes(), backup.encryption())
            .getFooter();
    return footer.getIncarnation().equals(backup.layout().incarnation().value())
        ? KeyRanges.fromMessages(footer.getSnapshot().getCoveredRangesList())
        : KeyRanges.of();
  }

  private static void checkEnclosed(
      SnapshotEntry entry, KeyRanges declared, String otherName, Supplier<KeyRanges> otherRanges) {
    KeyRanges omitted;
    try {
      omitted = otherRanges.get().subtract(declared);
    } catch (DamagedObjectException _) {
      return; // A damaged or deleted object is no evidence.
    }
    if (!omitted.isEmpty()) {
      throw new DamagedObjectException(
          entry.getManifestName(),
          "is only a part of a snapshot: it omits range '%s', which %s covers"
              .formatted(omitted.ranges().getFirst(), otherName));
    }
  }
}
