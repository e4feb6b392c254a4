package io.tidemark.api.feed;

import io.tidemark.api.GroupId;
import io.tidemark.api.proto.DependencyMessage;
import io.tidemark.api.proto.LogPosition;
import java.util.List;

/**
 * A committed entry of one group on which the writes of another group rely, such as the other half
 * of a transaction. It reveals the loss of that entry even if the entry was never uploaded.
 *
 * @param closedTs the closed timestamp of the entry's group when it applied the entry
 * @param lastTs a task whose checkpoint or start time has reached it no longer needs the dependency
 */
public record Dependency(GroupEpoch epoch, long index, long closedTs, long lastTs) {
  /** One {@link Lineage.LeaderEpoch} of one group. */
  public record GroupEpoch(GroupId group, long id) {}

  public static Dependency of(LogPosition position, long lastTs) {
    return new Dependency(
        new GroupEpoch(new GroupId(position.getGroup()), position.getEpochId()),
        position.getIndex(),
        position.getClosedTs(),
        lastTs);
  }

  public static Dependency fromMessage(DependencyMessage message) {
    return of(message.getPosition(), message.getLastTs());
  }

  public DependencyMessage toMessage() {
    return DependencyMessage.newBuilder()
        .setPosition(
            LogPosition.newBuilder()
                .setGroup(epoch.group().value())
                .setIndex(index)
                .setEpochId(epoch.id())
                .setClosedTs(closedTs))
        .setLastTs(lastTs)
        .build();
  }

  /** Returns the dependency that implies this one and {@code other}, which has the same epoch. */
  public Dependency mergeWith(Dependency other) {
    return new Dependency(
        epoch,
        Math.max(index, other.index),
        Math.max(closedTs, other.closedTs),
        Math.max(lastTs, other.lastTs));
  }

  /** Returns whether the log of {@code lineage} has lost the entry. */
  public boolean conflictsWith(Lineage lineage) {
    return new Lineage(index, closedTs, List.of(new Lineage.LeaderEpoch(epoch.id(), index)))
        .conflictsWith(lineage);
  }
}
