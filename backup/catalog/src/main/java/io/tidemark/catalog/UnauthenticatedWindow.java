package io.tidemark.catalog;

import com.google.common.collect.Lists;
import com.google.common.collect.Range;
import com.google.common.collect.RangeSet;
import com.google.common.collect.TreeRangeSet;
import io.tidemark.archive.BackupLayout;
import io.tidemark.archive.format.DamagedObjectException;
import io.tidemark.archive.proto.CompactedLogEntry;
import io.tidemark.archive.proto.Pin;
import io.tidemark.archive.proto.Retirement;
import io.tidemark.archive.proto.SnapshotEntry;
import io.tidemark.archive.proto.Window;
import io.tidemark.archive.window.StoredWindow;
import io.tidemark.catalog.ManifestSearch.Candidate;
import io.tidemark.catalog.StoredDirectory.Kind;
import io.tidemark.storage.ObjectStore;
import io.tidemark.storage.ObjectSummary;
import java.util.Collection;
import java.util.Comparator;
import java.util.List;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.Gatherers;
import java.util.stream.Stream;

/**
 * Rebuilds a window that the keyset does not authenticate. Anyone can remove a tag, so a window of
 * release 0.6.0 gets no more trust than an edited one: nothing that it gives up is given up.
 *
 * <p>Its entries only say where to look. They save a reader thousands of requests, and they expose
 * a lost snapshot or log, which a listing alone would hide. Whatever else storage has is added.
 */
public final class UnauthenticatedWindow {
  private UnauthenticatedWindow() {}

  /**
   * Returns a view with every time that storage has. An entry of {@code stored} can be false, and
   * then fails the read that meets it.
   *
   * @throws DeletedBackupException if {@code stored} says so and no snapshot is left
   */
  static Backup createView(Backup backup, Window untrusted) {
    Window stored = dropMisnamedEntries(backup.layout(), untrusted);
    if (stored.getIsDeleted()
        && backup
            .store()
            .listObjects(backup.layout().getSnapshotRootDirectory())
            .findAny()
            .isEmpty()) {
      throw new DeletedBackupException(backup.layout());
    }
    Set<String> namedDirectories = Set.copyOf(StoredDirectory.listNamedDirectories(stored));
    List<StoredDirectory> directories = StoredDirectory.listAllDirectories(backup);
    Predicate<StoredDirectory> isDetached =
        createDetachedFilter(directories, stored.getSnapshots(0).getSnapshotTs());
    List<StoredDirectory> unnamed =
        directories.stream()
            .filter(
                directory ->
                    !namedDirectories.contains(directory.name()) && !isDetached.test(directory))
            .toList();
    Backup initial =
        backup.withWindow(Backup.createInitialWindow(backup.layout(), backup.checkpoint()));
    Window.Builder window =
        Window.newBuilder().addAllCompactedLogs(selectLogs(initial, stored, unnamed));
    window.addAllSnapshots(selectSnapshots(initial, stored, unnamed, window.build()));
    return backup.withUntrustedWindow(
        window
            .setEarliestTs(window.getSnapshots(0).getSnapshotTs())
            .setMinPinTs(computeMinPinTs(stored, window.build()))
            .addAllRetirements(listSegmentRetirements(stored, window.getCompactedLogsList()))
            // Both only make maintenance keep more.
            .addAllPins(stored.getPinsList())
            .addAllClockSteps(stored.getClockStepsList())
            .build());
  }

