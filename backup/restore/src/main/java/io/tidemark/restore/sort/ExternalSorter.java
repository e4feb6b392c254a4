package io.tidemark.restore.sort;

import static com.google.common.base.Preconditions.checkState;

import com.google.common.collect.Iterators;
import com.google.common.collect.Lists;
import com.google.errorprone.annotations.CanIgnoreReturnValue;
import io.tidemark.api.KeyRange;
import io.tidemark.api.UnavailableException;
import io.tidemark.runtime.concurrent.ThreadPool;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.Iterator;
import java.util.List;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import org.jspecify.annotations.Nullable;

/**
 * Sorts more records than fit in memory. Every backup file is already sorted, so the sorter only
 * merges: buffered sequences into runs on disk, and those runs into the result.
 *
 * <p>Use it in this order: {@link #addSequence} from any threads, {@link #finishInput}, optionally
 * {@link #consolidateRuns}, then the read methods from any threads.
 */
public final class ExternalSorter implements AutoCloseable {
  /** The heap that a merge needs for each run. */
  private static final int MERGE_INPUT_BYTES = 64 << 10;

  /** Consolidation needs extra disk space for the output of one round. */
  private static final int CONSOLIDATION_ROUNDS = 8;

  private static final long MIN_SLICE_BYTES = 256 << 10;

  /** Bounds the duration and the extra disk space of a round. */
  private static final long MAX_SLICE_BYTES = 1 << 30;

  private record Consolidation(List<SortedRun> inputs, List<List<KeyRange>> remainingRounds) {}

  private final SortResources resources;
  private final VersionPolicy policy;
  private final ThreadPool pool;
  private final SortBufferPool buffers;
  private final int maxFanIn;

  /** Every run that holds disk space. */
  private final Set<SortedRun> openRuns = ConcurrentHashMap.newKeySet();

  private @Nullable Consolidation consolidation;
  private volatile boolean isClosed;
  private volatile boolean isConsolidated;

  public ExternalSorter(SortResources resources, VersionPolicy policy) {
    this.resources = resources;
    this.policy = policy;
    this.pool = new ThreadPool("restore-merge", resources.threadCount());
    this.buffers =
        new SortBufferPool(resources, pool, buffer -> writeRun(buffer.openCursor(policy)));
    this.maxFanIn = (int) Math.max(2, resources.getBytesPerThread() / MERGE_INPUT_BYTES);
  }

  /** Adds blocks whose concatenation is sorted. Blocks while the memory budget is in use. */
  public void addSequence(List<byte[]> blocks) {
    buffers.addSequence(blocks);
  }

  /**
   * Merges sorted sequences of blocks into one run on disk, without buffering them. It may follow
   * {@link #finishInput}, but not overlap with a read.
   */
  public synchronized void addRun(List<Iterator<byte[]>> sequences) {
    writeRun(new RecordCursor(sequences, policy));
    consolidation = null;
    isConsolidated = false;
  }

  /** Makes the records readable. A later {@link #addSequence} throws and adds nothing. */
  public void finishInput() {
    buffers.finishWrites();
    if (openRuns.size() > maxFanIn) {
      consolidateRuns();
    }
  }

  /**
   * Merges the runs in parallel until they are disjoint, so that opening a cursor costs one block
   * instead of one block per run. It works from the highest keys down, and truncates the inputs
   * after each round.
   */
  public void consolidateRuns() {
    while (!consolidateNextRound()) {
      // Each round merges a bounded size.
    }
  }

  /** Ends the input, does one round of {@link #consolidateRuns}, and returns whether it is done. */
  public synchronized boolean consolidateNextRound() {
    if (isConsolidated) {
      return true;
    }
    if (consolidation == null) {
      buffers.finishWrites();
      if (openRuns.isEmpty()) {
        isConsolidated = true;
        return true;
      }
      consolidation = planConsolidation();
    }
    List<SortedRun> inputs = consolidation.inputs();
    List<KeyRange> round = consolidation.remainingRounds().getLast();
    pool.mapAll(round, slice -> mergeRuns(findOverlapping(inputs, slice), slice));
    pool.mapAll(inputs, run -> run.discardFrom(round.getFirst().startKey()));
    consolidation.remainingRounds().removeLast();
    if (consolidation.remainingRounds().isEmpty()) {
      inputs.forEach(this::closeRun);
      isConsolidated = true;
    }
    return isConsolidated;
  }

