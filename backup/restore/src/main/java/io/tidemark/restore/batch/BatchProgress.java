package io.tidemark.restore.batch;

import io.tidemark.api.InvalidInputException;
import io.tidemark.api.Key;
import io.tidemark.api.Timestamps;
import io.tidemark.restore.read.RecoveryPoint;
import io.tidemark.runtime.text.Json;
import tools.jackson.core.JacksonException;

/**
 * The progress record of an unfinished restore, which the target keeps.
 *
 * @param nextKeyHex every row below this key has been written
 */
record BatchProgress(String incarnation, long timestamp, String ranges, String nextKeyHex) {
  static BatchProgress createInitial(RecoveryPoint point) {
    return new BatchProgress(
        point.backup().layout().incarnation().value(),
        point.timestamp(),
        point.ranges().toString(),
        "");
  }

  static BatchProgress parse(String text) {
    try {
      return Json.MAPPER.readValue(text, BatchProgress.class);
    } catch (JacksonException e) {
      throw new InvalidInputException("the target has a malformed progress record: " + text, e);
    }
  }

  String toJson() {
    return Json.MAPPER.writeValueAsString(this);
  }

  BatchProgress withNextKey(Key key) {
    return new BatchProgress(incarnation, timestamp, ranges, key.toHex());
  }

  /** Throws {@link InvalidInputException} unless this is a restore of {@code point}. */
  void checkResumes(RecoveryPoint point) {
    if (!withNextKey(Key.MINIMUM).equals(createInitial(point))) {
      throw new InvalidInputException(
          ("the target holds an unfinished restore of incarnation %s at %s in the ranges %s;"
                  + " repeat that restore to finish it, or use an empty target")
              .formatted(incarnation, Timestamps.format(timestamp), ranges));
    }
  }
}
