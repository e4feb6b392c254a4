package io.tidemark.metadata.topology;

import static com.google.common.base.Preconditions.checkArgument;

import io.tidemark.api.GroupId;
import java.util.List;
import java.util.Set;

/**
 * The nodes that should host a replication group. The group's Raft configuration converges to it.
 *
 * @param initialReplicas the Raft configuration with which the group was created; it never changes
 * @param replicas the names of the nodes that should hold a replica now
 * @param preferredLeader the one of {@code replicas} that should lead
 */
public record GroupAssignment(
    GroupId group, List<String> initialReplicas, List<String> replicas, String preferredLeader) {
  public GroupAssignment {
    initialReplicas = List.copyOf(initialReplicas);
    replicas = List.copyOf(replicas);
    checkArgument(
        replicas.contains(preferredLeader),
        "preferredLeader=%s is not in replicas=%s",
        preferredLeader,
        replicas);
    checkArgument(
        Set.copyOf(replicas).size() == replicas.size(), "replicas=%s has a duplicate", replicas);
  }

  public GroupAssignment withReplicas(List<String> newReplicas, String newPreferredLeader) {
    return new GroupAssignment(group, initialReplicas, newReplicas, newPreferredLeader);
  }
}
