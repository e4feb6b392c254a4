package io.tidemark.mongodb.client;

import java.util.List;
import org.bson.BsonArray;
import org.bson.BsonBoolean;
import org.bson.BsonDocument;
import org.bson.BsonInt32;
import org.bson.BsonInt64;
import org.bson.BsonString;
import org.bson.BsonValue;

/** Builds commands and filters. */
public final class Documents {
  private Documents() {}

  /**
   * Returns the document of alternating names and values. A value is BSON, or a Java scalar or
   * list.
   */
  public static BsonDocument createDocument(Object... namesAndValues) {
    var document = new BsonDocument();
    for (int index = 0; index < namesAndValues.length; index += 2) {
      document.put((String) namesAndValues[index], convertValue(namesAndValues[index + 1]));
    }
    return document;
  }

  private static BsonValue convertValue(Object value) {
    return switch (value) {
      case BsonValue bson -> bson;
      case String text -> new BsonString(text);
      case Integer number -> new BsonInt32(number);
      case Long number -> new BsonInt64(number);
      case Boolean flag -> BsonBoolean.valueOf(flag);
      case List<?> items -> new BsonArray(items.stream().map(Documents::convertValue).toList());
      default -> throw new IllegalArgumentException("no BSON type for " + value.getClass());
    };
  }
}