  /**
   * Returns the window to tag in place of {@code stored}: that of {@link #createView}, once the
   * keyset has authenticated the manifest of each entry, with the pins that the children need.
   *
   * @throws DamagedObjectException if a manifest is unreadable, and an operator has to decide
   */
  public static Window rebuildWindow(Backup backup, Window stored) {
    Backup view = createView(backup, stored);
    try {
      view.window().getSnapshotsList().forEach(view::readSnapshotManifest);
      view.window().getCompactedLogsList().stream()
          .gather(
              Gatherers.mapConcurrent(
                  BackupCatalog.LISTING_CONCURRENCY, view::readCompactedManifest))
          .forEach(_ -> {});
      checkEarlierSnapshots(view);
    } catch (DamagedObjectException e) {
      throw new DamagedObjectException(
          backup.layout().getWindowName(),
          "is not authenticated by the keyset, and %s; %s"
              .formatted(e.getMessage(), StoredWindow.REPAIR_HINT));
    }
    Window.Builder window = view.window().toBuilder().clearPins().addAllPins(listPins(view));
    Retentions.findAuthenticatedMillis(view).ifPresent(window::setRetentionMillis);
    return window.build();
  }

  /**
   * Accepts a snapshot from which no log directories, intact or not, lead to {@code firstTs}. The
   * killed first round of a copy leaves such a snapshot, and no window has named it.
   */
  private static Predicate<StoredDirectory> createDetachedFilter(
      List<StoredDirectory> directories, long firstTs) {
    RangeSet<Long> loggedTimes = TreeRangeSet.create();
    directories.stream()
        .filter(directory -> directory.afterTs() < directory.untilTs())
        .forEach(log -> loggedTimes.add(Range.openClosed(log.afterTs(), log.untilTs())));
    return directory ->
        directory.kind() == Kind.SNAPSHOT
            && directory.untilTs() < firstTs
            && !loggedTimes.encloses(Range.openClosed(directory.untilTs(), firstTs));
  }

  /** An entry whose kind or times are not those of its directory would hide that directory. */
  private static Window dropMisnamedEntries(BackupLayout layout, Window stored) {
    Window.Builder window = stored.toBuilder().clearSnapshots().clearCompactedLogs();
    stored.getSnapshotsList().stream()
        .filter(
            entry ->
                matchesDirectory(
                    layout,
                    entry.getManifestName(),
                    Kind.SNAPSHOT,
                    entry.getSnapshotTs(),
                    entry.getSnapshotTs()))
        .forEach(window::addSnapshots);
    stored.getCompactedLogsList().stream()
        .filter(
            log ->
                matchesDirectory(
                    layout,
                    log.getManifestName(),
                    Kind.COMPACTED_LOG,
                    log.getAfterTs(),
                    log.getUntilTs()))
        .forEach(window::addCompactedLogs);
    if (window.getSnapshotsCount() == 0) {
      throw new DamagedObjectException(
          layout.getWindowName(), "names no snapshot; " + StoredWindow.REPAIR_HINT);
    }
    return window.build();
  }

  private static boolean matchesDirectory(
      BackupLayout layout, String manifestName, Kind kind, long afterTs, long untilTs) {
    String name = StoredDirectory.getDirectoryName(manifestName);
    return StoredDirectory.parseName(layout, name)
        .equals(Optional.of(new StoredDirectory(name, kind, afterTs, untilTs)));
  }

  /**
   * A collector of release 0.6.0 deletes what its window has retired at any later time, so a child
   * cannot rely on a regained snapshot. The limit lets no edit refuse the latest time.
   */
  private static long computeMinPinTs(Window stored, Window rebuilt) {
    long minPinTs =
        Math.min(
            Math.max(stored.getMinPinTs(), stored.getSnapshots(0).getSnapshotTs()),
            rebuilt.getSnapshotsList().getLast().getSnapshotTs());
    return minPinTs > rebuilt.getSnapshots(0).getSnapshotTs() ? minPinTs : 0;
  }

