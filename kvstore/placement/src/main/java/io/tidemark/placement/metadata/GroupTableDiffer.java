package io.tidemark.placement.metadata;

import com.google.common.collect.Iterables;
import io.tidemark.api.GroupId;
import io.tidemark.metadata.zookeeper.DocumentDiffer;
import java.util.List;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;

/** A patch is a table of only the added and the changed groups. */
final class GroupTableDiffer implements DocumentDiffer<GroupTable> {
  @Override
  public GroupTable createPatch(GroupTable base, GroupTable next) {
    Set<GroupAssignment> known = Set.copyOf(base.groups());
    return new GroupTable(
        next.nextGroupId(),
        next.groups().stream().filter(assignment -> !known.contains(assignment)).toList());
  }

  @Override
  public GroupTable applyPatch(GroupTable base, GroupTable patch) {
    SortedMap<GroupId, GroupAssignment> groups = new TreeMap<>();
    Iterables.concat(base.groups(), patch.groups())
        .forEach(assignment -> groups.put(assignment.group(), assignment));
    return new GroupTable(patch.nextGroupId(), List.copyOf(groups.values()));
  }
}
