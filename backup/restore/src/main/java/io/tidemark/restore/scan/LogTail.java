package io.tidemark.restore.scan;

import static com.google.common.base.Preconditions.checkArgument;

import com.google.common.collect.Comparators;
import com.google.common.collect.Iterators;
import io.tidemark.api.KeyRanges;
import io.tidemark.api.Timestamps;
import io.tidemark.api.feed.RangeDelete;
import io.tidemark.archive.checkpoint.Publication;
import io.tidemark.archive.proto.ReplayState;
import io.tidemark.archive.proto.SegmentFooter;
import io.tidemark.catalog.Backup;
import io.tidemark.restore.proof.LogProof;
import io.tidemark.restore.proto.ScanInput;
import io.tidemark.restore.proto.ScannedFile;
import io.tidemark.restore.sort.SortResources;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.NavigableSet;
import java.util.Optional;
import java.util.TreeSet;

/**
 * Reads the uncompacted log as it grows. It keeps its proof between periods, so it reads each
 * object once and lists only the end of the log.
 *
 * <p>It only accelerates {@link BackupScan#scanLog}: where it cannot prove a published time, it
 * says so, and that scan finds the writes or names the damage. Not thread-safe.
 */
public final class LogTail implements AutoCloseable {
  /**
   * The writes after the previous period, up to and including {@code untilTs}.
   *
   * @param blocks each is sorted, and a write can be in several
   * @param rangeDeletes in commit order
   */
  public record Period(long untilTs, List<byte[]> blocks, List<RangeDelete> rangeDeletes) {}

  /**
   * How long before the resolved time each listing starts. An object can appear behind names that
   * were listed, so a listing that leaves the proof incomplete is repeated from further back.
   */
  private static final List<Duration> LOOKBACKS =
      List.of(Duration.ofSeconds(1), Duration.ofSeconds(30), Duration.ofMinutes(15));

  private static final int MAX_CHUNK_OBJECTS = 512;

  /** A chunk's stored bytes may be this fraction of the memory, because they are compressed. */
  private static final int CHUNKS_PER_MEMORY_BUDGET = 32;

  private final Backup backup;
  private final KeyRanges ranges;
  private final long startTs;
  private final long maxChunkBytes;
  private final String lastCompactedSegment;
  private final LogProof proof;
  private final PendingWrites pending;
  private final LocalFileScanner scanner;

  /** The objects that have been read, as far back as a listing can start. */
  private final NavigableSet<String> scannedNames = new TreeSet<>();

  /** Those that have been read ahead of the resolved time. */
  private final NavigableSet<RangeDelete> pendingDeletes = new TreeSet<>();

  private long resolvedTs;
  private boolean hasResolved;

  /**
   * Starts after {@code afterTs}, which must not be before the compacted time.
   *
   * @param ranges within the task's ranges
   */
  public LogTail(Backup backup, KeyRanges ranges, long afterTs, SortResources resources) {
    checkArgument(
        afterTs >= backup.getCompactedTs(),
        "afterTs=%s is before compactedTs=%s",
        afterTs,
        backup.getCompactedTs());
    this.backup = backup;
    this.ranges = ranges;
    startTs = afterTs;
    resolvedTs = afterTs;
    maxChunkBytes = resources.memoryBytes() / CHUNKS_PER_MEMORY_BUDGET;
    ReplayState state =
        BackupScan.readReplayState(
            backup, new RecordFilter(ranges, afterTs, backup.getCheckpointTs()));
    lastCompactedSegment = state.getLastSegment();
    // The decision of a stored lock can belong to any key, so the proof is always for all of them.
    proof =
        new LogProof(
            backup.layout().incarnation(),
            backup.selectRanges(KeyRanges.ALL),
            afterTs,
            backup.getPublication().streams(),
            state);
    pending = new PendingWrites(resources.memoryBytes());
    scanner = new LocalFileScanner(backup, resources, pending::addBlocks);
  }

  public long getResolvedTs() {
    return resolvedTs;
  }

