package io.tidemark.replication;

import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A point-in-time view of one replica, for diagnosis and fleet operations.
 *
 * @param isRejoining whether the replica still withholds its vote after a start
 * @param caughtUpMembers on a leader, the members (itself included) that answer, may vote and are
 *     near the end of the log; empty on a follower
 */
public record ReplicaStatus(
    long term,
    @Nullable String leader,
    List<String> members,
    long appliedIndex,
    boolean isRejoining,
    List<String> caughtUpMembers) {}
