package io.tidemark.coverage;

import static com.google.common.base.Preconditions.checkArgument;
import static com.google.common.base.Preconditions.checkState;
import static java.util.stream.Collectors.joining;

import com.google.common.collect.Streams;
import io.tidemark.api.KeyRange;
import io.tidemark.api.KeyRanges;
import io.tidemark.coverage.SpanValue.Absent;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.function.Predicate;
import java.util.stream.Stream;

/**
 * Maps every key of a set of ranges to the highest timestamp reported for it, indexed by key and by
 * value. A key that was never reported is unknown, and the map has no minimum while any key is.
 *
 * <p>Invariant: no operation lowers the timestamp of a key. Not thread-safe.
 */
public final class CoverageMap {

  private final ValueIndex valueIndex = new ValueIndex();
  private final KeyIndex keyIndex = new KeyIndex(valueIndex);
  private final AttachmentQueue attachmentQueue = new AttachmentQueue();
  private final PairRunner runner;

  /** Creates a map in which all of {@code ranges} is unknown. */
  public CoverageMap(KeyRanges ranges) {
    this(ranges, PairRunner.SERIAL);
  }

  CoverageMap(KeyRanges ranges, PairRunner runner) {
    this.runner = runner;
    checkArgument(!ranges.isEmpty(), "ranges must not be empty");
    ranges.forEach(range -> keyIndex.updateRange(range, (_, _) -> Absent.UNKNOWN));
  }

  /** Raises each tracked key of {@code range} to at least {@code timestamp}. */
  public void merge(KeyRange range, long timestamp) {
    keyIndex.updateRange(
        range,
        (part, value) -> {
          if (value == Absent.UNTRACKED
              || (value instanceof TimestampCell cell && cell.timestamp >= timestamp)) {
            return value;
          }
          recordDisplacement(part, value);
          return valueIndex.getConstantCell(timestamp);
        });
  }

  /** Returns the lowest timestamp, or empty if any range is unknown. */
  public OptionalLong findMinimumTs() {
    return valueIndex.findMinimumTs();
  }

  /** Returns the ranges that were never reported. Takes time linear in the number of spans. */
  public KeyRanges listUnknownRanges() {
    return new KeyRanges(
        streamSpans(KeyRange.ALL, value -> value == Absent.UNKNOWN).map(Span::range).toList());
  }

  /** Streams the tracked spans within {@code range}. The map must not change meanwhile. */
  public Stream<Span> streamSpans(KeyRange range) {
    return streamSpans(range, value -> value != Absent.UNTRACKED);
  }

  private Stream<Span> streamSpans(KeyRange range, Predicate<SpanValue> filter) {
    return Streams.stream(keyIndex.iterateSpans(range, filter)).map(CoverageMap::createSpan);
  }

  /** Streams the spans within {@code range} that are unknown or below {@code timestamp}. */
  Stream<Span> streamSpansBelow(KeyRange range, long timestamp) {
    if (findMinimumTs().stream().anyMatch(minimumTs -> minimumTs >= timestamp)) {
      return Stream.empty();
    }
    return streamSpans(range, value -> isBelow(value, timestamp));
  }

  /**
   * Divides the map into at most {@code maxSliceCount} slices of equally many spans. A slice is
   * unknown if any of its spans is, and otherwise has their lowest timestamp. Scans the map.
   */
  public List<Span> summarizeSpans(int maxSliceCount) {
    return keyIndex
        .reduceSpans(
            maxSliceCount,
            (lowest, value) ->
                lowest instanceof TimestampCell cell && isBelow(value, cell.timestamp)
                    ? value
                    : lowest)
        .stream()
        .map(CoverageMap::createSpan)
        .toList();
  }

  private static boolean isBelow(SpanValue value, long timestamp) {
    return value == Absent.UNKNOWN
        || (value instanceof TimestampCell cell && cell.timestamp < timestamp);
  }

  private static Span createSpan(Map.Entry<KeyRange, SpanValue> entry) {
    return new Span(entry.getKey(), getTimestamp(entry.getValue()));
  }

  long countHeapBytes() {
    return keyIndex.countHeapBytes();
  }

  SharedTimestamp createSharedTimestamp(long timestamp) {
    return valueIndex.createSharedTimestamp(timestamp);
  }

  /**
   * Queues {@code sortedRanges} for {@link #attachQueuedRanges}. Until then the map understates
   * them.
   */
  void queueAttachments(Iterable<KeyRange> sortedRanges, SharedTimestamp shared) {
    Iterator<KeyRange> ranges = sortedRanges.iterator();
    shared.hasQueuedRanges |= ranges.hasNext();
    attachmentQueue.addRanges(ranges, shared);
  }

  /**
   * Attaches the queued ranges of all groups in key order. One group's regions are scattered over
   * the whole index, so attaching group by group misses the CPU cache for every region.
   */
  void attachQueuedRanges() {
    attachmentQueue.drainRanges(
        (range, shared) -> {
          attachRange(range, shared);
          shared.hasQueuedRanges = false;
        },
        runner);
  }

  /**
   * Merges {@code range} at the shared timestamp and makes it follow later advances. A span follows
   * only one shared timestamp, the highest; the other records the span as displaced.
   */
  private void attachRange(KeyRange range, SharedTimestamp shared) {
    keyIndex.updateRange(
        range,
        (part, value) -> {
          if (value == Absent.UNTRACKED || value.equals(shared)) {
            return value;
          }
          if (value instanceof TimestampCell cell && cell.timestamp > shared.timestamp) {
            recordDisplacement(part, shared);
            return value;
          }
          recordDisplacement(part, value);
          return shared;
        });
  }

  /** Stops {@code range} from following the shared timestamp, leaving it at the current value. */
  void detachRange(KeyRange range, SharedTimestamp shared) {

    keyIndex.updateRange(
        range,
        (_, value) -> value.equals(shared) ? valueIndex.getConstantCell(shared.timestamp) : value);
  }

  /** Raises every attached span, in time independent of their number. */
  void advanceSharedTimestamp(SharedTimestamp shared, long timestamp) {
    checkArgument(
        timestamp >= shared.timestamp,
        "timestamp %s is below the current %s",
        timestamp,
        shared.timestamp);
    checkState(
        !shared.hasQueuedRanges,
        "queued ranges were reported at %s, not at %s",
        shared.timestamp,
        timestamp);
    valueIndex.setTimestamp(shared, timestamp);
  }

  private static void recordDisplacement(KeyRange range, SpanValue value) {
    if (value instanceof SharedTimestamp shared) {
      shared.displacedRanges.add(range);
    }
  }

  private static OptionalLong getTimestamp(SpanValue value) {
    return value instanceof TimestampCell cell
        ? OptionalLong.of(cell.timestamp)
        : OptionalLong.empty();
  }

  @Override
  public String toString() {
    return streamSpans(KeyRange.ALL).map(Span::toString).collect(joining(" "));
  }
}
