package io.tidemark.etcd;

import com.google.protobuf.ByteString;
import io.tidemark.api.KeyRange;
import io.tidemark.api.feed.HistoryUnavailableException;
import io.tidemark.api.source.ChangeSource;
import io.tidemark.api.source.CommitReader;
import io.tidemark.api.source.Row;
import io.tidemark.api.source.SourceWatermark;
import io.tidemark.etcd.proto.ResponseHeader;
import java.util.List;

/** Reads etcd as one partition whose versions are its revisions. It never writes. */
record EtcdSource(EtcdClient client) implements ChangeSource {
  /** The revision is also the position, so the position is empty. */
  @Override
  public SourceWatermark readWatermark() {
    ResponseHeader header = client.readHeader(EtcdClient.CURRENT_REVISION);
    return new SourceWatermark(
        Long.toHexString(header.getClusterId()), header.getRevision(), List.of(ByteString.EMPTY));
  }

  @Override
  public CommitReader openReader(int partition, SourceWatermark after) {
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
