package io.tidemark.archive.checkpoint;

import io.tidemark.api.IncarnationId;

/**
 * One of the destinations of a task, as each of their checkpoints lists it.
 *
 * @param storageUrl as the task's cluster names it. It identifies the destination to an operator,
 *     and is never opened, because nothing authenticates it.
 */
public record Destination(String incarnation, String storageUrl) {
  public Destination {
    var _ = new IncarnationId(incarnation);
  }

  public IncarnationId parseIncarnation() {
    return new IncarnationId(incarnation);
  }
}
