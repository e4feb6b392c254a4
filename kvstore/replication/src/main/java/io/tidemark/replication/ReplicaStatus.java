package io.tidemark.replication;

import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A point-in-time view of one replica, for diagnosis and fleet operations.
 *
 * @param isRejoining whether the replica still withholds its vote after a start
 * @param awaitedMembers the members that must answer before a rejoining replica can catch up
 * @param caughtUpMembers see {@link Replica#listCaughtUpMembers}
 */
public record ReplicaStatus(
    long term,
    @Nullable String leader,
    List<String> members,
    long appliedIndex,
    boolean isRejoining,
    List<String> awaitedMembers,
    List<String> caughtUpMembers) {}
