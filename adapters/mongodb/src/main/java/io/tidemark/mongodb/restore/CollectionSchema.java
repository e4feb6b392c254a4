package io.tidemark.mongodb.restore;

import static io.tidemark.mongodb.client.Documents.createDocument;
import static java.util.Objects.requireNonNull;
import static java.util.stream.Collectors.toSet;

import io.tidemark.mongodb.record.CatalogRecords;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Set;
import org.bson.BsonBoolean;
import org.bson.BsonDocument;
import org.bson.BsonInt64;
import org.bson.BsonMaxKey;
import org.bson.BsonNumber;
import org.bson.BsonString;
import org.bson.BsonValue;
import org.jspecify.annotations.Nullable;

/**
 * Creates one collection in the target, with its options, shard key and indexes. Each step is
 * idempotent.
 */
record CollectionSchema(TargetClient target, StoredCollection collection) {
  private static final String EXPIRY = "expireAfterSeconds";
  private static final String PREPARE_UNIQUE = "prepareUnique";
  private static final long MAX_CAPPED_BYTES = 1L << 50;
  private static final BsonDocument SIMPLE_COLLATION = createDocument("locale", "simple");

  /** Shards it while it is empty, so that no document has to move. */
  void createCollection(List<String> shardNames) {
    BsonDocument options = CatalogRecords.copyDocument(collection.options());
    options.remove(EXPIRY);
    if (hasCap()) {
      // Only an insert enforces the cap, so the source can have been above it.
      options.put("size", new BsonInt64(MAX_CAPPED_BYTES));
      options.remove("max");
    }
    if (collection.isTimeSeries()) {
      // The server derives these for the collection of the buckets.
      options
          .keySet()
          .removeAll(Set.of("validator", "clusteredIndex", "validationLevel", "validationAction"));
      if (options.getDocument("timeseries").containsKey("granularity")) {
        options
            .getDocument("timeseries")
            .keySet()
            .removeAll(Set.of("bucketMaxSpanSeconds", "bucketRoundingSeconds"));
      }
    }
    BsonDocument command = createDocument("create", collection.getName());
    command.putAll(options);
    target.runWrite(collection.getDatabase(), command);
    if (collection.isTimeSeries()) {
      // The server adds an index, which the source can have changed or dropped.
      target.runWrite(
          collection.getDatabase(),
          createDocument("dropIndexes", collection.getName(), "index", "*"));
    }
    ChunkMap chunks = collection.chunks();
    if (chunks != null && !shardNames.isEmpty()) {
      // Otherwise the server adds an index with a name of its own.
      createIndexes(
          collection.indexes().stream()
              .filter(index -> supportsShardKey(index, chunks.getKeyPattern()))
              .toList());
      target.runWrite(
          "admin",
          createDocument(
              "shardCollection",
              collection.getNamespace(),
              "key",
              chunks.getKeyPattern(),
              "unique",
              chunks.isUnique() && hasUniqueIndex(chunks.getKeyPattern()),
              "collation",
              SIMPLE_COLLATION));
      if (!chunks.hasHashedPrefix()) {
        distributeChunks(chunks.listChunks(), shardNames);
      }
      dropAddedIndex(chunks.getKeyPattern());
    }
  }

  /** The routing table still calls a shard key unique after its unique index has been dropped. */
  private boolean hasUniqueIndex(BsonDocument keyPattern) {
    return collection.indexes().stream()
        .filter(index -> supportsShardKey(index, keyPattern))
        .anyMatch(
            index ->
                index.getDocument("key").size() == keyPattern.size()
                    && isEnabled(index.get("unique"))
                    && !isEnabled(index.get("sparse"))
                    && !index.containsKey("partialFilterExpression")
                    && !index.containsKey("collation"));
  }

  private static boolean isEnabled(@Nullable BsonValue option) {
    return BsonBoolean.TRUE.equals(option)
        || (option instanceof BsonNumber number && number.doubleValue() != 0);
  }

  /** The source can have dropped the index of a hashed shard key, which sharding adds again. */
  private void dropAddedIndex(BsonDocument keyPattern) {
    if (keyPattern.containsValue(new BsonString("hashed"))) {
      Set<BsonValue> sourceNames =
          collection.indexes().stream().map(index -> index.getString("name")).collect(toSet());
      target
          .runCommand(collection.getDatabase(), createDocument("listIndexes", collection.getName()))
          .getDocument("cursor")
          .getArray("firstBatch")
          .stream()
          .map(BsonValue::asDocument)
          .filter(
              index ->
                  index.getDocument("key").equals(keyPattern)
                      && !sourceNames.contains(index.getString("name")))
          .forEach(
              index ->
                  target.runWrite(
                      collection.getDatabase(),
                      createDocument(
                          "dropIndexes", collection.getName(), "index", index.getString("name"))));
    }
  }

