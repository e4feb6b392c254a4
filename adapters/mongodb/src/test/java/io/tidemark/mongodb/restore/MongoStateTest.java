package io.tidemark.mongodb.restore;

import static io.tidemark.mongodb.client.Documents.createDocument;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.collect.Maps;
import com.google.protobuf.ByteString;
import io.tidemark.api.GroupId;
import io.tidemark.api.InvalidInputException;
import io.tidemark.api.Key;
import io.tidemark.api.KeyRanges;
import io.tidemark.api.source.BackupRows;
import io.tidemark.api.source.Row;
import io.tidemark.mongodb.MongoAdapter;
import io.tidemark.mongodb.bson.RawElement;
import io.tidemark.mongodb.record.CatalogRecords;
import io.tidemark.mongodb.record.Namespaces;
import io.tidemark.mongodb.record.RecordKeys;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.UUID;
import java.util.function.Consumer;
import org.bson.BsonBinary;
import org.bson.BsonDocument;
import org.bson.BsonMinKey;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** The moments within a DDL command, which MongoDB's own snapshot reads cannot show. */
class MongoStateTest implements BackupRows {
  private static final GroupId PRIMARY = new GroupId(2);
  private static final GroupId OTHER = new GroupId(3);
  private static final BsonBinary ORDERS = new BsonBinary(new UUID(0, 1));
  private static final BsonBinary REPLACEMENT = new BsonBinary(new UUID(0, 2));

  private final NavigableMap<Key, BsonDocument> rows = new TreeMap<>();

  @Override
  public long getTimestamp() {
    return 1;
  }

  @Override
  public void readRows(KeyRanges ranges, Consumer<Row> consumer) {
    Maps.filterKeys(rows, ranges::contains)
        .forEach(
            (key, value) ->
                consumer.accept(new Row(key, RawElement.ofDocument(value).copyValue())));
  }

  private void putCollection(
      GroupId group, String namespace, BsonBinary uuid, BsonDocument... documents) {
    ByteString uuidBytes = ByteString.copyFrom(uuid.getData());
    rows.put(
        RecordKeys.getCatalogKey(group, uuidBytes),
        CatalogRecords.createRecord(namespace, new BsonDocument(), List.of()));
    for (BsonDocument document : documents) {
      rows.put(
          RecordKeys.getDocumentKey(
              RecordKeys.getCollectionPrefix(group, namespace, uuidBytes),
              RawElement.ofDocument(document).getField("_id")),
          document);
    }
  }

  private void putRouting(String namespace, BsonDocument... documents) {
    putCollection(
        RecordKeys.FIRST_GROUP,
        namespace,
        new BsonBinary(UUID.nameUUIDFromBytes(namespace.getBytes(UTF_8))),
        documents);
  }

  private void putOrdersEntry(String fields) {
    putRouting(
        Namespaces.COLLECTIONS,
        BsonDocument.parse("{_id: 'shop.orders', key: {_id: 1}, " + fields + "}")
            .append("uuid", ORDERS));
  }

  /** Order 1 is on the primary shard, which also has order 7 as an orphan. */
  @BeforeEach
  void createCluster() {
    Map.of(RecordKeys.FIRST_GROUP, "config", PRIMARY, "s0", OTHER, "s1")
        .forEach(
            (group, name) ->
                rows.put(
                    RecordKeys.getShardKey(group),
                    createDocument("format", RecordKeys.FORMAT, "name", name)));
    putRouting(Namespaces.SHARDS, createDocument("_id", "s0"), createDocument("_id", "s1"));
    putRouting(Namespaces.DATABASES, createDocument("_id", "shop", "primary", "s0"));
    putRouting(
        Namespaces.CHUNKS,
        createDocument(
            "_id",
            1,
            "uuid",
            ORDERS,
            "min",
            createDocument("_id", new BsonMinKey()),
            "shard",
            "s0"),
        createDocument("_id", 2, "uuid", ORDERS, "min", createDocument("_id", 5L), "shard", "s1"));
    putOrdersEntry("unique: false");
    putCollection(
        PRIMARY, "shop.orders", ORDERS, createDocument("_id", 1), createDocument("_id", 7));
    putCollection(OTHER, "shop.orders", ORDERS, createDocument("_id", 5));
  }

  private void assertIsRefused(String namespace) {
    assertThatThrownBy(this::listDocuments)
        .isInstanceOf(InvalidInputException.class)
        .hasMessageContaining("was replacing " + namespace);
  }

  private void removeCollections(GroupId group) {
    rows.keySet()
        .removeIf(
            key ->
                RecordKeys.parseGroup(key).equals(group)
                    && !key.equals(RecordKeys.getShardKey(group)));
  }

  private List<String> listDocuments(String... patterns) {
    MongoState state = new MongoAdapter().readState(this, List.of(patterns)).orElseThrow();
    List<String> documents = new ArrayList<>();
    readRows(
        state.getRanges(),
        stored ->
            state
                .toLogicalRow(stored)
                .ifPresent(
                    row ->
                        documents.add(
                            row.key()
                                + " "
                                + RawElement.ofDocument(row.value()).getField("_id").asInt32())));
    return documents;
  }

  @Test
  void keepsTheRoutedNameUntilARenameReachesTheRoutingTable() {
    putCollection(PRIMARY, "shop.renamed", ORDERS);

    assertThat(listDocuments("shop.orders")).containsExactly("shop.orders 1", "shop.orders 5");
    assertIsRefused("shop.renamed");
  }

  @Test
  void refusesACollectionThatOnlyThePrimaryShardHasReplaced() {
    putRouting(
        Namespaces.CHUNKS,
        createDocument(
            "_id",
            1,
            "uuid",
            ORDERS,
            "min",
            createDocument("_id", new BsonMinKey()),
            "shard",
            "s1"));
    removeCollections(PRIMARY);
    putCollection(PRIMARY, "shop.orders", REPLACEMENT, createDocument("_id", 9));
    assertIsRefused("shop.orders");

    putOrdersEntry("reshardingFields: {state: 'committing'}");
    assertThat(listDocuments()).containsExactly("shop.orders 5");
  }

  @Test
  void refusesThePlaceholderOfACollectionThatAnotherShardHas() {
    putOrdersEntry("tidemarkDropped: true, unsplittable: true");
    for (BsonBinary uuid : List.of(ORDERS, REPLACEMENT)) {
      removeCollections(PRIMARY);
      removeCollections(OTHER);
      putCollection(PRIMARY, "shop.orders", uuid);
      putCollection(OTHER, "shop.orders", uuid, createDocument("_id", 5));

      assertIsRefused("shop.orders");
    }
  }

  @Test
  void omitsThePrimaryShardsPartOfACollectionThatIsBeingDropped() {
    putOrdersEntry("tidemarkDropped: true");

    assertThat(listDocuments()).isEmpty();
  }

  @Test
  void keepsAnUnshardedCollectionThatHasLeftTheRoutingTable() {
    // The rows of a removed shard stay in the backup.
    rows.values().remove(createDocument("_id", "s1"));
    putOrdersEntry("tidemarkDropped: true, unsplittable: true");
    putRouting(
        Namespaces.COLLECTIONS,
        createDocument("_id", "shop.system.resharding.x", "uuid", ORDERS, "tidemarkDropped", true));

    assertThat(listDocuments()).containsExactly("shop.orders 1", "shop.orders 7");
  }

  @Test
  void refusesACollectionThatOneOwnerHasAlreadyReplaced() {
    removeCollections(OTHER);

    assertIsRefused("shop.orders");
  }
}
