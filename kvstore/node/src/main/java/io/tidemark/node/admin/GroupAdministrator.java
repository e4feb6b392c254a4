package io.tidemark.node.admin;

import io.tidemark.api.GroupId;
import io.tidemark.api.InvalidInputException;
import io.tidemark.api.KeyRange;
import io.tidemark.api.UnavailableException;
import io.tidemark.api.proto.DescribeGroupRequest;
import io.tidemark.api.proto.DescribeGroupResponse;
import io.tidemark.api.proto.GroupAdminResponse;
import io.tidemark.api.proto.GroupLoad;
import io.tidemark.api.proto.NodeLoad;
import io.tidemark.api.proto.PingNodeRequest;
import io.tidemark.api.proto.PingNodeResponse;
import io.tidemark.api.proto.TransferLeaderRequest;
import io.tidemark.api.proto.WaitingReplica;
import io.tidemark.engine.GroupStateMachine;
import io.tidemark.engine.GroupStatus;
import io.tidemark.metadata.zookeeper.Document;
import io.tidemark.node.group.HostedGroup;
import io.tidemark.node.group.HostedGroups;
import io.tidemark.node.group.PeerProbe;
import io.tidemark.node.health.LeaderEligibility;
import io.tidemark.placement.metadata.GroupAssignment;
import io.tidemark.placement.metadata.GroupTable;
import io.tidemark.replication.Replica;
import io.tidemark.runtime.concurrent.Futures;
import io.tidemark.runtime.rpc.ChannelPool;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;

/** Describes the groups that this node leads, and changes their leaders. */
public final class GroupAdministrator {
  private static final Duration TRANSFER_TIMEOUT = Duration.ofSeconds(60);

  private final String nodeName;
  private final HostedGroups groups;
  private final Document<GroupTable> groupTable;
  private final LeaderEligibility eligibility;
  private final PeerProbe probe;
  private final ChannelPool channels;

  public GroupAdministrator(
      String nodeName,
      HostedGroups groups,
      Document<GroupTable> groupTable,
      LeaderEligibility eligibility,
      PeerProbe probe,
      ChannelPool channels) {
    this.nodeName = nodeName;
    this.groups = groups;
    this.groupTable = groupTable;
    this.eligibility = eligibility;
    this.probe = probe;
    this.channels = channels;
  }

  GroupAdminResponse transferLeader(TransferLeaderRequest request) {
    Replica<?> replica = groups.getLedGroup(new GroupId(request.getGroup())).getReplica();
    String target = request.hasTargetNode() ? request.getTargetNode() : chooseSuccessor(replica);
    if (!replica.getMembers().contains(target)) {
      if (groupTable.getCachedValue().listGroupsOn(target).stream()
          .anyMatch(assignment -> assignment.group().equals(replica.getGroup()))) {
        throw new UnavailableException(
            "node '%s' is a learner of group %s until it has caught up"
                .formatted(target, replica.getGroup()));
      }
      throw new InvalidInputException(
          "node '%s' is not a replica of group %s, whose replicas are %s"
              .formatted(target, replica.getGroup(), replica.getMembers()));
    }
    boolean isChange = !target.equals(nodeName);
    if (isChange) {
      Futures.awaitResult(
          replica.transferLeadership(target),
          TRANSFER_TIMEOUT,
          "the leader transfer of group " + replica.getGroup());
      if (request.getIsOverloaded()) {
        eligibility.recordOverload();
      }
    }
    return GroupAdminResponse.newBuilder().setChanged(isChange).setLeader(target).build();
  }

  DescribeGroupResponse describeGroup(DescribeGroupRequest request) {
    HostedGroup group = groups.getGroup(new GroupId(request.getGroup()));
    group.awaitReadBarrier();
    GroupStateMachine store = group.getStore();
    GroupStatus status = store.getStatus();
    DescribeGroupResponse.Builder response =
        DescribeGroupResponse.newBuilder()
            .addAllReplicas(group.getReplica().getMembers())
            .setRegionCount(status.regionCount())
            .setClosedTs(status.closedTs())
            .setRetentionTs(status.retentionTs())
            .setChangelogFirstOffset(status.changelogOffsets().first())
            .setChangelogNextOffset(status.changelogOffsets().last())
            .setLockCount(status.lockCount())
            .setFirstActiveMoveSequence(store.getFirstActiveMoveSequence())
            .addAllRecentlyWrittenKeys(group.getLoadMeter().listSampledKeys());
    store
        .listStreams()
        .forEach(stream -> response.putStreamCursors(stream.getIncarnation(), stream.getCursor()));
    if (request.hasRegionRange()) {
      store
          .getRegions()
          .findOverlapping(KeyRange.fromMessage(request.getRegionRange()))
          .forEach(region -> response.addRegions(region.toMessage()));
    }
    return response.build();
  }

