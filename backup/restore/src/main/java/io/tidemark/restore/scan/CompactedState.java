package io.tidemark.restore.scan;

import io.tidemark.api.Key;
import io.tidemark.api.KeyRange;
import io.tidemark.api.KeyRanges;
import io.tidemark.api.feed.RangeDelete;
import io.tidemark.archive.manifest.PackedFiles;
import io.tidemark.archive.manifest.StoredManifest;
import io.tidemark.archive.proto.FileReference;
import io.tidemark.archive.proto.RecordSummary;
import io.tidemark.archive.proto.SnapshotEntry;
import io.tidemark.catalog.Backup;
import io.tidemark.catalog.HistoryPeriod;
import io.tidemark.restore.sort.KeyDistribution;
import io.tidemark.restore.sort.KeySample;
import io.tidemark.restore.sort.RecordCursor;
import io.tidemark.restore.sort.SampleSet;
import io.tidemark.restore.sort.SortResources;
import io.tidemark.restore.sort.StateResolver;
import io.tidemark.restore.sort.VersionPolicy;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Iterator;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.stream.Stream;

/**
 * The state at a time, as far as the log is compacted. The files of a snapshot and of compacted
 * logs are large and sorted, so they are merged directly from storage, in any key range. An
 * inherited base adds the files of the ancestors. The heap holds no list of a snapshot's files, and
 * those of the logs are {@linkplain PackedFiles packed}. Immutable.
 */
public final class CompactedState {
  /** The files of one snapshot or of one incarnation's logs, and the times to select from them. */
  private record Layer(
      Function<KeyRanges, Stream<FileReference>> files, long afterTs, long untilTs) {
    RecordFilter createFilter(KeyRanges ranges) {
      return new RecordFilter(ranges, afterTs, untilTs);
    }

    Stream<FileReference> streamFiles(KeyRanges ranges) {
      RecordFilter filter = createFilter(ranges);
      return files.apply(ranges).filter(file -> filter.maySelectAny(file.getRecords()));
    }
  }

  private final Backup backup;
  private final List<Layer> layers = new ArrayList<>();
  private final List<HistoryPeriod> uncompactedPeriods = new ArrayList<>();
  private final List<RangeDelete> rangeDeletes = new ArrayList<>();
  private final SampleSet samples = new SampleSet();
  private final HistoryPeriod root;
  private int logCount;

  /** Reads the manifests. It does not check that the snapshot's files cover the task's ranges. */
  public CompactedState(Backup backup, long timestamp) {
    this(backup, timestamp, KeyRanges.ALL);
  }

  /** Keeps only the files of {@code ranges}, outside which it must not be read. */
  CompactedState(Backup backup, long timestamp, KeyRanges ranges) {
    this.backup = backup;
    root = addLayers(backup, timestamp, ranges);
  }

  /** Returns the period that starts at the snapshot with files. */
  private HistoryPeriod addLayers(Backup source, long untilTs, KeyRanges ranges) {
    SnapshotEntry snapshot = source.findSnapshot(untilTs);
    long snapshotTs = snapshot.getSnapshotTs();
    // A log file can hold a put from before the snapshot without the delete that followed it.
    var logs = new CompactedLogScan(source, new RecordFilter(ranges, snapshotTs, untilTs));
    List<PackedFiles> logFiles = new ArrayList<>();
    logs.forEachLog(
        files -> {
          files.forEach(this::addSample);
          logFiles.add(new PackedFiles(files));
        },
        rangeDeletes::add);
    logCount += logFiles.size();
    layers.add(
        new Layer(
            slice -> logFiles.stream().flatMap(log -> log.streamFiles(slice)),
            snapshotTs,
            untilTs));
    if (logs.getEndTs() < untilTs) {
      uncompactedPeriods.add(new HistoryPeriod(source, logs.getEndTs(), untilTs));
    }
    if (source.isInherited(snapshot)) {
      return addLayers(source.openParent(), source.getParentLink().restoredTs(), ranges);
    }
    StoredManifest manifest = source.readSnapshotManifest(snapshot);
    manifest.streamFiles(ranges).forEach(this::addSample);
    layers.add(new Layer(manifest::streamFiles, Long.MIN_VALUE, manifest.getRestorableTs()));
    return new HistoryPeriod(source, snapshotTs, untilTs);
  }

  private void addSample(FileReference file) {
    RecordSummary records = file.getRecords();
    if (records.getRecordCount() > 0) {
      samples.addSample(new KeySample(Key.of(records.getFirstKey()), records.getLogicalBytes()));
    }
  }

  /** Returns the period that starts at the snapshot whose files this state reads. */
  public HistoryPeriod getRootPeriod() {
    return root;
  }

  /** Lists the periods, also of ancestors, that only segments hold. The caller has to read them. */
  public List<HistoryPeriod> listUncompactedPeriods() {
    return List.copyOf(uncompactedPeriods);
  }

  /** Partitions the key space at file boundaries, into ranges of about {@code logicalBytes}. */
  public List<KeyRange> splitKeySpace(long logicalBytes) {
    return new KeyDistribution(listSamples()).splitRange(KeyRange.ALL, logicalBytes);
  }

  /** Returns the logical sizes of the files, at their first keys. */
  public List<KeySample> listSamples() {
    return Collections.unmodifiableList(samples.listSamples());
  }

  /** Returns the number of compacted logs, of which a read of any range opens a file each. */
  public int getLogCount() {
    return logCount;
  }

  /** Returns the number of files that a read of {@code ranges} opens. */
  public long countFiles(KeyRanges ranges) {
    return layers.stream().mapToLong(layer -> layer.streamFiles(ranges).count()).sum();
  }

  /** Returns the size of the keys and values of all versions in the files. */
  public long sumLogicalBytes() {
    return KeySample.sumBytes(samples.listSamples());
  }

  /**
   * Applies {@code reader} to a cursor whose live records are the state of {@code ranges}.
   *
   * @param uncompactedBlocks the sorted versions of the {@linkplain #listUncompactedPeriods
   *     uncompacted periods} in {@code ranges}
   * @param uncompactedDeletes the range deletes of those periods
   * @param blockListener receives the selected versions of each block of the files
   */
  public <T> T readRecords(
      KeyRanges ranges,
      Iterator<byte[]> uncompactedBlocks,
      List<RangeDelete> uncompactedDeletes,
      SortResources resources,
      Consumer<byte[]> blockListener,
      Function<RecordCursor, T> reader) {
    List<FileSequence> sequences =
        layers.stream()
            .flatMap(
                layer ->
                    FileSequence.groupFiles(
                        layer.streamFiles(ranges).toList(), layer.createFilter(ranges))
                        .stream())
            .toList();
    var resolver =
        new StateResolver(
            Stream.concat(rangeDeletes.stream(), uncompactedDeletes.stream())
                .filter(delete -> ranges.overlaps(delete.range()))
                .toList(),
            resources);
    return new FileMerge(backup, resources, VersionPolicy.MERGE_CHAIN, blockListener)
        .readRecords(
            sequences, uncompactedBlocks, cursor -> reader.apply(cursor.withResolver(resolver)));
  }
}
