package io.tidemark.restore.scan;

import static com.google.common.base.Preconditions.checkArgument;

import com.google.common.collect.Comparators;
import com.google.common.collect.Iterators;
import com.google.common.primitives.Longs;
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
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Iterator;
import java.util.List;
import java.util.NavigableMap;
import java.util.NavigableSet;
import java.util.Optional;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.concurrent.atomic.AtomicBoolean;

/**
 * Proves the uncompacted log as it grows. It keeps its proof between periods, so it has each object
 * scanned once and lists only the end of the log.
 *
 * <p>It only accelerates {@link BackupScan#scanLog}: where it cannot prove a published time, it
 * says so, and that scan finds the writes or names the damage. Not thread-safe.
 */
public final class TailProof {
  /**
   * The scanner has every write up to {@code untilTs}. {@code rangeDeletes} are in commit order.
   */
  public record Period(long untilTs, List<RangeDelete> rangeDeletes) {}

  /** {@code newestTs} is the latest time that a record, lock or decision of the object affects. */
  private record ScannedObject(long sizeBytes, long newestTs) {}

  /**
   * How long before the resolved time each listing starts. An object can appear behind names that
   * were listed, so a listing that leaves the proof incomplete is repeated from further back.
   */
  private static final List<Duration> LOOKBACKS =
      List.of(Duration.ofSeconds(1), Duration.ofSeconds(30), Duration.ofMinutes(15));

  private static final int MAX_CHUNK_OBJECTS = 512;

  private final Backup backup;
  private final KeyRanges ranges;
  private final long startTs;

  private final String lastCompactedSegment;
  private final LogProof proof;

  /** The objects that have been read, as far back as a listing can start. */
  private final NavigableMap<String, ScannedObject> objectsByName = new TreeMap<>();

  /** Those that have been read ahead of the resolved time. */
  private final NavigableSet<RangeDelete> pendingDeletes = new TreeSet<>();

  private long resolvedTs;
  private boolean hasResolved;

  /** The earliest time whose later writes are all in {@link #objectsByName} or still unread. */
  private long minRewindTs;

  private boolean needsRescan;

  /**
   * Starts after {@code afterTs}, which must not be before the compacted time.
   *
   * @param ranges within the task's ranges
   */
  public TailProof(Backup backup, KeyRanges ranges, long afterTs) {
    checkArgument(
        afterTs >= backup.getCompactedTs(),
        "afterTs=%s is before compactedTs=%s",
        afterTs,
        backup.getCompactedTs());
    this.backup = backup;
    this.ranges = ranges;
    startTs = afterTs;
    resolvedTs = afterTs;
    minRewindTs = afterTs;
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
  }

  public long getResolvedTs() {
    return resolvedTs;
  }

  /**
   * Continues after {@code afterTs} with an empty scanner, which then reads only the objects that
   * affect later times. That may follow a failure of the scanner. Returns false if they are
   * unknown.
   */
  public boolean tryRewind(long afterTs) {
    if (afterTs < minRewindTs) {
      return false;
    }
    resolvedTs = afterTs;
    pendingDeletes.clear();
    needsRescan = true;
    return true;
  }

  /**
   * Returns the next period that is proven and ends at or before {@code limitTs}. After an empty
   * result, discard this proof.
   *
   * @param scanner the same one in each call, until a {@linkplain #tryRewind rewind}
   * @param publication the incarnation's newest, read before this call
   * @param limitTs after the resolved time, and at most the published time. The proof runs ahead of
   *     that, but such a time can still belong to a fork.
   */
  public Optional<Period> proveNextPeriod(
      TailScanner scanner, Publication publication, long limitTs) {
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
    if (needsRescan && !tryRescanObjects(pipeline)) {
      return Optional.empty();
    }
    // Once something is proven, one chunk may lengthen the period, but no further listing.
    long minProvenTs = limitTs;
    for (String startAfter : listStartPositions()) {
      if (!hasUsableProof(scanner) || proof.getProvenTs() >= minProvenTs) {
        break;
      }
      scanUntilProgress(scanner, pipeline, startAfter, limitTs);
      minProvenTs = resolvedTs + 1;
    }
    if (!hasUsableProof(scanner) || proof.getProvenTs() <= resolvedTs) {
      return Optional.empty();
    }
    long untilTs = Math.min(proof.getProvenTs(), limitTs);
    pendingDeletes.addAll(pipeline.listRangeDeletes());
    List<RangeDelete> deletes =
        pendingDeletes.stream().filter(delete -> delete.commitTs() <= untilTs).toList();
    deletes.forEach(pendingDeletes::remove);
    resolvedTs = untilTs;
    hasResolved = true;
    forgetOldObjects();
    return Optional.of(new Period(untilTs, deletes));
  }

