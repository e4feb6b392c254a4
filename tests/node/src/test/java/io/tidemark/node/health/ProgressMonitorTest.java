package io.tidemark.node.health;

import static com.google.common.util.concurrent.Uninterruptibles.awaitUninterruptibly;
import static io.tidemark.node.InProcessCluster.GROUPS;
import static io.tidemark.node.InProcessCluster.NODE_NAMES;
import static io.tidemark.node.InProcessCluster.createValues;
import static io.tidemark.node.InProcessCluster.waitUpToTimeout;
import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.api.GroupId;
import io.tidemark.client.admin.FleetAdmin;
import io.tidemark.node.InProcessCluster;
import io.tidemark.node.batch.ProposalPriority;
import io.tidemark.node.group.HostedGroup;
import java.io.Closeable;
import java.io.RandomAccessFile;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CountDownLatch;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

/** Blocks the threads that serve reads, as a stalled disk does. Raft's heartbeats continue. */
class ProgressMonitorTest {
  private static final Duration OBSERVATION_PERIOD = Duration.ofSeconds(5);

  @RegisterExtension
  static final InProcessCluster cluster =
      new InProcessCluster(Map.of("store.leader_return_delay", "1s"));

  private final CountDownLatch stallEnd = new CountDownLatch(1);

  @BeforeEach
  void waitUntilEveryNodeLeads() {
    waitUpToTimeout()
        .until(() -> NODE_NAMES.stream().noneMatch(node -> listLedGroups(node).isEmpty()));
  }

  @AfterEach
  void endStall() {
    stallEnd.countDown();
  }

  @Test
  void stalledNodeLeadsNoGroupUntilItRecovers() {
    stallNode("node-1");

    waitUpToTimeout().during(OBSERVATION_PERIOD).until(() -> listLedGroups("node-1").isEmpty());
    List.of("a", "h", "p").forEach(prefix -> cluster.putValues(createValues(prefix, 1, 1)));
    try (var fleet = new FleetAdmin(cluster.getConfig())) {
      waitUpToTimeout()
          .until(
              () ->
                  fleet.describeFleet().getNodesList().stream()
                      .anyMatch(
                          node ->
                              node.getName().equals("node-1")
                                  && !node.getIneligibilityReason().isEmpty()));
    }

    endStall();
    waitUntilEveryNodeLeads();
  }

  @Test
  void leadersStayWhileAllNodesAreStalled() {
    NODE_NAMES.forEach(this::stallNode);

    waitUpToTimeout()
        .untilAsserted(
            () -> {
              List<Long> terms = listTerms();
              Thread.sleep(OBSERVATION_PERIOD);
              assertThat(listTerms()).isEqualTo(terms);
            });
  }

  @Test
  void stalledLeaderStaysUntilAMajorityCanSaveAVote() throws Exception {
    GroupId group = listLedGroups("node-1").iterator().next();

    try (var _ = blockTrialVotes("node-2", group)) {
      try (var _ = blockTrialVotes("node-1", group)) {
        stallNode("node-1");
        waitUpToTimeout()
            .during(OBSERVATION_PERIOD)
            .until(() -> listLedGroups("node-1").contains(group));
      }
      waitUpToTimeout().until(() -> listLedGroups("node-3").contains(group));
    }
  }

  private void stallNode(String node) {
    for (HostedGroup group : cluster.getNode(node).getGroups().listGroups()) {
      group.getBatcher().getCompletionExecutor().execute(() -> awaitUninterruptibly(stallEnd));
      var _ = group.getBatcher().submitCommands(List.of(), ProposalPriority.IMMEDIATE);
    }
  }

  /** Replaces the file with a FIFO, which blocks a writer until a reader opens it. */
  private static Closeable blockTrialVotes(String node, GroupId group) throws Exception {
    Path fifo = cluster.getDataDirectory(node).resolve("raft/group-" + group, "trial_vote.tmp");
    assertThat(new ProcessBuilder("mkfifo", fifo.toString()).start().waitFor()).isZero();
    return () -> {
      try (var _ = new RandomAccessFile(fifo.toFile(), "rw")) {
        Files.delete(fifo);
      }
    };
  }

  private static Set<GroupId> listLedGroups(String node) {
    return cluster.getAdapter(node).getFeed().listLedGroups();
  }

  private static List<Long> listTerms() {
    return GROUPS.stream()
        .map(group -> cluster.awaitLeaderReplica(group).getReplica().getStatus().term())
        .toList();
  }
}
