package io.tidemark.placement.metadata;

import static com.google.common.base.Preconditions.checkArgument;
import static com.google.common.base.Preconditions.checkState;
import static java.util.Objects.requireNonNull;

import com.google.common.collect.Sets;
import io.tidemark.api.GroupId;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The nodes that host a replication group.
 *
 * <p>A node deletes its replica when it leaves {@code replicas}, so that list must include every
 * Raft member: placement adds a node before it joins, and the group's leader removes one only after
 * the membership change has committed.
 *
 * @param replicas the names of the nodes that hold a replica
 * @param preferredLeader the one of {@code replicas} that should lead
 * @param change the membership change in progress, if any
 * @param needsRegions whether the group is new and has yet to receive its share of the regions
 */
public record GroupAssignment(
    GroupId group,
    List<String> replicas,
    String preferredLeader,
    @Nullable ReplicaChange change,
    boolean needsRegions) {
  /** The size of every group in a cluster that has enough nodes. */
  public static final int REPLICA_COUNT = 3;

  public GroupAssignment {
    replicas = List.copyOf(replicas);
    checkArgument(
        replicas.contains(preferredLeader),
        "preferredLeader=%s is not in replicas=%s",
        preferredLeader,
        replicas);
    checkArgument(
        Set.copyOf(replicas).size() == replicas.size(), "replicas=%s has a duplicate", replicas);
  }

  /** Returns the Raft membership that the group's leader must establish. */
  public List<String> listTargetMembers() {
    return change == null ? replicas : listReplicasWithout(change.departingNode());
  }

  public List<String> listReplicasWithout(@Nullable String node) {
    return replicas.stream().filter(replica -> !replica.equals(node)).toList();
  }

  public Set<String> getLostNodes() {
    return change == null ? Set.of() : change.lostNodes();
  }

  public Optional<LossEvidence> findLossEvidence() {
    return Optional.ofNullable(change).map(ReplicaChange::lossEvidence);
  }

  /** Starts adding {@code joiningNode}, in exchange for {@code departingNode} if there is one. */
  public GroupAssignment beginChange(String joiningNode, @Nullable String departingNode) {
    checkState(change == null, "group %s is already changing: %s", group, change);
    return new GroupAssignment(
        group,
        Stream.concat(replicas.stream(), Stream.of(joiningNode)).toList(),
        preferredLeader.equals(departingNode) ? joiningNode : preferredLeader,
        new ReplicaChange(joiningNode, departingNode, Set.of(), null),
        needsRegions);
  }

  /** Reverses the change. The joining node may be a member by now, so it has to depart. */
  public GroupAssignment reverseChange() {
    String joiningNode = requireNonNull(change).joiningNode();
    return new GroupAssignment(
        group,
        replicas,
        choosePreferredLeader(listReplicasWithout(joiningNode)),
        new ReplicaChange(null, joiningNode, change.lostNodes(), change.lossEvidence()),
        needsRegions);
  }

  /** Records that the Raft membership equals {@link #listTargetMembers}. */
  public GroupAssignment finishChange() {
    List<String> members = listTargetMembers();
    return new GroupAssignment(group, members, choosePreferredLeader(members), null, needsRegions);
  }

  /** Drops {@code node}, which must not be the last replica, and cancels any other change. */
  public GroupAssignment markLost(String node, @Nullable LossEvidence evidence) {
    List<String> survivors = listReplicasWithout(node);
    return new GroupAssignment(
        group,
        survivors,
        choosePreferredLeader(survivors),
        new ReplicaChange(null, null, Sets.union(getLostNodes(), Set.of(node)), evidence),
        needsRegions);
  }

  /** As {@link #markLost} for the only replica, which stays, with an old or empty disk. */
  public GroupAssignment markDiskLost(@Nullable LossEvidence evidence) {
    checkState(replicas.size() == 1, "group %s has replicas=%s", group, replicas);
    var loss =
        new ReplicaChange(null, null, Sets.union(getLostNodes(), Set.copyOf(replicas)), evidence);
    return new GroupAssignment(group, replicas, preferredLeader, loss, needsRegions);
  }

  public GroupAssignment withPreferredLeader(String node) {
    return new GroupAssignment(group, replicas, node, change, needsRegions);
  }

  public GroupAssignment withNeedsRegions(boolean newNeedsRegions) {
    return new GroupAssignment(group, replicas, preferredLeader, change, newNeedsRegions);
  }

  private String choosePreferredLeader(List<String> members) {
    return members.contains(preferredLeader) ? preferredLeader : members.getFirst();
  }
}
