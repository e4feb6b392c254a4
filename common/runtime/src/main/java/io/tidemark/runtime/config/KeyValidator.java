package io.tidemark.runtime.config;

import static java.util.Comparator.comparing;

import com.fasterxml.jackson.annotation.JsonIgnore;
import io.tidemark.api.InvalidInputException;
import java.lang.reflect.RecordComponent;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.stream.Stream;
import org.apache.commons.text.similarity.LevenshteinDistance;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.PropertyNamingStrategies;

/** Compares the keys of a document with the components of {@code rootType} and its sections. */
record KeyValidator(Class<? extends Record> rootType) {

  /** Throws {@link InvalidInputException} for the first unknown, missing or empty key. */
  void checkKeys(JsonNode root) {
    checkTable(root, rootType, "");
  }

  private void checkTable(JsonNode table, Class<?> type, String prefix) {
    Map<String, RecordComponent> components = indexComponents(type);
    for (String key : table.propertyNames()) {
      if (!components.containsKey(key)) {
        throw new InvalidInputException(
            "unknown key '%s'; did you mean '%s'?".formatted(prefix + key, findClosestKey(key)));
      }
    }
    components.forEach((key, component) -> checkValue(prefix + key, table.get(key), component));
  }

  private void checkValue(String key, @Nullable JsonNode value, RecordComponent component) {
    if (value == null) {
      if (!component.getAnnotatedType().isAnnotationPresent(Nullable.class)) {
        throw new InvalidInputException("missing key '%s'".formatted(key));
      }
    } else if (value.isString() && value.stringValue().isBlank()) {
      // Jackson would bind it as null.
      throw new InvalidInputException("key '%s' has an empty value".formatted(key));
    } else if (value.isObject() && component.getType().isRecord()) {
      checkTable(value, component.getType(), key + ".");
    }
  }

  /** Searches all sections, because a correct name in the wrong section is a common mistake. */
  private String findClosestKey(String unknownKey) {
    LevenshteinDistance distance = LevenshteinDistance.getDefaultInstance();
    return listDottedKeys(rootType, "")
        .min(comparing(key -> distance.apply(unknownKey, key.substring(key.lastIndexOf('.') + 1))))
        .orElseThrow();
  }

  private static Stream<String> listDottedKeys(Class<?> type, String prefix) {
    if (!type.isRecord()) {
      return Stream.empty();
    }
    return indexComponents(type).entrySet().stream()
        .flatMap(
            entry -> {
              String key = prefix + entry.getKey();
              return Stream.concat(
                  Stream.of(key), listDottedKeys(entry.getValue().getType(), key + "."));
            });
  }

  private static Map<String, RecordComponent> indexComponents(Class<?> type) {
    Map<String, RecordComponent> componentsByKey = new LinkedHashMap<>();
    for (RecordComponent component : type.getRecordComponents()) {
      if (component.getAccessor().isAnnotationPresent(JsonIgnore.class)) {
        continue;
      }
      componentsByKey.put(
          PropertyNamingStrategies.SNAKE_CASE.nameForField(null, null, component.getName()),
          component);
    }
    return componentsByKey;
  }
}
