package io.tidemark.metadata.topology;

/** The kinds of process that register in the cluster's metadata. */
public enum MemberRole {
  NODE,
  PLACEMENT,
  COORDINATOR,
  COMPACTOR
}
