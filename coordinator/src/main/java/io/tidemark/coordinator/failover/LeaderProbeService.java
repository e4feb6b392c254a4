package io.tidemark.coordinator.failover;

import io.grpc.stub.StreamObserver;
import io.tidemark.api.proto.AgentGrpc;
import io.tidemark.api.proto.AgentStatusMessage;
import io.tidemark.api.proto.LeaderProbeGrpc;
import io.tidemark.api.proto.ListReachableLeadersRequest;
import io.tidemark.api.proto.ListReachableLeadersResponse;
import io.tidemark.api.proto.SubscribeRequest;
import io.tidemark.coordinator.context.CoordinatorContext;
import io.tidemark.metadata.topology.Member;
import io.tidemark.runtime.rpc.RpcErrors;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.Callable;

/** Tests from which group leaders this coordinator would receive reports. Thread-safe. */
public final class LeaderProbeService extends LeaderProbeGrpc.LeaderProbeImplBase {
  private final CoordinatorContext context;

  public LeaderProbeService(CoordinatorContext context) {
    this.context = context;
  }

  @Override
  public void listReachableLeaders(
      ListReachableLeadersRequest request, StreamObserver<ListReachableLeadersResponse> observer) {
    RpcErrors.respond(observer, () -> probeNodes(request));
  }

  private ListReachableLeadersResponse probeNodes(ListReachableLeadersRequest request)
      throws InterruptedException {
    Set<String> names = Set.copyOf(request.getNodesList());
    List<Callable<Optional<String>>> probes =
        context.getNodes().stream()
            .filter(node -> names.contains(node.name()))
            .map(node -> createProbe(node, request.getIncarnation()))
            .toList();
    var response = ListReachableLeadersResponse.newBuilder();
    Probes.runProbes(probes).forEach(leader -> leader.ifPresent(response::addNodes));
    return response.build();
  }

  /** The probe yields the name of {@code node} if it leads a group. */
  private Callable<Optional<String>> createProbe(Member node, String incarnation) {
    return () -> {
      AgentStatusMessage status =
          AgentGrpc.newBlockingStub(context.channels().getChannel(node.name(), node.address()))
              .withDeadlineAfter(Probes.TIMEOUT)
              .getStatus(SubscribeRequest.newBuilder().setIncarnation(incarnation).build());
      return status.getStreamsCount() > 0 ? Optional.of(node.name()) : Optional.empty();
    };
  }
}
