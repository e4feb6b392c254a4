package io.tidemark.catalog;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.Comparators;
import io.tidemark.archive.format.BlockFileReader;
import io.tidemark.archive.format.DamagedObjectException;
import io.tidemark.archive.proto.CompactedLogEntry;
import io.tidemark.archive.proto.SnapshotEntry;
import io.tidemark.catalog.StoredDirectory.Kind;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.TreeMap;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.stream.Gatherers;
import org.jspecify.annotations.Nullable;

/**
 * Finds the finished snapshots and logs in storage. A manifest is written after its files and
 * deleted before them, so each one stands for a finished snapshot or log.
 */
final class ManifestSearch {
  /** A snapshot or log with an intact manifest, and what is wrong with its files. */
  record Candidate<T>(T entry, Optional<String> problem) {}

  /** Logs in time order that do not overlap, with the lengths of some of them and of all. */
  private record Chain(
      @Nullable Chain previous,
      Candidate<CompactedLogEntry> log,
      long intactLength,
      long length,
      long preferredLength) {
    static final Comparator<Chain> BY_COVERAGE =
        Comparator.comparingLong(Chain::intactLength)
            .thenComparingLong(Chain::length)
            .thenComparingLong(Chain::preferredLength);

    static Chain appendLog(
        @Nullable Chain previous, Candidate<CompactedLogEntry> log, boolean isPreferred) {
      long length = log.entry().getUntilTs() - log.entry().getAfterTs();
      return new Chain(
          previous,
          log,
          (previous == null ? 0 : previous.intactLength) + (log.problem().isEmpty() ? length : 0),
          (previous == null ? 0 : previous.length) + length,
          (previous == null ? 0 : previous.preferredLength) + (isPreferred ? length : 0));
    }
  }

  private ManifestSearch() {}

  /** Returns the snapshots among {@code directories}, in time order. */
  static List<Candidate<SnapshotEntry>> findSnapshots(
      Backup backup, List<StoredDirectory> directories) {
    return inspectDirectories(
        directories, Kind.SNAPSHOT, stored -> inspectSnapshot(backup, stored));
  }

  /** Returns the compacted logs among {@code directories}, in order of their end times. */
  static List<Candidate<CompactedLogEntry>> findLogs(
      Backup backup, List<StoredDirectory> directories) {
    return inspectDirectories(
        directories, Kind.COMPACTED_LOG, stored -> inspectLog(backup, stored));
  }

  private static <T> List<Candidate<T>> inspectDirectories(
      List<StoredDirectory> directories,
      Kind kind,
      Function<StoredDirectory, Optional<Candidate<T>>> inspect) {
    return directories.stream()
        .filter(directory -> directory.kind() == kind)
        .sorted(Comparator.comparingLong(StoredDirectory::untilTs))
        .gather(Gatherers.mapConcurrent(BackupCatalog.LISTING_CONCURRENCY, inspect))
        .flatMap(Optional::stream)
        .toList();
  }

  private static Optional<Candidate<SnapshotEntry>> inspectSnapshot(
      Backup backup, StoredDirectory directory) {
    return directory
        .listManifests(backup.store())
        .map(
            manifest ->
                SnapshotEntry.newBuilder()
                    .setSnapshotTs(directory.untilTs())
                    .setManifestName(manifest.name())
                    .build())
        .filter(entry -> findDamage(() -> backup.readSnapshotManifest(entry)).isEmpty())
        .map(
            entry ->
                entry.getSnapshotTs() == backup.checkpoint().task().startTs()
                    ? entry
                    : entry.toBuilder()
                        .setManifestFileId(readFileId(backup, entry.getManifestName()))
                        .build())
        .map(
            entry ->
                new Candidate<>(entry, findDamage(() -> Inventory.checkSnapshot(backup, entry))))
        .min(Comparator.comparing(candidate -> candidate.problem().isPresent()));
  }

  private static Optional<Candidate<CompactedLogEntry>> inspectLog(
      Backup backup, StoredDirectory directory) {
    return directory
        .listManifests(backup.store())
        .map(
            manifest ->
                createLogEntry(directory).toBuilder().setManifestName(manifest.name()).build())
        // A rebuilt log has the longer name, and its predecessor can have a damaged block.
        .sorted(Comparator.comparing(CompactedLogEntry::getManifestName).reversed())
        .filter(entry -> findDamage(() -> backup.readCompactedManifest(entry)).isEmpty())
        .map(
            entry ->
                entry.toBuilder()
                    .setManifestFileId(readFileId(backup, entry.getManifestName()))
                    .setSizeBytes(
                        Usage.sumStoredBytes(backup.readCompactedManifest(entry).getFilesList()))
                    .build())
        .map(entry -> new Candidate<>(entry, findDamage(() -> Inventory.checkLog(backup, entry))))
        .min(Comparator.comparing(candidate -> candidate.problem().isPresent()));
  }

  private static long readFileId(Backup backup, String name) {
    return BlockFileReader.download(backup.store(), name, backup.encryption())
        .getMetadata()
        .fileId();
  }

  static CompactedLogEntry createLogEntry(StoredDirectory directory) {
    return CompactedLogEntry.newBuilder()
        .setAfterTs(directory.afterTs())
        .setUntilTs(directory.untilTs())
        .setManifestName(directory.name() + "manifest")
        .build();
  }

  /**
   * Concurrent runs leave overlapping logs. Selects those that cover the most time. {@code
   * isPreferred} breaks a tie.
   */
  static List<Candidate<CompactedLogEntry>> selectLogs(
      List<Candidate<CompactedLogEntry>> logsByUntilTs, Predicate<CompactedLogEntry> isPreferred) {
    NavigableMap<Long, Chain> bestChainByEndTs = new TreeMap<>();
    Chain best = null;
    for (Candidate<CompactedLogEntry> log : logsByUntilTs) {
      Map.Entry<Long, Chain> previous = bestChainByEndTs.floorEntry(log.entry().getAfterTs());
      Chain chain =
          Chain.appendLog(
              previous == null ? null : previous.getValue(), log, isPreferred.test(log.entry()));
      best = best == null ? chain : Comparators.max(best, chain, Chain.BY_COVERAGE);
      bestChainByEndTs.put(log.entry().getUntilTs(), best);
    }
    List<Candidate<CompactedLogEntry>> selected = new ArrayList<>();
    for (Chain chain = best; chain != null; chain = chain.previous()) {
      selected.add(chain.log());
    }
    return selected.reversed();
  }

  private static Optional<String> findDamage(Runnable read) {
    try {
      read.run();
      return Optional.empty();
    } catch (DamagedObjectException e) {
      return Optional.of(requireNonNull(e.getMessage()));
    }
  }
}
