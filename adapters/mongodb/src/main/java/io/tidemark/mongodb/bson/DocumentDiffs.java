package io.tidemark.mongodb.bson;

import com.google.protobuf.ByteString;
import io.tidemark.api.InvalidInputException;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.bson.BsonType;
import org.jspecify.annotations.Nullable;

/** The differences of an oplog's updates, in their version 2. */
public final class DocumentDiffs {
  private DocumentDiffs() {}

  /** Throws {@link InvalidInputException} if {@code diff} has an unknown section. */
  public static void checkDiff(RawElement diff) {
    String knownTypes = isArrayDiff(diff) ? "alus" : "duibs";
    for (RawElement section : diff.listFields()) {
      char type = (char) section.bytes()[section.nameOffset()];
      boolean hasSuffix = type == 's' || (type == 'u' && isArrayDiff(diff));
      if (knownTypes.indexOf(type) < 0 || (!hasSuffix && section.getNameSize() != 1)) {
        throw new InvalidInputException(
            "an update has the unknown diff section '%s'".formatted(type));
      }
      if (type == 's') {
        checkDiff(section);
      }
    }
  }

  private static boolean isArrayDiff(RawElement diff) {
    return diff.getValueSize() > 5 && diff.getFirstField().hasName("a");
  }

  /**
   * Returns {@code value}, a document or an array, after a diff that {@link #checkDiff} accepts.
   */
  public static RawElement applyDiff(@Nullable RawElement value, RawElement diff) {
    BsonType expectedType = isArrayDiff(diff) ? BsonType.ARRAY : BsonType.DOCUMENT;
    if (value == null || value.type() != expectedType) {
      throw new InvalidInputException("a diff applies to a field that is no " + expectedType);
    }
    return expectedType == BsonType.ARRAY
        ? applyArrayDiff(value, diff)
        : applyDocumentDiff(value, diff);
  }

  private static RawElement applyDocumentDiff(RawElement document, RawElement diff) {
    // A diff means the first field of a name. Each later one is its own key, so no diff finds it.
    Map<Object, RawElement> fields = new LinkedHashMap<>();
    for (RawElement field : document.listFields()) {
      if (fields.putIfAbsent(field.getName(), field) != null) {
        fields.put(field, field);
      }
    }
    for (RawElement section : diff.listFields()) {
      String sectionName = section.getName();
      if (sectionName.charAt(0) == 's') {
        fields.compute(sectionName.substring(1), (_, value) -> applyDiff(value, section));
        continue;
      }
      for (RawElement change : section.listFields()) {
        String name = change.getName();
        switch (sectionName) {
          case "d" -> fields.remove(name);
          case "u" -> fields.put(name, change);
          case "i" -> {
            fields.remove(name);
            fields.put(name, change);
          }
          case "b" -> fields.compute(name, (_, value) -> applyBinaryPatch(value, change));
          default ->
              throw new InvalidInputException("unknown diff section '%s'".formatted(sectionName));
        }
      }
    }
    var writer = new RawDocumentWriter(document.getValueSize() + diff.getValueSize());
    fields.forEach(
        (key, value) ->
            writer.addField(key instanceof String name ? name : value.getName(), value));
    return writer.finish(BsonType.DOCUMENT);
  }

  private static RawElement applyArrayDiff(RawElement array, RawElement diff) {
    List<RawElement> items = array.listFields();
    for (RawElement section : diff.listFields()) {
      String name = section.getName();
      if (name.equals("l")) {
        padItems(items, section.asInt32());
        items.subList(section.asInt32(), items.size()).clear();
      } else if (!name.equals("a")) {
        int index = Integer.parseInt(name.substring(1));
        padItems(items, index + 1);
        items.set(index, name.charAt(0) == 'u' ? section : applyDiff(items.get(index), section));
      }
    }
    var writer = new RawDocumentWriter(array.getValueSize() + diff.getValueSize());
    for (int index = 0; index < items.size(); index++) {
      writer.addField(Integer.toString(index), items.get(index));
    }
    return writer.finish(BsonType.ARRAY);
  }

  private static void padItems(List<RawElement> items, int minSize) {
    items.addAll(Collections.nCopies(Math.max(0, minSize - items.size()), RawElement.NULL));
  }

  /** Overwrites or extends a compressed column of a time series bucket. */
  private static RawElement applyBinaryPatch(@Nullable RawElement value, RawElement patch) {
    int offset = patch.getField("o").asInt32();
    if (value == null || value.type() != BsonType.BINARY || offset > value.asInt32()) {
      throw new InvalidInputException(
          "a binary patch applies to a field that is not binary, or is too short");
    }
    ByteString data = patch.getField("d").asBinary();
    int size = Math.max(value.asInt32(), offset + data.size());
    ByteBuffer result = ByteBuffer.allocate(size + 5).order(ByteOrder.LITTLE_ENDIAN);
    result.put(value.bytes(), value.valueOffset(), value.getValueSize()).putInt(0, size);
    data.copyTo(result.position(5 + offset));
    return RawElement.ofValue(BsonType.BINARY, result.array());
  }
}
