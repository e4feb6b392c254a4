package io.tidemark.coordinator;

import io.tidemark.api.source.ShardedSource;
import io.tidemark.api.store.SourceStore;

/** Answers a coordinator from a store that has its own timestamps. */
record ShardedSourceStore(ShardedSource source) implements SourceStore {
  @Override
  public long fetchTimestamp() {
    return source.readTimestamp();
  }

  @Override
  public long fetchTimestampBound() {
    return source.readTimestampBound();
  }

  @Override
  public void close() {
    source.close();
  }
}
