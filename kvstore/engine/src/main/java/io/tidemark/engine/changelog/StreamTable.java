package io.tidemark.engine.changelog;

import io.tidemark.api.InvalidInputException;
import io.tidemark.api.ProtocolVersion;
import io.tidemark.api.Timestamps;
import io.tidemark.engine.error.CommandRejectedException;
import io.tidemark.engine.mvcc.GroupTimestamps;
import io.tidemark.engine.proto.CommitCursor;
import io.tidemark.engine.proto.GroupSnapshot;
import io.tidemark.engine.proto.OpenStream;
import io.tidemark.engine.proto.Rejection;
import io.tidemark.engine.proto.StreamState;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.LongStream;

/** The open streams of a group. Each one holds the changelog from its cursor onwards. */
public final class StreamTable {
  private final Changelog changelog;
  private final GroupTimestamps timestamps;
  private final Map<String, StreamState> streamsByIncarnation = new TreeMap<>();

  public StreamTable(Changelog changelog, GroupTimestamps timestamps, GroupSnapshot snapshot) {
    this.changelog = changelog;
    this.timestamps = timestamps;
    snapshot.getStreamsList().forEach(this::putStream);
  }

  /**
   * Opens a stream that has every write above {@code floor_ts}. It starts where a truncation to
   * {@code floor_ts} would end, so that it holds nothing of another task's backlog.
   */
  public StreamState openStream(OpenStream command, ProtocolVersion version) {
    StreamState existing = streamsByIncarnation.get(command.getIncarnation());
    if (existing != null) {
      return existing;
    }
    if (command.getFloorTs() < timestamps.getRetentionTs()) {
      throw new CommandRejectedException(
          Rejection.Reason.HISTORY_UNAVAILABLE,
          "floor_ts %s is below retention_ts %s",
          Timestamps.format(command.getFloorTs()),
          Timestamps.format(timestamps.getRetentionTs()));
    }
    long firstOffset =
        command.getStartsAtFloor() && version.isAtLeast(ProtocolVersion.V3)
            ? changelog.findPrefixEnd(Long.MAX_VALUE, command.getFloorTs())
            : changelog.getOffsets().first();
    StreamState stream =
        StreamState.newBuilder()
            .setIncarnation(command.getIncarnation())
            .setRegistryVersion(command.getRegistryVersion())
            .setFirstOffset(firstOffset)
            .setCursor(firstOffset)
            .build();
    putStream(stream);
    return stream;
  }

  public void commitCursor(CommitCursor command) {
    if (command.getOffset() > changelog.getOffsets().last()) {
      throw new InvalidInputException(
          "offset %d is beyond the changelog %s"
              .formatted(command.getOffset(), changelog.getOffsets()));
    }
    StreamState stream = streamsByIncarnation.get(command.getIncarnation());
    if (stream != null && stream.getCursor() < command.getOffset()) {
      putStream(stream.toBuilder().setCursor(command.getOffset()).build());
    }
  }

  /** Drops the streams of ended incarnations. A registry says nothing about later registrations. */
  public void dropEndedStreams(List<String> liveIncarnations, long registryVersion) {
    streamsByIncarnation
        .values()
        .removeIf(
            stream ->
                stream.getRegistryVersion() <= registryVersion
                    && !liveIncarnations.contains(stream.getIncarnation()));
  }

  public LongStream streamCursors() {
    return streamsByIncarnation.values().stream().mapToLong(StreamState::getCursor);
  }

  public List<StreamState> listStreams() {
    return List.copyOf(streamsByIncarnation.values());
  }

  public void saveState(GroupSnapshot.Builder snapshot) {
    snapshot.addAllStreams(streamsByIncarnation.values());
  }

  private void putStream(StreamState stream) {
    streamsByIncarnation.put(stream.getIncarnation(), stream);
  }
}
