package io.tidemark.agent.check;

import io.tidemark.api.Change;
import io.tidemark.api.GroupId;
import io.tidemark.api.InvalidInputException;
import io.tidemark.api.TidemarkException;
import io.tidemark.api.Timestamps;

/**
 * The store has passed the agent something that would make a restore wrong. The task must fail. The
 * message has no key or value, because a failure reason is stored in clear.
 */
public final class FeedViolationException extends TidemarkException {
  FeedViolationException(String problem) {
    super(
        "the store broke the change feed contract: %s; repair the store and start a new task"
            .formatted(problem));
  }

  /** The store has committed a record that exceeds a limit of the backup. */
  FeedViolationException(Change change, InvalidInputException exceededLimit) {
    super(
        "the backup cannot store a record that exists at %s: its %s; delete that key or exclude it from the task's ranges, and start a new task"
            .formatted(Timestamps.format(change.commitTs()), exceededLimit.getMessage()));
  }

  FeedViolationException(GroupId group, Change change, String problem) {
    this(
        "group %s returned a record committed at %s that %s"
            .formatted(group, Timestamps.format(change.commitTs()), problem));
  }
}
