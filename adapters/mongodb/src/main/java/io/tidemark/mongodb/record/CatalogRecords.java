package io.tidemark.mongodb.record;

import com.google.errorprone.annotations.CanIgnoreReturnValue;
import io.tidemark.api.InvalidInputException;
import io.tidemark.mongodb.bson.RawElement;
import java.util.List;
import java.util.Set;
import org.bson.BsonBoolean;
import org.bson.BsonDocument;
import org.bson.BsonString;
import org.bson.BsonValue;

/**
 * A catalog record is the document {@code {ns, options, indexes}} of one collection on one shard.
 * {@code indexes} maps the name of each finished index, other than that of {@code _id}, to its
 * specification.
 */
public final class CatalogRecords {
  private static final String ID_INDEX = "_id_";

  private CatalogRecords() {}

  public static BsonDocument createRecord(
      String namespace, BsonDocument options, List<BsonDocument> indexes) {
    BsonDocument storedOptions = copyDocument(options);
    storedOptions.keySet().removeAll(Set.of("create", "uuid", "idIndex"));
    var record =
        new BsonDocument("ns", new BsonString(namespace))
            .append("options", storedOptions)
            .append("indexes", new BsonDocument());
    indexes.forEach(index -> addIndex(record, index));
    return record;
  }

  /** Returns a mutable deep copy. */
  public static BsonDocument copyDocument(BsonDocument document) {
    return RawElement.ofDocument(document)
        .asDocument()
        .decode(new org.bson.codecs.BsonDocumentCodec());
  }

  private static void addIndex(BsonDocument record, BsonDocument index) {
    String name = index.getString("name").getValue();
    if (!name.equals(ID_INDEX)) {
      record.getDocument("indexes").put(name, index);
    }
  }

  /**
   * Throws {@link InvalidInputException} unless {@link #applyCommand} knows all of {@code command}.
   */
  public static void checkCommand(RawElement command) {
    applyCommand(RawElement.ofDocument(createRecord("", new BsonDocument(), List.of())), command);
  }

  /** Returns {@code stored} after the command of an oplog entry. */
  @CanIgnoreReturnValue
  static RawElement applyCommand(RawElement stored, RawElement rawCommand) {
    BsonDocument record = copyDocument(stored.asDocument());
    BsonDocument command = copyDocument(rawCommand.asDocument());
    String name = command.getFirstKey();
    command.remove(name);
    switch (name) {
      case "renameCollection" -> {
        record.put("ns", command.getString("to"));
        if (!command.getBoolean("stayTemp", BsonBoolean.FALSE).getValue()) {
          record.getDocument("options").remove("temp");
        }
      }
      case "createIndexes" -> addIndex(record, command.getDocument("spec", command));
      case "commitIndexBuild" ->
          command.getArray("indexes").forEach(index -> addIndex(record, index.asDocument()));
      case "dropIndexes" ->
          record.getDocument("indexes").remove(command.getString("index").getValue());
      case "collMod" -> command.forEach((field, value) -> modifyCollection(record, field, value));
      default -> throw new InvalidInputException("unknown command '%s'".formatted(name));
    }
    return RawElement.ofDocument(record);
  }

  private static void modifyCollection(BsonDocument record, String field, BsonValue value) {
    BsonDocument options = record.getDocument("options");
    switch (field) {
      case "validator", "validationLevel", "validationAction" -> {
        setOption(options, field, value, !value.equals(new BsonDocument()));
        options.putIfAbsent("validationLevel", new BsonString("strict"));
        options.putIfAbsent("validationAction", new BsonString("error"));
      }
      case "changeStreamPreAndPostImages" ->
          setOption(options, field, value, value.asDocument().getBoolean("enabled").getValue());
      case "expireAfterSeconds" -> setOption(options, field, value, value.isNumber());
      case "cappedSize" -> options.put("size", value);
      case "cappedMax" -> setOption(options, "max", value, value.asNumber().longValue() > 0);
      case "timeseries" -> {
        BsonDocument timeSeries = options.getDocument(field, new BsonDocument());
        timeSeries
            .keySet()
            .removeAll(Set.of("granularity", "bucketMaxSpanSeconds", "bucketRoundingSeconds"));
        timeSeries.putAll(value.asDocument());
      }
      case "index" -> {
        BsonDocument index =
            record
                .getDocument("indexes")
                .getDocument(value.asDocument().getString("name").getValue(), new BsonDocument());
        value
            .asDocument()
            .forEach((indexField, indexValue) -> modifyIndex(index, indexField, indexValue));
      }
      default -> throw new InvalidInputException("unknown option '%s' of collMod".formatted(field));
    }
  }

  private static void modifyIndex(BsonDocument index, String field, BsonValue value) {
    switch (field) {
      case "name" -> {}
      case "expireAfterSeconds" -> index.put(field, value);
      case "hidden", "prepareUnique" ->
          setOption(index, field, value, value.asBoolean().getValue());
      case "unique" -> {
        index.put(field, value);
        index.remove("prepareUnique");
      }
      case "forceNonUnique" -> index.remove("unique");
      default ->
          throw new InvalidInputException("unknown index option '%s' of collMod".formatted(field));
    }
  }

  private static void setOption(BsonDocument options, String name, BsonValue value, boolean isSet) {
    if (isSet) {
      options.put(name, value);
    } else {
      options.remove(name);
    }
  }
}
