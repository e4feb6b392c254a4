package io.tidemark.placement;

import io.tidemark.api.GroupId;
import io.tidemark.api.RegionSet;
import io.tidemark.api.proto.GroupHeartbeat;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** Encodes each led group relative to its last acknowledged heartbeat. Not thread-safe. */
final class HeartbeatEncoder {
  private final Map<GroupId, LedGroup> acknowledgedGroups = new HashMap<>();
  private long acknowledgedSequence;
  private long sequence;

  List<GroupHeartbeat> encodeHeartbeats(List<LedGroup> groups) {
    sequence++;
    return groups.stream().map(this::encodeHeartbeat).toList();
  }

  /** Records which groups of the last encoded heartbeat placement has applied. */
  void acknowledgeGroups(List<LedGroup> groups) {
    acknowledgedSequence = sequence;
    acknowledgedGroups.clear();
    groups.forEach(group -> acknowledgedGroups.put(group.group(), group));
  }

  private GroupHeartbeat encodeHeartbeat(LedGroup group) {
    var heartbeat =
        GroupHeartbeat.newBuilder()
            .setGroup(group.group().value())
            .setTerm(group.term())
            .setSequence(sequence)
            .addAllMembers(group.members())
            .addAllCaughtUpMembers(group.caughtUpMembers());
    LedGroup parent = acknowledgedGroups.get(group.group());
    RegionSet parentRegions = RegionSet.EMPTY;
    if (parent != null && parent.term() == group.term()) {
      heartbeat.setParentSequence(acknowledgedSequence);
      parentRegions = parent.regions();
    }
    RegionSet.Difference difference = group.regions().diffFrom(parentRegions);
    difference.removed().forEach(region -> heartbeat.addRemovedRegions(region.toMessage()));
    difference.added().forEach(region -> heartbeat.addAddedRegions(region.toMessage()));
    return heartbeat.build();
  }
}
