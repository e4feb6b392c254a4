package io.tidemark.api.source;

import static com.google.common.base.Preconditions.checkArgument;

import io.tidemark.api.GroupId;
import io.tidemark.api.KeyRange;
import java.util.OptionalLong;

/**
 * A part of a {@link ShardedSource} with its own log.
 *
 * @param group from 1 to 2,147,483,646. No other shard of the store ever has it.
 * @param range the shard's keys. No other shard ever has any of them, so a shard that is added
 *     again gets a new range.
 * @param addedTs the first time at which the shard has rows; 0 if that precedes every task
 * @param removedTs the time of its removal. Its reader returns no later commit. Rows that its log
 *     has not deleted stay in the backup.
 * @param name the store's name for it
 * @param address how the adapter reaches it, without a secret
 */
public record Shard(
    GroupId group,
    KeyRange range,
    long addedTs,
    OptionalLong removedTs,
    String name,
    String address) {
  public Shard {
    checkArgument(
        group.value() > 0 && !group.equals(ShardDirectory.GROUP),
        "group=%s; expected 1 to 2147483646",
        group);
    checkArgument(
        removedTs.orElse(addedTs) >= addedTs,
        "shard %s has removedTs=%s before addedTs=%s",
        group,
        removedTs,
        addedTs);
  }

  public Shard(GroupId group, KeyRange range, long addedTs, OptionalLong removedTs) {
    this(group, range, addedTs, removedTs, group.toString(), "");
  }

  public boolean isRemovedAt(long timestamp) {
    return removedTs.isPresent() && removedTs.getAsLong() <= timestamp;
  }
}
