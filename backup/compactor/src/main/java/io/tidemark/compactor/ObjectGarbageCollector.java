package io.tidemark.compactor;

import static com.google.common.base.Preconditions.checkArgument;

import com.google.common.collect.Comparators;
import com.google.common.collect.Lists;
import com.google.common.collect.Sets;
import io.tidemark.api.Timestamps;
import io.tidemark.api.UnavailableException;
import io.tidemark.archive.BackupLayout;
import io.tidemark.archive.format.BlockFileReader;
import io.tidemark.archive.format.DamagedObjectException;
import io.tidemark.archive.format.LogObjects;
import io.tidemark.archive.format.RangeDeletes;
import io.tidemark.archive.proto.BlockSummary;
import io.tidemark.archive.proto.CompactedLogEntry;
import io.tidemark.archive.proto.FileFooter;
import io.tidemark.archive.proto.ReplayState;
import io.tidemark.archive.proto.Retirement;
import io.tidemark.archive.proto.SnapshotEntry;
import io.tidemark.archive.proto.Window;
import io.tidemark.catalog.Backup;
import io.tidemark.catalog.Inventory;
import io.tidemark.catalog.RecentLogs;
import io.tidemark.catalog.StoredDirectory;
import io.tidemark.catalog.Usage;
import io.tidemark.catalog.WindowRepair;
import io.tidemark.catalog.window.BackupWrites;
import io.tidemark.storage.ObjectSummary;
import java.util.Comparator;
import java.util.List;
import java.util.LongSummaryStatistics;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Gatherers;
import java.util.stream.LongStream;
import java.util.stream.Stream;

/**
 * Deletes the objects that one stored window retires. No successor of that window can need them, so
 * a delete is safe however late it lands. It first reads whatever replaces them through the same
 * store, and otherwise throws {@link DamagedObjectException}.
 */
final class ObjectGarbageCollector {
  private static final int PARALLEL_FOOTER_READS = 128;

  /** A log object that compaction has made redundant, and the bounds of its records' times. */
  private record CoveredObject(ObjectSummary object, LongSummaryStatistics commitTimes) {
    static CoveredObject of(ObjectSummary object, List<FileFooter> footers) {
      LongStream recordTimes =
          footers.stream()
              .flatMap(footer -> footer.getBlocksList().stream())
              .map(BlockSummary::getRecords)
              .flatMapToLong(
                  records -> LongStream.of(records.getMinCommitTs(), records.getMaxCommitTs()));
      LongStream deleteTimes = footers.stream().flatMapToLong(RangeDeletes::streamCommitTimes);
      return new CoveredObject(
          object, LongStream.concat(recordTimes, deleteTimes).summaryStatistics());
    }
  }

  private final Backup backup;
  private final Window window;
  private final ReplacementCheck replacements;

  /** The window of {@code backup} must have been read from its store. */
  ObjectGarbageCollector(Backup backup, FileOperations operations) {
    checkArgument(
        backup.isWindowTrusted(), "%s is not authenticated", backup.layout().getWindowName());
    this.backup = backup;
    this.window = backup.window();
    this.replacements = new ReplacementCheck(backup, operations);
  }

  /**
   * Deletes the objects of {@code expired}, and late segments that no other retirement protects.
   */
  Usage deleteRetiredObjects(List<Retirement> expired) {
    List<StoredDirectory> directories =
        expired.stream().filter(Retirement::hasDirectory).map(this::getRetiredDirectory).toList();

    directories.forEach(replacements::checkReplacements);
    checkStillUnused(directories);
    // Snapshots and manifests go first, so that a repair of the window finds no partial directory.
    Usage manifests =
        Usage.sumAll(
            directories.stream()
                .sorted(Comparator.comparing(StoredDirectory::kind))
                .map(directory -> deleteObjects(directory.listManifests(backup.store()))));
    Usage files =
        deleteObjects(
            directories.stream()
                .flatMap(directory -> backup.store().listObjects(directory.name())));
    directories.forEach(directory -> backup.store().deleteTemporaryFiles(directory.name()));
    return manifests.plus(files).plus(deleteObjects(listRetiredSegments(expired, directories)));
  }

  /**
   * Deletes the duplicate files, other manifests and parts that a complete snapshot does not use.
   */
  Usage deleteSurplusObjects(SnapshotEntry snapshot) {
    return deleteObjects(
        Inventory.checkSnapshot(backup, snapshot).stream()
            .filter(
                object ->
                    backup.layout().isSnapshotObjectName(snapshot.getSnapshotTs(), object.name())));
  }

  /** Reading a replacement can take hours, and a rebuilt window names whatever still exists. */
  private void checkStillUnused(List<StoredDirectory> directories) {
    if (directories.isEmpty()) {
      return;
    }
    List<String> namedDirectories =
        StoredDirectory.listNamedDirectories(BackupWrites.reopenBackup(backup).window());
    if (directories.stream().map(StoredDirectory::name).anyMatch(namedDirectories::contains)) {
      throw new UnavailableException(
          backup.layout().getWindowName() + " was rebuilt during a deletion");
    }
  }

