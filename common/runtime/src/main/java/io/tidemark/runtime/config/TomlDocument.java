package io.tidemark.runtime.config;

import static java.util.stream.Collectors.joining;

import com.fasterxml.jackson.annotation.JsonInclude;
import com.google.common.base.Splitter;
import io.tidemark.api.InvalidInputException;
import io.tidemark.runtime.file.TextFiles;
import io.tidemark.runtime.text.Json;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import tools.jackson.core.JacksonException;
import tools.jackson.databind.DeserializationFeature;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.exc.MismatchedInputException;
import tools.jackson.databind.node.ObjectNode;
import tools.jackson.dataformat.toml.TomlMapper;

/** An immutable TOML table that can be layered over another and bound strictly to a record. */
final class TomlDocument {
  private static final TomlMapper MAPPER =
      Json.applyConventions(TomlMapper.builder())
          .disable(DeserializationFeature.ACCEPT_FLOAT_AS_INT)
          .changeDefaultPropertyInclusion(
              inclusion -> inclusion.withValueInclusion(JsonInclude.Include.NON_NULL))
          .build();

  private static final Splitter LIST_SPLITTER = Splitter.on(',').trimResults().omitEmptyStrings();

  private final ObjectNode root;

  private TomlDocument(JsonNode root) {
    this.root = (ObjectNode) root;
  }

  static TomlDocument readFile(Path file) {
    try {
      return new TomlDocument(MAPPER.readTree(TextFiles.readText(file)));
    } catch (JacksonException e) {
      throw new InvalidInputException(
          "%s: invalid TOML at line %d: %s"
              .formatted(file, e.getLocation().getLineNr(), e.getOriginalMessage()),
          e);
    }
  }

  static TomlDocument readResource(String name) {
    return new TomlDocument(MAPPER.readTree(TomlDocument.class.getResourceAsStream(name)));
  }

  static TomlDocument fromValue(Object recordOrMap) {
    return new TomlDocument(MAPPER.valueToTree(recordOrMap));
  }

  boolean containsKey(String key) {
    return root.has(key);
  }

  /** Returns this document with values replaced by dotted key. Commas separate list elements. */
  TomlDocument override(Map<String, String> values) {
    TomlDocument document = this;
    for (Map.Entry<String, String> entry : values.entrySet()) {
      boolean isList = getValue(entry.getKey()).isArray();
      Object nested = isList ? LIST_SPLITTER.splitToList(entry.getValue()) : entry.getValue();
      for (String name : List.of(entry.getKey().split("\\.", -1)).reversed()) {
        nested = Map.of(name, nested);
      }
      document = document.merge(fromValue(nested));
    }
    return document;
  }

  /** Returns this document with the values of {@code overlay} replacing its own, key by key. */
  TomlDocument merge(TomlDocument overlay) {
    ObjectNode merged = root.deepCopy();
    overlay.root.forEachEntry(
        (key, value) ->
            merged.set(
                key,
                value.isObject() && root.path(key).isObject()
                    ? getSection(key).merge(overlay.getSection(key)).root
                    : value));
    return new TomlDocument(merged);
  }

  /** Returns this document without the values that {@code base} has too. */
  TomlDocument subtract(TomlDocument base) {
    ObjectNode difference = MAPPER.createObjectNode();
    root.forEachEntry(
        (key, value) -> {
          JsonNode baseValue = base.root.path(key);
          if (value.isObject() && baseValue.isObject()) {
            ObjectNode section = getSection(key).subtract(base.getSection(key)).root;
            if (!section.isEmpty()) {
              difference.set(key, section);
            }
          } else if (!value.toString().equals(baseValue.toString())) {
            difference.set(key, value);
          }
        });
    return new TomlDocument(difference);
  }

  /** Converts to a record, or throws an {@link InvalidInputException} that names {@code source}. */
  <T extends Record> T bindTo(Class<T> type, String source) {
    try {
      new KeyValidator(type).checkKeys(root);
      return MAPPER.treeToValue(root, type);
    } catch (InvalidInputException e) {
      throw new InvalidInputException(source + ": " + e.getMessage(), e);
    } catch (JacksonException e) {
      String key =
          e.getPath().stream()
              .map(JacksonException.Reference::getPropertyName)
              .filter(name -> name != null)
              .collect(joining("."));
      String reason = describeFailure(e, key);
      throw new InvalidInputException(
          source + ": " + (key.isEmpty() ? "" : key + ": ") + reason, e);
    }
  }

  @Override
  public String toString() {
    return MAPPER.writeValueAsString(root);
  }

  private String describeFailure(JacksonException failure, String dottedKey) {
    if (failure.getCause() instanceof InvalidInputException cause) {
      return String.valueOf(cause.getMessage());
    }
    return failure instanceof MismatchedInputException mismatch
        ? "expected a value of type %s: %s"
            .formatted(mismatch.getTargetType().getSimpleName(), getValue(dottedKey))
        : failure.getOriginalMessage();
  }

  private JsonNode getValue(String dottedKey) {
    return root.at("/" + dottedKey.replace('.', '/'));
  }

  private TomlDocument getSection(String key) {
    return new TomlDocument(root.get(key));
  }
}
