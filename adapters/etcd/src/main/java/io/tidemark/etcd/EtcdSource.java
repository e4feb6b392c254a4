package io.tidemark.etcd;

import com.google.common.base.Ticker;
import com.google.protobuf.InvalidProtocolBufferException;
import io.tidemark.api.KeyRange;
import io.tidemark.api.TidemarkException;
import io.tidemark.api.UnavailableException;
import io.tidemark.api.feed.HistoryUnavailableException;
import io.tidemark.api.source.ChangeSource;
import io.tidemark.api.source.CommitReader;
import io.tidemark.api.source.Row;
import io.tidemark.api.source.SourceWatermark;
import io.tidemark.etcd.proto.Position;
import io.tidemark.etcd.proto.ResponseHeader;
import io.tidemark.etcd.proto.StatusResponse;
import java.util.List;
import java.util.OptionalLong;

/**
 * Reads etcd as one partition whose versions are its revisions. It never writes.
 *
 * <p>A cluster that is restored from a snapshot keeps its ID and reuses revisions, so a position
 * has two signs of its history. One is a fingerprint of the revision. The other is the Raft index
 * minus the revision. That offset never falls within a history, because a Raft entry creates at
 * most one revision, but a restored cluster counts its Raft index from zero again. If neither shows
 * the restore, the sidecar finds it by a scan in the next {@link ConnectionEpoch}.
 */
final class EtcdSource implements ChangeSource {
  private final EtcdClient client;
  private final Fingerprints fingerprints;
  private final LargeRevisions largeRevisions;
  private final ConnectionEpoch connectionEpoch;
  private final GrowingTimeout pacePeriod = new GrowingTimeout(EtcdClient.LONG_TIMEOUT);

  EtcdSource(EtcdClient client) {
    this(client, Runtime.getRuntime().maxMemory() / 5 * 3);
  }

  /** A reader stalls at a revision whose deletes need more heap than {@code maxRevisionBytes}. */
  EtcdSource(EtcdClient client, long maxRevisionBytes) {
    largeRevisions = new LargeRevisions(maxRevisionBytes);
    this.client = client;
    fingerprints = new Fingerprints(client);
    connectionEpoch = new ConnectionEpoch(client);
  }

  @Override
  public SourceWatermark readWatermark() {
    StatusResponse before = client.readStatus();
    ResponseHeader header = client.readHeader(EtcdClient.CURRENT_REVISION);
    StatusResponse after = client.readStatus();
    var position =
        Position.newBuilder().setMinRaftOffset(before.getRaftAppliedIndex() - header.getRevision());
    // Another member may not know yet of the entries that the read has seen.
    if (after.getHeader().getMemberId() == header.getMemberId()) {
      position.setMaxRaftOffset(
          Math.max(after.getRaftIndex(), after.getRaftAppliedIndex()) - header.getRevision());
    }
    return new SourceWatermark(
        formatClusterId(header), header.getRevision(), List.of(position.build().toByteString()));
  }

  @Override
  public SourceWatermark addFingerprint(SourceWatermark watermark) {
    Position.Builder position = parsePosition(watermark).toBuilder();
    try {
      position.setFingerprint(fingerprints.getFingerprint(watermark.version()));
    } catch (HistoryUnavailableException e) {
      throw new UnavailableException(
          "etcd compacted revision %d while it was read".formatted(watermark.version()), e);
    }
    return new SourceWatermark(
        watermark.historyId(), watermark.version(), List.of(position.build().toByteString()));
  }

  @Override
  public boolean isContinuation(SourceWatermark earlier, SourceWatermark later) {
    Position earlierPosition = parsePosition(earlier);
    Position laterPosition = parsePosition(later);
    if (laterPosition.hasMaxRaftOffset()
        && laterPosition.getMaxRaftOffset() < earlierPosition.getMinRaftOffset()) {
      return false;
    }
    try {
      return Fingerprints.areEqual(
          earlierPosition.getFingerprint(), fingerprints.getFingerprint(earlier.version()));
    } catch (HistoryUnavailableException _) {
      // Only a watch that is already open, and so of the same history, can continue from there.
      return true;
    }
  }

  @Override
  public long getConnectionEpoch() {
    return connectionEpoch.getEpoch();
  }

  @Override
  public CommitReader openReader(int partition, SourceWatermark after) {
    client.readHeader(after.version());
    EtcdClient member = client.pinMember();
    String clusterId = formatClusterId(member.readHeader(after.version()));
    if (!clusterId.equals(after.historyId())) {
      throw new HistoryUnavailableException(
          "etcd has the cluster ID %s; expected %s".formatted(clusterId, after.historyId()));
    }
    return new WatchReader(
        member,
        fingerprints,
        largeRevisions,
        new ReaderPace(pacePeriod, Ticker.systemTicker()),
        () -> client.avoidMember(member),
        after.version());
  }

  @Override
  public OptionalLong readLeaseTtlSeconds(long leaseId) {
    return Leases.readTtlSeconds(client, leaseId);
  }

  @Override
  public List<Row> scanSnapshot(long version, KeyRange range, int maxBytes) {
    return client.scanRows(version, range, maxBytes);
  }

  private static String formatClusterId(ResponseHeader header) {
    return Long.toHexString(header.getClusterId());
  }

  static Position parsePosition(SourceWatermark watermark) {
    try {
      return Position.parseFrom(watermark.positions().getFirst());
    } catch (InvalidProtocolBufferException e) {
      throw new TidemarkException(
          "the position of revision %d is malformed".formatted(watermark.version()), e);
    }
  }

  @Override
  public void close() {
    client.close();
  }
}