  PingNodeResponse describeNode(PingNodeRequest request) {
    var response = PingNodeResponse.newBuilder().putAllRelays(channels.listRelayedAddresses());
    groups.findReplicaFailure().ifPresent(response::setReplicaFailure);
    response.setMaxStoredGroup(groups.getMaxUsedGroupId());
    if (request.getIncludesMoveTargets()) {
      response.setMaxStoredGroup(
          groups.listGroups().stream()
              .mapToInt(group -> group.getStore().getMaxTargetGroup())
              .reduce(response.getMaxStoredGroup(), Math::max));
    }
    groups.listStoppedGroups().forEach(group -> response.addStoppedGroups(group.value()));
    groups.findDiskFailure().ifPresent(response::setDiskFailure);
    eligibility.findDescription().ifPresent(response::setIneligibilityReason);
    for (HostedGroup group : groups.listGroups()) {
      Replica<?> replica = group.getReplica();
      replica.findLeader().ifPresent(leader -> response.putLeaders(group.getId().value(), leader));
      List<String> awaitedMembers = replica.listAwaitedMembers();
      if (replica.findLeader().isEmpty() || !awaitedMembers.isEmpty()) {
        response.putWaitingReplicas(
            group.getId().value(),
            WaitingReplica.newBuilder()
                .addAllVoters(replica.getMembers())
                .addAllAwaitedMembers(awaitedMembers)
                .setHasNoTerm(!replica.hasTerm())
                .setHasNoEntries(!replica.hasEntries())
                .build());
      }
    }
    if (request.getMarksOverloaded()) {
      eligibility.recordOverload();
    }
    response.setIsOverloaded(eligibility.isOverloaded());
    if (request.getCollectsLoad()) {
      response.setLoad(collectLoad());
    }
    if (request.getIsReturn() && eligibility.isOverloaded()) {
      response.setIneligibilityReason("placement has lately found it overloaded");
    }
    response.setHasMetadata(eligibility.hasMetadata());
    if (request.getIsReturn() && !response.getHasMetadata()) {
      response.setIneligibilityReason("it reaches no metadata server");
    }
    if (request.hasOfferedGroup() && response.getIneligibilityReason().isEmpty()) {
      var group = new GroupId(request.getOfferedGroup());
      if (!groups.getGroup(group).getReplica().runTrialElection().join()) {
        response.setIneligibilityReason(
            "no majority of group %s can save a vote in time".formatted(group));
      }
    }
    return response.build();
  }

  private NodeLoad collectLoad() {
    NodeLoad.Builder load = NodeLoad.newBuilder().setIsOverloaded(eligibility.isOverloaded());
    eligibility
        .getWakeupDelayMeter()
        .findDelay()
        .ifPresent(delay -> load.setWakeupDelayNanos(delay.toNanos()));
    for (HostedGroup group : groups.listGroups()) {
      GroupLoad groupLoad = group.getLoadMeter().closeWindow();
      if (group.isLeader()) {
        load.putGroups(group.getId().value(), groupLoad);
      }
    }
    return load.build();
  }

  private String chooseSuccessor(Replica<?> replica) {
    if (replica.getMembers().size() == 1) {
      throw new InvalidInputException("group %s has one replica".formatted(replica.getGroup()));
    }
    List<String> candidates =
        replica.listCaughtUpMembers().stream().filter(node -> !node.equals(nodeName)).toList();
    if (candidates.isEmpty()) {
      throw new UnavailableException(
          "group %s has no caught-up follower".formatted(replica.getGroup()));
    }
    Optional<String> preferredLeader =
        groupTable
            .getCachedValue()
            .findGroup(replica.getGroup())
            .map(GroupAssignment::preferredLeader)
            .filter(candidates::contains);
    return Stream.concat(preferredLeader.stream(), candidates.stream())
        .distinct()
        .filter(node -> !probe.isOverloaded(node))
        .findFirst()
        .or(() -> preferredLeader)
        .orElse(candidates.getFirst());
  }
}
