package io.tidemark.restore.sort;

/** Which versions of a key survive a merge. Identical copies of a version never do. */
public enum VersionPolicy {
  /** Only the newest version, even if it is a delete. */
  NEWEST,
  /** The newest put or delete, and the merge records after it. */
  MERGE_CHAIN,
  /** Every version. */
  ALL
}
