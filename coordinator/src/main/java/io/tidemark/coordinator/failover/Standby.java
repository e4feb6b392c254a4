package io.tidemark.coordinator.failover;

import com.google.protobuf.Empty;
import io.grpc.Channel;
import io.grpc.StatusRuntimeException;
import io.tidemark.api.IncarnationId;
import io.tidemark.api.proto.FindObjectsRequest;
import io.tidemark.api.proto.LeaderProbeGrpc;
import io.tidemark.api.proto.ListReachableLeadersRequest;
import io.tidemark.api.proto.StorageProbeGrpc;
import io.tidemark.coordinator.context.CoordinatorContext;
import io.tidemark.metadata.topology.MemberRole;
import java.time.Duration;
import java.util.List;
import java.util.Set;
import java.util.function.Supplier;

/** Requests the probes of another coordinator. One that does not answer has empty results. */
record Standby(String name, Channel channel) {
  private static final Duration CALL_TIMEOUT = Probes.TIMEOUT.plusMillis(500);

  static List<Standby> listStandbys(CoordinatorContext context) {
    return context.metadata().getMembership().getCachedMembers(MemberRole.COORDINATOR).stream()
        .filter(member -> !member.name().equals(context.name()))
        .map(
            member ->
                new Standby(
                    member.name(), context.channels().getChannel(member.name(), member.address())))
        .toList();
  }

  Set<String> listWritableTasks() {
    return callProbe(
        () ->
            StorageProbeGrpc.newBlockingStub(channel)
                .withDeadlineAfter(CALL_TIMEOUT)
                .listWritableTasks(Empty.getDefaultInstance())
                .getIncarnationsList());
  }

  Set<String> listReachableLeaders(IncarnationId incarnation, Set<String> nodes) {
    var request =
        ListReachableLeadersRequest.newBuilder()
            .setIncarnation(incarnation.value())
            .addAllNodes(nodes)
            .build();
    return callProbe(
        () ->
            LeaderProbeGrpc.newBlockingStub(channel)
                .withDeadlineAfter(CALL_TIMEOUT)
                .listReachableLeaders(request)
                .getNodesList());
  }

  int countObjects(IncarnationId incarnation, List<String> objectNames) {
    var request =
        FindObjectsRequest.newBuilder()
            .setIncarnation(incarnation.value())
            .addAllObjectNames(objectNames)
            .build();
    Set<String> foundNames =
        callProbe(
            () ->
                StorageProbeGrpc.newBlockingStub(channel)
                    .withDeadlineAfter(CALL_TIMEOUT)
                    .findObjects(request)
                    .getObjectNamesList());
    return Math.toIntExact(objectNames.stream().filter(foundNames::contains).count());
  }

  private static Set<String> callProbe(Supplier<List<String>> call) {
    try {
      return Set.copyOf(call.get());
    } catch (StatusRuntimeException _) {
      return Set.of(); // The standby is down, or has no connection to the metadata servers.
    }
  }
}
