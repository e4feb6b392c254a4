package io.tidemark.node.group;

import static io.tidemark.node.InProcessCluster.GROUPS;
import static io.tidemark.node.InProcessCluster.NODE_NAMES;
import static io.tidemark.node.InProcessCluster.createValues;
import static io.tidemark.node.InProcessCluster.waitUpToTimeout;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tidemark.api.UnavailableException;
import io.tidemark.node.InProcessCluster;
import io.tidemark.placement.metadata.ShutdownRecord;
import io.tidemark.placement.metadata.ShutdownRecords;
import io.tidemark.placement.metadata.StoreMetadata;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

/** Demotion, promotion and shutdown records, through the nodes and ZooKeeper. */
class DeadNodeTest {
  @RegisterExtension static final InProcessCluster cluster = new InProcessCluster(Map.of());

  private final ShutdownRecords records =
      StoreMetadata.of(cluster.getMetadata()).getShutdownRecords();

  @BeforeEach
  void waitUntilCaughtUp() {
    for (String name : NODE_NAMES) {
      waitUpToTimeout()
          .until(
              () ->
                  cluster.getNode(name).getGroups().listGroups().stream()
                          .filter(group -> group.getReplica().isCaughtUp())
                          .count()
                      == GROUPS.size());
    }
  }

  @Test
  void demotesACrashedNodeSurvivesASecondCrashAndPromotesItAgain() throws IOException {
    crashNode("node-3");
    waitUpToTimeout().untilAsserted(() -> assertVoters("node-1", "node-2"));
    cluster.putValues(createValues("a/", 1, 1));

    crashNode("node-2");
    cluster.startNode("node-2");

    waitUpToTimeout().untilAsserted(() -> assertVoters("node-1", "node-2"));
    assertThat(cluster.scanPrefix("a/")).isEqualTo(createValues("a/", 1, 1));
    cluster.startNode("node-3");
    waitUpToTimeout().untilAsserted(() -> assertVoters("node-1", "node-2", "node-3"));
  }

  @Test
  void keepsAStoppedNodeAsAVoterSoThatItCanElectAfterAnotherDies() throws IOException {
    cluster.stopNode("node-3");
    waitUpToTimeout()
        .during(Duration.ofSeconds(6))
        .untilAsserted(() -> assertVoters("node-1", "node-2", "node-3"));
    cluster.putValues(createValues("b/", 1, 1));

    crashNode("node-2");
    cluster.startNode("node-3");

    waitUpToTimeout().untilAsserted(() -> assertVoters("node-1", "node-3"));
    assertThat(cluster.scanPrefix("b/")).isEqualTo(createValues("b/", 1, 1));
    cluster.startNode("node-2");
  }

  @Test
  void eachStartConsumesTheRecordsAndRejectsALateWrite() {
    var written = Map.of(1, new ShutdownRecord(5, 4, 10, List.of("a", "b")));
    ShutdownRecords.Start firstStart = records.consumeRecords("other-node");
    records.writeRecords(firstStart, written);

    ShutdownRecords.Start secondStart = records.consumeRecords("other-node");
    assertThat(secondStart.records()).isEqualTo(written);
    assertThat(records.consumeRecords("other-node").records()).isEmpty();

    assertThatThrownBy(() -> records.writeRecords(secondStart, written))
        .isInstanceOf(UnavailableException.class);
    assertThat(records.readRecord("other-node", GROUPS.getFirst())).isEmpty();
  }

  /** Makes the write of the shutdown records fail, so the node leaves what a crash would. */
  private void crashNode(String name) throws IOException {
    records.consumeRecords(name);
    cluster.stopNode(name);
  }

  private static void assertVoters(String... expectedVoters) {
    for (var group : GROUPS) {
      assertThat(cluster.awaitLeaderReplica(group).getReplica().getMembers())
          .containsExactlyInAnyOrder(expectedVoters);
    }
  }
}
