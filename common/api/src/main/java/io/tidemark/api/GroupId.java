package io.tidemark.api;

/** Identifies a replication group. An ID is never reused within a cluster. */
public record GroupId(int value) implements Comparable<GroupId> {
  @Override
  public int compareTo(GroupId other) {
    return Integer.compare(value, other.value);
  }

  @Override
  public String toString() {
    return Integer.toString(value);
  }
}
