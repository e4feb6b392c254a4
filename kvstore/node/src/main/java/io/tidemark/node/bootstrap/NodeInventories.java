package io.tidemark.node.bootstrap;

import io.grpc.Channel;
import io.tidemark.api.UnavailableException;
import io.tidemark.api.proto.GetInventoryRequest;
import io.tidemark.api.proto.MetadataRebuildGrpc;
import io.tidemark.api.proto.NodeInventory;
import io.tidemark.metadata.topology.Member;
import io.tidemark.runtime.concurrent.ConcurrentCalls;
import io.tidemark.runtime.rpc.RpcErrors;
import java.time.Duration;
import java.util.Comparator;
import java.util.List;
import java.util.function.Function;

/** Asks nodes what they have on their disks. */
public record NodeInventories(Function<String, Channel> channelResolver) {
  private static final Duration CALL_TIMEOUT = Duration.ofSeconds(20);
  private static final int MAX_CONCURRENT_CALLS = 16;

  /** Returns the inventories in name order, or throws unless every node answers. */
  List<NodeInventory> fetchInventories(List<Member> nodes) {
    return ConcurrentCalls.mapAll(nodes, MAX_CONCURRENT_CALLS, node -> fetchInventory(node.name()))
        .stream()
        .sorted(Comparator.comparing(NodeInventory::getNode))
        .toList();
  }

  private NodeInventory fetchInventory(String node) {
    try {
      Channel channel = channelResolver.apply(node);
      return RpcErrors.call(
          () ->
              MetadataRebuildGrpc.newBlockingStub(channel)
                  .withDeadlineAfter(CALL_TIMEOUT)
                  .getInventory(GetInventoryRequest.getDefaultInstance()));
    } catch (UnavailableException e) {
      throw new UnavailableException(
          "cannot list the replicas on %s: %s".formatted(node, e.getMessage()), e);
    }
  }
}