  /**
   * Returns the next period that is proven and ends at or before {@code limitTs}. After an empty
   * result, close this tail.
   *
   * @param publication the incarnation's newest, read before this call
   * @param limitTs after the resolved time, and at most the published time. The proof runs ahead of
   *     that, but such a time can still belong to a fork.
   */
  public Optional<Period> readNextPeriod(Publication publication, long limitTs) {
    checkArgument(
        resolvedTs < limitTs && limitTs <= publication.checkpointTs(),
        "limitTs=%s is not in (%s, %s]",
        limitTs,
        resolvedTs,
        publication.checkpointTs());
    if (!proof.adoptPublication(publication.streams(), publication.lineages())) {
      return Optional.empty();
    }
    var pipeline = new ScanPipeline(scanner.omitLostSegments(publication.lineages()));
    for (String startAfter : listStartPositions()) {
      if (!hasUsableProof() || proof.getProvenTs() > resolvedTs) {
        break;
      }
      scanUntilProgress(pipeline, startAfter, limitTs);
    }
    if (!hasUsableProof() || proof.getProvenTs() <= resolvedTs) {
      return Optional.empty();
    }
    long untilTs = Math.min(proof.getProvenTs(), limitTs);
    pendingDeletes.addAll(pipeline.listRangeDeletes());
    List<RangeDelete> deletes =
        pendingDeletes.stream().filter(delete -> delete.commitTs() <= untilTs).toList();
    deletes.forEach(pendingDeletes::remove);
    var period = new Period(untilTs, pending.takeWrites(resolvedTs, untilTs), deletes);
    resolvedTs = untilTs;
    hasResolved = true;
    scannedNames.headSet(getPosition(LOOKBACKS.getLast())).clear();
    return Optional.of(period);
  }

  private boolean hasUsableProof() {
    return !pending.hasOverflowed() && proof.findFork().isEmpty();
  }

  /** The first period needs every footer since the compaction, because reports are deltas. */
  private List<String> listStartPositions() {
    return hasResolved
        ? LOOKBACKS.stream().map(this::getPosition).toList()
        : List.of(lastCompactedSegment);
  }

  private String getPosition(Duration lookback) {
    return Comparators.max(
        lastCompactedSegment,
        backup.layout().getLogPosition(Timestamps.toInstant(resolvedTs).minus(lookback)));
  }

  /** Stops after the first chunk that proves more, so that a backlog is read in bounded memory. */
  private void scanUntilProgress(ScanPipeline pipeline, String startAfter, long limitTs) {
    Iterator<ScanInput> objects =
        Iterators.filter(
            SegmentScan.listSegments(backup, startAfter),
            object -> !scannedNames.contains(object.getName()));
    String oldestPosition = getPosition(LOOKBACKS.getLast());
    while (hasUsableProof() && proof.getProvenTs() <= resolvedTs && objects.hasNext()) {
      pipeline.scanFiles(
          takeChunk(objects).iterator(),
          RecordFilter.ofTail(ranges, resolvedTs),
          () -> false,
          object -> addObject(object, limitTs));
      scannedNames.headSet(oldestPosition).clear();
    }
  }

  private List<ScanInput> takeChunk(Iterator<ScanInput> objects) {
    List<ScanInput> chunk = new ArrayList<>();
    for (long chunkBytes = 0;
        chunk.size() < MAX_CHUNK_OBJECTS && chunkBytes <= maxChunkBytes && objects.hasNext(); ) {
      chunk.add(objects.next());
      chunkBytes += chunk.getLast().getSizeBytes();
    }
    return chunk;
  }

  private void addObject(ScannedFile object, long limitTs) {
    if (object.hasDamage()) {
      return; // Another upload may hold the same offsets, so the proof decides whether it matters.
    }
    for (ScannedFile segment : ScanTotals.listBlockFiles(object)) {
      SegmentScan.checkRecordTimes(
          proof,
          new RecordFilter(ranges, startTs, Math.max(limitTs, proof.getProvenTs())),
          segment);
      SegmentFooter footer = segment.getFooter().getSegment();
      pending.addJoinInput(footer, segment.getJoinInput());
      proof.addSegment(object.getName(), footer);
    }
    scannedNames.add(object.getName());
  }

  @Override
  public void close() {
    scanner.close();
  }
}
