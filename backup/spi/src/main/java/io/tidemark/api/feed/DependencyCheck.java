package io.tidemark.api.feed;

/**
 * What a {@link Watermark} states instead of a list of all its {@link Dependency dependencies}.
 * Only a leaderless rejoin can lose an entry, so a backup needs only the dependencies on entries
 * from before the last one in any group. See journal/dependencies-on-request.md.
 *
 * @param rejoinTs a timestamp that this group closed after its last leaderless rejoin, or 0
 * @param firstOmittedTs the lowest {@link Dependency#closedTs} of the omitted dependencies
 * @param lastOmittedTs their highest {@link Dependency#lastTs}, or 0 if none is omitted
 */
public record DependencyCheck(long rejoinTs, long firstOmittedTs, long lastOmittedTs) {
  /** The group has had no leaderless rejoin, and its watermark lists every dependency. */
  public static final DependencyCheck NONE = new DependencyCheck(0, 0, 0);

  /** Returns this check for a watermark that also omits {@code dependency}. */
  public DependencyCheck addOmission(Dependency dependency) {
    return new DependencyCheck(
        rejoinTs,
        lastOmittedTs == 0
            ? dependency.closedTs()
            : Math.min(firstOmittedTs, dependency.closedTs()),
        Math.max(lastOmittedTs, dependency.lastTs()));
  }

  /**
   * Returns whether a time after {@code baselineTs} may have an omitted dependency on an entry
   * whose closed timestamp is at most {@code listingTs}.
   */
  public boolean omitsDependency(long listingTs, long baselineTs) {
    return firstOmittedTs <= listingTs && lastOmittedTs > baselineTs;
  }
}
