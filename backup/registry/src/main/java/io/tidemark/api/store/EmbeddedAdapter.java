package io.tidemark.api.store;

import io.tidemark.api.InvalidInputException;
import io.tidemark.api.feed.ChangeFeed;
import io.tidemark.api.restore.RestoreSink;
import io.tidemark.api.restore.RestoreTarget;
import io.tidemark.api.restore.RollbackTarget;
import io.tidemark.api.restore.StandbyStore;
import io.tidemark.metadata.MetadataClient;
import io.tidemark.runtime.ServerContext;
import io.tidemark.runtime.config.ClusterConfig;
import io.tidemark.runtime.rpc.ChannelPool;

/**
 * Connects a store that issues timestamps, and whose nodes run the agent on a {@link ChangeFeed}
 * and the restore worker on a {@link RestoreSink}. The caller owns the {@link MetadataClient} and
 * the channels that it passes, and closes them last.
 */
public interface EmbeddedAdapter extends StoreAdapter {
  SourceStore openSourceStore(ServerContext context, MetadataClient metadata);

  RestoreTarget openRestoreTarget(
      ClusterConfig config, MetadataClient metadata, ChannelPool channels);

  /** Opens the store for a rollback, or for a restore under a prefix. */
  RollbackTarget openRollbackTarget(ClusterConfig config, MetadataClient metadata);

  /** Opens the store as a standby, or as the source that one succeeds. */
  default StandbyStore openStandbyStore(
      ClusterConfig config, MetadataClient metadata, ChannelPool channels) {
    throw new InvalidInputException("a store of scheme '%s' has no standby".formatted(getScheme()));
  }
}
