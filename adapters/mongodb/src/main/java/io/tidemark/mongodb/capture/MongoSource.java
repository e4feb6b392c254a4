package io.tidemark.mongodb.capture;

import static java.util.Objects.requireNonNull;

import com.google.common.annotations.VisibleForTesting;
import com.mongodb.MongoException;
import io.tidemark.api.KeyRange;
import io.tidemark.api.Timestamps;
import io.tidemark.api.UnavailableException;
import io.tidemark.api.feed.HistoryUnavailableException;
import io.tidemark.api.source.CommitReader;
import io.tidemark.api.source.Row;
import io.tidemark.api.source.Shard;
import io.tidemark.api.source.ShardDirectory;
import io.tidemark.api.source.ShardedSource;
import io.tidemark.api.source.SourceWatermark;
import io.tidemark.mongodb.client.MongoUrl;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.function.Supplier;

/** A sharded cluster, whose config server is one more shard, or a replica set. */
public final class MongoSource implements ShardedSource {
  private static final int SNAPSHOT_TOO_OLD = 239;
  private static final long MAX_BUFFERED_BYTES = 16 << 20;

  /** A shard's cluster time reaches the config server with the next flush, or sooner. */
  private static final Duration MAX_CLOCK_LEAD = Duration.ofMinutes(10);

  private final Deployment deployment;
  private final SnapshotScanner scanner = new SnapshotScanner();

  public MongoSource(MongoUrl url) {
    deployment = new Deployment(url);
  }

  /** Reports a time below the server's history window as lost history. */
  static <T> T requireHistory(Supplier<T> read) {
    try {
      return read.get();
    } catch (UnavailableException e) {
      if (e.getCause() instanceof MongoException cause && cause.getCode() == SNAPSHOT_TOO_OLD) {
        throw HistoryUnavailableException.ofDiscardedLog(requireNonNull(e.getMessage()));
      }
      throw e;
    }
  }

  private Oplog getOplog(Shard shard) {
    return new Oplog(deployment.getReplicaSet(shard.address()));
  }

  @Override
  public long readTimestamp() {
    return deployment.readTimestamp();
  }

  @Override
  public long readTimestampBound() {
    return Timestamps.plus(deployment.readRootTimestamp(), MAX_CLOCK_LEAD);
  }

  @Override
  public ShardDirectory readDirectory(long afterTs, Optional<ShardDirectory> previous) {
    return new DirectoryReader(deployment).readDirectory(afterTs, previous);
  }

  /**
   * A transaction that is prepared before the note is either listed afterward, or has its decision.
   * A reader waits for that decision, so its result does not depend on the list.
   */
  @Override
  public SourceWatermark readWatermark(Shard shard) {
    Oplog oplog = getOplog(shard);
    oplog.replicaSet().checkSupported();
    deployment.refreshClock();
    OplogPosition position = oplog.appendNote();
    long closedTs =
        oplog.listPreparedTimes().stream()
            .mapToLong(prepareTs -> prepareTs - 1)
            .reduce(position.timestamp(), Math::min);
    return new SourceWatermark(oplog.replicaSet().getName(), closedTs, List.of(position.toBytes()));
  }

  @Override
  public boolean isContinuation(Shard shard, SourceWatermark earlier, SourceWatermark later) {
    OplogPosition position = OplogPosition.ofWatermark(earlier);
    return getOplog(shard)
        .findFloorPosition(position.timestamp())
        .map(position::equals)
        .orElse(true);
  }

  @Override
  public CommitReader openReader(Shard shard, long afterTs) {
    return openReader(shard, afterTs, MAX_BUFFERED_BYTES);
  }

  @VisibleForTesting
  public CommitReader openReader(Shard shard, long afterTs, long maxBufferedBytes) {
    return new OplogReader(() -> getOplog(shard), shard.group(), afterTs, maxBufferedBytes);
  }

  @Override
  public List<Row> scanSnapshot(
      Shard shard, SourceWatermark watermark, long timestamp, KeyRange range, int maxBytes) {
    Oplog oplog = getOplog(shard);
    Supplier<List<Row>> scan =
        () -> scanner.scanRows(oplog.replicaSet(), shard, timestamp, range, maxBytes);
    // A page of the base snapshot can be read again at a later watermark.
    List<Row> rows = timestamp == shard.addedTs() ? requireHistory(scan) : scan.get();
    oplog.checkPosition(OplogPosition.ofWatermark(watermark));
    return rows;
  }

  @Override
  public Map<String, Duration> estimateLogWindows() {
    Map<String, Duration> windows = new TreeMap<>();
    deployment
        .callReplicaSets(replicaSet -> Optional.of(new Oplog(replicaSet).estimateWindow()))
        .forEach(
            (name, result) ->
                result
                    .exceptionally(_ -> Optional.empty())
                    .join()
                    .ifPresent(window -> windows.put(name, window)));
    return windows;
  }

  @Override
  public void close() {
    deployment.close();
  }
}
