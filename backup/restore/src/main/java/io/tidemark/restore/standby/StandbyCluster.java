package io.tidemark.restore.standby;

import io.tidemark.api.InvalidInputException;
import io.tidemark.api.restore.StandbyStore;
import io.tidemark.api.store.EmbeddedAdapter;
import io.tidemark.api.store.StoreAdapter;
import io.tidemark.metadata.MetadataClient;
import io.tidemark.metadata.topology.MemberRole;
import io.tidemark.registry.standby.StandbyRegistry;
import io.tidemark.registry.task.TaskRegistry;
import io.tidemark.runtime.config.ClusterConfig;
import io.tidemark.runtime.rpc.ChannelPool;

/** A command's connections to the cluster of a standby, or to its source. */
record StandbyCluster(
    ClusterConfig config, MetadataClient metadata, ChannelPool channels, StandbyStore store)
    implements AutoCloseable {
  static StandbyCluster connect(ClusterConfig config) {
    if (!(StoreAdapter.loadAdapter(config.source()) instanceof EmbeddedAdapter adapter)) {
      throw new InvalidInputException(
          "cluster '%s' only backs up %s, so it has no standby and no ranges to fence"
              .formatted(config.clusterId(), config.source()));
    }
    var metadata = MetadataClient.connect(config);
    var channels = new ChannelPool(config);
    return new StandbyCluster(
        config, metadata, channels, adapter.openStandbyStore(config, metadata, channels));
  }

  StandbyRegistry getRegistry() {
    return StandbyRegistry.of(metadata);
  }

  TaskRegistry getTasks() {
    return TaskRegistry.of(metadata);
  }

  int countNodes() {
    return metadata.getMembership().readMembers(MemberRole.NODE).size();
  }

  @Override
  public void close() {
    store.close();
    channels.close();
    metadata.close();
  }
}
