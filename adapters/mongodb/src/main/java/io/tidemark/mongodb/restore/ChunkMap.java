package io.tidemark.mongodb.restore;

import static java.util.Objects.requireNonNull;
import static java.util.Objects.requireNonNullElse;

import com.google.common.base.Splitter;
import com.google.common.primitives.Longs;
import io.tidemark.api.GroupId;
import io.tidemark.api.Key;
import io.tidemark.mongodb.bson.RawElement;
import io.tidemark.mongodb.bson.ShardKeyHash;
import io.tidemark.mongodb.bson.SortKeyWriter;
import java.util.List;
import java.util.NavigableMap;
import java.util.TreeMap;
import org.bson.BsonDocument;
import org.bson.BsonType;

/** Which shard owns each document of a sharded collection. Thread-safe once it is filled. */
final class ChunkMap {
  record Chunk(BsonDocument min, GroupId owner) {}

  private record KeyField(List<String> path, boolean isHashed) {}

  private final BsonDocument keyPattern;
  private final boolean isUnique;
  private final List<KeyField> keyFields;
  private final NavigableMap<Key, Chunk> chunksByMinKey = new TreeMap<>();

  ChunkMap(BsonDocument keyPattern, boolean isUnique) {
    this.keyPattern = keyPattern;
    this.isUnique = isUnique;
    keyFields =
        RawElement.ofDocument(keyPattern).listFields().stream()
            .map(
                field ->
                    new KeyField(
                        Splitter.on('.').splitToList(field.getName()),
                        field.type() == BsonType.STRING))
            .toList();
  }

  void addChunk(BsonDocument min, GroupId owner) {
    var key = new SortKeyWriter();
    RawElement.ofDocument(min).listFields().forEach(key::addValue);
    chunksByMinKey.put(Key.wrap(key.toByteArray()), new Chunk(min, owner));
  }

  BsonDocument getKeyPattern() {
    return keyPattern;
  }

  boolean isUnique() {
    return isUnique;
  }

  boolean hasHashedPrefix() {
    return keyFields.getFirst().isHashed();
  }

  /** Returns the chunks in the order of the shard key. */
  List<Chunk> listChunks() {
    return List.copyOf(chunksByMinKey.values());
  }

  GroupId findOwner(RawElement document) {
    var key = new SortKeyWriter();
    for (KeyField field : keyFields) {
      RawElement value = document;
      for (String name : field.path()) {
        value =
            value.type() == BsonType.DOCUMENT
                ? requireNonNullElse(value.findField(name), RawElement.NULL)
                : RawElement.NULL;
      }
      key.addValue(
          field.isHashed()
              ? RawElement.ofValue(
                  BsonType.INT64,
                  Longs.toByteArray(Long.reverseBytes(ShardKeyHash.computeHash(value))))
              : value);
    }
    return requireNonNull(chunksByMinKey.floorEntry(Key.wrap(key.toByteArray())))
        .getValue()
        .owner();
  }
}
