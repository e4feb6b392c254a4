package io.tidemark.sidecar;

import com.google.common.collect.Maps;
import io.tidemark.api.GroupId;
import io.tidemark.api.IncarnationId;
import io.tidemark.api.feed.OffsetRange;
import java.util.HashMap;
import java.util.Map;
import java.util.Optional;
import java.util.function.Predicate;

/**
 * For each open stream, the offset at which it was opened and its cursor. The metadata servers keep
 * them, because a source need not have a place for a cursor.
 *
 * @param streams by {@code INCARNATION/GROUP}
 */
record StreamCursors(Map<String, OffsetRange> streams) {
  static final StreamCursors EMPTY = new StreamCursors(Map.of());

  Optional<OffsetRange> findStream(IncarnationId incarnation, GroupId group) {
    return Optional.ofNullable(streams.get(formatName(incarnation, group)));
  }

  /** Opens the stream at {@code offset}, unless it is open. */
  StreamCursors openStream(IncarnationId incarnation, GroupId group, long offset) {
    Map<String, OffsetRange> updated = new HashMap<>(streams);
    updated.putIfAbsent(formatName(incarnation, group), new OffsetRange(offset, offset));
    return new StreamCursors(updated);
  }

  /** Raises the cursor, if the stream is open. */
  StreamCursors raiseCursor(IncarnationId incarnation, GroupId group, long offset) {
    Map<String, OffsetRange> updated = new HashMap<>(streams);
    updated.computeIfPresent(
        formatName(incarnation, group),
        (_, offsets) -> new OffsetRange(offsets.first(), Math.max(offsets.last(), offset)));
    return new StreamCursors(updated);
  }

  StreamCursors removeStreams(Predicate<IncarnationId> hasEnded) {
    return new StreamCursors(
        Map.copyOf(
            Maps.filterKeys(
                streams,
                name -> !hasEnded.test(new IncarnationId(name.substring(0, name.indexOf('/')))))));
  }

  private static String formatName(IncarnationId incarnation, GroupId group) {
    return incarnation + "/" + group;
  }
}
