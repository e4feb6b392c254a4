package io.tidemark.agent.check;

import io.tidemark.api.Change;
import io.tidemark.api.GroupId;
import io.tidemark.api.TidemarkException;
import io.tidemark.api.Timestamps;

/**
 * The store has passed the agent something that would make a restore wrong. The task must fail. The
 * message has no key or value, because a failure reason is stored in clear.
 */
public final class FeedViolationException extends TidemarkException {
  FeedViolationException(String problem) {
    super("the store broke the change feed contract: " + problem);
  }

  FeedViolationException(GroupId group, Change change, String problem) {
    this(
        "group %s returned a record committed at %s that %s"
            .formatted(group, Timestamps.format(change.commitTs()), problem));
  }
}
