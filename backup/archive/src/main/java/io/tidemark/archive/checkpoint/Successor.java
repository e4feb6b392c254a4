package io.tidemark.archive.checkpoint;

import io.tidemark.api.IncarnationId;

/**
 * The cluster that has taken over the ranges of an ended incarnation.
 *
 * @param id the incarnation with which it continues the backup
 * @param tag in base64; empty unless the backup is encrypted
 */
public record Successor(String id, String clusterId, String tag) {
  public Successor {
    var _ = new IncarnationId(id);
  }

  public IncarnationId child() {
    return new IncarnationId(id);
  }
}
