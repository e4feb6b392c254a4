package io.tidemark.launcher;

import com.google.common.collect.Lists;
import io.tidemark.api.Key;
import io.tidemark.api.UnavailableException;
import io.tidemark.api.proto.InitializeClusterRequest;
import io.tidemark.api.proto.NodeAdminGrpc;
import io.tidemark.metadata.topology.Member;
import io.tidemark.metadata.topology.MemberRole;
import io.tidemark.metadata.topology.Membership;
import io.tidemark.runtime.config.ClusterConfig;
import io.tidemark.runtime.rpc.ChannelPool;
import io.tidemark.runtime.rpc.RpcErrors;
import java.time.Duration;
import java.util.List;
import java.util.Set;

/** The request to create the replication groups and first regions on {@code nodeCount} nodes. */
public record ClusterInitialization(int nodeCount, List<Key> splitKeys) {
  /** Longer than a node waits for the other nodes, so that its error says how many are missing. */
  private static final Duration ATTEMPT_TIMEOUT = Duration.ofMinutes(2);

  /**
   * Sends the request to a live node, and returns when every group serves. On an initialized
   * cluster it changes nothing, so it can be repeated after an {@link UnavailableException}.
   */
  public void sendRequest(ClusterConfig config, Membership membership) {
    Set<String> liveNames = membership.readLiveNames();
    Member node =
        membership.getCachedMembers(MemberRole.NODE).stream()
            .filter(member -> liveNames.contains(member.name()))
            .findFirst()
            .orElseThrow(() -> new UnavailableException("no node has registered"));
    InitializeClusterRequest request =
        InitializeClusterRequest.newBuilder()
            .setNodeCount(nodeCount)
            .addAllSplitKeys(Lists.transform(splitKeys, Key::toByteString))
            .build();
    try (var channels = new ChannelPool(config)) {
      var stub = NodeAdminGrpc.newBlockingStub(channels.getChannel(node.name(), node.address()));
      RpcErrors.call(() -> stub.withDeadlineAfter(ATTEMPT_TIMEOUT).initializeCluster(request));
    }
  }
}
