package io.tidemark.node;

import static io.tidemark.node.InProcessCluster.NODE_NAMES;
import static io.tidemark.node.InProcessCluster.createValues;
import static io.tidemark.node.InProcessCluster.waitUpToTimeout;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.tidemark.api.GroupId;
import io.tidemark.api.Key;
import io.tidemark.api.proto.NodeStatus;
import io.tidemark.client.admin.FleetAdmin;
import io.tidemark.engine.proto.Command;
import io.tidemark.engine.proto.CommandBatch;
import io.tidemark.engine.proto.SplitRegions;
import io.tidemark.node.group.HostedGroups;
import java.io.IOException;
import java.io.RandomAccessFile;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class ReplicaRepairTest {
  private static final GroupId GROUP = new GroupId(1);
  private static final Map<Key, ByteString> VALUES = createValues("a/", 300, 1000);

  @RegisterExtension
  static final InProcessCluster cluster = new InProcessCluster(Map.of("store.scrub_period", "2s"));

  @BeforeEach
  void saveSnapshots() {
    cluster.putValues(VALUES);
    for (String node : NODE_NAMES) {
      awaitRecovery(node);
      waitUpToTimeout()
          .ignoreExceptions()
          .untilAsserted(() -> getGroups(node).getGroup(GROUP).getReplica().saveSnapshot().join());
    }
  }

  @Test
  void rebuildsALeaderWithADamagedTableThatNothingReads() throws IOException {
    String leader = cluster.awaitLeader(GROUP);
    Path marker = createMarker(leader);

    flipMiddleBit(findLargestFile(leader, ".sst"));

    awaitRebuild(leader, marker);
  }

  @Test
  void rebuildsOnlyTheReplicaWhoseStateDiffers() throws IOException {
    Path marker = createMarker("node-1");
    List<Path> otherMarkers = List.of(createMarker("node-2"), createMarker("node-3"));
    var split = SplitRegions.newBuilder().addSplitKeys(ByteString.copyFromUtf8("b"));
    var batch = CommandBatch.newBuilder().addCommands(Command.newBuilder().setSplitRegions(split));

    var _ = getGroups("node-1").getGroup(GROUP).getStore().applyBatch(0, batch.build());

    awaitRebuild("node-1", marker);
    assertThat(otherMarkers).allMatch(Files::exists);
    assertThat(getGroups("node-1").getGroup(GROUP).getAppliedRegions().size()).isEqualTo(1);
  }

  @ParameterizedTest
  @ValueSource(strings = {"raft_meta", "__raft_snapshot_meta", "MANIFEST-"})
  void rebuildsAReplicaThatStartsWithADamagedFile(String namePart) throws IOException {
    cluster.stopNode("node-2");
    Path marker = createMarker("node-2");
    flipMiddleBit(findLargestFile("node-2", namePart));

    cluster.startNode("node-2");

    awaitRebuild("node-2", marker);
  }

  @Test
  void keepsTwoDamagedReplicasUntilEachCanBeRebuilt() throws IOException {
    cluster.stopNode("node-3");
    Path firstMarker = createMarker("node-1");
    Path secondMarker = createMarker("node-2");
    waitUpToTimeout().until(() -> getGroups("node-1").getGroup(GROUP).getReplica().isCaughtUp());

    flipMiddleBit(findLargestFile("node-1", "state.pb"));
    flipMiddleBit(findLargestFile("node-2", "state.pb"));

    waitUpToTimeout().until(() -> reportsDamage("node-1") && reportsDamage("node-2"));
    waitUpToTimeout()
        .during(Duration.ofSeconds(5))
        .failFast(() -> Files.notExists(firstMarker) || Files.notExists(secondMarker))
        .until(() -> reportsDamage("node-1") && reportsDamage("node-2"));
    assertThat(cluster.scanPrefix("a/")).isEqualTo(VALUES);
    try (var fleet = new FleetAdmin(cluster.getConfig())) {
      waitUpToTimeout()
          .untilAsserted(
              () ->
                  assertThat(fleet.describeFleet().getNodesList())
                      .filteredOn(node -> node.getReplicaFailure().contains("damaged"))
                      .map(NodeStatus::getName)
                      .containsExactlyInAnyOrder("node-1", "node-2"));
    }

    cluster.startNode("node-3");

    awaitRebuild("node-1", firstMarker);
    awaitRebuild("node-2", secondMarker);
  }

  /** Waits until the node has new files and no others, and serves the rows from them. */
  private static void awaitRebuild(String node, Path marker) {
    waitUpToTimeout().until(() -> Files.notExists(marker));
    awaitRecovery(node);
    waitUpToTimeout()
        .until(() -> Files.notExists(getRaftPath(node).resolveSibling("group-1.damaged")));
    waitUpToTimeout()
        .ignoreExceptions()
        .untilAsserted(
            () -> cluster.awaitLeaderReplica(GROUP).getReplica().transferLeadership(node).join());
    assertThat(cluster.scanPrefix("a/")).isEqualTo(VALUES);
  }

  private static void awaitRecovery(String node) {
    waitUpToTimeout()
        .ignoreExceptions()
        .until(
            () ->
                getGroups(node).findReplicaFailure().isEmpty()
                    && getGroups(node).getGroup(GROUP).getReplica().isCaughtUp());
  }

  private static boolean reportsDamage(String node) {
    return getGroups(node).findReplicaFailure().orElse("").contains("is damaged");
  }

  private static HostedGroups getGroups(String node) {
    return cluster.getNode(node).getGroups();
  }

  private static Path getRaftPath(String node) {
    return cluster.getDataDirectory(node).resolve("raft/group-1");
  }

  /** Creates a file that disappears when the replica is set aside. */
  private static Path createMarker(String node) throws IOException {
    return Files.writeString(getRaftPath(node).resolve("marker"), "");
  }

  private static Path findLargestFile(String node, String namePart) throws IOException {
    try (Stream<Path> paths = Files.walk(getRaftPath(node))) {
      return paths
          .filter(path -> path.getFileName().toString().contains(namePart))
          .max(Comparator.comparingLong(path -> path.toFile().length()))
          .orElseThrow();
    }
  }

  private static void flipMiddleBit(Path path) throws IOException {
    try (var file = new RandomAccessFile(path.toFile(), "rw")) {
      file.seek(file.length() / 2);
      int value = file.read();
      file.seek(file.length() / 2);
      file.write(value ^ 1);
    }
  }
}