  private static boolean supportsShardKey(BsonDocument index, BsonDocument keyPattern) {
    List<String> fields = List.copyOf(index.getDocument("key").keySet());
    return Collections.indexOfSubList(fields, List.copyOf(keyPattern.keySet())) == 0;
  }

  /** Gives each shard a range with an equal number of the source's chunks. */
  private void distributeChunks(List<ChunkMap.Chunk> chunks, List<String> shardNames) {
    int rangeCount = Math.min(chunks.size(), shardNames.size());
    if (rangeCount == 1) {
      return;
    }
    BsonDocument upperBound = new BsonDocument();
    chunks.getFirst().min().keySet().forEach(name -> upperBound.put(name, new BsonMaxKey()));
    for (int index = 0; index < rangeCount; index++) {
      BsonDocument min = chunks.get(index * chunks.size() / rangeCount).min();
      BsonDocument max =
          index + 1 < rangeCount
              ? chunks.get((index + 1) * chunks.size() / rangeCount).min()
              : upperBound;
      target.runWrite(
          "admin",
          createDocument(
              "moveRange",
              collection.getNamespace(),
              "min",
              min,
              "max",
              max,
              "toShard",
              shardNames.get(index)));
    }
  }

  private boolean hasCap() {
    return collection.options().containsKey("capped") && collection.options().containsKey("size");
  }

  /** {@code collMod} cannot add a TTL to an index of a time series, so that index is built last. */
  private boolean isDeferred(BsonDocument index) {
    return collection.isTimeSeries() && index.containsKey(EXPIRY);
  }

  /** Builds the indexes in one scan, without the options that delete or reject stored documents. */
  void createIndexes(List<BsonDocument> indexes) {
    buildIndexes(
        indexes.stream().filter(index -> !isDeferred(index)).toList(),
        Set.of(EXPIRY, PREPARE_UNIQUE));
  }

  private void buildIndexes(List<BsonDocument> indexes, Set<String> omittedOptions) {
    if (indexes.isEmpty()) {
      return;
    }
    List<BsonDocument> specifications = new ArrayList<>();
    for (BsonDocument index : indexes) {
      BsonDocument specification = CatalogRecords.copyDocument(index);
      specification.keySet().removeAll(omittedOptions);
      specification.remove("ns");
      if (collection.options().containsKey("collation")) {
        specification.putIfAbsent("collation", SIMPLE_COLLATION);
      }
      specifications.add(specification);
    }
    target.runWrite(
        collection.getDatabase(),
        createDocument(
            "createIndexes",
            collection.getName(),
            "indexes",
            specifications,
            "rawData",
            collection.isTimeSeries()));
  }

  boolean hasExpiry() {
    return collection.options().containsKey(EXPIRY)
        || collection.indexes().stream().anyMatch(index -> index.containsKey(EXPIRY));
  }

  /** Sets the options that delete or reject documents: the cap, TTLs and {@code prepareUnique}. */
  void applyDeferredOptions() {
    if (hasCap()) {
      modifyCollection("cappedSize", collection.options().getNumber("size"));
      if (collection.options().containsKey("max")) {
        modifyCollection("cappedMax", collection.options().getNumber("max"));
      }
    }
    buildIndexes(collection.indexes().stream().filter(this::isDeferred).toList(), Set.of());
    if (collection.options().containsKey(EXPIRY)) {
      modifyCollection(EXPIRY, collection.options().getNumber(EXPIRY));
    }
    for (BsonDocument index : collection.indexes()) {
      if (index.containsKey(EXPIRY) && !isDeferred(index)) {
        modifyIndex(index, EXPIRY);
      }
      if (BsonBoolean.TRUE.equals(index.get(PREPARE_UNIQUE))) {
        modifyIndex(index, PREPARE_UNIQUE);
      }
    }
  }

  private void modifyIndex(BsonDocument index, String option) {
    modifyCollection(
        "index",
        createDocument("name", index.getString("name"), option, requireNonNull(index.get(option))));
  }

  private void modifyCollection(String option, BsonValue value) {
    target.runWrite(
        collection.getDatabase(), createDocument("collMod", collection.getName(), option, value));
  }
}
