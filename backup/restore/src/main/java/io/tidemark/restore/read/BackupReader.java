package io.tidemark.restore.read;

import static com.google.common.base.Preconditions.checkState;

import com.google.errorprone.annotations.CanIgnoreReturnValue;
import com.google.protobuf.ByteString;
import io.tidemark.api.Change;
import io.tidemark.api.DamagedBackupException;
import io.tidemark.api.InvalidInputException;
import io.tidemark.api.KeyRange;
import io.tidemark.api.KeyRanges;
import io.tidemark.api.StateChecksum;
import io.tidemark.api.Timestamps;
import io.tidemark.api.feed.RangeDelete;
import io.tidemark.api.source.VersionRecords;
import io.tidemark.archive.format.RecordBuffer;
import io.tidemark.archive.format.Records;
import io.tidemark.archive.proto.ReplayState;
import io.tidemark.catalog.Backup;
import io.tidemark.restore.scan.BackupScan;
import io.tidemark.restore.scan.LocalFileScanner;
import io.tidemark.restore.scan.ScanObserver;
import io.tidemark.restore.scan.ScanTotals;
import io.tidemark.restore.scan.StateSlices;
import io.tidemark.restore.sort.ExternalSorter;
import io.tidemark.restore.sort.RecordCursor;
import io.tidemark.restore.sort.SortResources;
import io.tidemark.restore.sort.StateResolver;
import io.tidemark.restore.sort.VersionPolicy;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.NavigableSet;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * Reads a backup in this process, in bounded memory. Every method proves its result complete before
 * it delivers any of it, and otherwise throws {@link DamagedBackupException}. A large state is
 * proven and delivered one key slice at a time, so the exception can follow a correct prefix of it.
 *
 * <p>A {@code ranges} argument is interpreted by {@link Backup#selectRanges}.
 */
public final class BackupReader {
  /** What a compacted log needs besides its records. */
  public record ScannedLog(ReplayState replayState, List<RangeDelete> rangeDeletes) {}

  private static final int RESOLVED_PAGE_BYTES = 32 << 10;

  /** A sort's index and its number of open files stay small beside its buffers up to this ratio. */
  private static final int SLICE_BYTES_PER_MEMORY_BYTE = 16;

  private static final long MIN_SLICE_BYTES = 1 << 30;

  private final Backup backup;
  private final long sliceBytes;
  private final SortResources resources;
  private final Set<Long> checkedTimestamps = ConcurrentHashMap.newKeySet();

  public BackupReader(Backup backup, SortResources resources) {
    this(
        backup,
        resources,
        Math.max(MIN_SLICE_BYTES, resources.memoryBytes() * SLICE_BYTES_PER_MEMORY_BYTE));
  }

  public BackupReader(Backup backup, SortResources resources, long sliceBytes) {
    this.backup = backup;
    this.sliceBytes = sliceBytes;
    this.resources = resources;
  }

  /** Passes every live key at {@code timestamp} to {@code consumer}, in key order. */
  public void exportState(long timestamp, KeyRanges ranges, Consumer<Change> consumer) {
    exportState(timestamp, ranges, Function.identity(), page -> page.forEach(consumer));
  }

  /** Exports the same keys in pages that {@code formatPage} converts in parallel. */
  public <T> void exportState(
      long timestamp,
      KeyRanges ranges,
      Function<List<Change>, T> formatPage,
      Consumer<T> consumer) {
    exportPages(timestamp, ranges, formatPage.compose(Records::decodeChanges), consumer);
  }

  /** As that method, with each page as a sequence of encoded {@link Records}. */
  public <T> void exportPages(
      long timestamp, KeyRanges ranges, Function<byte[], T> formatPage, Consumer<T> consumer) {
    sortSlices(
        timestamp,
        ranges,
        (sorter, rangeDeletes) -> {
          sorter.consolidateRuns();
          RowPages.deliverPages(
              rangeDeletes.isEmpty() && !sorter.hasMergeRecords()
                  ? sorter.readBlocks(KeyRange.ALL)
                  : openStateCursor(sorter, rangeDeletes).readLiveBlocks(RESOLVED_PAGE_BYTES),
              resources,
              formatPage.compose(RowPages::selectRows),
              consumer);
        });
  }

  private RecordCursor openStateCursor(
      ExternalSorter sorter, NavigableSet<RangeDelete> rangeDeletes) {
    return sorter.openCursor(KeyRange.ALL).withResolver(new StateResolver(rangeDeletes, resources));
  }

  /** Returns the version that the source had at {@code timestamp}, if an adapter connected it. */
  public OptionalLong findSourceVersion(long timestamp) {
    // A child backs up an embedded store, and only inherits the last record of its parent's source.
    if (backup.checkpoint().task().parent().isPresent()
        || !backup.selectRanges(KeyRanges.ALL).encloses(VersionRecords.RANGE)) {
      return OptionalLong.empty();
    }
    checkVersionOrder(timestamp);
    try (ExternalSorter sorter =
        sortVersions(
            KeyRanges.of(VersionRecords.RANGE),
            new TreeSet<>(),
            scan -> scan.scanState(timestamp))) {
      RecordCursor cursor = sorter.openCursor(KeyRange.ALL);
      return cursor.advanceLiveRecord()
          ? new VersionHistory(backup, resources)
              .findVersion(timestamp, VersionRecords.parseVersion(cursor.decodeChange()))
          : OptionalLong.empty();
    }
  }

  private void checkVersionOrder(long timestamp) {
    if (!checkedTimestamps.contains(timestamp)) {
      new VersionHistory(backup, resources).checkState(timestamp);
      checkedTimestamps.add(timestamp);
    }
  }

  /** Returns the checksum that the source cluster had at {@code timestamp}. */
  public StateChecksum computeChecksum(long timestamp, KeyRanges ranges) {
    List<StateChecksum> checksums = new ArrayList<>();
    sortSlices(
        timestamp,
        ranges,
        (sorter, rangeDeletes) ->
            checksums.add(openStateCursor(sorter, rangeDeletes).computeChecksum()));
    return checksums.stream().reduce(StateChecksum.EMPTY, StateChecksum::plus);
  }

  /**
   * Passes {@code reader} a readable sorter for each slice, in key order, with the merge chain of
   * each key at {@code timestamp}, deletes included, and the range deletes that apply to it.
   */
  private void sortSlices(
      long timestamp,
      KeyRanges ranges,
      BiConsumer<ExternalSorter, NavigableSet<RangeDelete>> reader) {
    checkVersionOrder(timestamp);
    List<KeyRanges> slices =
        backup.readWithCurrentWindow(
            current ->
                StateSlices.splitRanges(
                    current, timestamp, current.selectRanges(ranges), sliceBytes));
    NavigableSet<RangeDelete> rangeDeletes = new TreeSet<>();
    if (slices.size() == 1) {
      try (ExternalSorter sorter =
          sortVersions(ranges, rangeDeletes, scan -> scan.scanState(timestamp))) {
        reader.accept(sorter, rangeDeletes);
      }
      return;
    }
    // Segments are not partitioned by key, so they are read once for all slices.
    long baseTs = Math.min(timestamp, Math.max(backup.getCompactedTs(), backup.getEarliestTs()));
    try (ExternalSorter recent =
        sortVersions(
            ranges,
            rangeDeletes,
            scan -> scan.scanLog(baseTs, timestamp, BackupScan.Strictness.NEEDED_OBJECTS))) {
      recent.consolidateRuns();
      for (KeyRanges slice : slices) {
        NavigableSet<RangeDelete> sliceDeletes = new TreeSet<>(rangeDeletes);
        try (ExternalSorter sorter =
            sortVersions(slice, sliceDeletes, scan -> scan.scanState(baseTs))) {
          sorter.addRun(List.of(recent.readBlocks(slice.getSpan())));
          reader.accept(sorter, sliceDeletes);
        }
      }
    }
  }

  /** Adds the range deletes that {@code steps} finds to {@code rangeDeletes}. */
  private ExternalSorter sortVersions(
      KeyRanges ranges, Set<RangeDelete> rangeDeletes, Consumer<BackupScan> steps) {
    return backup.readWithCurrentWindow(
        current ->
            fillSorter(
                VersionPolicy.MERGE_CHAIN,
                sorter ->
                    rangeDeletes.addAll(
                        runScan(current, ranges, sorter::addSequence, steps).listRangeDeletes())));
  }

  /**
   * Passes the versions in {@code (afterTs, untilTs]}, which no compacted log holds, to {@code
   * consumer}, as sorted sequences of blocks from any thread. They are proven complete only when it
   * returns the replay state for the compacted log that they become.
   */
  public ScannedLog scanUncompactedLog(
      long afterTs, long untilTs, Consumer<List<byte[]>> consumer) {
    ReplayState.Builder state = ReplayState.newBuilder();
    BackupScan finished =
        runScan(
            backup,
            KeyRanges.ALL,
            consumer,
            scan -> state.mergeFrom(scan.scanUncompactedLog(afterTs, untilTs)));
    return new ScannedLog(state.build(), finished.listRangeDeletes());
  }

  /**
   * Passes every write with {@code afterTs < commitTs <= untilTs} to {@code consumer}, ordered by
   * commit timestamp and then by key. It throws at a range delete.
   */
  public void exportChanges(
      long afterTs, long untilTs, KeyRanges ranges, Consumer<Change> consumer) {
    exportChanges(
        afterTs,
        untilTs,
        ranges,
        consumer,
        delete -> {
          throw new InvalidInputException(
              "cannot list the keys that the range delete committed at %s has erased"
                  .formatted(Timestamps.format(delete.commitTs())));
        });
  }

  /** Also passes each range delete to {@code deleteConsumer}, before the writes of its commit. */
  public void exportChanges(
      long afterTs,
      long untilTs,
      KeyRanges ranges,
      Consumer<Change> consumer,
      Consumer<RangeDelete> deleteConsumer) {
    exportChangePages(
        afterTs,
        untilTs,
        ranges,
        CommitOrder::decodeWrites,
        page -> page.forEach(consumer),
        deleteConsumer);
  }

  /**
   * As that method, in pages of encoded {@link Records} that {@code formatPage} converts in
   * parallel.
   */
  public <T> void exportChangePages(
      long afterTs,
      long untilTs,
      KeyRanges ranges,
      Function<byte[], T> formatPage,
      Consumer<T> consumer,
      Consumer<RangeDelete> deleteConsumer) {
    checkInterval(backup, afterTs, untilTs);
    new VersionHistory(backup, resources).checkInterval(afterTs, untilTs);
    NavigableSet<RangeDelete> rangeDeletes = new TreeSet<>();
    try (ExternalSorter sorter = sortChanges(afterTs, untilTs, ranges, rangeDeletes)) {
      RowPages.deliverPages(
          RowPages.readAhead(CommitOrder.readPages(sorter, rangeDeletes)),
          resources,
          page ->
              Map.entry(
                  page.rangeDeletes(),
                  Optional.of(page.writes()).filter(writes -> writes.length > 0).map(formatPage)),
          page -> {
            page.getKey().forEach(deleteConsumer);
            page.getValue().ifPresent(consumer);
          });
    }
  }

  /**
   * Returns the proven writes of a period in {@link CommitOrder}, with any version records, and
   * adds its range deletes to {@code rangeDeletes}.
   */
  ExternalSorter sortChanges(
      long afterTs, long untilTs, KeyRanges ranges, Set<RangeDelete> rangeDeletes) {
    return backup.readWithCurrentWindow(
        current -> sortChanges(current, afterTs, untilTs, ranges, rangeDeletes));
  }

  /**
   * Returns the newest proven write of each key with {@code afterTs < commitTs <= untilTs}. The
   * source must have neither merge records nor range deletes.
   */
  public ExternalSorter sortNewestWrites(long afterTs, long untilTs, KeyRanges ranges) {
    checkInterval(backup, afterTs, untilTs);
    return sortVersions(
        ranges,
        new TreeSet<>(),
        scan -> scan.scanLog(afterTs, untilTs, BackupScan.Strictness.NEEDED_OBJECTS));
  }

  /**
   * Passes the writes of another origin to {@code consumer} once each, as {@link #exportChanges}
   * does. {@code producer} may deliver its pages from any thread.
   */
  public void exportInCommitOrder(
      Consumer<Consumer<List<Change>>> producer, Consumer<Change> consumer) {
    try (ExternalSorter writes =
        fillSorter(
            VersionPolicy.ALL,
            sorter ->
                producer.accept(
                    page -> {
                      var block = new RecordBuffer(0);
                      page.forEach(block::addChange);
                      if (!block.isEmpty()) {
                        sorter.addSequence(
                            List.of(CommitOrder.prefixKeys(List.of(block.toByteArray()))));
                      }
                    }))) {
      CommitOrder.forEachWrite(writes, new TreeSet<>(), consumer, _ -> {});
    }
  }

  /** Returns the records of {@code blocks} in {@link CommitOrder}. */
  ExternalSorter sortBlocksByCommitTs(List<byte[]> blocks) {
    return fillSorter(
        VersionPolicy.ALL,
        sorter ->
            blocks.forEach(
                block -> sorter.addSequence(List.of(CommitOrder.prefixKeys(List.of(block))))));
  }

  /**
   * As {@link #exportChanges}, with the value that each write replaced, or null if the key was
   * absent. It also reads the state at {@code afterTs}. It refuses merge records and range deletes.
   */
  public void exportChangesWithPreviousValues(
      long afterTs,
      long untilTs,
      KeyRanges ranges,
      BiConsumer<Change, @Nullable ByteString> consumer) {
    checkInterval(backup, afterTs, untilTs);
    checkVersionOrder(afterTs);
    new VersionHistory(backup, resources).checkInterval(afterTs, untilTs);
    try (ExternalSorter versions =
            backup.readWithCurrentWindow(
                current -> sortHistory(current, afterTs, untilTs, ranges));
        ExternalSorter pairs =
            fillSorter(
                VersionPolicy.ALL,
                output ->
                    CommitOrder.pairVersions(versions.openCursor(KeyRange.ALL), afterTs, output))) {
      for (RecordCursor cursor = pairs.openCursor(KeyRange.ALL); cursor.advanceRecord(); ) {
        Change write = CommitOrder.removePrefix(cursor.decodeChange());
        checkState(cursor.advanceRecord(), "no previous value follows %s", write);
        if (!VersionRecords.isVersionRecord(write)) {
          consumer.accept(write, cursor.decodeChange().value());
        }
      }
    }
  }

  private ExternalSorter sortHistory(Backup current, long afterTs, long untilTs, KeyRanges ranges) {
    return fillSorter(
        VersionPolicy.ALL,
        sorter -> {
          List<RangeDelete> rangeDeletes =
              new ArrayList<>(
                  runScan(current, ranges, sorter::addSequence, scan -> scan.scanState(afterTs))
                      .listRangeDeletes());
          rangeDeletes.addAll(
              runScan(
                      current,
                      ranges,
                      sorter::addSequence,
                      scan -> scan.scanLog(afterTs, untilTs, BackupScan.Strictness.NEEDED_OBJECTS))
                  .listRangeDeletes());
          if (!rangeDeletes.isEmpty()) {
            throw new InvalidInputException(
                "--previous cannot show the values of %s, which a range delete has erased at %s; omit it, or use export"
                    .formatted(
                        rangeDeletes.getFirst().range(),
                        Timestamps.format(rangeDeletes.getFirst().commitTs())));
          }
        });
  }

  private ExternalSorter sortChanges(
      Backup current, long afterTs, long untilTs, KeyRanges ranges, Set<RangeDelete> rangeDeletes) {
    checkInterval(current, afterTs, untilTs);
    return fillSorter(
        VersionPolicy.ALL,
        sorter ->
            rangeDeletes.addAll(
                runScan(
                        current,
                        ranges,
                        blocks -> sorter.addSequence(List.of(CommitOrder.prefixKeys(blocks))),
                        scan ->
                            scan.scanLog(afterTs, untilTs, BackupScan.Strictness.NEEDED_OBJECTS))
                    .listRangeDeletes()));
  }

  /**
   * Passes the versions with {@code afterTs < commitTs <= untilTs} to {@code consumer}, as {@link
   * #scanUncompactedLog} does, with exactly this window. Returns the range deletes of those times.
   */
  public List<RangeDelete> scanLog(
      long afterTs, long untilTs, KeyRanges ranges, Consumer<List<byte[]>> consumer) {
    return runScan(
            backup,
            ranges,
            consumer,
            scan -> scan.scanLog(afterTs, untilTs, BackupScan.Strictness.NEEDED_OBJECTS))
        .listRangeDeletes();
  }

  /** Reads and proves what a restore to {@code timestamp} needs, with exactly this window. */
  @CanIgnoreReturnValue
  public ScanTotals proveState(long timestamp, KeyRanges ranges) {
    return runScan(backup, ranges, _ -> {}, scan -> scan.scanState(timestamp)).getTotals();
  }

  /** Throws {@link InvalidInputException} unless the times are in order and in the window. */
  public static void checkInterval(Backup current, long fromTs, long toTs) {
    current.checkTimestamp(fromTs);
    current.checkTimestamp(toTs);
    if (fromTs > toTs) {
      throw new InvalidInputException(
          "from time %s is after to time %s"
              .formatted(Timestamps.format(fromTs), Timestamps.format(toTs)));
    }
  }

  private ExternalSorter fillSorter(VersionPolicy policy, Consumer<ExternalSorter> producer) {
    var sorter = new ExternalSorter(resources, policy);
    try {
      producer.accept(sorter);
      sorter.finishInput();
      return sorter;
    } catch (RuntimeException e) {
      sorter.close();
      throw e;
    }
  }

  /** Returns the finished scan. */
  private BackupScan runScan(
      Backup current,
      KeyRanges ranges,
      Consumer<List<byte[]>> consumer,
      Consumer<BackupScan> steps) {
    try (var scanner = new LocalFileScanner(current, resources, consumer)) {
      var scan = new BackupScan(current, current.selectRanges(ranges), scanner, ScanObserver.NONE);
      steps.accept(scan);
      return scan;
    }
  }
}
