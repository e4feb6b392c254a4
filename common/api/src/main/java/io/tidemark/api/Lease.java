package io.tidemark.api;

/**
 * The lease of a key: its store deletes all keys of a lease that nobody renews in time.
 *
 * @param id the source's ID of the lease, or zero for a key without one
 * @param ttlSeconds the time to live that was granted, or {@link #UNKNOWN_TTL}
 */
public record Lease(long id, long ttlSeconds) {
  /** The TTL of a lease that had ended when the backup asked for it. */
  public static final long UNKNOWN_TTL = 0;

  /** States that a key has no lease. */
  public static final Lease NONE = new Lease(0, UNKNOWN_TTL);

  /** Returns the lease {@code id} without its TTL, or {@link #NONE} if {@code id} is zero. */
  public static Lease ofId(long id) {
    return id == 0 ? NONE : new Lease(id, UNKNOWN_TTL);
  }

  public boolean isNone() {
    return id == 0;
  }
}
