package io.tidemark.etcd;

import com.google.protobuf.ByteString;
import io.tidemark.api.KeyRange;
import io.tidemark.api.feed.HistoryUnavailableException;
import io.tidemark.api.source.ChangeSource;
import io.tidemark.api.source.Row;
import io.tidemark.api.source.SourceWatermark;
import io.tidemark.etcd.proto.ResponseHeader;
import java.util.List;

/** Reads etcd as one partition whose versions are its revisions. It never writes. */
record EtcdSource(EtcdClient client) implements ChangeSource {
  /** The revision of a new cluster, which has no events. */
  private static final long INITIAL_REVISION = 1;

  /** The position is the fingerprint of the revision. */
  @Override
  public SourceWatermark readWatermark() {
    ResponseHeader header = client.readHeader(EtcdClient.CURRENT_REVISION);
    String clusterId = Long.toHexString(header.getClusterId());
    return new SourceWatermark(
        clusterId, header.getRevision(), List.of(readFingerprint(clusterId, header.getRevision())));
  }

  /** A cluster that is restored from a snapshot keeps its ID, and reuses revisions. */
  @Override
  public boolean isContinuation(SourceWatermark earlier, SourceWatermark later) {
    ByteString fingerprint =
        later.version() == earlier.version()
            ? later.positions().getFirst()
            : readFingerprint(earlier.historyId(), earlier.version());
    // If only the earlier one is empty, a compaction was undone, which also proves a restore.
    return fingerprint.isEmpty() || fingerprint.equals(earlier.positions().getFirst());
  }

  /**
   * Returns the hash of the events of {@code revision}, or no bytes if a compaction has reached it.
   */
  private ByteString readFingerprint(String clusterId, long revision) {
    if (revision == INITIAL_REVISION) {
      return ByteString.EMPTY;
    }
    try (WatchReader reader =
        openReader(0, new SourceWatermark(clusterId, revision - 1, List.of()))) {
      return reader.hashNextRevision();
    } catch (HistoryUnavailableException _) {
      return ByteString.EMPTY;
    }
  }

  @Override
  public WatchReader openReader(int partition, SourceWatermark after) {
    checkCluster(client.readHeader(after.version()), after.historyId());
    return new WatchReader(client, after);
  }

  @Override
  public List<Row> scanSnapshot(long version, KeyRange range, int maxBytes) {
    return client.scanRows(version, range, maxBytes);
  }

  static void checkCluster(ResponseHeader header, String expectedId) {
    String actualId = Long.toHexString(header.getClusterId());
    if (!actualId.equals(expectedId)) {
      throw new HistoryUnavailableException(
          "etcd has the cluster ID %s; expected %s".formatted(actualId, expectedId));
    }
  }

  @Override
  public void close() {
    client.close();
  }
}
