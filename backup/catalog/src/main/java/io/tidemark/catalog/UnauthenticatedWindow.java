package io.tidemark.catalog;

import com.google.common.collect.Lists;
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
import java.util.Collection;
import java.util.Comparator;
import java.util.List;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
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
  static Backup createView(Backup backup, Window stored) {
    if (stored.getIsDeleted()
        && backup
            .store()
            .listObjects(backup.layout().getSnapshotRootDirectory())
            .findAny()
            .isEmpty()) {
      throw new DeletedBackupException(backup.layout());
    }
    Set<String> namedDirectories = Set.copyOf(StoredDirectory.listNamedDirectories(stored));
    List<StoredDirectory> unnamed =
        StoredDirectory.listAllDirectories(backup).stream()
            .filter(directory -> !namedDirectories.contains(directory.name()))
            .toList();
    Backup initial =
        backup.withWindow(Backup.createInitialWindow(backup.layout(), backup.checkpoint()));
    Window.Builder window =
        Window.newBuilder().addAllCompactedLogs(selectLogs(initial, stored, unnamed));
    window.addAllSnapshots(selectSnapshots(initial, stored, unnamed, window.build()));
    return backup.withUntrustedWindow(
        window
            .setEarliestTs(window.getSnapshots(0).getSnapshotTs())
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
      checkEarlierSnapshots(view, stored);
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
   * Maintenance deletes what precedes the first snapshot. That may only be the rest of an
   * interrupted deletion, which has removed the manifests first.
   */
  private static void checkEarlierSnapshots(Backup view, Window stored) {
    List<String> retiredNames =
        Lists.transform(stored.getRetirementsList(), Retirement::getDirectory);
    List<StoredDirectory> earlier =
        StoredDirectory.listAllDirectories(view).stream()
            .filter(
                directory ->
                    directory.kind() == Kind.SNAPSHOT && directory.untilTs() < view.getEarliestTs())
            .toList();
    for (StoredDirectory directory : StoredDirectory.selectNonEmpty(view.store(), earlier)) {
      if (!retiredNames.contains(directory.name())
          || directory.listManifests(view.store()).findAny().isPresent()) {
        throw new DamagedObjectException(directory.name() + "manifest", "is missing or damaged");
      }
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
