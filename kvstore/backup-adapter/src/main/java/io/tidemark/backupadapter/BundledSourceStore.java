package io.tidemark.backupadapter;

import io.tidemark.api.KeyRange;
import io.tidemark.api.proto.RegionSample;
import io.tidemark.api.store.KeyRangeSample;
import io.tidemark.api.store.RejoinVersion;
import io.tidemark.api.store.SourceStore;
import io.tidemark.client.TidemarkClient;
import io.tidemark.metadata.MetadataClient;
import io.tidemark.placement.metadata.RejoinMarker;
import io.tidemark.placement.metadata.StoreMetadata;
import io.tidemark.runtime.ServerContext;
import io.tidemark.runtime.config.StoreConfig;
import java.time.Duration;
import java.util.Optional;

/** The bundled store, as a coordinator sees it. */
final class BundledSourceStore implements SourceStore {
  private static final Duration TIMESTAMP_TIMEOUT = Duration.ofMillis(100);

  private final StoreConfig config;
  private final TidemarkClient client;
  private final IssuedTimestampBound timestampBound;
  private final RejoinMarker rejoinMarker;

  /** {@code metadata} must be the coordinator's, whose session orders the reads of the marker. */
  BundledSourceStore(ServerContext context, MetadataClient metadata) {
    config = context.getConfig().store();
    client = TidemarkClient.connect(context.getConfig(), context.getChannelPool());
    timestampBound =
        new IssuedTimestampBound(
            client.getTimestampClient()::fetchTimestampAsync,
            StoreMetadata.of(metadata).getTimestampBound()::readBound,
            TIMESTAMP_TIMEOUT);
    rejoinMarker = StoreMetadata.of(metadata).getRejoinMarker();
  }

  @Override
  public long fetchTimestamp() {
    return client.fetchTimestamp();
  }

  @Override
  public long fetchTimestampBound() {
    return timestampBound.fetchBound();
  }

  @Override
  public Duration getHistoryWindow() {
    return config.historyWindow();
  }

  @Override
  public long getMaxBacklogBytes() {
    return config.maxBacklogBytes();
  }

  @Override
  public KeyRangeSample sampleRegions() {
    RegionSample sample = client.getAdmin().sampleRegions();
    return new KeyRangeSample(
        sample.getRegionsList().stream().map(KeyRange::fromMessage).toList(),
        sample.getWeight(),
        client.getAdmin().listGroups().size());
  }

  @Override
  public Optional<RejoinVersion> readLastRejoin() {
    return rejoinMarker
        .readVersion()
        .map(version -> new RejoinVersion(version.zxid(), version.time()));
  }

  @Override
  public void close() {
    client.close();
  }
}
