package io.tidemark.node.bootstrap;

import com.google.common.collect.ImmutableSortedSet;
import com.google.common.hash.Hasher;
import com.google.common.hash.Hashing;
import com.google.protobuf.ByteString;
import io.tidemark.api.GroupId;
import io.tidemark.api.InvalidInputException;
import io.tidemark.api.KeyRange;
import io.tidemark.api.Limits;
import io.tidemark.api.UnavailableException;
import io.tidemark.api.proto.InitializeGroupRequest;
import io.tidemark.api.proto.NodeAdminGrpc;
import io.tidemark.api.proto.NodeInventory;
import io.tidemark.metadata.MetadataClient;
import io.tidemark.metadata.topology.Member;
import io.tidemark.metadata.topology.MemberRole;
import io.tidemark.metadata.zookeeper.Document;
import io.tidemark.node.peer.PeerLeaderCaller;
import io.tidemark.placement.metadata.BootstrapState;
import io.tidemark.placement.metadata.GroupAssignment;
import io.tidemark.placement.metadata.GroupTable;
import io.tidemark.placement.metadata.StoreMetadata;
import io.tidemark.runtime.concurrent.RetryPolicy;
import io.tidemark.runtime.text.InputChecks;
import java.time.Duration;
import java.util.List;
import java.util.function.IntFunction;
import java.util.stream.Gatherers;
import java.util.stream.IntStream;

/**
 * Creates the group table and gives each group its first regions. Every step is idempotent, so any
 * node can finish an attempt that another began. Thread-safe.
 */
public final class ClusterInitializer {
  private static final Duration STEP_TIMEOUT = Duration.ofSeconds(60);
  private static final Duration CALL_TIMEOUT = Duration.ofSeconds(20);
  private static final int MAX_CONCURRENT_GROUPS = 16;

  private final MetadataClient metadata;
  private final PeerLeaderCaller caller;
  private final NodeInventories inventories;
  private final int groupsPerNode;
  private final Document<BootstrapState> state;

  public ClusterInitializer(
      MetadataClient metadata,
      PeerLeaderCaller caller,
      NodeInventories inventories,
      int groupsPerNode) {
    this.inventories = inventories;
    this.metadata = metadata;
    this.caller = caller;
    this.groupsPerNode = groupsPerNode;
    state = BootstrapState.openDocument(metadata);
  }

  /**
   * Initializes the cluster, unless that has been done, and waits until every group serves.
   *
   * @param nodeCount the number of registered nodes to wait for
   * @param splitKeys the region boundaries, in any order
   * @return the number of groups
   */
  public int initializeCluster(int nodeCount, List<ByteString> splitKeys) {
    InputChecks.checkPositive("node_count", nodeCount);
    splitKeys.forEach(key -> Limits.checkKeySize(key.size()));
    if (state.readValue().complete()) {
      return awaitExistingGroups();
    }
    List<Member> nodes = awaitNodes(nodeCount);
    checkNoSurvivingReplicas(nodes);
    int groupCount = nodeCount * groupsPerNode;
    List<ByteString> sortedKeys =
        ImmutableSortedSet.copyOf(ByteString.unsignedLexicographicalComparator(), splitKeys)
            .asList();
    String digest = computeDigest(groupCount, sortedKeys);
    if (state.updateValue(current -> current.pinLayout(digest)).complete()) {
      return awaitExistingGroups();
    }
    GroupTable plannedTable = InitialLayout.assignReplicas(nodes, groupCount);
    GroupTable table =
        StoreMetadata.of(metadata)
            .getGroupTable()
            .updateValue(current -> current.groups().isEmpty() ? plannedTable : current);
    initializeGroups(
        table.groups().subList(0, groupCount),
        index -> InitialLayout.selectRegions(sortedKeys, index, groupCount));
    markComplete();
    return groupCount;
  }

  /** A request without regions changes nothing, and succeeds once the group commits an entry. */
  int awaitExistingGroups() {
    return initializeGroups(
            StoreMetadata.of(metadata).getGroupTable().readValue().groups(), _ -> List.of())
        .size();
  }

  void markComplete() {
    state.updateValue(BootstrapState::markComplete);
  }

  private void checkNoSurvivingReplicas(List<Member> nodes) {
    List<String> holders =
        inventories.fetchInventories(nodes).stream()
            .filter(node -> node.getReplicasCount() > 0)
            .map(NodeInventory::getNode)
            .toList();
    // The table is read last, since an earlier or concurrent attempt may have created the replicas.
    if (!holders.isEmpty()
        && StoreMetadata.of(metadata).getGroupTable().readValue().groups().isEmpty()) {
      throw new InvalidInputException(
          ("the metadata has no groups, but %s have replicas on their disks;"
                  + " recover them with 'metadata rebuild', or empty those disks")
              .formatted(holders));
    }
  }

  List<Member> awaitNodes(int nodeCount) {
    List<Member> nodes =
        RetryPolicy.forPolling(STEP_TIMEOUT)
            .pollUntil(
                () -> metadata.getMembership().getCachedMembers(MemberRole.NODE),
                members -> members.size() >= nodeCount);
    if (nodes.size() < nodeCount) {
      throw new UnavailableException(
          "only %d of %d nodes have registered".formatted(nodes.size(), nodeCount));
    }
    return nodes;
  }

  private List<GroupId> initializeGroups(
      List<GroupAssignment> groups, IntFunction<List<KeyRange>> regionsByIndex) {
    return IntStream.range(0, groups.size())
        .boxed()
        .gather(
            Gatherers.mapConcurrent(
                MAX_CONCURRENT_GROUPS,
                index -> initializeGroup(groups.get(index).group(), regionsByIndex.apply(index))))
        .toList();
  }

  private GroupId initializeGroup(GroupId group, List<KeyRange> regions) {
    InitializeGroupRequest.Builder request =
        InitializeGroupRequest.newBuilder().setGroup(group.value());
    regions.forEach(region -> request.addRegions(region.toMessage()));
    caller.callLeader(
        group,
        STEP_TIMEOUT,
        channel ->
            NodeAdminGrpc.newBlockingStub(channel)
                .withDeadlineAfter(CALL_TIMEOUT)
                .initializeGroup(request.build()));
    return group;
  }

  private static String computeDigest(int groupCount, List<ByteString> sortedKeys) {
    Hasher hasher = Hashing.sha256().newHasher().putInt(groupCount);
    sortedKeys.forEach(key -> hasher.putInt(key.size()).putBytes(key.toByteArray()));
    return hasher.hash().toString();
  }
}
