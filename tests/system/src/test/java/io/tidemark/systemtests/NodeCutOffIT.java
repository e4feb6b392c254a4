package io.tidemark.systemtests;

import static io.tidemark.systemtests.fixture.TaskFaultFixture.TIMEOUT;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import com.google.protobuf.ByteString;
import io.tidemark.api.Key;
import io.tidemark.api.TaskName;
import io.tidemark.archive.BackupLayout;
import io.tidemark.client.CommitResult;
import io.tidemark.client.TidemarkClient;
import io.tidemark.launcher.plan.ClusterOptions;
import io.tidemark.metadata.election.Election;
import io.tidemark.systemtests.fixture.Cli;
import io.tidemark.systemtests.fixture.TaskFaultFixture;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Map;
import java.util.function.BiPredicate;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;

/** The checkpoint advances while links of the owner, placement or a node drop all packets. */
class NodeCutOffIT {
  /** Longer than an owner takes to resign. */
  private static final Duration OBSERVATION_PERIOD = Duration.ofSeconds(5);

  @TempDir(cleanup = CleanupMode.ON_SUCCESS)
  static Path directory;

  @AutoClose static TaskFaultFixture fixture;
  private static BackupLayout layout;

  private Election.Leader owner;
  private BiPredicate<String, String> partition = (_, _) -> false;

  @BeforeAll
  static void startTask() {
    fixture =
        new TaskFaultFixture(
            directory,
            new ClusterOptions()
                .setRegionCount(12)
                .addConfigOverrides(Map.of("store.leader_return_delay", "1s")));
    layout = fixture.startTask(new TaskName("payments"), Duration.ofMillis(200));
  }

  @BeforeEach
  void findOwner() {
    TaskFaultFixture.waitUntil(
        "every node to lead a group",
        () ->
            fixture.client.getAdmin().listGroups().stream()
                    .map(group -> group.getLeader().getName())
                    .distinct()
                    .count()
                == fixture.cluster.getNodeCount());
    fixture.waitForAdvance(layout);
    owner = fixture.waitForElection();
  }

  @AfterEach
  void removePartition() {
    fixture.faults.network().removePartition(partition);
  }

  @Test
  void ownerReceivesReportsThroughARelay() {
    blockTraffic((sender, receiver) -> sender.equals("node-1") && receiver.equals(owner.name()));
    assertCheckpointAdvances();
    assertTermContinues();
  }

  @Test
  void nodeReachesPlacementThroughARelay() {
    blockTraffic((sender, receiver) -> sender.equals("node-1") && receiver.startsWith("placement"));
    assertCheckpointAdvances();
    TaskFaultFixture.waitUntil(
        "a status that names the link",
        () ->
            Cli.forCluster(fixture.cluster)
                .run("node", "list")
                .stdout()
                .contains("Node node-1: its link to placement-1 fails"));
  }

  @Test
  void clientThatIsCutOffFromTheLeaderCommitsThroughARelay() throws IOException {
    Key key = Key.ofUtf8("relayed");
    String leader = fixture.client.getAdmin().findRegion(key).leader();
    blockTraffic((sender, receiver) -> sender.equals("clients") && receiver.equals(leader));

    try (var _ = fixture.faults.routeClients();
        var client = TidemarkClient.connect(fixture.cluster.loadConfig())) {
      assertThat(client.runTransaction(transaction -> transaction.put(key, ByteString.EMPTY)))
          .isInstanceOf(CommitResult.Committed.class);
    }
  }

  @Test
  void ownerThatReachesOnlyZooKeeperResigns() {
    blockTraffic(
        (sender, receiver) -> receiver.equals(owner.name()) && !sender.startsWith("metadata"));
    assertCheckpointAdvances();
    assertThat(fixture.readCheckpoint(layout).owner().orElseThrow().name())
        .isNotEqualTo(owner.name());
  }

  @Test
  void groupsLeaveANodeThatDropsLargePackets() {
    partition = (sender, receiver) -> sender.equals("node-1") != receiver.equals("node-1");
    fixture.faults.network().dropLargePackets(partition);
    TaskFaultFixture.waitUntil(
        "other leaders",
        () ->
            fixture.client.getAdmin().listGroups().stream()
                .noneMatch(group -> group.getLeader().getName().equals("node-1")));
    assertCheckpointAdvances();
  }

  @Test
  void groupsLeaveANodeThatReachesNoMetadataServerAndDoNotReturn() {
    blockTraffic((sender, receiver) -> sender.equals("node-1") && receiver.startsWith("metadata"));

    await()
        .during(OBSERVATION_PERIOD)
        .atMost(TIMEOUT)
        .until(
            () ->
                fixture.client.getAdmin().listGroups().stream()
                    .noneMatch(group -> group.getLeader().getName().equals("node-1")));

    assertCheckpointAdvances();
  }

  @Test
  void keepsItsTermWhenTheStandbyMissesAnotherLeader() {
    blockTraffic(
        (sender, receiver) ->
            receiver.startsWith("coordinator")
                && sender.equals(receiver.equals(owner.name()) ? "node-1" : "node-2"));
    assertCheckpointAdvances();

    assertTermContinues();
  }

  @Test
  void keepsItsTermWhenANodeFreezesAndReturns() {
    fixture.cluster.pauseProcess("node-1");
    try {
      assertTermContinues();
    } finally {
      fixture.cluster.resumeProcess("node-1");
    }

    assertTermContinues();
  }

  private void blockTraffic(BiPredicate<String, String> newPartition) {
    partition = newPartition;
    fixture.faults.network().addPartition(partition);
  }

  /** The first advance may use a timestamp or a report from before the fault. */
  private void assertCheckpointAdvances() {
    fixture.waitForAdvance(layout);
    fixture.waitForAdvance(layout);
  }

  private void assertTermContinues() {
    await()
        .during(OBSERVATION_PERIOD)
        .atMost(TIMEOUT)
        .untilAsserted(() -> assertThat(fixture.waitForElection()).isEqualTo(owner));
  }
}
