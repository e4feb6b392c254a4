package io.tidemark.mongodb.capture;

import static io.tidemark.mongodb.client.Documents.createDocument;
import static java.util.Objects.requireNonNull;

import com.google.common.base.Stopwatch;
import com.google.common.cache.Cache;
import com.google.common.cache.CacheBuilder;
import com.google.protobuf.ByteString;
import com.mongodb.MongoException;
import io.tidemark.api.InvalidInputException;
import io.tidemark.api.Key;
import io.tidemark.api.KeyRange;
import io.tidemark.api.UnavailableException;
import io.tidemark.api.source.Row;
import io.tidemark.api.source.Shard;
import io.tidemark.mongodb.bson.RawDocumentWriter;
import io.tidemark.mongodb.bson.RawElement;
import io.tidemark.mongodb.record.CatalogRecords;
import io.tidemark.mongodb.record.Namespaces;
import io.tidemark.mongodb.record.RecordKeys;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.NavigableMap;
import java.util.TreeMap;
import org.bson.BsonBinary;
import org.bson.BsonDocument;
import org.bson.BsonMaxKey;
import org.bson.BsonType;
import org.bson.BsonValue;
import org.jspecify.annotations.Nullable;

/**
 * Reads what a shard physically holds, orphans included, in the order of the backup's keys.
 * Thread-safe.
 */
final class SnapshotScanner {
  private static final int NAMESPACE_NOT_FOUND = 26;
  private static final int FIRST_BATCH_SIZE = 100;
  private static final int SEEK_BATCH_SIZE = 50_000;
  private static final Duration SEEK_TIMEOUT = Duration.ofSeconds(5);

  /**
   * A collection is named by its UUID, because a rename between two pages would end a scan by name.
   */
  private record Collection(String database, BsonBinary uuid, Key prefix, boolean hasCollation) {}

  /** A scan continues after {@code lastId}, or at the start of the collection if that is null. */
  private record ScanPosition(Collection collection, @Nullable RawElement lastId, int batchSize) {}

  /** A key cannot be decoded into an {@code _id}, so each page leaves its position for the next. */
  private final Cache<Key, ScanPosition> positionsByStartKey =
      CacheBuilder.newBuilder().maximumSize(256).build();

  List<Row> scanRows(
      ReplicaSet replicaSet, Shard shard, long timestamp, KeyRange range, int maxBytes) {
    return new Page(replicaSet, shard, timestamp, range, maxBytes).readRows();
  }

  private final class Page {
    private final ReplicaSet replicaSet;
    private final Shard shard;
    private final long timestamp;
    private final KeyRange range;
    private final int maxBytes;
    private final List<Row> rows = new ArrayList<>();
    private long sizeBytes;

    Page(ReplicaSet replicaSet, Shard shard, long timestamp, KeyRange range, int maxBytes) {
      this.replicaSet = replicaSet;
      this.shard = shard;
      this.timestamp = timestamp;
      this.range = range;
      this.maxBytes = maxBytes;
    }

    List<Row> readRows() {
      ScanPosition known = positionsByStartKey.getIfPresent(range.startKey());
      if (known != null) {
        scanCollection(seekStartKey(known));
      }
      if (!isFull()) {
        scanCatalog(known == null ? Key.MINIMUM : known.collection().prefix());
      }
      rows.sort(Comparator.comparing(Row::key));
      return rows;
    }

    private boolean isFull() {
      return !rows.isEmpty() && sizeBytes >= maxBytes;
    }

    private void addRow(Key key, RawElement value) {
      if (range.contains(key)) {
        rows.add(new Row(key, value.copyValue()));
        sizeBytes += rows.getLast().getLogicalBytes();
      }
    }

