package io.tidemark.launcher;

import com.google.common.collect.Lists;
import io.grpc.Channel;
import io.tidemark.api.Key;
import io.tidemark.api.UnavailableException;
import io.tidemark.api.proto.InitializeClusterRequest;
import io.tidemark.api.proto.MetadataRebuildGrpc;
import io.tidemark.api.proto.NodeAdminGrpc;
import io.tidemark.api.proto.RebuildMetadataRequest;
import io.tidemark.metadata.topology.Member;
import io.tidemark.metadata.topology.MemberRole;
import io.tidemark.metadata.topology.Membership;
import io.tidemark.runtime.config.ClusterConfig;
import io.tidemark.runtime.rpc.ChannelPool;
import io.tidemark.runtime.rpc.RpcErrors;
import java.time.Duration;
import java.util.List;
import java.util.Set;
import java.util.function.Function;

/** The request to create the replication groups and first regions on {@code nodeCount} nodes. */
public record ClusterInitialization(int nodeCount, List<Key> splitKeys) {
  /** Longer than a node waits for the other nodes, so that its error says how many are missing. */
  private static final Duration ATTEMPT_TIMEOUT = Duration.ofMinutes(2);

  /**
   * Sends the request to a live node, and returns when every group serves. On an initialized
   * cluster it changes nothing, so it can be repeated after an {@link UnavailableException}.
   */
  public void sendRequest(ClusterConfig config, Membership membership) {
    InitializeClusterRequest request =
        InitializeClusterRequest.newBuilder()
            .setNodeCount(nodeCount)
            .addAllSplitKeys(Lists.transform(splitKeys, Key::toByteString))
            .build();
    callLiveNode(
        config,
        membership,
        channel ->
            NodeAdminGrpc.newBlockingStub(channel)
                .withDeadlineAfter(ATTEMPT_TIMEOUT)
                .initializeCluster(request));
  }

  /** As {@link #sendRequest}, but recovers the groups that the nodes' disks hold. */
  public static void sendRebuild(ClusterConfig config, Membership membership, int nodeCount) {
    var request = RebuildMetadataRequest.newBuilder().setNodeCount(nodeCount).build();
    callLiveNode(
        config,
        membership,
        channel ->
            MetadataRebuildGrpc.newBlockingStub(channel)
                .withDeadlineAfter(ATTEMPT_TIMEOUT)
                .rebuildMetadata(request));
  }

  private static void callLiveNode(
      ClusterConfig config, Membership membership, Function<Channel, ?> call) {
    Set<String> liveNames = membership.readLiveNames();
    Member node =
        membership.getCachedMembers(MemberRole.NODE).stream()
            .filter(member -> liveNames.contains(member.name()))
            .findFirst()
            .orElseThrow(() -> new UnavailableException("no node has registered"));
    try (var channels = new ChannelPool(config)) {
      RpcErrors.call(() -> call.apply(channels.getChannel(node.name(), node.address())));
    }
  }
}
