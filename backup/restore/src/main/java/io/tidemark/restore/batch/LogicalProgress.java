package io.tidemark.restore.batch;

import io.tidemark.api.InvalidInputException;
import io.tidemark.api.Key;
import io.tidemark.api.Timestamps;
import io.tidemark.runtime.text.Json;
import java.util.List;
import java.util.stream.Collectors;
import tools.jackson.core.JacksonException;

/**
 * The progress record of an unfinished {@link LogicalRestore}. It is replaced by comparing its
 * text, so a record of an earlier release must serialize to the text that it was parsed from.
 *
 * @param request the storage and the keyword that chose {@code timestamp}, or empty
 * @param writtenKeyHex the rows up to this stored key have been written
 */
record LogicalProgress(
    int formatVersion,
    String incarnation,
    long timestamp,
    List<String> namespaces,
    String request,
    Stage stage,
    String writtenKeyHex) {
  static final int FORMAT_VERSION = 1;

  /** Each is recorded when the previous step has finished. */
  enum Stage {
    CHECKING,
    CREATING,
    LOADING,
    VERIFIED
  }

  static LogicalProgress parse(String text) {
    try {
      LogicalProgress progress = Json.MAPPER.readValue(text, LogicalProgress.class);
      if (progress.formatVersion == FORMAT_VERSION) {
        return progress;
      }
      throw new InvalidInputException(
          "the target has the progress record of another release: " + text);
    } catch (JacksonException e) {
      throw new InvalidInputException("the target has a malformed progress record: " + text, e);
    }
  }

  String toJson() {
    return Json.MAPPER.writeValueAsString(this);
  }

  LogicalProgress advanceTo(Stage newStage, Key writtenKey) {
    return new LogicalProgress(
        formatVersion, incarnation, timestamp, namespaces, request, newStage, writtenKey.toHex());
  }

  /** Throws {@link InvalidInputException} unless {@code other} restores the same rows. */
  void checkResumedBy(LogicalProgress other) {
    if (!incarnation.equals(other.incarnation)
        || timestamp != other.timestamp
        || !namespaces.equals(other.namespaces)) {
      throw new InvalidInputException(
          "the target holds an unfinished restore to %s; finish it with --incarnation %s --to %d%s, or use an empty target"
              .formatted(
                  Timestamps.format(timestamp),
                  incarnation,
                  timestamp,
                  namespaces.stream()
                      .map(name -> " --namespace " + name)
                      .collect(Collectors.joining())));
    }
  }
}
