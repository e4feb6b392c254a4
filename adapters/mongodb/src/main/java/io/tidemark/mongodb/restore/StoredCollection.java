package io.tidemark.mongodb.restore;

import com.google.protobuf.ByteString;
import io.tidemark.api.GroupId;
import io.tidemark.api.Key;
import io.tidemark.mongodb.record.Namespaces;
import java.util.List;
import java.util.Set;
import org.bson.BsonDocument;
import org.jspecify.annotations.Nullable;

/**
 * One collection as the clients saw it.
 *
 * @param storedNamespace for a time series, that of its buckets
 * @param indexes those that every owner has
 * @param partialIndexNames the indexes that only some owners have
 * @param chunks null unless the collection is sharded
 */
record StoredCollection(
    String storedNamespace,
    ByteString uuid,
    Set<GroupId> owners,
    BsonDocument options,
    List<BsonDocument> indexes,
    Set<String> partialIndexNames,
    @Nullable ChunkMap chunks) {
  static final String BUCKETS_PREFIX = "system.buckets.";

  /** Returns the name that clients use for the collection that is stored as {@code namespace}. */
  static String toClientNamespace(String namespace) {
    String name = Namespaces.getCollection(namespace);
    return name.startsWith(BUCKETS_PREFIX)
        ? Namespaces.getDatabase(namespace) + "." + name.substring(BUCKETS_PREFIX.length())
        : namespace;
  }

  String getNamespace() {
    return toClientNamespace(storedNamespace);
  }

  String getDatabase() {
    return Namespaces.getDatabase(storedNamespace);
  }

  String getName() {
    return Namespaces.getCollection(getNamespace());
  }

  Key getRowKey() {
    return Key.ofUtf8(storedNamespace);
  }

  boolean isTimeSeries() {
    return options.containsKey("timeseries");
  }
}
