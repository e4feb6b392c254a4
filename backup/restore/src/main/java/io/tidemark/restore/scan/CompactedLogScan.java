package io.tidemark.restore.scan;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.Lists;
import io.tidemark.api.KeyRange;
import io.tidemark.api.feed.RangeDelete;
import io.tidemark.archive.format.DamagedObjectException;
import io.tidemark.archive.proto.CompactedLogEntry;
import io.tidemark.archive.proto.CompactedManifest;
import io.tidemark.archive.proto.FileReference;
import io.tidemark.catalog.Backup;
import io.tidemark.restore.proof.UnprovenTimeException;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.stream.Gatherers;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Reads the versions that a filter selects from the compacted logs, which must have no gap. */
final class CompactedLogScan {
  private static final int PARALLEL_MANIFEST_READS = 32;

  /** A manifest that embeds its replay state takes about 30 MB of heap at 600,000 regions. */
  private static final int PARALLEL_LARGE_MANIFEST_READS = 4;

  private static final int MAX_SMALL_MANIFEST_BYTES = 1 << 20;

  /** The files of this many logs are read concurrently, because a log may have only one. */
  private static final int LOGS_PER_BATCH = 256;

  /** A log that continues from {@code provenTs}, the time that the logs before it reach. */
  private record Log(CompactedLogEntry entry, long provenTs) {}

  /** The selected files and range deletes of a log, or why they are unknown. */
  private record Listing(
      Log log,
      List<FileReference> files,
      List<RangeDelete> rangeDeletes,
      @Nullable String damage) {}

  private final Backup backup;
  private final RecordFilter filter;
  private final List<Log> logs = new ArrayList<>();
  private volatile boolean hasLargeManifest;

  CompactedLogScan(Backup backup, RecordFilter filter) {
    this.backup = backup;
    this.filter = filter;
    for (CompactedLogEntry entry : backup.window().getCompactedLogsList()) {
      if (getEndTs() < getEndTs(entry)) {
        logs.add(new Log(entry, getEndTs()));
      }
    }
  }

  /** Returns the time within the filter up to which the logs reach. */
  long getEndTs() {
    return logs.isEmpty() ? filter.afterTs() : getEndTs(logs.getLast().entry());
  }

  private long getEndTs(CompactedLogEntry entry) {
    return Math.min(entry.getUntilTs(), filter.untilTs());
  }

  /** Lists the files that may hold selected versions, and passes on the selected range deletes. */
  List<FileReference> listFiles(Consumer<RangeDelete> rangeDeletes) {
    List<FileReference> files = new ArrayList<>();
    forEachLog(files::addAll, rangeDeletes);
    return files;
  }

  /** As {@link #listFiles}, but passes on the files of one log at a time. */
  void forEachLog(Consumer<List<FileReference>> files, Consumer<RangeDelete> rangeDeletes) {
    for (List<Log> batch : Lists.partition(logs, 2 * PARALLEL_MANIFEST_READS)) {
      for (Listing listing : readManifests(batch)) {
        checkIntact(listing);
        listing.rangeDeletes().forEach(rangeDeletes);
        files.accept(listing.files());
      }
    }
  }

  /** As {@link #listFiles}, in bounded heap, and without the files of damaged logs. */
  Stream<FileReference> streamIntactFiles() {
    return Lists.partition(logs, LOGS_PER_BATCH).stream()
        .flatMap(batch -> readManifests(batch).stream())
        .flatMap(listing -> listing.files().stream());
  }

  /** Scans those files. A failure names the earliest log that is damaged. */
  void scanFiles(ScanPipeline pipeline, ScanObserver observer) {
    for (List<Log> batch : Lists.partition(logs, LOGS_PER_BATCH)) {
      List<Listing> listings = readManifests(batch);
      scanListings(
          pipeline, listings.stream().takeWhile(listing -> listing.damage() == null).toList());
      listings.forEach(this::checkIntact);
      observer.onLogProgress(getEndTs(batch.getLast().entry()));
    }
  }

  private void scanListings(ScanPipeline pipeline, List<Listing> listings) {
    Map<FileReference, Log> logByFile = new LinkedHashMap<>();
    listings.forEach(
        listing -> listing.files().forEach(file -> logByFile.put(file, listing.log())));
    listings.forEach(listing -> pipeline.addRangeDeletes(listing.rangeDeletes()));
    pipeline.scanListedFiles(
        List.copyOf(logByFile.keySet()),
        filter,
        (file, result) -> {
          if (result.hasDamage()) {
            throw UnprovenTimeException.forCompactedLog(
                filter.untilTs(),
                requireNonNull(logByFile.get(file)).provenTs(),
                RecordFilter.getKeyRange(file.getRecords()),
                result.getDamage());
          }
        });
  }

  private List<Listing> readManifests(List<Log> batch) {
    // The size of the first manifest stands for the others.
    List<Listing> listings =
        new ArrayList<>(batch.stream().limit(1).map(this::readManifest).toList());
    int concurrency = hasLargeManifest ? PARALLEL_LARGE_MANIFEST_READS : PARALLEL_MANIFEST_READS;
    batch.stream()
        .skip(1)
        .gather(Gatherers.mapConcurrent(concurrency, this::readManifest))
        .forEachOrdered(listings::add);
    return listings;
  }

  private Listing readManifest(Log log) {
    try {
      if (log.entry().getAfterTs() > log.provenTs()) {
        throw new DamagedObjectException(
            backup.layout().getWindowName(),
            "names no log before " + log.entry().getManifestName());
      }
      CompactedManifest manifest = backup.readCompactedManifest(log.entry());
      hasLargeManifest = manifest.getSerializedSize() > MAX_SMALL_MANIFEST_BYTES;
      List<FileReference> files =
          manifest.getFilesList().stream()
              .filter(file -> filter.maySelectAny(file.getRecords()))
              .toList();
      return new Listing(
          log, files, filter.selectRangeDeletes(manifest.getRangeDeletesList()), null);
    } catch (DamagedObjectException e) {
      return new Listing(log, List.of(), List.of(), requireNonNull(e.getMessage()));
    }
  }

  private void checkIntact(Listing listing) {
    if (listing.damage() != null) {
      throw UnprovenTimeException.forCompactedLog(
          filter.untilTs(), listing.log().provenTs(), KeyRange.ALL, listing.damage());
    }
  }
}