  private static List<CompactedLogEntry> selectLogs(
      Backup backup, Window stored, List<StoredDirectory> unnamed) {
    Set<CompactedLogEntry> named =
        stored.getCompactedLogsList().stream()
            .filter(log -> log.getAfterTs() < log.getUntilTs())
            .map(log -> log.toBuilder().clearSizeBytes().build())
            .collect(Collectors.toSet());
    List<Candidate<CompactedLogEntry>> candidates =
        Stream.concat(
                named.stream().map(log -> new Candidate<>(log, Optional.empty())),
                ManifestSearch.findLogs(backup, unnamed).stream()
                    .filter(log -> log.problem().isEmpty()))
            .sorted(Comparator.comparingLong(log -> log.entry().getUntilTs()))
            .toList();
    // The writer of the stored window may be deleting a duplicate of a log that it names.
    return Lists.transform(
        ManifestSearch.selectLogs(candidates, named::contains), Candidate::entry);
  }

  /** A later snapshot stays out if the logs serve its times, because it may be being deleted. */
  private static Collection<SnapshotEntry> selectSnapshots(
      Backup backup, Window stored, List<StoredDirectory> unnamed, Window logs) {
    NavigableMap<Long, SnapshotEntry> snapshots = new TreeMap<>();
    stored
        .getSnapshotsList()
        .forEach(
            entry ->
                snapshots.put(entry.getSnapshotTs(), entry.toBuilder().clearSizeBytes().build()));
    List<SnapshotEntry> found =
        Lists.transform(ManifestSearch.findSnapshots(backup, unnamed), Candidate::entry);
    long firstTs = snapshots.firstKey();
    found.stream()
        .filter(entry -> entry.getSnapshotTs() < firstTs)
        .forEach(entry -> snapshots.put(entry.getSnapshotTs(), entry));
    if (!WindowRepair.listGaps(logs.toBuilder().addAllSnapshots(snapshots.values()).build())
        .isEmpty()) {
      found.forEach(entry -> snapshots.putIfAbsent(entry.getSnapshotTs(), entry));
    }
    return snapshots.values();
  }

  /** A segment is deleted only after its log has been read, so these can lose nothing. */
  private static List<Retirement> listSegmentRetirements(
      Window stored, List<CompactedLogEntry> logs) {
    long storedUntilTs =
        stored.getCompactedLogsList().stream()
            .mapToLong(CompactedLogEntry::getUntilTs)
            .max()
            .orElse(0);
    Set<Long> retiredTimes =
        Set.copyOf(Lists.transform(stored.getRetirementsList(), Retirement::getSegmentsUntilTs));
    return logs.stream()
        .map(CompactedLogEntry::getUntilTs)
        .filter(untilTs -> untilTs > storedUntilTs || retiredTimes.contains(untilTs))
        .map(untilTs -> Retirement.newBuilder().setSegmentsUntilTs(untilTs).build())
        .toList();
  }

  /**
   * Maintenance deletes what precedes the first snapshot. An interrupted deletion or upload leaves
   * no manifest there, so an unreadable one is damage.
   */
  private static void checkEarlierSnapshots(Backup view) {
    List<StoredDirectory> directories = StoredDirectory.listAllDirectories(view);
    Optional<ObjectSummary> manifest =
        directories.stream()
            .filter(
                directory ->
                    directory.kind() == Kind.SNAPSHOT && directory.untilTs() < view.getEarliestTs())
            .filter(createDetachedFilter(directories, view.getEarliestTs()).negate())
            .flatMap(directory -> directory.listManifests(view.store()))
            .findFirst();
    if (manifest.isPresent()) {
      throw new DamagedObjectException(manifest.get().name(), "is damaged");
    }
  }

  private static List<Pin> listPins(Backup view) {
    ObjectStore store = view.store();
    Stream<Pin> storedPins =
        new BackupCatalog(store)
            .listIncarnations(view.layout().task()).stream()
                .flatMap(
                    child ->
                        view.window().getPinsList().stream()
                            .filter(pin -> pin.getChild().equals(child.incarnation().value()))
                            .filter(_ -> Descendants.needsParent(store, child, view.encryption())));
    return Stream.concat(
            storedPins,
            Descendants.listNeededPins(store, view.layout(), view.encryption()).stream())
        .distinct()
        .toList();
  }
}