    /** Adds the catalog, and the collections whose prefix is above {@code scannedPrefix}. */
    private void scanCatalog(Key scannedPrefix) {
      NavigableMap<Key, BsonDocument> records = new TreeMap<>();
      NavigableMap<Key, Collection> collections = new TreeMap<>();
      records.put(
          RecordKeys.getShardKey(shard.group()),
          createDocument("format", RecordKeys.FORMAT, "name", shard.name()));
      for (BsonDocument entry : listCatalog()) {
        String namespace = entry.getString("ns").getValue();
        if (Namespaces.isCaptured(shard.group(), namespace)) {
          BsonDocument options = entry.getDocument("options");
          ByteString uuid = ByteString.copyFrom(options.getBinary("uuid").getData());
          List<BsonDocument> indexes =
              entry.getArray("indexes").stream()
                  .map(BsonValue::asDocument)
                  .filter(index -> index.getBoolean("ready").getValue())
                  .map(index -> index.getDocument("spec"))
                  .toList();
          records.put(
              RecordKeys.getCatalogKey(shard.group(), uuid),
              CatalogRecords.createRecord(namespace, options, indexes));
          Key prefix = RecordKeys.getCollectionPrefix(shard.group(), namespace, uuid);
          collections.put(
              prefix,
              new Collection(
                  Namespaces.getDatabase(namespace),
                  options.getBinary("uuid"),
                  prefix,
                  options.containsKey("collation")));
        }
      }
      records.forEach(
          (key, record) -> {
            if (!isFull()) {
              addRow(key, RawElement.ofDocument(record));
            }
          });
      for (Collection collection : collections.tailMap(scannedPrefix, false).values()) {
        if (!isFull() && KeyRange.ofPrefix(collection.prefix()).overlaps(range)) {
          scanCollection(seekStartKey(new ScanPosition(collection, null, FIRST_BATCH_SIZE)));
        }
      }
    }

    /** Reads single batches, so that no cursor is left on a member. */
    private List<BsonDocument> listCatalog() {
      List<BsonDocument> entries = new ArrayList<>();
      while (true) {
        String lastNamespace =
            entries.isEmpty() ? "" : entries.getLast().getString("ns").getValue();
        List<BsonDocument> pipeline =
            List.of(
                createDocument("$listCatalog", new BsonDocument()),
                createDocument(
                    "$match", createDocument("md.ns", createDocument("$gt", lastNamespace))),
                createDocument("$replaceWith", "$md"),
                createDocument("$sort", createDocument("ns", 1)),
                createDocument("$limit", 2000));
        var command =
            new RawDocumentWriter(256)
                .addFields(
                    createDocument(
                        "aggregate",
                        1,
                        "pipeline",
                        pipeline,
                        "cursor",
                        createDocument("batchSize", 2001)));
        RawElement cursor = replicaSet.readAtTime("admin", command, timestamp).getField("cursor");
        List<RawElement> batch = cursor.getField("firstBatch").listFields();
        batch.forEach(entry -> entries.add(entry.asDocument()));
        if (batch.size() < 2000 && cursor.getField("id").asInt64() == 0) {
          return entries;
        }
      }
    }

    /**
     * Returns a position before the range's first row. Without the position of the previous page,
     * as after a failover, that takes a scan of the index, which a later call continues.
     */
    private ScanPosition seekStartKey(ScanPosition start) {
      Collection collection = start.collection();
      if (collection.prefix().compareTo(range.startKey()) >= 0
          || (start.lastId() != null && start.batchSize() != SEEK_BATCH_SIZE)) {
        return start;
      }
      // The successor of a key is one byte longer, and a shortened key shares its ordered prefix.
      Key limitKey = RecordKeys.getOrderedPrefix(range.startKey());
      RawElement lastId = start.lastId();
      for (var elapsed = Stopwatch.createStarted();
          elapsed.elapsed().compareTo(SEEK_TIMEOUT) < 0; ) {
        List<RawElement> documents =
            findDocuments(
                new ScanPosition(collection, lastId, SEEK_BATCH_SIZE), createDocument("_id", 1));
        for (RawElement document : documents) {
          RawElement id = document.getField("_id");
          if (RecordKeys.getDocumentKey(collection.prefix(), id).compareTo(limitKey) >= 0) {
            return new ScanPosition(collection, lastId, FIRST_BATCH_SIZE);
          }
          lastId = id;
        }
        if (documents.isEmpty()) {
          return new ScanPosition(collection, lastId, FIRST_BATCH_SIZE);
        }
      }
      positionsByStartKey.put(
          range.startKey(), new ScanPosition(collection, lastId, SEEK_BATCH_SIZE));
      throw new UnavailableException(
          "the scan of %s is searching for the position at which it resumes".formatted(replicaSet));
    }

