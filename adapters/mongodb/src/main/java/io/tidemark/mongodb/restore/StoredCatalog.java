package io.tidemark.mongodb.restore;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.util.Objects.requireNonNull;

import com.google.common.collect.ArrayListMultimap;
import com.google.common.collect.HashBasedTable;
import com.google.common.collect.ListMultimap;
import com.google.common.collect.Table;
import com.google.protobuf.ByteString;
import io.tidemark.api.DamagedBackupException;
import io.tidemark.api.GroupId;
import io.tidemark.api.InvalidInputException;
import io.tidemark.api.KeyRanges;
import io.tidemark.api.source.BackupRows;
import io.tidemark.api.source.Row;
import io.tidemark.mongodb.bson.RawElement;
import io.tidemark.mongodb.record.MongoMergeOperator;
import io.tidemark.mongodb.record.Namespaces;
import io.tidemark.mongodb.record.RecordKeys;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.Predicate;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import org.bson.BsonBoolean;
import org.bson.BsonDocument;
import org.jspecify.annotations.Nullable;

/** The catalogs of all shards, the routing table and the views, at one time of a backup. */
public final class StoredCatalog {
  private static final Pattern TEMPORARY_NAME =
      Pattern.compile(
          "(system\\.buckets\\.)?((system\\.)?resharding|tmp\\.agg_out)\\.[0-9a-f-]{36}");

  private final Map<String, GroupId> groupsByShardName = new HashMap<>();
  private final Table<GroupId, ByteString, BsonDocument> catalogRecords = HashBasedTable.create();
  private final ListMultimap<String, BsonDocument> routingDocuments = ArrayListMultimap.create();
  private final ListMultimap<GroupId, BsonDocument> viewsByGroup = ArrayListMultimap.create();
  private final ListMultimap<ByteString, BsonDocument> chunksByUuid = ArrayListMultimap.create();
  private final Map<String, String> primariesByDatabase = new HashMap<>();
  private final PendingCommands pendingCommands = new PendingCommands();

  private StoredCatalog() {}

  /** Returns empty if the backup is not of MongoDB. */
  public static Optional<StoredCatalog> readCatalog(BackupRows backup) {
    List<Row> rows = new ArrayList<>();
    backup.readRows(
        new KeyRanges(
            IntStream.rangeClosed(1, RecordKeys.MAX_GROUP)
                .mapToObj(group -> RecordKeys.getMetadataRange(new GroupId(group)))
                .toList()),
        rows::add);
    if (rows.isEmpty()
        || !rows.getFirst().key().equals(RecordKeys.getShardKey(RecordKeys.FIRST_GROUP))
        || !rows.getFirst().value().toString(ISO_8859_1).contains("mongodb/")) {
      return Optional.empty();
    }
    var catalog = new StoredCatalog();
    rows.forEach(catalog::addRow);
    return Optional.of(catalog);
  }

  /**
   * Rows arrive in key order: a collection before its documents, and a newer shard after an older.
   */
  private void addRow(Row row) {
    GroupId group = RecordKeys.parseGroup(row.key());
    BsonDocument document = RawElement.ofDocument(row.value()).asDocument();
    switch (RecordKeys.parseKind(row.key())) {
      case SHARD -> {
        if (!getText(document, "format").equals(RecordKeys.FORMAT)) {
          throw new InvalidInputException(
              "the backup has the format %s; this release reads %s"
                  .formatted(getText(document, "format"), RecordKeys.FORMAT));
        }
        groupsByShardName.put(getText(document, "name"), group);
      }
      case CATALOG -> catalogRecords.put(group, RecordKeys.parseUuid(row.key()), document);
      case METADATA, DOCUMENT -> {
        String namespace =
            getText(
                requireNonNull(catalogRecords.get(group, RecordKeys.parseUuid(row.key()))), "ns");
        if (Namespaces.isViews(namespace)) {
          viewsByGroup.put(group, document);
        } else if (namespace.equals(Namespaces.DDL_COORDINATORS)) {
          pendingCommands.addCoordinator(document);
        } else if (namespace.equals(Namespaces.CHUNKS)) {
          chunksByUuid.put(getUuid(document), document);
        } else if (namespace.equals(Namespaces.DATABASES)) {
          primariesByDatabase.put(getText(document, "_id"), getText(document, "primary"));
        } else {
          routingDocuments.put(namespace, document);
        }
      }
    }
  }

  private static String getText(BsonDocument document, String name) {
    return document.getString(name).getValue();
  }

  private static ByteString getUuid(BsonDocument document) {
    return ByteString.copyFrom(document.getBinary("uuid").getData());
  }

  private static boolean hasFlag(BsonDocument document, String name) {
    return document.getBoolean(name, BsonBoolean.FALSE).getValue();
  }

  private GroupId getGroup(String shardName) {
    GroupId group = groupsByShardName.get(shardName);
    if (group == null) {
      throw new DamagedBackupException(
          "the routing table names shard '%s', of which the backup has no record"
              .formatted(shardName));
    }
    return group;
  }

  /**
   * Returns whether the unsharded collections and the views of a database are those of {@code
   * group}.
   */
  private boolean isPrimary(GroupId group, String namespace) {
    boolean isReplicaSet = !routingDocuments.containsKey(Namespaces.SHARDS);
    String primary = primariesByDatabase.get(Namespaces.getDatabase(namespace));
    return isReplicaSet || (primary != null && getGroup(primary).equals(group));
  }

