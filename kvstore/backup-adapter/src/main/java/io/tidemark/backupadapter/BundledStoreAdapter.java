package io.tidemark.backupadapter;

import io.tidemark.api.restore.RestoreTarget;
import io.tidemark.api.restore.RollbackTarget;
import io.tidemark.api.restore.StandbyStore;
import io.tidemark.api.store.EmbeddedAdapter;
import io.tidemark.api.store.SourceStore;
import io.tidemark.backupadapter.standby.ClusterStandbyStore;
import io.tidemark.client.TidemarkClient;
import io.tidemark.metadata.MetadataClient;
import io.tidemark.runtime.ServerContext;
import io.tidemark.runtime.config.ClusterConfig;
import io.tidemark.runtime.rpc.ChannelPool;

/** Serves every cluster whose configuration names no other source. */
public final class BundledStoreAdapter implements EmbeddedAdapter {
  @Override
  public String getScheme() {
    return DEFAULT_SCHEME;
  }

  @Override
  public SourceStore openSourceStore(ServerContext context, MetadataClient metadata) {
    return new BundledSourceStore(context, metadata);
  }

  @Override
  public StandbyStore openStandbyStore(
      ClusterConfig config, MetadataClient metadata, ChannelPool channels) {
    return new ClusterStandbyStore(config, metadata, channels);
  }

  @Override
  public RollbackTarget openRollbackTarget(ClusterConfig config, MetadataClient metadata) {
    return new ClusterRollbackTarget(config, metadata);
  }

  @Override
  public RestoreTarget openRestoreTarget(
      ClusterConfig config, MetadataClient metadata, ChannelPool channels) {
    return new ClusterRestoreTarget(
        TidemarkClient.connect(config, channels), config, metadata, channels);
  }
}
