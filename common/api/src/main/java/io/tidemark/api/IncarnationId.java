package io.tidemark.api;

import java.util.UUID;

/** Identifies one registration of a task. IDs are unique across clusters. */
public record IncarnationId(String value) {
  public IncarnationId {
    Names.checkName("incarnation", value);
  }

  public static IncarnationId generate() {
    return new IncarnationId(UUID.randomUUID().toString());
  }

  @Override
  public String toString() {
    return value;
  }
}