    /**
     * Never ends a page between two keys with one ordered prefix, because their hashes order them.
     */
    private void scanCollection(ScanPosition start) {
      Collection collection = start.collection();
      ScanPosition position = start;
      Key previousPrefix = Key.MINIMUM;
      while (true) {
        List<RawElement> documents = findDocuments(position, new BsonDocument());
        if (documents.isEmpty()) {
          return;
        }
        long batchBytes = documents.stream().mapToLong(RawElement::getValueSize).sum();
        int batchSize =
            Math.clamp((long) maxBytes * documents.size() / batchBytes + 2, 2, SEEK_BATCH_SIZE - 1);
        for (RawElement document : documents) {
          RawElement id = document.getField("_id");
          Key key = RecordKeys.getDocumentKey(collection.prefix(), id);
          Key orderedPrefix = RecordKeys.getOrderedPrefix(key);
          int order = orderedPrefix.compareTo(previousPrefix);
          if (order < 0 || (order == 0 && key.equals(orderedPrefix))) {
            throw new InvalidInputException(
                "a collection of database %s has _id values of type %s in an unknown order"
                    .formatted(collection.database(), id.type()));
          }
          if (order > 0 && orderedPrefix.compareTo(range.endKey()) >= 0) {
            return;
          }
          if (order > 0 && isFull()) {
            savePosition(position);
            return;
          }
          addRow(key, document);
          previousPrefix = orderedPrefix;
          position = new ScanPosition(collection, id, batchSize);
        }
      }
    }

    /** Copies the {@code _id}, which otherwise keeps its whole batch in memory. */
    private void savePosition(ScanPosition position) {
      RawElement id = requireNonNull(position.lastId());
      positionsByStartKey.put(
          rows.stream().map(Row::key).max(Comparator.naturalOrder()).orElseThrow().getSuccessor(),
          new ScanPosition(
              position.collection(),
              RawElement.ofValue(id.type(), id.copyValue().toByteArray()),
              position.batchSize()));
    }

    /**
     * A filter with {@code $gt} would match only the values of one type, so an index bound pages.
     */
    private List<RawElement> findDocuments(ScanPosition position, BsonDocument projection) {
      Collection collection = position.collection();
      RawElement lastId = position.lastId();
      if (lastId != null && lastId.type() == BsonType.MAX_KEY) {
        return List.of();
      }
      var command =
          new RawDocumentWriter(512)
              .addFields(
                  createDocument(
                      "find",
                      collection.uuid(),
                      "projection",
                      projection,
                      "limit",
                      position.batchSize(),
                      "batchSize",
                      position.batchSize(),
                      "singleBatch",
                      true));
      if (collection.hasCollation()) {
        // The index is in another order than the keys, so the server sorts for each page.
        command.addFields(
            createDocument(
                "sort", createDocument("_id", 1), "collation", createDocument("locale", "simple")));
        if (lastId != null) {
          RawElement operands =
              new RawDocumentWriter(64)
                  .addFields(createDocument("0", "$_id"))
                  .addField("1", RawDocumentWriter.wrapField("$literal", lastId))
                  .finish(BsonType.ARRAY);
          command.addField(
              "filter",
              RawDocumentWriter.wrapField("$expr", RawDocumentWriter.wrapField("$gt", operands)));
        }
      } else {
        command.addFields(createDocument("hint", createDocument("_id", 1)));
        if (lastId != null) {
          command.addField("min", RawDocumentWriter.wrapField("_id", lastId));
          command.addField(
              "filter",
              RawDocumentWriter.wrapField("_id", RawDocumentWriter.wrapField("$ne", lastId)));
        }
      }
      List<RawElement> documents = runFind(collection, command);
      if (documents.isEmpty() && !collection.hasCollation() && lastId != null) {
        // A scan with a lower bound ends before MaxKey.
        return runFind(
            collection,
            new RawDocumentWriter(128)
                .addFields(
                    createDocument(
                        "find",
                        collection.uuid(),
                        "filter",
                        createDocument("_id", new BsonMaxKey()))));
      }
      return documents;
    }

    private List<RawElement> runFind(Collection collection, RawDocumentWriter command) {
      try {
        return replicaSet
            .readAtTime(collection.database(), command, timestamp)
            .getField("cursor")
            .getField("firstBatch")
            .listFields();
      } catch (UnavailableException e) {
        if (e.getCause() instanceof MongoException cause
            && cause.getCode() == NAMESPACE_NOT_FOUND
            && !hasCollection(collection)) {
          return List.of();
        }
        throw e;
      }
    }

    private boolean hasCollection(Collection collection) {
      return listCatalog().stream()
          .anyMatch(
              entry -> entry.getDocument("options").getBinary("uuid").equals(collection.uuid()));
    }
  }
}