  private StoredDirectory getRetiredDirectory(Retirement retirement) {
    String name = retirement.getDirectory();
    return StoredDirectory.parseName(backup, name)
        .filter(_ -> !StoredDirectory.listNamedDirectories(window).contains(name))
        .orElseThrow(
            () ->
                new DamagedObjectException(
                    backup.layout().getWindowName(),
                    "retires %s, which is not an unused snapshot or log".formatted(name)));
  }

  /** Lists the covered segments that are older than every log whose grace period continues. */
  private Stream<ObjectSummary> listRetiredSegments(
      List<Retirement> expired, List<StoredDirectory> directories) {
    Set<Long> expiredTimes = listSegmentTimes(expired);
    long protectedTs =
        Sets.difference(listSegmentTimes(window.getRetirementsList()), expiredTimes).stream()
            .reduce(Long.MAX_VALUE, Math::min);
    long retiredTs =
        Stream.concat(
                expiredTimes.stream(),
                window.getCompactedLogsList().stream().map(CompactedLogEntry::getUntilTs))
            .filter(untilTs -> untilTs < protectedTs)
            .reduce(Long.MIN_VALUE, Math::max);
    if (retiredTs == Long.MIN_VALUE) {
      return Stream.empty();
    }
    // Retention may have removed the log that ends at retiredTs. A later one covers its segments.
    CompactedLogEntry log =
        window.getCompactedLogsList().stream()
            .filter(entry -> entry.getUntilTs() >= retiredTs)
            .findFirst()
            .orElseThrow();
    // Each log, before any delete: one without records still replaces the reports of its segments.
    Stream.concat(expiredTimes.stream(), Stream.of(log.getUntilTs()))
        .forEach(untilTs -> replacements.checkLogs(untilTs - 1, untilTs));
    ReplayState state = backup.readReplayState(log);
    if (backup.encryption().isEnabled()
        && log.getAfterTs() == backup.checkpoint().task().startTs()) {
      BackupWrites.uploadObject(
          backup,
          WindowRepair.getDeletionMarkerName(
              StoredDirectory.getDirectoryName(log.getManifestName())),
          new byte[1]);
    }
    var coverage = new SegmentCoverage(backup.layout(), log.getUntilTs(), state);
    String lastName =
        log.getUntilTs() == retiredTs
            ? state.getLastSegment()
            : Comparators.min(
                state.getLastSegment(),
                backup.layout().getLogPosition(Timestamps.toInstant(retiredTs).plusMillis(1)));
    backup.store().deleteTemporaryFiles(backup.layout().getLogDirectory(), lastName);
    long finishedTs =
        expiredTimes.stream().map(untilTs -> untilTs - 1).reduce(retiredTs, Math::min);
    Stream<ObjectSummary> segments =
        LogListing.listObjects(backup, finishedTs, directories, lastName)
            .filter(object -> BackupLayout.isSegmentName(object.name()))
            .gather(
                Gatherers.mapConcurrent(
                    PARALLEL_FOOTER_READS, object -> findCovered(coverage, object)))
            .flatMap(Optional::stream)
            .map(this::checkRecordCopies);
    return Stream.concat(listRecentLogs(finishedTs, retiredTs), segments);
  }

  /**
   * Lists the recent logs up to {@code retiredTs}. The listing starts one log before {@code
   * finishedTs}, for a slow builder, and skips the delete markers of all earlier ones.
   */
  private Stream<ObjectSummary> listRecentLogs(long finishedTs, long retiredTs) {
    long afterTs =
        window.getCompactedLogsList().stream()
            .filter(log -> log.getUntilTs() <= finishedTs)
            .mapToLong(CompactedLogEntry::getAfterTs)
            .max()
            .orElse(0);
    return RecentLogs.listObjects(backup, afterTs, retiredTs);
  }

  /** The records of a late segment, or of one that spans a log's end, are also in earlier logs. */
  private ObjectSummary checkRecordCopies(CoveredObject covered) {
    replacements.checkNoGap(covered.commitTimes().getMin() - 1, covered.commitTimes().getMax());
    replacements.checkLogs(covered.commitTimes().getMin() - 1, covered.commitTimes().getMax());
    return covered.object();
  }

  private static Set<Long> listSegmentTimes(List<Retirement> retirements) {
    return retirements.stream()
        .filter(Retirement::hasSegmentsUntilTs)
        .map(Retirement::getSegmentsUntilTs)
        .collect(Collectors.toSet());
  }

  private Optional<CoveredObject> findCovered(SegmentCoverage coverage, ObjectSummary object) {
    try {
      List<FileFooter> footers =
          Lists.transform(
              LogObjects.openSegments(
                  backup.store(), object.name(), object.sizeBytes(), backup.encryption()),
              BlockFileReader::getFooter);
      boolean isCovered =
          footers.stream()
              .allMatch(
                  footer ->
                      footer.getIncarnation().equals(backup.layout().incarnation().value())
                          && footer.hasSegment()
                          && coverage.coversSegment(object.name(), footer.getSegment()));
      return isCovered ? Optional.of(CoveredObject.of(object, footers)) : Optional.empty();
    } catch (DamagedObjectException _) {
      // Either a concurrent run has deleted it, or it is unreadable and an operator should see it.
      return Optional.empty();
    }
  }

  private Usage deleteObjects(Stream<ObjectSummary> objects) {
    return BackupWrites.deleteObjects(backup.store(), objects);
  }
}
