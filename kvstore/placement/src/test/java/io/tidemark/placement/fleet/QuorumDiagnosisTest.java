package io.tidemark.placement.fleet;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.api.proto.GroupRoute;
import io.tidemark.api.proto.NodeAddress;
import io.tidemark.api.proto.PingNodeResponse;
import io.tidemark.api.proto.WaitingReplica;
import io.tidemark.placement.metadata.GroupAssignment;
import io.tidemark.placement.metadata.GroupTable;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.junit.jupiter.api.Test;

class QuorumDiagnosisTest {
  private static final List<String> NODES = List.of("a", "b", "c");
  private static final GroupAssignment GROUP =
      GroupTable.EMPTY.withNewGroup(NODES, "a").groups().getFirst();
  private static final Optional<PingNodeResponse> HEALTHY =
      Optional.of(PingNodeResponse.getDefaultInstance());

  @Test
  void namesTheNodeThatARestartedReplicaWaitsFor() {
    var answers = Map.of("a", createAnswer(NODES), "b", createAnswer(NODES, "c"));

    assertThat(new QuorumDiagnosis(GROUP, Optional.empty(), answers).describeMissingReport())
        .isEqualTo("no leader among [a, b, c]; b has restarted and waits for [c]");
  }

  @Test
  void namesTheVoterThatALearnerCannotReplace() {
    var answers = Map.of("a", createAnswer(List.of("a", "b")), "c", createAnswer(NODES));

    assertThat(new QuorumDiagnosis(GROUP, Optional.empty(), answers).describeMissingReport())
        .endsWith("; a majority of its voters [a, b] waits for [b]");
  }

  @Test
  void namesALeaderThatHasNotReported() {
    var follower = PingNodeResponse.newBuilder().putLeaders(GROUP.group().value(), "a").build();
    var answers = Map.of("b", Optional.of(follower), "c", createAnswer(NODES));
    assertThat(new QuorumDiagnosis(GROUP, Optional.empty(), answers).describeMissingReport())
        .isEqualTo("placement has no report from a, which is the leader according to b");
  }

  @Test
  void assumesNothingAboutAnUnreachableMajority() {
    Map<String, Optional<PingNodeResponse>> answers =
        Map.of("a", Optional.empty(), "b", Optional.empty(), "c", createAnswer(NODES));
    assertThat(new QuorumDiagnosis(GROUP, Optional.empty(), answers).describeMissingReport())
        .isEqualTo("placement has no report, and cannot reach [a, b], which may be serving");
  }

  @Test
  void blocksAStopOnceAPeerIsSilentAlthoughTheLastReportCountsIt() {
    var diagnosis =
        new QuorumDiagnosis(GROUP, createRoute(NODES), Map.of("a", HEALTHY, "b", HEALTHY));

    assertThat(diagnosis.findStopBlocker("a"))
        .contains("of its voters [a, b, c], only [b] would be running and caught up");
    assertThat(diagnosis.findStopBlocker("c")).isEmpty();
  }

  @Test
  void allowsOnlyTheLearnerToStopWhileThereAreTwoVoters() {
    var answers = Map.of("a", HEALTHY, "b", HEALTHY, "c", HEALTHY);
    var diagnosis = new QuorumDiagnosis(GROUP, createRoute(List.of("a", "b")), answers);

    assertThat(diagnosis.listLearners()).containsExactly("c");
    assertThat(NODES.stream().filter(node -> diagnosis.findStopBlocker(node).isEmpty()))
        .containsExactly("c");
  }

  private static Optional<GroupRoute> createRoute(List<String> voters) {
    var route = GroupRoute.newBuilder().addAllCaughtUpMembers(voters);
    voters.forEach(voter -> route.addReplicas(NodeAddress.newBuilder().setName(voter)));
    return Optional.of(route.build());
  }

  private static Optional<PingNodeResponse> createAnswer(
      List<String> voters, String... awaitedMembers) {
    var replica =
        WaitingReplica.newBuilder()
            .addAllVoters(voters)
            .addAllAwaitedMembers(List.of(awaitedMembers));
    return Optional.of(
        PingNodeResponse.newBuilder()
            .putWaitingReplicas(GROUP.group().value(), replica.build())
            .build());
  }
}
