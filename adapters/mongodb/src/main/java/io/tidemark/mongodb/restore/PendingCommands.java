package io.tidemark.mongodb.restore;

import com.google.protobuf.ByteString;
import java.util.HashSet;
import java.util.Set;
import org.bson.BsonDocument;
import org.bson.BsonValue;

/**
 * The DDL commands in progress on collections that the routing table tracked when they began.
 * During one, the routing table can lack a collection of which the primary shard has only a part or
 * an empty placeholder. The shard's catalog cannot tell that from a whole untracked collection.
 */
final class PendingCommands {
  private final Set<ByteString> droppedUuids = new HashSet<>();
  private final Set<String> replacedNamespaces = new HashSet<>();

  /** A coordinator saves the entry of {@code config.collections} before it changes that. */
  void addCoordinator(BsonDocument coordinator) {
    BsonDocument id = coordinator.getDocument("_id");
    for (BsonValue field : coordinator.values()) {
      if (!(field instanceof BsonDocument entry)
          || !entry.containsKey("lastmodEpoch")
          || !entry.isBinary("uuid")) {
        continue;
      }
      if (id.getString("operationType").getValue().matches("drop(Collection|Database).*")) {
        droppedUuids.add(ByteString.copyFrom(entry.getBinary("uuid").getData()));
      } else {
        replacedNamespaces.add(id.getString("namespace").getValue());
        if (coordinator.isString("to")) {
          replacedNamespaces.add(coordinator.getString("to").getValue());
        }
      }
    }
  }

  boolean isDropping(ByteString uuid) {
    return droppedUuids.contains(uuid);
  }

  boolean isReplacing(String namespace) {
    return replacedNamespaces.contains(namespace);
  }
}
