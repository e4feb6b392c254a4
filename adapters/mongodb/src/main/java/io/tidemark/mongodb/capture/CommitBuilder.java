package io.tidemark.mongodb.capture;

import com.google.protobuf.ByteString;
import io.tidemark.api.GroupId;
import io.tidemark.api.InvalidInputException;
import io.tidemark.api.Key;
import io.tidemark.api.KeyRange;
import io.tidemark.api.KeyRanges;
import io.tidemark.api.source.MergeOperand;
import io.tidemark.api.source.SourceCommit;
import io.tidemark.mongodb.bson.DocumentDiffs;
import io.tidemark.mongodb.bson.RawElement;
import io.tidemark.mongodb.client.Documents;
import io.tidemark.mongodb.record.CatalogRecords;
import io.tidemark.mongodb.record.MongoMergeOperator;
import io.tidemark.mongodb.record.Namespaces;
import io.tidemark.mongodb.record.RecordKeys;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import org.bson.BsonString;
import org.bson.BsonType;

/** Converts the operations of one commit time on one shard into records. Not thread-safe. */
final class CommitBuilder {
  private static final MongoMergeOperator OPERATOR = new MongoMergeOperator();
  private static final KeyRanges NO_RANGES = KeyRanges.of();
  private static final RawElement DROP_DIFF =
      RawElement.ofDocument(
          Documents.createDocument(
              "u", Documents.createDocument(MongoMergeOperator.DROPPED_FIELD, true)));

  /** These change no document, option or finished index. Each drop has an entry of its own. */
  private static final Set<String> IGNORED_COMMANDS =
      Set.of(
          "startIndexBuild",
          "abortIndexBuild",
          "dropDatabase",
          "createDatabaseMetadata",
          "dropDatabaseMetadata",
          "dbCheck");

  private final GroupId group;
  private final Map<Key, Optional<ByteString>> writes = new HashMap<>();
  private final Map<Key, MergeOperand> merges = new HashMap<>();
  private KeyRanges deletedRanges = NO_RANGES;
  private long sizeBytes;

  CommitBuilder(GroupId group) {
    this.group = group;
  }

  /** Throws {@link InvalidInputException} if it does not know what {@code operation} changes. */
  void addOperation(RawElement operation) {
    sizeBytes += operation.getValueSize();
    String type = operation.getField("op").asString();
    if (type.equals("n")) {
      return;
    }
    String namespace = operation.getField("ns").asString();
    if (type.equals("c")) {
      addCommand(namespace, operation);
    } else if (Namespaces.isCaptured(group, namespace)) {
      addWrite(type, namespace, operation);
    } else if (namespace.equals(ShardIdentity.NAMESPACE) && type.equals("i")) {
      ShardIdentity.checkInsert(group, operation.getField("o").asDocument());
    } else if (namespace.equals("admin.system.version")
        && type.equals("u")
        && new BsonString("featureCompatibilityVersion")
            .equals(operation.getField("o2").asDocument().get("_id"))) {
      throw new InvalidInputException("the feature compatibility version changes");
    }
  }

  private void addWrite(String type, String namespace, RawElement operation) {
    if (!type.equals("i") && !type.equals("u") && !type.equals("d")) {
      throw new InvalidInputException("unknown entry type '%s'".formatted(type));
    }
    RawElement body = operation.getField("o");
    Key prefix =
        RecordKeys.getCollectionPrefix(group, namespace, operation.getField("ui").asBinary());
    RawElement id = body.findField("_id");
    boolean isRouting = namespace.equals(Namespaces.COLLECTIONS);
    if (type.equals("u") && id == null) {
      RawElement diff = body.getField("diff");
      if (body.getField("$v").asInt32() != 2) {
        throw new InvalidInputException("unknown update version " + body.getField("$v").asInt32());
      }
      DocumentDiffs.checkDiff(diff);
      addStep(
          RecordKeys.getDocumentKey(prefix, operation.getField("o2").getField("_id")),
          isRouting ? MongoMergeOperator.OPTIONAL_DIFF : MongoMergeOperator.DIFF,
          diff);
      return;
    }
    Key key = RecordKeys.getDocumentKey(prefix, id == null ? body.getField("_id") : id);
    if (!type.equals("d")) {
      putValue(key, Optional.of(body.copyValue()));
    } else if (isRouting) {
      // The shards drop their parts afterward, and a restore must not take one for the whole.
      addStep(key, MongoMergeOperator.OPTIONAL_DIFF, DROP_DIFF);
    } else {
      putValue(key, Optional.empty());
    }
  }

  private void addCommand(String commandNamespace, RawElement operation) {
    RawElement command = operation.getField("o");
    RawElement firstField = command.getFirstField();
    String name = firstField.getName();
    if (name.equals("applyOps")) {
      firstField.listFields().forEach(this::addOperation);
      return;
    }
    String namespace =
        firstField.type() != BsonType.STRING
            ? commandNamespace
            : name.equals("renameCollection")
                ? firstField.asString()
                : Namespaces.getDatabase(commandNamespace) + "." + firstField.asString();
    if (IGNORED_COMMANDS.contains(name) || !Namespaces.isCaptured(group, namespace)) {
      return;
    }
    if (name.equals("create")) {
      putValue(
          RecordKeys.getCatalogKey(group, operation.getField("ui").asBinary()),
          Optional.of(
              RawElement.ofDocument(
                      CatalogRecords.createRecord(namespace, command.asDocument(), List.of()))
                  .copyValue()));
    } else if (name.equals("drop")) {
      dropCollection(namespace, operation.getField("ui").asBinary());
    } else {
      CatalogRecords.checkCommand(command);
      RawElement replaced = command.findField("dropTarget");
      if (replaced != null && replaced.type() == BsonType.BINARY) {
        dropCollection(command.getField("to").asString(), replaced.asBinary());
      }
      addStep(
          RecordKeys.getCatalogKey(group, operation.getField("ui").asBinary()),
          MongoMergeOperator.COMMAND,
          command);
    }
  }

  private void dropCollection(String namespace, ByteString uuid) {
    KeyRange documents = KeyRange.ofPrefix(RecordKeys.getCollectionPrefix(group, namespace, uuid));
    writes.keySet().removeIf(documents::contains);
    merges.keySet().removeIf(documents::contains);
    deletedRanges = deletedRanges.union(KeyRanges.of(documents));
    putValue(RecordKeys.getCatalogKey(group, uuid), Optional.empty());
  }

  private void putValue(Key key, Optional<ByteString> value) {
    merges.remove(key);
    writes.put(key, value);
  }

  private void addStep(Key key, byte type, RawElement document) {
    ByteString step = MongoMergeOperator.encodeStep(type, document);
    if (writes.containsKey(key)) {
      ByteString base =
          writes
              .get(key)
              .orElseThrow(
                  () ->
                      new InvalidInputException("a commit updates a document that it has deleted"));
      writes.put(key, Optional.of(OPERATOR.applyOperand(key, base, step)));
    } else {
      merges.merge(
          key,
          new MergeOperand(MongoMergeOperator.NAME, step),
          (first, _) -> new MergeOperand(first.operator(), first.operand().concat(step)));
    }
  }

  long getSizeBytes() {
    return sizeBytes;
  }

  SourceCommit buildCommit(long timestamp) {
    return new SourceCommit(timestamp, writes, Map.of(), merges, deletedRanges);
  }
}
