package io.tidemark.node.bootstrap;

import static io.tidemark.placement.metadata.GroupAssignment.REPLICA_COUNT;

import com.google.protobuf.ByteString;
import io.grpc.stub.StreamObserver;
import io.tidemark.api.GroupId;
import io.tidemark.api.UnavailableException;
import io.tidemark.api.proto.DescribeGroupResponse;
import io.tidemark.api.proto.GetInventoryRequest;
import io.tidemark.api.proto.MetadataRebuildGrpc;
import io.tidemark.api.proto.NodeInventory;
import io.tidemark.api.proto.RebuildMetadataRequest;
import io.tidemark.api.proto.RebuildMetadataResponse;
import io.tidemark.api.proto.StoredReplica;
import io.tidemark.metadata.topology.Member;
import io.tidemark.metadata.zookeeper.Document;
import io.tidemark.metadata.zookeeper.DocumentCodec;
import io.tidemark.node.group.CommittedMembers;
import io.tidemark.node.group.DiskOrigin;
import io.tidemark.node.group.HostedGroups;
import io.tidemark.node.group.OverrideCopier;
import io.tidemark.node.group.OverrideFiles;
import io.tidemark.placement.metadata.GroupAssignment;
import io.tidemark.placement.metadata.GroupTable;
import io.tidemark.placement.metadata.LossyOverrides;
import io.tidemark.placement.metadata.StoreMetadata;
import io.tidemark.replication.ReplicaHost;
import io.tidemark.runtime.rpc.RpcErrors;
import io.tidemark.runtime.text.InputChecks;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;

/** Recreates a lost group table from the nodes' disks. Every step is idempotent. */
public final class MetadataRebuildService extends MetadataRebuildGrpc.MetadataRebuildImplBase {
  /** This node's replicas. */
  public record LocalReplicas(
      String nodeName,
      DiskOrigin origin,
      ReplicaHost host,
      HostedGroups groups,
      OverrideFiles overrideFiles) {}

  private final LocalReplicas local;
  private final Document<GroupTable> groupTable;
  private final Document<LossyOverrides> lossyOverrides;
  private final ClusterInitializer initializer;
  private final NodeInventories inventories;
  private final CommittedMembers committedMembers;

  public MetadataRebuildService(
      LocalReplicas local,
      StoreMetadata metadata,
      ClusterInitializer initializer,
      NodeInventories inventories) {
    this.local = local;
    groupTable = metadata.getGroupTable();
    lossyOverrides = metadata.getLossyOverrides();
    this.initializer = initializer;
    this.inventories = inventories;
    committedMembers = new CommittedMembers(inventories.channelResolver());
  }

  @Override
  public void getInventory(GetInventoryRequest request, StreamObserver<NodeInventory> observer) {
    RpcErrors.sendResponse(
        observer,
        () ->
            NodeInventory.newBuilder()
                .setNode(local.nodeName())
                .setInitializationId(local.origin().readDiskId())
                .setLossyOverrides(
                    ByteString.copyFrom(
                        DocumentCodec.encodeDocument(
                            "lossy_overrides", local.overrideFiles().readCopy())))
                .addAllReplicas(
                    local.host().listStoredGroups().stream().map(this::describeReplica).toList())
                .build());
  }

  @Override
  public void rebuildMetadata(
      RebuildMetadataRequest request, StreamObserver<RebuildMetadataResponse> observer) {
    RpcErrors.sendResponse(
        observer,
        () ->
            RebuildMetadataResponse.newBuilder()
                .setGroupCount(rebuildTable(request.getNodeCount()))
                .build());
  }

  private StoredReplica describeReplica(GroupId id) {
    StoredReplica.Builder replica = StoredReplica.newBuilder().setGroup(id.value());
    local.overrideFiles().findNumber(id).ifPresent(replica::setOverrideNumber);
    if (!replica.hasOverrideNumber()) {
      local
          .host()
          .findStoredLog(id)
          .ifPresent(
              log ->
                  replica
                      .getLogEndBuilder()
                      .setTerm(log.lastTerm())
                      .setIndex(log.lastIndex())
                      .addAllVoters(log.voters()));
    }
    local
        .groups()
        .findGroup(id)
        .map(group -> group.getReplica().getStatus())
        .ifPresent(
            status ->
                replica
                    .addAllMembers(status.members())
                    .addAllAwaitedMembers(status.awaitedMembers()));
    return replica.build();
  }

