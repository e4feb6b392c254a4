package io.tidemark.registry.timeline;

import com.google.common.collect.ImmutableList;
import com.google.common.io.BaseEncoding;
import com.google.protobuf.ByteString;
import io.tidemark.api.source.SourceWatermark;
import java.util.List;
import java.util.Optional;

/**
 * Consecutive entries of a {@link Timeline}, and the rules that extend it. It has no clock or I/O.
 *
 * <p>Invariant: a version that follows the last entry gets a timestamp above {@code closedTs},
 * whatever the clock says, and a higher version gets a higher timestamp.
 *
 * @param originTs the timestamp of the first entry of the history {@code historyId}
 * @param entries the first one repeats the last of the previous page, except at the origin
 */
public record TimelinePage(
    long index, String historyId, long originTs, long closedTs, List<Entry> entries) {
  static final TimelinePage EMPTY = new TimelinePage(0, "", 0, 0, List.of());

  /** The newest page is rewritten at every flush, so it is kept small. */
  private static final int MAX_ENTRY_COUNT = 32;

  /** A watermark of the source, with Base64 positions, and the timestamp of its version. */
  public record Entry(long timestamp, long version, List<String> positions) {
    SourceWatermark toWatermark(String historyId) {
      return new SourceWatermark(
          historyId,
          version,
          positions.stream()
              .map(position -> ByteString.copyFrom(BaseEncoding.base64().decode(position)))
              .toList());
    }
  }

  /** The versions above {@code start} up to {@code end}, which have consecutive timestamps. */
  public record Interval(SourceWatermark start, long startTs, Entry end) {
    public long getTimestamp(long version) {
      return end.timestamp() - (end.version() - version);
    }

    public SourceWatermark getEndWatermark() {
      return end.toWatermark(start.historyId());
    }

    /** Returns the highest version whose timestamp is at most {@code timestamp}. */
    public long getVersion(long timestamp) {
      return Math.clamp(
          end.version() - (end.timestamp() - timestamp), start.version(), end.version());
    }
  }

  public Entry getLastEntry() {
    return entries.getLast();
  }

  boolean isFull() {
    return entries.size() >= MAX_ENTRY_COUNT;
  }

  /** Returns whether {@code watermark}, which was read after this page, can extend it. */
  boolean isContinuedBy(SourceWatermark watermark) {
    return !entries.isEmpty()
        && historyId.equals(watermark.historyId())
        && watermark.version() >= getLastEntry().version();
  }

  /** Returns the first page of the history of {@code watermark}, above all earlier timestamps. */
  TimelinePage startHistory(SourceWatermark watermark, long nowTs) {
    long timestamp = Math.max(nowTs, closedTs + 1);
    return new TimelinePage(
        index + 1,
        watermark.historyId(),
        timestamp,
        timestamp,
        List.of(createEntry(timestamp, watermark)));
  }

  /** Gives a timestamp to every version up to {@code watermark}, and closes {@code nowTs}. */
  TimelinePage addWatermark(SourceWatermark watermark, long nowTs) {
    long versionCount = watermark.version() - getLastEntry().version();
    if (versionCount <= 0) {
      return new TimelinePage(index, historyId, originTs, Math.max(closedTs, nowTs), entries);
    }
    long timestamp = Math.max(nowTs, Math.addExact(closedTs, versionCount));
    return new TimelinePage(
        index,
        historyId,
        originTs,
        timestamp,
        ImmutableList.<Entry>builder()
            .addAll(entries)
            .add(createEntry(timestamp, watermark))
            .build());
  }

  TimelinePage startNextPage() {
    return new TimelinePage(index + 1, historyId, originTs, closedTs, List.of(getLastEntry()));
  }

  /**
   * Returns the interval that starts at the last entry at or before {@code timestamp}. It has no
   * versions if that is the last entry of this page.
   */
  public Optional<Interval> findInterval(long timestamp) {
    for (int entryIndex = entries.size() - 1; entryIndex >= 0; entryIndex--) {
      Entry start = entries.get(entryIndex);
      if (start.timestamp() <= timestamp) {
        return Optional.of(
            new Interval(
                start.toWatermark(historyId),
                start.timestamp(),
                entries.get(Math.min(entryIndex + 1, entries.size() - 1))));
      }
    }
    return Optional.empty();
  }

  private static Entry createEntry(long timestamp, SourceWatermark watermark) {
    return new Entry(
        timestamp,
        watermark.version(),
        watermark.positions().stream()
            .map(position -> BaseEncoding.base64().encode(position.toByteArray()))
            .toList());
  }
}
