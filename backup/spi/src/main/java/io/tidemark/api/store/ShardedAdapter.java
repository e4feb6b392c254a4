package io.tidemark.api.store;

import io.tidemark.api.source.ShardedSource;

/**
 * Connects a store with its own timestamps, whose shards come and go. The backup supplies the
 * agents.
 */
public non-sealed interface ShardedAdapter extends ClientAdapter {
  ShardedSource openSource(String url);
}