  private int rebuildTable(int nodeCount) {
    InputChecks.checkPositive("node_count", nodeCount);
    List<Member> nodes = initializer.awaitNodes(nodeCount);
    List<NodeInventory> disks = inventories.fetchInventories(nodes);
    GroupTable table = groupTable.readValue();
    LossyOverrides overrides = RebuiltLayout.mergeOverrides(disks, lossyOverrides.readValue());
    if (table.groups().isEmpty()) {
      String initializationId = RebuiltLayout.findInitializationId(disks);
      GroupTable rebuilt = RebuiltLayout.assignReplicas(disks, overrides);
      var _ = local.origin().proposeId(initializationId);
      OverrideCopier.restoreRecord(lossyOverrides, overrides);
      initializer.markComplete();
      groupTable.updateValue(current -> current.groups().isEmpty() ? rebuilt : current);
    } else {
      GroupTable lost = RebuiltLayout.assignLostReplicas(disks, table, overrides);
      OverrideCopier.restoreRecord(lossyOverrides, overrides);
      groupTable.updateValue(current -> current.withMissingGroups(lost));
    }
    List<GroupAssignment> settledGroups =
        groupTable.readValue().groups().stream().filter(group -> group.change() == null).toList();
    List<NodeInventory> running = inventories.fetchInventories(nodes);
    List<GroupId> leaderlessGroups = new ArrayList<>();
    for (GroupAssignment group : settledGroups) {
      if (group.replicas().size() < REPLICA_COUNT) {
        addLoggedMembers(group, running);
        continue;
      }
      Optional<DescribeGroupResponse> leader = committedMembers.fetchDescription(group);
      if (leader.isEmpty()) {
        addAwaitedMembers(group, running);
        leaderlessGroups.add(group.group());
      } else if (group.replicas().size() > REPLICA_COUNT) {
        replaceReplicas(group, leader.get().getReplicasList());
      }
    }
    if (!leaderlessGroups.isEmpty()) {
      throw new UnavailableException("the groups %s have no leader".formatted(leaderlessGroups));
    }
    return initializer.awaitExistingGroups();
  }

  /** A member that has lost its disk must still answer before the others can elect a leader. */
  private void addLoggedMembers(GroupAssignment group, List<NodeInventory> running) {
    List<String> members =
        listStoredReplicas(group, running).stream()
            .flatMap(replica -> replica.getMembersList().stream())
            .toList();
    if (members.isEmpty()) {
      throw new UnavailableException("no replica of group %s runs yet".formatted(group.group()));
    }
    addReplicas(group, members);
  }

  /**
   * A former member's disk can take the count to three while a member with a lost disk is missing.
   * The former member's own log is outdated, so only a node that a majority awaits is added.
   */
  private void addAwaitedMembers(GroupAssignment group, List<NodeInventory> running) {
    List<String> awaited =
        listStoredReplicas(group, running).stream()
            .flatMap(replica -> replica.getAwaitedMembersList().stream())
            .toList();
    addReplicas(
        group,
        awaited.stream()
            .filter(node -> 2 * Collections.frequency(awaited, node) > group.replicas().size())
            .toList());
  }

  private static List<StoredReplica> listStoredReplicas(
      GroupAssignment group, List<NodeInventory> inventories) {
    return inventories.stream()
        .flatMap(node -> node.getReplicasList().stream())
        .filter(replica -> replica.getGroup() == group.group().value())
        .toList();
  }

  private void addReplicas(GroupAssignment group, List<String> nodes) {
    if (!group.replicas().containsAll(nodes)) {
      replaceReplicas(
          group, Stream.concat(group.replicas().stream(), nodes.stream()).distinct().toList());
    }
  }

  private void replaceReplicas(GroupAssignment group, List<String> replicas) {
    String leader =
        replicas.contains(group.preferredLeader()) ? group.preferredLeader() : replicas.getFirst();
    var replacement = new GroupAssignment(group.group(), replicas, leader, null, false);
    groupTable.updateValue(
        table -> table.groups().contains(group) ? table.withAssignment(replacement) : table);
  }
}
