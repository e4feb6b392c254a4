package io.tidemark.archive.checkpoint;

import java.util.Optional;

/**
 * A lifecycle state and the request that caused it.
 *
 * @param intentVersion orders the requests of one incarnation. A request is acknowledged once the
 *     stored version reaches its own, with its state. Comparing only states would not do: a
 *     timed-out resume could land after a pause that found the object still paused.
 * @param failureReason why the task failed, if it did
 * @param endCause empty unless the incarnation was removed without its owner. Releases before 0.7.0
 *     stored none.
 * @param successor unauthenticated; empty unless another cluster has taken over the ranges
 */
public record Lifecycle(
    CheckpointState state,
    long intentVersion,
    Optional<String> failureReason,
    Optional<EndCause> endCause,
    Optional<Successor> successor) {
  static final Lifecycle INITIAL = new Lifecycle(CheckpointState.RUNNING, 0);

  public Lifecycle(CheckpointState state, long intentVersion, Optional<String> failureReason) {
    this(state, intentVersion, failureReason, Optional.empty());
  }

  public Lifecycle(
      CheckpointState state,
      long intentVersion,
      Optional<String> failureReason,
      Optional<EndCause> endCause) {
    this(state, intentVersion, failureReason, endCause, Optional.empty());
  }

  public Lifecycle(CheckpointState state, long intentVersion) {
    this(state, intentVersion, Optional.empty());
  }

  /**
   * Returns whether this stored lifecycle satisfies {@code request}. Failure and removal are final,
   * so they are compared by state: the registry's versions fall if ZooKeeper restarts from an old
   * disk.
   */
  public boolean satisfiesRequest(Lifecycle request) {
    return switch (request.state) {
      case REMOVED -> state == CheckpointState.REMOVED;
      case FAILED -> state == CheckpointState.FAILED || state == CheckpointState.REMOVED;
      case RUNNING, PAUSED -> intentVersion >= request.intentVersion;
    };
  }
}
