package io.tidemark.node.group;

import io.tidemark.api.GroupId;
import io.tidemark.api.proto.DescribeGroupResponse;
import io.tidemark.placement.metadata.GroupAssignment;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Decides whether a replica that the group table assigns elsewhere may be deleted. The table may be
 * old or damaged, so only the group itself can confirm a removal. Not thread-safe.
 */
public final class RemovalCheck {
  private static final Logger logger = LoggerFactory.getLogger(RemovalCheck.class);

  private final String nodeName;
  private final CommittedMembers committedMembers;
  private final Map<GroupId, List<String>> lastMembers = new HashMap<>();

  public RemovalCheck(String nodeName, CommittedMembers committedMembers) {
    this.nodeName = nodeName;
    this.committedMembers = committedMembers;
  }

  /** Remembers the members of a running replica that is about to be stopped. */
  void recordMembers(HostedGroup group) {
    lastMembers.put(group.getId(), group.getReplica().getMembers());
  }

  boolean confirmRemoval(GroupAssignment assignment) {
    GroupId group = assignment.group();
    List<String> members = lastMembers.getOrDefault(group, List.of());
    boolean isConfirmed =
        committedMembers
            .fetchDescription(assignment)
            .filter(leader -> provesRemoval(leader, nodeName, members))
            .isPresent();
    if (isConfirmed) {
      lastMembers.remove(group);
    } else {
      logger.info(
          "Keeping the replica of group {} until a leader among {} confirms its removal",
          group,
          assignment.replicas());
    }
    return isConfirmed;
  }

  /**
   * An old table can make former members form a new, empty group with the same ID. It has never had
   * a region and shares no member with the real one, and proves nothing.
   */
  static boolean provesRemoval(
      DescribeGroupResponse leader, String nodeName, List<String> lastMembers) {
    List<String> members = leader.getReplicasList();
    return !members.contains(nodeName)
        && (leader.getRegionCount() > 0
            || leader.getFirstActiveMoveSequence() > 0
            || !Collections.disjoint(members, lastMembers));
  }
}
