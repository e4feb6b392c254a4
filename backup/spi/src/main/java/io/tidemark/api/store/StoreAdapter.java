package io.tidemark.api.store;

import io.tidemark.api.InvalidInputException;
import io.tidemark.api.restore.RestoreTarget;
import io.tidemark.metadata.MetadataClient;
import io.tidemark.runtime.ServerContext;
import io.tidemark.runtime.config.ClusterConfig;
import io.tidemark.runtime.rpc.ChannelPool;
import java.util.ServiceLoader;

/**
 * Connects the coordinator and the restore command to the store of a cluster. A JAR file provides
 * an adapter through {@code META-INF/services/io.tidemark.api.store.StoreAdapter}. The caller owns
 * the {@link MetadataClient} and the channels that it passes, and closes them last.
 */
public interface StoreAdapter {
  /** Returns whether {@code config} describes a cluster of this adapter's store. */
  boolean servesCluster(ClusterConfig config);

  SourceStore openSourceStore(ServerContext context, MetadataClient metadata);

  /** Opens the store for a restore by file ingestion, which a store need not support. */
  default RestoreTarget openRestoreTarget(
      ClusterConfig config, MetadataClient metadata, ChannelPool channels) {
    throw new InvalidInputException(
        "cluster '%s' has source '%s', which cannot be restored through a cluster file"
            .formatted(config.clusterId(), config.source()));
  }

  /** Returns the first adapter on the class path that serves the cluster of {@code config}. */
  static StoreAdapter loadAdapter(ClusterConfig config) {
    return ServiceLoader.load(StoreAdapter.class).stream()
        .map(ServiceLoader.Provider::get)
        .filter(adapter -> adapter.servesCluster(config))
        .findFirst()
        .orElseThrow(
            () ->
                new InvalidInputException(
                    "no store adapter on the class path serves cluster '%s' with source '%s'"
                        .formatted(config.clusterId(), config.source())));
  }
}
