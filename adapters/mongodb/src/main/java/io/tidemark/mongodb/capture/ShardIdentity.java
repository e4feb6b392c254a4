package io.tidemark.mongodb.capture;

import com.mongodb.ReadConcern;
import io.tidemark.api.GroupId;
import io.tidemark.api.feed.HistoryUnavailableException;
import io.tidemark.mongodb.client.Documents;
import io.tidemark.mongodb.record.RecordKeys;
import org.bson.BsonDocument;
import org.bson.BsonString;

/**
 * Fails the backup of a replica set that becomes a shard, because its oplog then lacks the writes
 * of the other shards. {@code addShard} inserts the shard's identity before any data can move.
 */
final class ShardIdentity {
  static final String NAMESPACE = "admin.system.version";

  private static final BsonString ID = new BsonString("shardIdentity");

  private ShardIdentity() {}

  /** Throws {@link HistoryUnavailableException} if {@code replicaSet} is a shard now. */
  static void checkAbsent(ReplicaSet replicaSet) {
    if (!replicaSet
        .findOnPrimary(NAMESPACE, Documents.createDocument("_id", ID), ReadConcern.LOCAL)
        .isEmpty()) {
      throw createConversionError();
    }
  }

  /**
   * Checks an oplog entry's insert into {@link #NAMESPACE}. That also finds a conversion that was
   * reversed during an outage of the backup. In a sharded cluster, the first group is the config
   * server.
   */
  static void checkInsert(GroupId group, BsonDocument document) {
    if (group.equals(RecordKeys.FIRST_GROUP)
        && ID.equals(document.get("_id"))
        && !new BsonString(Deployment.CONFIG_SHARD).equals(document.get("shardName"))) {
      throw createConversionError();
    }
  }

  private static HistoryUnavailableException createConversionError() {
    return new HistoryUnavailableException(
        "the replica set has become a shard of a sharded cluster; start a new backup, with another --directory, whose --source names that cluster's mongos servers");
  }
}