  /** Returns false if an object on which the proof relies can no longer be read. */
  private boolean tryRescanObjects(ScanPipeline pipeline) {
    var isDamaged = new AtomicBoolean();
    pipeline.scanFiles(
        objectsByName.entrySet().stream()
            .filter(object -> object.getValue().newestTs() > resolvedTs)
            .map(
                object ->
                    ScanInput.newBuilder()
                        .setName(object.getKey())
                        .setSizeBytes(object.getValue().sizeBytes())
                        .build())
            .iterator(),
        RecordFilter.ofTail(ranges, resolvedTs),
        isDamaged::get,
        object -> isDamaged.set(object.hasDamage()));
    needsRescan = isDamaged.get();
    return !needsRescan;
  }

  private void forgetOldObjects() {
    Collection<ScannedObject> old =
        objectsByName.headMap(getPosition(LOOKBACKS.getLast())).values();
    minRewindTs = old.stream().mapToLong(ScannedObject::newestTs).reduce(minRewindTs, Math::max);
    old.clear();
  }

  private boolean hasUsableProof(TailScanner scanner) {
    return !scanner.hasOverflowed() && proof.findFork().isEmpty();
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
  private void scanUntilProgress(
      TailScanner scanner, ScanPipeline pipeline, String startAfter, long limitTs) {
    Iterator<ScanInput> objects =
        Iterators.filter(
            SegmentScan.listSegments(backup, startAfter),
            object -> !objectsByName.containsKey(object.getName()));
    do {
      List<ScanInput> chunk = takeChunk(objects, scanner.getMaxChunkBytes());
      Iterator<ScanInput> inputs = chunk.iterator();
      pipeline.scanFiles(
          chunk.iterator(),
          RecordFilter.ofTail(ranges, resolvedTs),
          () -> false,
          object -> addObject(inputs.next(), object, limitTs));
      forgetOldObjects();
    } while (hasUsableProof(scanner) && proof.getProvenTs() <= resolvedTs && objects.hasNext());
  }

  private static List<ScanInput> takeChunk(Iterator<ScanInput> objects, long maxChunkBytes) {
    List<ScanInput> chunk = new ArrayList<>();
    for (long chunkBytes = 0;
        chunk.size() < MAX_CHUNK_OBJECTS && chunkBytes <= maxChunkBytes && objects.hasNext(); ) {
      chunk.add(objects.next());
      chunkBytes += chunk.getLast().getSizeBytes();
    }
    return chunk;
  }

  private void addObject(ScanInput input, ScannedFile object, long limitTs) {
    if (object.hasDamage()) {
      return; // Another upload may hold the same offsets, so the proof decides whether it matters.
    }
    long newestTs = 0;
    for (ScannedFile segment : ScanTotals.listBlockFiles(object)) {
      SegmentScan.checkRecordTimes(
          proof,
          new RecordFilter(ranges, startTs, Math.max(limitTs, proof.getProvenTs())),
          segment);
      SegmentFooter footer = segment.getFooter().getSegment();
      newestTs =
          Longs.max(
              newestTs,
              segment.getMaxCommitTs(),
              footer.getLocks().getExpiryTs(),
              footer.getDecisions().getMaxCommitTs());
      proof.addSegment(object.getName(), footer);
    }
    objectsByName.put(object.getName(), new ScannedObject(input.getSizeBytes(), newestTs));
  }
}
