package io.tidemark.catalog.window;

import com.google.common.collect.Iterables;
import io.tidemark.api.InvalidInputException;
import io.tidemark.api.Timestamps;
import io.tidemark.archive.proto.CompactedLogEntry;
import io.tidemark.archive.proto.Pin;
import io.tidemark.archive.proto.Retirement;
import io.tidemark.archive.proto.SnapshotEntry;
import io.tidemark.archive.proto.Window;
import io.tidemark.catalog.StoredDirectory;
import java.time.Duration;
import java.time.Instant;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Function;

/**
 * The pure functions that decide every change of a window. Each is idempotent, and returns its
 * argument if a concurrent change has made it obsolete.
 *
 * <p>Invariants: a log is added only at the compacted time and a snapshot only after the newest
 * one, and both times only rise. An unnamed log or snapshot behind them can therefore never be
 * named again.
 */
public final class WindowTransitions {

  private WindowTransitions() {}

  /**
   * Appends {@code log} if it starts at the compacted time, and retires the segments that it
   * replaces.
   */
  public static Window addCompactedLog(Window window, CompactedLogEntry log) {
    List<CompactedLogEntry> logs = window.getCompactedLogsList();
    if (!logs.isEmpty() && logs.getLast().getUntilTs() != log.getAfterTs()) {
      return window;
    }
    return window.toBuilder()
        .addCompactedLogs(log)
        .addRetirements(Retirement.newBuilder().setSegmentsUntilTs(log.getUntilTs()))
        .build();
  }

  /** Replaces {@code damaged} with {@code rebuilt}, which has the same directory and times. */
  public static Window replaceCompactedLog(
      Window window, CompactedLogEntry damaged, CompactedLogEntry rebuilt) {
    int index =
        Iterables.indexOf(
            window.getCompactedLogsList(),
            log -> log.getManifestName().equals(damaged.getManifestName()));
    return index < 0 ? window : window.toBuilder().setCompactedLogs(index, rebuilt).build();
  }

  /** Appends {@code snapshot} if it is newer than every other. */
  public static Window addSnapshot(Window window, SnapshotEntry snapshot) {
    return snapshot.getSnapshotTs() > getNewestSnapshotTs(window)
        ? window.toBuilder().addSnapshots(snapshot).build()
        : window;
  }

  /**
   * Raises the earliest time to {@code requestedTs} or to the first pin, and retires what only
   * earlier times need.
   */
  public static Window raiseEarliestTs(Window window, long requestedTs) {
    List<Pin> pins =
        window.getPinsList().stream().filter(pin -> !hasExpired(pin, requestedTs)).toList();
    long earliestTs = pins.stream().map(Pin::getRestoredTs).reduce(requestedTs, Math::min);
    Window.Builder next =
        window.toBuilder()
            .clearPins()
            .addAllPins(pins)
            .setEarliestTs(Math.max(window.getEarliestTs(), earliestTs));
    while (next.getSnapshotsCount() > 1
        && next.getSnapshots(1).getSnapshotTs() <= next.getEarliestTs()) {
      next.addRetirements(retireDirectory(next.getSnapshots(0).getManifestName()))
          .removeSnapshots(0);
    }
    // The last log stays, because its manifest holds the replay state.
    while (next.getCompactedLogsCount() > 1
        && next.getCompactedLogs(0).getUntilTs() <= next.getSnapshots(0).getSnapshotTs()) {
      next.addRetirements(retireDirectory(next.getCompactedLogs(0).getManifestName()))
          .removeCompactedLogs(0);
    }
    return next.build();
  }

  /**
   * Retires those of {@code candidates} that {@code listRedundant} returns. Every time stays
   * restorable.
   */
  public static Window thinSnapshots(
      Window window,
      Function<Window, List<SnapshotEntry>> listRedundant,
      List<SnapshotEntry> candidates) {
    Window.Builder next = window.toBuilder();
    for (SnapshotEntry snapshot : listRedundant.apply(window)) {
      if (candidates.contains(snapshot)) {
        next.addRetirements(retireDirectory(snapshot.getManifestName()))
            .removeSnapshots(next.getSnapshotsList().indexOf(snapshot));
      }
    }
    return next.build();
  }

