package io.tidemark.node.group;

import io.grpc.Channel;
import io.tidemark.api.TidemarkException;
import io.tidemark.api.proto.DescribeGroupRequest;
import io.tidemark.api.proto.DescribeGroupResponse;
import io.tidemark.api.proto.NodeAdminGrpc;
import io.tidemark.placement.metadata.GroupAssignment;
import io.tidemark.runtime.rpc.RpcErrors;
import java.time.Duration;
import java.util.Optional;
import java.util.function.Function;

/** Reads the committed configuration of a group from its leader, after a read barrier. */
public record CommittedMembers(Function<String, Channel> channelResolver) {
  private static final Duration CALL_TIMEOUT = Duration.ofSeconds(1);

  /** Returns empty if none of the assigned nodes answers as the leader. */
  public Optional<DescribeGroupResponse> fetchDescription(GroupAssignment assignment) {
    var request = DescribeGroupRequest.newBuilder().setGroup(assignment.group().value()).build();
    return assignment.replicas().stream()
        .flatMap(node -> describeGroup(node, request).stream())
        .findFirst();
  }

  private Optional<DescribeGroupResponse> describeGroup(String node, DescribeGroupRequest request) {
    try {
      var stub =
          NodeAdminGrpc.newBlockingStub(channelResolver.apply(node))
              .withDeadlineAfter(CALL_TIMEOUT);
      return Optional.of(RpcErrors.call(() -> stub.describeGroup(request)))
          .filter(response -> !response.hasRedirect());
    } catch (TidemarkException _) {
      return Optional.empty();
    }
  }
}
