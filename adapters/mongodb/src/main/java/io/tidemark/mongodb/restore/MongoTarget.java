package io.tidemark.mongodb.restore;

import static io.tidemark.mongodb.client.Documents.createDocument;

import com.google.protobuf.ByteString;
import com.google.protobuf.UnsafeByteOperations;
import com.mongodb.MongoWriteException;
import com.mongodb.client.MongoClient;
import com.mongodb.client.MongoCollection;
import com.mongodb.client.MongoDatabase;
import io.tidemark.api.InvalidInputException;
import io.tidemark.api.Key;
import io.tidemark.api.source.LogicalTarget;
import io.tidemark.api.source.Row;
import io.tidemark.mongodb.bson.RawDocumentWriter;
import io.tidemark.mongodb.bson.RawElement;
import io.tidemark.mongodb.client.MongoErrors;
import io.tidemark.mongodb.client.MongoUrl;
import io.tidemark.mongodb.record.Namespaces;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Consumer;
import java.util.stream.Gatherers;
import org.bson.BsonArray;
import org.bson.BsonBoolean;
import org.bson.BsonDocument;
import org.bson.BsonType;
import org.bson.BsonValue;
import org.bson.RawBsonDocument;

/** Loads a state into a sharded cluster with any number of shards, or into a replica set. */
public final class MongoTarget implements LogicalTarget<MongoState> {
  private static final int DUPLICATE_KEY = 11_000;
  private static final int MAX_PARALLEL_COLLECTIONS = 8;
  private static final int MAX_INSERT_BYTES = 8 << 20;
  private static final int MAX_INSERT_COUNT = 10_000;
  private static final String PROGRESS_ID = "progress";

  private final TargetClient target;

  public MongoTarget(MongoUrl url) {
    target = new TargetClient(url);
  }

  /** It is in {@code admin}, which no backup captures. */
  private static MongoCollection<BsonDocument> getProgressCollection(MongoClient client) {
    return client.getDatabase("admin").getCollection("tidemark_restore", BsonDocument.class);
  }

  @Override
  public Optional<String> readProgress() {
    return Optional.ofNullable(
            target.callClient(
                client ->
                    getProgressCollection(client).find(createDocument("_id", PROGRESS_ID)).first()))
        .map(record -> record.getString("text").getValue());
  }

  @Override
  public boolean replaceProgress(Optional<String> expected, Optional<String> replacement) {
    Optional<BsonDocument> filter =
        expected.map(text -> createDocument("_id", PROGRESS_ID, "text", text));
    Optional<BsonDocument> record =
        replacement.map(text -> createDocument("_id", PROGRESS_ID, "text", text));
    return target.callClient(
        client -> {
          MongoCollection<BsonDocument> records = getProgressCollection(client);
          if (filter.isPresent()) {
            return record.isPresent()
                ? records.replaceOne(filter.get(), record.get()).getMatchedCount() == 1
                : records.deleteOne(filter.get()).getDeletedCount() == 1;
          }
          try {
            return record.isPresent()
                ? records.insertOne(record.get()).wasAcknowledged()
                : readProgress().isEmpty();
          } catch (MongoWriteException e) {
            if (e.getCode() == DUPLICATE_KEY) {
              return false;
            }
            throw e;
          }
        });
  }

  @Override
  public List<String> checkSupported(MongoState state) {
    MongoErrors.checkVersion(
        "the target", target.runCommand("admin", createDocument("buildInfo", 1)));
    List<String> warnings = new ArrayList<>();
    for (StoredCollection collection : state.listCollections()) {
      String namespace = collection.getNamespace();
      boolean isSharded = collection.chunks() != null;
      if (collection.options().containsKey("encryptedFields")
          || (isSharded && collection.isTimeSeries())) {
        throw new InvalidInputException(
            "%s is %s, whose restore is not supported; select the other collections with --namespace"
                .formatted(
                    namespace,
                    collection.isTimeSeries()
                        ? "a sharded time series"
                        : "a collection with Queryable Encryption"));
      }
      if (isSharded && !target.isSharded()) {
        warnings.add(namespace + " has no shard key, because the target is not a sharded cluster");
      }
      if (collection.options().containsKey("capped")) {
        warnings.add(
            namespace + " is capped, and the insertion order of its documents is not restored");
      }
      if (new CollectionSchema(target, collection).hasExpiry()) {
        warnings.add(
            namespace
                + " has a TTL, so the target deletes its expired documents soon after the restore");
      }
      if (!collection.partialIndexNames().isEmpty()) {
        warnings.add(
            "%s lacks the indexes %s, which only some of its shards had"
                .formatted(namespace, collection.partialIndexNames()));
      }
    }
    warnings.add(
        "users, roles, zones, search indexes, sessions, and the databases admin, config and local are not restored");
    return warnings;
  }

  @Override
  public void checkEmpty(MongoState state) {
    Optional<String> existing = findNamespace(state, /* isPresent= */ true);
    if (existing.isPresent()) {
      throw new InvalidInputException(
          "the target is not empty: it has %s; drop or rename that, or select other collections with --namespace"
              .formatted(existing.get()));
    }
  }

  @Override
  public void checkCreated(MongoState state) {
    Optional<String> missing = findNamespace(state, /* isPresent= */ false);
    if (missing.isPresent()) {
      throw new InvalidInputException(
          "the target has lost %s, which the unfinished restore had created; to start again, drop the other restored collections and views, and delete the document in admin.tidemark_restore"
              .formatted(missing.get()));
    }
  }