  private Consolidation planConsolidation() {
    long sliceBytes =
        KeySample.sumBytes(listSamples()) / ((long) CONSOLIDATION_ROUNDS * resources.threadCount());
    List<KeyRange> slices = splitKeySpace(Math.clamp(sliceBytes, MIN_SLICE_BYTES, MAX_SLICE_BYTES));
    return new Consolidation(
        List.copyOf(openRuns), new ArrayList<>(Lists.partition(slices, resources.threadCount())));
  }

  private SortedRun mergeRuns(List<SortedRun> runs, KeyRange range) {
    if (runs.size() <= maxFanIn) {
      return writeRun(openCursor(runs, range));
    }
    List<SortedRun> intermediateRuns =
        Lists.partition(runs, maxFanIn).stream().map(part -> mergeRuns(part, range)).toList();
    SortedRun merged = mergeRuns(intermediateRuns, range);
    intermediateRuns.forEach(this::closeRun);
    return merged;
  }

  /** Returns a cursor over the records of {@code range}. It needs no closing. */
  public RecordCursor openCursor(KeyRange range) {
    return openCursor(findReadableRuns(range), range);
  }

  private RecordCursor openCursor(List<SortedRun> runs, KeyRange range) {
    return new RecordCursor(Lists.transform(runs, run -> run.readBlocks(range)), policy);
  }

  /** Reads the records of {@code range} on demand, without a merge. Requires consolidated runs. */
  public Iterator<byte[]> readBlocks(KeyRange range) {
    checkState(isConsolidated, "readBlocks requires consolidateRuns");
    return Iterators.concat(
        findReadableRuns(range).stream()
            .sorted(Comparator.comparing(SortedRun::getFirstKey))
            .map(run -> run.readBlocks(range))
            .iterator());
  }

  private List<SortedRun> findReadableRuns(KeyRange range) {
    List<SortedRun> runs = findOverlapping(openRuns, range);
    // Checked second: a concurrent close must not be mistaken for an empty range.
    checkOpen();
    return runs;
  }

  private static List<SortedRun> findOverlapping(Collection<SortedRun> runs, KeyRange range) {
    return runs.stream().filter(run -> run.overlaps(range)).toList();
  }

  /** Returns whether a cursor can meet a merge record. */
  public boolean hasMergeRecords() {
    return findReadableRuns(KeyRange.ALL).stream().anyMatch(SortedRun::hasMergeRecords);
  }

  /** Returns the distribution of the records, in key order, with one sample per stored block. */
  public List<KeySample> listSamples() {
    return openRuns.stream()
        .flatMap(SortedRun::streamSamples)
        .sorted(Comparator.comparing(KeySample::key))
        .toList();
  }

  /** Partitions the key space into ranges of about {@code targetBytes}, to read in parallel. */
  public List<KeyRange> splitKeySpace(long targetBytes) {
    return new KeyDistribution(listSamples()).splitRange(KeyRange.ALL, targetBytes);
  }

  @CanIgnoreReturnValue
  private SortedRun writeRun(RecordCursor cursor) {
    SortedRun run = SortedRun.writeRun(cursor, resources);
    openRuns.add(run);
    if (isClosed) {
      closeRun(run);
    }
    checkOpen();
    return run;
  }

  private void checkOpen() {
    if (isClosed) {
      throw new UnavailableException("the sort has been canceled");
    }
  }

  private void closeRun(SortedRun run) {
    openRuns.remove(run);
    run.close();
  }

  /** Frees the disk space. Concurrent and later calls fail with {@link UnavailableException}. */
  @Override
  public void close() {
    isClosed = true;
    pool.close();
    openRuns.forEach(this::closeRun);
  }
}
