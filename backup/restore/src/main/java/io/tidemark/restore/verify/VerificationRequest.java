package io.tidemark.restore.verify;

import io.tidemark.api.KeyRanges;
import java.util.OptionalLong;

/**
 * What to verify.
 *
 * @param fromTs empty for the earliest restorable time
 * @param toTs empty for the checkpoint
 * @param ranges all keys for the task's ranges, or else ranges within those
 */
public record VerificationRequest(
    OptionalLong fromTs, OptionalLong toTs, KeyRanges ranges, Depth depth, Shard shard) {
  /** How much of each object a verification reads. */
  public enum Depth {
    /** Manifests, listings of their files, and the footers of segments. */
    STRUCTURE,
    /**
     * As {@link #BLOCKS}, if the caller has read the files that this incarnation's manifests list.
     */
    UNLISTED_BLOCKS,
    /** Every block, without the sort that compares the copies of a version in the segments. */
    BLOCKS,
    /** Every block. */
    FULL
  }

  /** Reads every block of the window. */
  public static final VerificationRequest FULL =
      new VerificationRequest(
          OptionalLong.empty(), OptionalLong.empty(), KeyRanges.ALL, Depth.FULL, Shard.ALL);

  public VerificationRequest withFromTs(long timestamp) {
    return new VerificationRequest(OptionalLong.of(timestamp), toTs, ranges, depth, shard);
  }

  public VerificationRequest withToTs(long timestamp) {
    return new VerificationRequest(fromTs, OptionalLong.of(timestamp), ranges, depth, shard);
  }

  public VerificationRequest withDepth(Depth newDepth) {
    return new VerificationRequest(fromTs, toTs, ranges, newDepth, shard);
  }
}
