package io.tidemark.mongodb.restore;

import static java.util.Objects.requireNonNull;

import io.tidemark.api.GroupId;
import io.tidemark.api.InvalidInputException;
import io.tidemark.api.Key;
import io.tidemark.api.KeyRange;
import io.tidemark.api.KeyRanges;
import io.tidemark.api.source.LogicalState;
import io.tidemark.api.source.Row;
import io.tidemark.mongodb.bson.RawElement;
import io.tidemark.mongodb.record.ClusterTimes;
import io.tidemark.mongodb.record.Namespaces;
import io.tidemark.mongodb.record.RecordKeys;
import java.io.StringWriter;
import java.nio.ByteBuffer;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.bson.BsonBinaryReader;
import org.bson.BsonDocument;
import org.bson.json.JsonMode;
import org.bson.json.JsonWriter;
import org.bson.json.JsonWriterSettings;

/** The selected collections and views at one time, and the documents that their shards owned. */
public final class MongoState implements LogicalState {
  private static final JsonWriterSettings CANONICAL_JSON =
      JsonWriterSettings.builder().outputMode(JsonMode.EXTENDED).build();

  /** One shard's part of a collection. */
  private record Part(GroupId group, StoredCollection collection, Key rowKey) {}

  private final long timestamp;
  private final Map<Key, StoredCollection> collectionsByRowKey = new LinkedHashMap<>();
  private final Map<Key, Part> partsByPrefix = new HashMap<>();
  private final Map<String, BsonDocument> viewsByNamespace;
  private final KeyRanges ranges;

  /**
   * Each of {@code patterns} is {@code DATABASE.COLLECTION} or {@code DATABASE.*}. None selects
   * all.
   */
  public MongoState(StoredCatalog catalog, long timestamp, List<String> patterns) {
    this.timestamp = timestamp;
    Predicate<String> isSelected =
        namespace ->
            patterns.isEmpty()
                || patterns.stream().anyMatch(pattern -> isMatch(pattern, namespace));
    viewsByNamespace = catalog.listViews(isSelected);
    for (StoredCollection collection : catalog.listCollections(isSelected)) {
      collectionsByRowKey.put(collection.getRowKey(), collection);
      for (GroupId group : collection.owners()) {
        partsByPrefix.put(
            RecordKeys.getCollectionPrefix(group, collection.storedNamespace(), collection.uuid()),
            new Part(group, collection, collection.getRowKey()));
      }
    }
    ranges = new KeyRanges(partsByPrefix.keySet().stream().map(KeyRange::ofPrefix).toList());
    for (String pattern : patterns) {
      if (listClientNamespaces().stream().noneMatch(namespace -> isMatch(pattern, namespace))) {
        throw new InvalidInputException(
            "--namespace %s matches no collection or view at cluster time %s; expected DATABASE.COLLECTION or DATABASE.*"
                .formatted(pattern, getSourceVersion()));
      }
    }
  }

  private static boolean isMatch(String pattern, String namespace) {
    return pattern.equals(namespace) || pattern.equals(Namespaces.getDatabase(namespace) + ".*");
  }

  List<StoredCollection> listCollections() {
    return List.copyOf(collectionsByRowKey.values());
  }

  StoredCollection getCollection(Key rowKey) {
    return requireNonNull(collectionsByRowKey.get(rowKey));
  }

  Map<String, BsonDocument> getViews() {
    return viewsByNamespace;
  }

  List<String> listClientNamespaces() {
    return Stream.concat(
            listCollections().stream().map(StoredCollection::getNamespace),
            viewsByNamespace.keySet().stream())
        .toList();
  }

  @Override
  public KeyRanges getRanges() {
    return ranges;
  }

  @Override
  public Optional<Row> toLogicalRow(Row storedRow) {
    Part part = requireNonNull(partsByPrefix.get(RecordKeys.getCollectionPrefix(storedRow.key())));
    ChunkMap chunks = part.collection().chunks();
    boolean isOwned =
        chunks == null
            || part.collection().owners().size() == 1
            || chunks.findOwner(RawElement.ofDocument(storedRow.value())).equals(part.group());
    return isOwned ? Optional.of(new Row(part.rowKey(), storedRow.value())) : Optional.empty();
  }

  @Override
  public List<Key> listNamespaces() {
    return List.copyOf(collectionsByRowKey.keySet());
  }

  @Override
  public String formatRow(Row logicalRow) {
    var text = new StringWriter();
    try (var writer = new JsonWriter(text, CANONICAL_JSON);
        var reader = new BsonBinaryReader(ByteBuffer.wrap(logicalRow.value().toByteArray()))) {
      writer.writeStartDocument();
      writer.writeString("namespace", logicalRow.key().toByteString().toStringUtf8());
      writer.writeName("document");
      writer.pipe(reader);
      writer.writeEndDocument();
    }
    return text.toString();
  }

  @Override
  public String getSourceVersion() {
    return ClusterTimes.formatClusterTime(timestamp);
  }
}
