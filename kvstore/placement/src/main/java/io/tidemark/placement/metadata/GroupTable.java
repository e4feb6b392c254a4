package io.tidemark.placement.metadata;

import io.tidemark.api.GroupId;
import io.tidemark.metadata.zookeeper.MetadataGeneration;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;

/**
 * Every replication group of a cluster, in ID order.
 *
 * @param nextGroupId greater than every ID that has been used
 */
public record GroupTable(int nextGroupId, List<GroupAssignment> groups) {
  /** The table before bootstrap. The first group gets ID 1. */
  public static final GroupTable EMPTY = new GroupTable(1, List.of());

  public GroupTable {
    groups = List.copyOf(groups);
  }

  public Optional<GroupAssignment> findGroup(GroupId group) {
    return groups.stream().filter(assignment -> assignment.group().equals(group)).findFirst();
  }

  /** Returns the groups of which {@code node} should hold a replica. */
  public List<GroupAssignment> listGroupsOn(String node) {
    return groups.stream().filter(assignment -> assignment.replicas().contains(node)).toList();
  }

  /** Returns whether an ID below {@code nextGroupId} is absent, other than between generations. */
  public boolean hasMissingGroup() {
    int expectedId = 1;
    for (GroupAssignment assignment : groups) {
      int id = assignment.group().value();
      if (id != expectedId && (expectedId == 1 || !MetadataGeneration.isFirstGroupId(id))) {
        return true;
      }
      expectedId = id + 1;
    }
    return nextGroupId != expectedId;
  }

  /** Returns this table with a {@code nextGroupId} above {@code usedGroupId}. */
  public GroupTable withUsedId(int usedGroupId) {
    return new GroupTable(Math.max(nextGroupId, usedGroupId + 1), groups);
  }

  /** Returns this table plus the groups that only {@code other} has. */
  public GroupTable withMissingGroups(GroupTable other) {
    return new GroupTable(
        Math.max(nextGroupId, other.nextGroupId),
        Stream.concat(
                groups.stream(),
                other.groups.stream().filter(group -> findGroup(group.group()).isEmpty()))
            .sorted(Comparator.comparingInt(group -> group.group().value()))
            .toList());
  }

  /** Returns this table plus a group with the ID {@code nextGroupId}. */
  public GroupTable withNewGroup(List<String> replicas, String preferredLeader) {
    var added =
        new GroupAssignment(new GroupId(nextGroupId), replicas, preferredLeader, null, false);
    return new GroupTable(
        nextGroupId + 1, Stream.concat(groups.stream(), Stream.of(added)).toList());
  }

  /**
   * Returns this table with {@code replacement} instead of the assignment of the same group, if
   * any.
   */
  public GroupTable withAssignment(GroupAssignment replacement) {
    return new GroupTable(
        nextGroupId,
        groups.stream()
            .map(
                assignment ->
                    assignment.group().equals(replacement.group()) ? replacement : assignment)
            .toList());
  }
}
