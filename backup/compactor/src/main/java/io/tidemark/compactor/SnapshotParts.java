package io.tidemark.compactor;

import com.google.common.collect.Iterators;
import com.google.common.collect.Lists;
import io.tidemark.api.DamagedBackupException;
import io.tidemark.api.KeyRanges;
import io.tidemark.archive.format.DamagedObjectException;
import io.tidemark.archive.manifest.FileRanges;
import io.tidemark.archive.manifest.ManifestWriter;
import io.tidemark.archive.manifest.PackedFiles;
import io.tidemark.archive.manifest.StoredManifest;
import io.tidemark.archive.proto.FileFooter;
import io.tidemark.archive.proto.FileReference;
import io.tidemark.archive.proto.SnapshotEntry;
import io.tidemark.archive.proto.SnapshotManifest;
import io.tidemark.catalog.Backup;
import io.tidemark.catalog.window.BackupWrites;
import io.tidemark.storage.ObjectSummary;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.UUID;
import java.util.stream.Gatherers;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The progress of one rolling snapshot, which its builders share through storage. A part is a
 * snapshot manifest for some of the task's ranges, stored after its files have been read back.
 * Thread-safe.
 */
final class SnapshotParts {
  private static final Logger logger = LoggerFactory.getLogger(SnapshotParts.class);
  private static final int PARALLEL_PART_READS = 4;
  private static final int PARALLEL_FOOTER_READS = 32;

  private final Backup backup;
  private final long snapshotTs;
  private final KeyRanges taskRanges;
  private final Set<String> loadedNames = new HashSet<>();
  private final List<PackedFiles> filesByPart = new ArrayList<>();
  private KeyRanges missingRanges;

  SnapshotParts(Backup backup, long snapshotTs) {
    this.backup = backup;
    this.snapshotTs = snapshotTs;
    taskRanges = backup.readTaskRanges();
    missingRanges = taskRanges;
  }

  /** Throws unless the footers of the files of {@code manifest} cover {@code ranges}. */
  static void checkCoverage(
      Backup backup, String manifestName, StoredManifest manifest, KeyRanges ranges) {
    KeyRanges covered =
        KeyRanges.fromMessages(
            manifest
                .streamFiles()
                .filter(file -> FileRanges.mayCoverAny(file, ranges))
                .gather(
                    Gatherers.mapConcurrent(
                        PARALLEL_FOOTER_READS,
                        file -> backup.openFile(file).getFooter().getSnapshot()))
                .filter(footer -> footer.getSnapshotTs() == manifest.getSnapshotTs())
                .flatMap(footer -> footer.getCoveredRangesList().stream())
                .toList());
    KeyRanges uncovered = ranges.subtract(covered);
    if (!uncovered.isEmpty()) {
      throw new DamagedObjectException(
          manifestName,
          "lists no file that covers range '%s'".formatted(uncovered.ranges().getFirst()));
    }
  }

  /** Returns the task's ranges within {@code ranges} that no stored part covers. */
  synchronized KeyRanges findMissingRanges(KeyRanges ranges) {
    if (missingRanges.overlaps(ranges)) {
      backup
          .store()
          .listObjects(backup.layout().getSnapshotPartDirectory(snapshotTs))
          .map(ObjectSummary::name)
          .filter(loadedNames::add)
          .gather(Gatherers.mapConcurrent(PARALLEL_PART_READS, this::readPart))
          .flatMap(Optional::stream)
          .forEach(this::addPart);
    }
    return missingRanges.intersect(ranges);
  }

  void storePart(KeyRanges ranges, List<FileReference> partFiles) {
    String name = backup.layout().getSnapshotPartDirectory(snapshotTs) + UUID.randomUUID();
    var part =
        SnapshotManifest.newBuilder()
            .setSnapshotTs(snapshotTs)
            .addAllTaskRanges(ranges.toMessages())
            .addAllFiles(partFiles);
    BackupWrites.uploadFile(
        backup,
        name,
        BackupWrites.createWriter(backup).sealFile(FileFooter.newBuilder().setSnapshotPart(part)));
  }

  /** Stores the manifest of all parts. Concurrent builders each store their own. */
  synchronized SnapshotEntry storeSnapshot() {
    if (!findMissingRanges(KeyRanges.ALL).isEmpty()) {
      throw new DamagedBackupException(
          "no intact part in %s covers range '%s'"
              .formatted(
                  backup.layout().getSnapshotPartDirectory(snapshotTs),
                  missingRanges.ranges().getFirst()));
    }
    String name = backup.layout().generateManifestName(snapshotTs);
    var writer =
        new ManifestWriter(
            backup.layout(),
            snapshotTs,
            () -> BackupWrites.createWriter(backup),
            (pageName, page) -> BackupWrites.uploadFile(backup, pageName, page),
            ManifestWriter.DEFAULT_PAGE_BYTES);
    Iterators.mergeSorted(
            Lists.transform(filesByPart, PackedFiles::iterateFiles), FileRanges.FILE_ORDER)
        .forEachRemaining(writer::addFile);
    FileReference manifest = BackupWrites.uploadFile(backup, name, writer.sealManifest(taskRanges));
    return SnapshotEntry.newBuilder()
        .setSnapshotTs(snapshotTs)
        .setManifestName(name)
        .setManifestFileId(manifest.getFileId())
        .build();
  }

  /** Returns empty for a damaged part, whose ranges are then built again. */
  private Optional<StoredManifest> readPart(String name) {
    try {
      StoredManifest part = backup.readSnapshotPart(name, snapshotTs);
      checkCoverage(backup, name, part, part.getTaskRanges());
      return Optional.of(part);
    } catch (DamagedObjectException e) {
      // Normal if another builder has finished the snapshot and deleted its parts.
      logger.info("Ignoring a snapshot part: {}", e.getMessage());
      return Optional.empty();
    }
  }

  /** Of two parts for the same ranges, the second is left to garbage collection. */
  private void addPart(StoredManifest part) {
    KeyRanges ranges = part.getTaskRanges();
    if (missingRanges.overlaps(ranges)) {
      missingRanges = missingRanges.subtract(ranges);
      filesByPart.add(new PackedFiles(part.streamFiles().toList()));
    }
  }
}