  /** Returns the first namespace of {@code state} that the target has, or that it lacks. */
  private Optional<String> findNamespace(MongoState state, boolean isPresent) {
    Map<String, Set<String>> namesByDatabase = new HashMap<>();
    for (String namespace : state.listClientNamespaces()) {
      Set<String> names =
          namesByDatabase.computeIfAbsent(
              Namespaces.getDatabase(namespace),
              database ->
                  target.callClient(
                      client ->
                          client
                              .getDatabase(database)
                              .listCollectionNames()
                              .into(new HashSet<>())));
      if (names.contains(Namespaces.getCollection(namespace)) == isPresent) {
        return Optional.of(namespace);
      }
    }
    return Optional.empty();
  }

  @Override
  public void createNamespaces(MongoState state) {
    List<String> shardNames =
        !target.isSharded()
            ? List.of()
            : target
                .runCommand("admin", createDocument("listShards", 1))
                .getArray("shards")
                .stream()
                .map(BsonValue::asDocument)
                .filter(shard -> !shard.getBoolean("draining", BsonBoolean.FALSE).getValue())
                .map(shard -> shard.getString("_id").getValue())
                .sorted()
                .toList();
    // A shard takes part in one migration at a time, and a database runs one DDL command at a time.
    state
        .listCollections()
        .forEach(
            collection -> new CollectionSchema(target, collection).createCollection(shardNames));
    state
        .getViews()
        .forEach(
            (namespace, view) -> {
              BsonDocument command = createDocument("create", Namespaces.getCollection(namespace));
              command.putAll(view);
              command.remove("_id");
              target.runWrite(Namespaces.getDatabase(namespace), command);
            });
  }

  @Override
  public void writeRows(MongoState state, List<Row> logicalRows) {
    int startIndex = 0;
    long sizeBytes = 0;
    for (int index = 0; index <= logicalRows.size(); index++) {
      if (index > startIndex
          && (index == logicalRows.size()
              || index - startIndex == MAX_INSERT_COUNT
              || sizeBytes + logicalRows.get(index).value().size() > MAX_INSERT_BYTES
              || !logicalRows.get(index).key().equals(logicalRows.get(startIndex).key()))) {
        insertDocuments(
            state.getCollection(logicalRows.get(startIndex).key()),
            logicalRows.subList(startIndex, index),
            (int) sizeBytes);
        startIndex = index;
        sizeBytes = 0;
      }
      sizeBytes += index < logicalRows.size() ? logicalRows.get(index).value().size() : 0;
    }
  }

  /**
   * An upsert costs eight times as much. A duplicate is a repetition, or else the comparison finds
   * it.
   */
  private void insertDocuments(StoredCollection collection, List<Row> rows, int sizeBytes) {
    var documents = new RawDocumentWriter(sizeBytes + 8 * rows.size());
    for (int index = 0; index < rows.size(); index++) {
      documents.addField(Integer.toString(index), RawElement.ofDocument(rows.get(index).value()));
    }
    RawElement array = documents.finish(BsonType.ARRAY);
    RawElement command =
        new RawDocumentWriter(array.getValueSize() + 512)
            .addFields(
                createDocument(
                    "insert",
                    collection.getName(),
                    "ordered",
                    false,
                    "bypassDocumentValidation",
                    !collection.isTimeSeries(),
                    "bypassEmptyTsReplacement",
                    true,
                    "rawData",
                    collection.isTimeSeries()))
            .addFields(TargetClient.MAJORITY)
            .addField("documents", array)
            .finish(BsonType.DOCUMENT);
    for (BsonValue value :
        target
            .runCommand(collection.getDatabase(), command.asDocument())
            .getArray("writeErrors", new BsonArray())) {
      int code = value.asDocument().getNumber("code").intValue();
      if (code != DUPLICATE_KEY) {
        throw TargetClient.createError(
            code,
            "an insert into %s has the error %d: %s"
                .formatted(
                    collection.getNamespace(),
                    code,
                    value.asDocument().getString("errmsg").getValue()));
      }
    }
  }

  @Override
  public void createIndexes(MongoState state) {
    state.listCollections().stream()
        .gather(
            Gatherers.mapConcurrent(
                MAX_PARALLEL_COLLECTIONS,
                collection -> {
                  new CollectionSchema(target, collection).createIndexes(collection.indexes());
                  return collection;
                }))
        .forEach(_ -> {});
  }

  @Override
  public void scanValues(MongoState state, Key namespace, Consumer<ByteString> consumer) {
    StoredCollection collection = state.getCollection(namespace);
    var _ =
        target.callClient(
            client -> {
              MongoDatabase database = client.getDatabase(collection.getDatabase());
              database
                  .getCollection(
                      Namespaces.getCollection(collection.storedNamespace()), RawBsonDocument.class)
                  .find()
                  .batchSize(MAX_INSERT_COUNT)
                  .forEach(
                      document ->
                          consumer.accept(
                              UnsafeByteOperations.unsafeWrap(document.getByteBuffer().asNIO())));
              return true;
            });
  }

  @Override
  public void enableExpiry(MongoState state) {
    state
        .listCollections()
        .forEach(collection -> new CollectionSchema(target, collection).applyDeferredOptions());
  }

  @Override
  public void close() {
    target.close();
  }
}
