package io.tidemark.etcd;

import com.google.common.base.Ticker;
import io.tidemark.api.Key;
import io.tidemark.api.KeyRange;
import io.tidemark.api.UnavailableException;
import io.tidemark.api.feed.HistoryUnavailableException;
import io.tidemark.api.source.ChangeSource;
import io.tidemark.api.source.CommitReader;
import io.tidemark.api.source.Row;
import io.tidemark.api.source.SourceWatermark;
import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.function.Function;

/**
 * Reads etcd as one partition whose versions are its revisions.
 *
 * <p>A cluster that is restored from a snapshot keeps its ID and reuses revisions, so each
 * watermark is a {@link Marker}, the only write of this class. Commits and rows count only if the
 * connection that delivered them has also shown the marker at or after their revision.
 */
final class EtcdSource implements ChangeSource {
  private final EtcdClient client;
  private final LargeRevisions largeRevisions;
  private final GrowingTimeout pacePeriod = new GrowingTimeout(EtcdClient.LONG_TIMEOUT);

  /** Of the cluster that was asked for last. It serves the calls that name no history. */
  private volatile EtcdClient currentClient;

  EtcdSource(EtcdClient client) {
    this(client, Runtime.getRuntime().maxMemory() / 5 * 3);
  }

  /** A reader stalls at a revision whose deletes need more heap than {@code maxRevisionBytes}. */
  EtcdSource(EtcdClient client, long maxRevisionBytes) {
    largeRevisions = new LargeRevisions(maxRevisionBytes);
    this.client = client;
    currentClient = client;
  }

  @Override
  public SourceWatermark readWatermark() {
    EtcdClient cluster = client.expectCluster(OptionalLong.empty());
    SourceWatermark watermark = Marker.createWatermark(cluster);
    currentClient = cluster;
    return watermark;
  }

  @Override
  public SourceWatermark readWatermark(String historyId) {
    return Marker.createWatermark(selectCluster(historyId));
  }

  @Override
  public boolean isContinuation(SourceWatermark earlier, SourceWatermark later) {
    Optional<Marker> expected = Marker.findInWatermark(earlier);
    if (expected.isEmpty()) {
      return true;
    } else if (earlier.version() == later.version()) {
      return expected.equals(Marker.findInWatermark(later));
    }
    try {
      return readInHistory(later, member -> findRetainedMarker(member, earlier.version()))
          // Only a watch that is open can pass a compacted marker, and its reader checks the next.
          .map(expected.get()::equals)
          .orElse(true);
    } catch (HistoryUnavailableException e) {
      throw new UnavailableException(
          "etcd lost revision %d while it was read: %s".formatted(later.version(), e.getMessage()));
    }
  }

  private static Optional<Marker> findRetainedMarker(EtcdClient member, long revision) {
    try {
      return Optional.of(Marker.read(member, revision));
    } catch (HistoryUnavailableException _) {
      return Optional.empty();
    }
  }

  @Override
  public CommitReader openReader(int partition, SourceWatermark after) {
    return readInHistory(
        after,
        member ->
            new WatchReader(
                member,
                largeRevisions,
                new ReaderPace(pacePeriod, Ticker.systemTicker()),
                () -> client.avoidMember(member),
                after.version()));
  }

  @Override
  public OptionalLong readLeaseTtlSeconds(long leaseId) {
    return Leases.readTtlSeconds(currentClient, leaseId);
  }

  @Override
  public List<Row> scanSnapshot(long version, KeyRange range, int maxBytes) {
    return scanRows(currentClient, version, range, maxBytes);
  }

  @Override
  public List<Row> scanSnapshot(
      SourceWatermark watermark, long version, KeyRange range, int maxBytes) {
    return readInHistory(watermark, member -> scanRows(member, version, range, maxBytes));
  }

  private static List<Row> scanRows(EtcdClient client, long version, KeyRange range, int maxBytes) {
    List<Row> page = client.scanRows(version, range, maxBytes);
    List<Row> rows = page.stream().filter(row -> !row.key().equals(Marker.KEY)).toList();
    Key nextKey = Marker.KEY.getSuccessor();
    return rows.isEmpty() && !page.isEmpty() && range.contains(nextKey)
        ? client.scanRows(version, new KeyRange(nextKey, range.endKey()), maxBytes)
        : rows;
  }

  @Override
  public List<String> readWarnings(String historyId) {
    return selectCluster(historyId).describeStrays();
  }

  /**
   * Runs {@code read} on one connection that has the marker of {@code watermark}.
   *
   * @throws HistoryUnavailableException if the cluster has compacted its revision, or has another
   *     history
   */
  private <T> T readInHistory(SourceWatermark watermark, Function<EtcdClient, T> read) {
    EtcdClient cluster = selectCluster(watermark.historyId());
    // Finds a member that answers, and opens the connection.
    cluster.readHeader(watermark.version());
    EtcdClient member = cluster.pinMember();
    try {
      long connectionNumber = member.getConnectionNumber();
      Marker.findInWatermark(watermark)
          .ifPresent(expected -> expected.checkEqual(Marker.read(member, expected.revision())));
      T result = read.apply(member);
      member.checkConnection(connectionNumber);
      return result;
    } catch (UnavailableException e) {
      var _ = client.avoidMember(member);
      throw e;
    }
  }

  private EtcdClient selectCluster(String historyId) {
    EtcdClient cluster =
        client.expectCluster(OptionalLong.of(Long.parseUnsignedLong(historyId, 16)));
    currentClient = cluster;
    return cluster;
  }

  @Override
  public void close() {
    client.close();
  }
}
