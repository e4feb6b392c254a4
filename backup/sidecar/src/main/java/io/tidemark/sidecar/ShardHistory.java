package io.tidemark.sidecar;

import com.google.protobuf.ByteString;
import io.tidemark.api.Timestamps;
import io.tidemark.api.feed.HistoryUnavailableException;
import io.tidemark.api.source.Shard;
import io.tidemark.api.source.ShardedSource;
import io.tidemark.api.source.SourceWatermark;
import io.tidemark.metadata.MetadataClient;
import io.tidemark.metadata.zookeeper.Document;
import java.util.Base64;
import java.util.List;

/**
 * The newest watermark of one shard, on the metadata servers. A watermark is recorded before
 * anything is read up to it, and only if it continues the previous one. So whatever storage has of
 * the shard, also from an upload that lands late, is of one history. Thread-safe.
 */
final class ShardHistory {
  /**
   * The stored document.
   *
   * @param originTs a task that started before this time has records of another history
   * @param closedTs 0 before the first watermark
   * @param positions in Base64
   */
  record State(long originTs, String historyId, long closedTs, List<String> positions) {
    static final State EMPTY = new State(0, "", 0, List.of());

    static State of(long originTs, SourceWatermark watermark) {
      return new State(
          originTs,
          watermark.historyId(),
          watermark.version(),
          watermark.positions().stream()
              .map(position -> Base64.getEncoder().encodeToString(position.toByteArray()))
              .toList());
    }

    SourceWatermark toWatermark() {
      return new SourceWatermark(
          historyId,
          closedTs,
          positions.stream()
              .map(text -> ByteString.copyFrom(Base64.getDecoder().decode(text)))
              .toList());
    }
  }

  private final ShardedSource source;
  private final Shard shard;
  private final Document<State> document;

  ShardHistory(MetadataClient metadata, ShardedSource source, Shard shard) {
    this.source = source;
    this.shard = shard;
    document = metadata.openDocument("shard-" + shard.group(), State.class, State.EMPTY);
  }

  State readState() {
    return document.readValue();
  }

  /** Records a new watermark. It no longer asks a shard whose watermark has passed its removal. */
  State advanceWatermark() {
    return document.updateValue(
        stored -> shard.isRemovedAt(stored.closedTs()) ? stored : appendWatermark(stored));
  }

  private State appendWatermark(State stored) {
    SourceWatermark next = source.readWatermark(shard);
    if (stored.closedTs() == 0) {
      return State.of(0, next);
    }
    // A lagging member and a restored shard look alike, until the watermark has caught up.
    if (next.version() <= stored.closedTs()) {
      return stored;
    }
    boolean isContinued =
        next.historyId().equals(stored.historyId())
            && source.isContinuation(shard, stored.toWatermark(), next);
    return State.of(isContinued ? stored.originTs() : stored.closedTs() + 1, next);
  }

  /**
   * Throws {@link HistoryUnavailableException} unless {@code timestamp} is of the current history.
   */
  void checkOrigin(State state, long timestamp) {
    if (timestamp < state.originTs()) {
      throw new HistoryUnavailableException(
          "shard %s was restored or replaced, and no longer has its history up to %s"
              .formatted(shard.group(), Timestamps.format(state.originTs() - 1)));
    }
  }
}