  /** Sets the size of each snapshot and log whose manifest is a key of {@code sizesByManifest}. */
  public static Window recordSizes(Window window, Map<String, Long> sizesByManifest) {
    Window.Builder next = window.toBuilder();
    for (SnapshotEntry.Builder snapshot : next.getSnapshotsBuilderList()) {
      Optional.ofNullable(sizesByManifest.get(snapshot.getManifestName()))
          .ifPresent(snapshot::setSizeBytes);
    }
    for (CompactedLogEntry.Builder log : next.getCompactedLogsBuilderList()) {
      Optional.ofNullable(sizesByManifest.get(log.getManifestName())).ifPresent(log::setSizeBytes);
    }
    return next.build();
  }

  /** Sets the flush interval, for whoever counts the retention. */
  public static Window setFlushInterval(Window window, long flushIntervalMillis) {
    return window.toBuilder().setFlushIntervalMillis(flushIntervalMillis).build();
  }

  /** Retires each of {@code directories} that the window has replaced without ever naming it. */
  public static Window retireAbandonedDirectories(
      Window window, List<StoredDirectory> directories) {
    Window.Builder next = window.toBuilder();
    listAbandonedDirectories(window, directories)
        .forEach(directory -> next.addRetirementsBuilder().setDirectory(directory.name()));
    return next.build();
  }

  /** Lists the directories that {@link #retireAbandonedDirectories} would retire. */
  public static List<StoredDirectory> listAbandonedDirectories(
      Window window, List<StoredDirectory> directories) {
    Set<String> knownNames = new HashSet<>(StoredDirectory.listNamedDirectories(window));
    window.getRetirementsList().forEach(retirement -> knownNames.add(retirement.getDirectory()));
    return directories.stream()
        .filter(directory -> !knownNames.contains(directory.name()))
        .filter(directory -> isSuperseded(window, directory))
        .toList();
  }

  private static boolean isSuperseded(Window window, StoredDirectory directory) {
    long startTs = directory.afterTs();
    return switch (directory.kind()) {
      case SNAPSHOT -> startTs < getNewestSnapshotTs(window);
      // The start of a log that is in progress, or in a gap of a repaired window, is not covered.
      case COMPACTED_LOG ->
          window.getCompactedLogsList().stream()
              .anyMatch(
                  log ->
                      startTs < log.getUntilTs()
                          && (log.getAfterTs() <= startTs
                              || startTs < window.getSnapshots(0).getSnapshotTs()));
    };
  }

  /**
   * Starts the grace period of each new retirement. A start in the future, from a clock that was
   * ahead, is replaced.
   *
   * @param now read after {@code window} was read from storage. The writer of a retirement cannot
   *     supply this time, because its write may land arbitrarily late.
   */
  public static Window startGracePeriods(Window window, Instant now) {
    Window.Builder next = window.toBuilder();
    for (Retirement.Builder retirement : next.getRetirementsBuilderList()) {
      if (!retirement.hasObservedMillis() || retirement.getObservedMillis() > now.toEpochMilli()) {
        retirement.setObservedMillis(now.toEpochMilli());
      }
    }
    return next.build();
  }

  /** Lists the retirements whose grace period has ended. */
  public static List<Retirement> listExpiredRetirements(
      Window window, Instant now, Duration gracePeriod) {
    return window.getRetirementsList().stream()
        .filter(
            retirement ->
                retirement.hasObservedMillis()
                    && Duration.between(Instant.ofEpochMilli(retirement.getObservedMillis()), now)
                            .compareTo(gracePeriod)
                        >= 0)
        .toList();
  }

