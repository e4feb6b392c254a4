package io.tidemark.mongodb;

import io.tidemark.api.source.BackupRows;
import io.tidemark.api.source.LogicalTarget;
import io.tidemark.api.source.ShardedSource;
import io.tidemark.api.store.LogicalAdapter;
import io.tidemark.mongodb.capture.MongoSource;
import io.tidemark.mongodb.client.MongoUrl;
import io.tidemark.mongodb.record.ClusterTimes;
import io.tidemark.mongodb.restore.MongoState;
import io.tidemark.mongodb.restore.MongoTarget;
import io.tidemark.mongodb.restore.StoredCatalog;
import java.util.List;
import java.util.Optional;

/** Serves {@code mongodb://} URLs. */
public final class MongoAdapter implements LogicalAdapter<MongoState> {
  @Override
  public String getScheme() {
    return "mongodb";
  }

  @Override
  public ShardedSource openSource(String url) {
    return new MongoSource(new MongoUrl(url));
  }

  @Override
  public Optional<MongoState> readState(BackupRows backup, List<String> namespaces) {
    return StoredCatalog.readCatalog(backup)
        .map(catalog -> new MongoState(catalog, backup.getTimestamp(), namespaces));
  }

  /** A cluster time has whole seconds, and its increment tells nothing about the wall time. */
  @Override
  public long roundWallTime(long timestamp) {
    return ClusterTimes.truncateToSecond(timestamp);
  }

  @Override
  public LogicalTarget<MongoState> openLogicalTarget(String url) {
    return new MongoTarget(new MongoUrl(url));
  }
}
