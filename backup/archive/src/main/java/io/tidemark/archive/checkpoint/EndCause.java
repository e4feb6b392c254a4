package io.tidemark.archive.checkpoint;

import com.fasterxml.jackson.annotation.JsonProperty;

/** What removed an incarnation through storage alone, without its owner. */
public enum EndCause {
  /** A close for which the cluster has answered that it does not run the incarnation. */
  @JsonProperty("close")
  CLOSE,
  /** A close for which the operator has stated that the cluster is lost. */
  @JsonProperty("lost_cluster")
  LOST_CLUSTER,
  /** A repair of the checkpoint object. The cluster may still run. */
  @JsonProperty("repair")
  REPAIR
}
