package io.tidemark.protocol;

import io.tidemark.api.Timestamps;
import io.tidemark.api.proto.CommitRequest;
import java.time.Duration;

/**
 * A commit names the entries of its prewrites, and a lineage shows their loss only while it lists
 * their epochs. A commit is late if its prewrites are too old for that, or if their repetition has
 * failed. The primary's leader then rolls the transaction back if any group may have lost an entry
 * since those prewrites.
 */
public final class LateCommits {
  public static final Duration MAX_PREWRITE_AGE = Duration.ofMinutes(1);

  /** A client repeats older prewrites before it commits, so that its commit is not late. */
  public static final Duration PREWRITE_RENEWAL_AGE = MAX_PREWRITE_AGE.dividedBy(2);

  /** How much longer than the changelog a lineage keeps an epoch. Half is for a queued commit. */
  public static final Duration EXTRA_EPOCH_RETENTION = MAX_PREWRITE_AGE.multipliedBy(2);

  private LateCommits() {}

  /** Returns a timestamp that precedes the prewrites that {@code commit} names. */
  public static long getPrewriteTs(CommitRequest commit) {
    return Math.max(commit.getStartTs(), commit.getPrewriteTs());
  }

  public static boolean isLate(CommitRequest commit, long currentTs) {
    return commit.getDependenciesCount() > 0
        && (commit.getHasFailedRenewal()
            || getPrewriteTs(commit) < Timestamps.minus(currentTs, MAX_PREWRITE_AGE));
  }
}