  /** Removes {@code finished}, whose objects have been deleted. */
  public static Window removeRetirements(Window window, Set<Retirement> finished) {
    return window.toBuilder()
        .clearRetirements()
        .addAllRetirements(
            window.getRetirementsList().stream()
                .filter(retirement -> !finished.contains(retirement))
                .toList())
        .build();
  }

  /** Adds {@code pin}, or throws {@link InvalidInputException} if its time has been given up. */
  public static Window addPin(Window window, Pin pin) {
    if (pin.getRestoredTs() < window.getEarliestTs()) {
      throw new InvalidInputException(
          "cannot continue the backup from %s: its earliest restorable time has risen to %s"
              .formatted(
                  Timestamps.format(pin.getRestoredTs()),
                  Timestamps.format(window.getEarliestTs())));
    }
    // Also for a pin that the window has: a rebuild derives it from the child's checkpoint.
    checkNotRegained(window, pin.getRestoredTs());
    return window.getPinsList().contains(pin) ? window : window.toBuilder().addPins(pin).build();
  }

  /** Throws {@link InvalidInputException} if {@code restoredTs} is before {@code min_pin_ts}. */
  public static void checkNotRegained(Window window, long restoredTs) {
    if (restoredTs < window.getMinPinTs()) {
      throw new InvalidInputException(
          "cannot continue the backup from %s: it is outside the restorable window that was stored without a valid tag, and a compactor of release 0.6.0 may still delete the times before %s; restore without --continue-backup, and then start a new task"
              .formatted(Timestamps.format(restoredTs), Timestamps.format(window.getMinPinTs())));
    }
  }

  /** Returns whether {@code pin} lets a window give up the times before {@code beforeTs}. */
  public static boolean hasExpired(Pin pin, long beforeTs) {
    return pin.hasExpiryTs() && pin.getExpiryTs() < beforeTs;
  }

  /** As {@link #addPin}, but replaces the holder's expiring pin, and keeps its permanent ones. */
  public static Window setStandbyPin(Window window, Pin pin) {
    return addPin(
        removePins(
            window,
            window.getPinsList().stream()
                .filter(old -> old.getChild().equals(pin.getChild()) && old.hasExpiryTs())
                .toList()),
        pin);
  }

  public static Window removePins(Window window, List<Pin> released) {
    return window.toBuilder()
        .clearPins()
        .addAllPins(window.getPinsList().stream().filter(pin -> !released.contains(pin)).toList())
        .build();
  }

  /** Retires everything, or throws {@link InvalidInputException} if a child has pinned a time. */
  public static Window markDeleted(Window window) {
    checkUnpinned(window.getPinsList(), Long.MAX_VALUE);
    return window.toBuilder().setIsDeleted(true).build();
  }

  /** Throws {@link InvalidInputException} if one of {@code pins} is before {@code beforeTs}. */
  public static void checkUnpinned(List<Pin> pins, long beforeTs) {
    for (Pin pin : pins) {
      if (pin.getRestoredTs() < beforeTs && !hasExpired(pin, beforeTs)) {
        if (pin.hasExpiryTs()) {
          throw new InvalidInputException(
              "a standby still needs the backup from %s; let it catch up, or end it with 'tidemark standby stop'"
                  .formatted(Timestamps.format(pin.getRestoredTs())));
        }
        throw new InvalidInputException(
            "incarnation %s continues this backup and needs its state at %s; wait until its retention has passed its own first snapshot, or close and delete it first"
                .formatted(pin.getChild(), Timestamps.format(pin.getRestoredTs())));
      }
    }
  }

  public static long getNewestSnapshotTs(Window window) {
    return window.getSnapshotsList().getLast().getSnapshotTs();
  }

  private static Retirement retireDirectory(String manifestName) {
    return Retirement.newBuilder()
        .setDirectory(StoredDirectory.getDirectoryName(manifestName))
        .build();
  }
}
