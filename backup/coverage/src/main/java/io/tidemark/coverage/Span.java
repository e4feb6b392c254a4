package io.tidemark.coverage;

import io.tidemark.api.KeyRange;
import java.util.OptionalLong;

/** A range of a {@link CoverageMap} and its timestamp, which is empty if the range is unknown. */
public record Span(KeyRange range, OptionalLong timestamp) {
  @Override
  public String toString() {
    return range + "=" + (timestamp.isPresent() ? Long.toString(timestamp.getAsLong()) : "?");
  }
}
