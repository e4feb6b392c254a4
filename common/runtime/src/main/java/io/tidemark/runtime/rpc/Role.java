package io.tidemark.runtime.rpc;

import java.util.Locale;

/** The permissions of a caller. Each role includes all roles declared before it. */
public enum Role {
  /** Reads status, metrics and routing, but no stored values. */
  READER,
  /** Also reads and writes keys. */
  CLIENT,
  /** Also manages tasks, regions, nodes and restores. */
  ADMIN,
  /** Also uses the protocols between servers, such as replication and flush reports. */
  NODE;

  public boolean includes(Role requiredRole) {
    return compareTo(requiredRole) >= 0;
  }

  /** Returns the name of the role in certificates. */
  @Override
  public String toString() {
    return name().toLowerCase(Locale.ROOT);
  }
}