  /** Returns the collections whose name for clients {@code isSelected} accepts, in name order. */
  List<StoredCollection> listCollections(Predicate<String> isSelected) {
    Predicate<String> isRestored =
        namespace ->
            !Namespaces.isInternal(namespace)
                && !Namespaces.isViews(namespace)
                && !TEMPORARY_NAME.matcher(Namespaces.getCollection(namespace)).matches()
                && isSelected.test(StoredCollection.toClientNamespace(namespace));
    Map<String, StoredCollection> collections = new TreeMap<>();
    Set<ByteString> routedUuids = new HashSet<>();
    Map<String, BsonDocument> entriesByNamespace = new HashMap<>();
    for (BsonDocument entry : routingDocuments.get(Namespaces.COLLECTIONS)) {
      String namespace = getText(entry, "_id");
      entriesByNamespace.put(namespace, entry);
      if (!hasFlag(entry, MongoMergeOperator.DROPPED_FIELD)) {
        routedUuids.add(getUuid(entry));
        if (isRestored.test(namespace)) {
          collections.put(namespace, resolveRoutedCollection(entry));
        }
      }
    }
    for (GroupId group : catalogRecords.rowKeySet()) {
      catalogRecords
          .row(group)
          .forEach(
              (uuid, record) -> {
                String namespace = getText(record, "ns");
                if (isRestored.test(namespace)
                    && isPrimary(group, namespace)
                    && isUntracked(
                        namespace, uuid, entriesByNamespace.get(namespace), routedUuids)) {
                  collections.put(
                      namespace, createCollection(namespace, uuid, Set.of(group), null));
                }
              });
    }
    return collections.values().stream()
        .filter(collection -> !hasFlag(collection.options(), "temp"))
        .toList();
  }

  /**
   * Returns whether the primary shard's collection {@code uuid} is a whole collection that the
   * routing table does not track. Throws {@link InvalidInputException} if a DDL command has changed
   * only one of the two.
   *
   * @param entry the current or deleted document of {@code namespace} in {@code config.collections}
   */
  private boolean isUntracked(
      String namespace,
      ByteString uuid,
      @Nullable BsonDocument entry,
      Set<ByteString> routedUuids) {
    if (entry != null && !hasFlag(entry, MongoMergeOperator.DROPPED_FIELD)) {
      // A resharding changes the routing table first, and the shards have both UUIDs until it ends.
      if (!uuid.equals(getUuid(entry)) && !entry.containsKey("reshardingFields")) {
        throw createReplacementError(namespace);
      }
      return false;
    }
    if (pendingCommands.isDropping(uuid)) {
      return false;
    }
    if (routedUuids.contains(uuid) || pendingCommands.isReplacing(namespace)) {
      // A rename may have reached the shard, and dropped a collection of this name.
      throw createReplacementError(namespace);
    }
    if (entry == null) {
      return true;
    }
    // Only an unsharded collection can leave the routing table and stay on the primary shard.
    if (!hasFlag(entry, "unsplittable")) {
      return !uuid.equals(getUuid(entry));
    }
    // While another shard has the documents, the primary shard has an empty placeholder.
    long shardCount =
        routingDocuments.get(Namespaces.SHARDS).stream()
            .map(shard -> groupsByShardName.get(getText(shard, "_id")))
            .filter(group -> catalogRecords.contains(group, uuid))
            .count();
    if (shardCount > 1) {
      throw createReplacementError(namespace);
    }
    return true;
  }

  private static InvalidInputException createReplacementError(String namespace) {
    return new InvalidInputException(
        "at that time a command was replacing %s, and had not reached all of its shards; choose a time a few seconds earlier or later, or other collections with --namespace"
            .formatted(namespace));
  }

  private StoredCollection resolveRoutedCollection(BsonDocument entry) {
    var chunks = new ChunkMap(entry.getDocument("key"), hasFlag(entry, "unique"));
    Set<GroupId> owners = new LinkedHashSet<>();
    for (BsonDocument chunk : chunksByUuid.get(getUuid(entry))) {
      GroupId owner = getGroup(getText(chunk, "shard"));
      chunks.addChunk(chunk.getDocument("min"), owner);
      owners.add(owner);
    }
    return createCollection(
        getText(entry, "_id"),
        getUuid(entry),
        owners,
        hasFlag(entry, "unsplittable") ? null : chunks);
  }

  private StoredCollection createCollection(
      String namespace, ByteString uuid, Set<GroupId> owners, @Nullable ChunkMap chunks) {
    if (owners.isEmpty()
        || !owners.stream().allMatch(owner -> catalogRecords.contains(owner, uuid))) {
      throw createReplacementError(namespace);
    }
    List<BsonDocument> records =
        owners.stream().map(owner -> requireNonNull(catalogRecords.get(owner, uuid))).toList();
    Map<String, BsonDocument> indexes = new LinkedHashMap<>();
    Set<String> partialNames = new TreeSet<>();
    for (BsonDocument record : records) {
      record
          .getDocument("indexes")
          .forEach(
              (name, index) -> {
                if (records.stream()
                    .allMatch(other -> other.getDocument("indexes").containsKey(name))) {
                  indexes.putIfAbsent(name, index.asDocument());
                } else {
                  partialNames.add(name);
                }
              });
    }
    return new StoredCollection(
        namespace,
        uuid,
        owners,
        records.getFirst().getDocument("options"),
        List.copyOf(indexes.values()),
        partialNames,
        chunks);
  }

  /** Returns the definition of each view, other than that of a time series, by its namespace. */
  Map<String, BsonDocument> listViews(Predicate<String> isSelected) {
    Map<String, BsonDocument> views = new TreeMap<>();
    viewsByGroup.forEach(
        (group, view) -> {
          String namespace = getText(view, "_id");
          boolean isTimeSeries =
              getText(view, "viewOn")
                  .equals(StoredCollection.BUCKETS_PREFIX + Namespaces.getCollection(namespace));
          if (!isTimeSeries && isPrimary(group, namespace) && isSelected.test(namespace)) {
            views.put(namespace, view);
          }
        });
    return views;
  }
}
