package io.tidemark.metadata.zookeeper;

import io.tidemark.api.GroupId;
import io.tidemark.api.IncarnationId;
import io.tidemark.api.InvalidInputException;
import io.tidemark.api.Key;
import io.tidemark.api.KeyRange;
import io.tidemark.api.TaskName;
import io.tidemark.api.TidemarkException;
import io.tidemark.runtime.text.Json;
import java.util.function.Function;
import tools.jackson.core.JacksonException;
import tools.jackson.core.JsonGenerator;
import tools.jackson.core.JsonParser;
import tools.jackson.databind.DeserializationContext;
import tools.jackson.databind.DeserializationFeature;
import tools.jackson.databind.MapperFeature;
import tools.jackson.databind.SerializationContext;
import tools.jackson.databind.ValueDeserializer;
import tools.jackson.databind.ValueSerializer;
import tools.jackson.databind.json.JsonMapper;
import tools.jackson.databind.module.SimpleModule;

/**
 * Converts between records and the JSON in znodes. An unknown field is an error, because a process
 * of an older release would otherwise drop it when it rewrites the document.
 */
public final class DocumentCodec {
  /** ZooKeeper closes the connection of a client that sends more than about 1 MiB. */
  static final int MAX_DOCUMENT_BYTES = 900_000;

  private static final JsonMapper MAPPER = createMapper();

  private DocumentCodec() {}

  public static byte[] encodeDocument(String path, Object value) {
    byte[] bytes = MAPPER.writeValueAsBytes(value);
    if (bytes.length > MAX_DOCUMENT_BYTES) {
      throw new InvalidInputException(
          "metadata document %s would have %d bytes; the limit is %d bytes"
              .formatted(path, bytes.length, MAX_DOCUMENT_BYTES));
    }
    return bytes;
  }

  public static <T> T decodeDocument(String path, byte[] bytes, Class<T> type) {
    try {
      return MAPPER.readValue(bytes, type);
    } catch (JacksonException e) {
      throw new TidemarkException(
          "metadata document %s is corrupt or from a newer release: %s"
              .formatted(path, e.getOriginalMessage()),
          e);
    }
  }

  private static JsonMapper createMapper() {
    var module = new SimpleModule();
    addStringType(module, TaskName.class, TaskName::value, TaskName::new);
    addStringType(module, IncarnationId.class, IncarnationId::value, IncarnationId::new);
    addStringType(
        module, GroupId.class, GroupId::toString, text -> new GroupId(Integer.parseInt(text)));
    addStringType(
        module,
        KeyRange.class,
        range -> range.startKey().toHex() + ".." + range.endKey().toHex(),
        DocumentCodec::parseRange);
    return Json.applyConventions(JsonMapper.builder())
        .addModule(module)
        .enable(MapperFeature.INFER_RECORD_GETTERS_FROM_COMPONENTS_ONLY)
        .enable(DeserializationFeature.FAIL_ON_UNKNOWN_PROPERTIES)
        .build();
  }

  private static KeyRange parseRange(String text) {
    String[] bounds = text.split("\\.\\.", 2);
    return KeyRange.ofBounds(Key.parseHex(bounds[0]), Key.parseHex(bounds[1]));
  }

  private static <T> void addStringType(
      SimpleModule module,
      Class<T> type,
      Function<T, String> formatter,
      Function<String, T> parser) {
    module.addSerializer(
        type,
        new ValueSerializer<T>() {
          @Override
          public void serialize(T value, JsonGenerator output, SerializationContext context) {
            output.writeString(formatter.apply(value));
          }
        });
    module.addDeserializer(
        type,
        new ValueDeserializer<T>() {
          @Override
          public T deserialize(JsonParser input, DeserializationContext context) {
            return parser.apply(input.getString());
          }
        });
  }
}
