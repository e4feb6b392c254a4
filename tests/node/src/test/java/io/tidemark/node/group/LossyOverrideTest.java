package io.tidemark.node.group;

import static io.tidemark.node.InProcessCluster.GROUPS;
import static io.tidemark.node.InProcessCluster.TIMEOUT;
import static io.tidemark.node.InProcessCluster.createValues;
import static io.tidemark.node.InProcessCluster.waitUpToTimeout;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.tidemark.api.GroupId;
import io.tidemark.api.Key;
import io.tidemark.api.KeyRange;
import io.tidemark.client.admin.FleetAdmin;
import io.tidemark.node.InProcessCluster;
import java.io.File;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Map;
import org.apache.commons.io.FileUtils;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.api.io.TempDir;

/** An override after which group 1 continues from a log that lacks moves of the other groups. */
class LossyOverrideTest {
  private static final GroupId LOSSY_GROUP = new GroupId(1);
  private static final GroupId INTACT_GROUP = new GroupId(2);

  @RegisterExtension static final InProcessCluster cluster = new InProcessCluster(Map.of());

  @AutoClose private final FleetAdmin fleet = new FleetAdmin(cluster.getConfig());

  @Test
  void everyKeyEndsInOneGroupAndARemovedNodeReturnsWithoutItsHistory(@TempDir File oldReplica)
      throws IOException {
    Map<Key, ByteString> unmovedValues = createValues("a/", 10, 10);
    Map<Key, ByteString> movedValues = createValues("c/", 10, 20);
    cluster.putValues(unmovedValues);
    cluster.putValues(createValues("c/", 10, 10));
    File replica = cluster.getDataDirectory("node-3").resolve("raft/group-1").toFile();
    stopCaughtUpNode("node-3");
    FileUtils.copyDirectory(replica, oldReplica);
    cluster.startNode("node-3");

    cluster.getAdmin().splitRegion(Key.ofUtf8("c"));
    cluster.getAdmin().moveRegion(Key.ofUtf8("c"), INTACT_GROUP);
    cluster.getAdmin().moveRegion(Key.ofUtf8("p"), LOSSY_GROUP);
    cluster.putValues(movedValues);
    cluster.putValues(createValues("p/", 10, 10));
    waitUpToTimeout().until(() -> GROUPS.stream().noneMatch(LossyOverrideTest::hasOutgoingMove));
    stopCaughtUpNode("node-3");
    cluster.getNode("node-1").getGroups().getGroup(LOSSY_GROUP).getReplica().saveSnapshot().join();
    cluster.stopNode("node-1");
    cluster.stopNode("node-2");
    FileUtils.deleteDirectory(replica);
    FileUtils.copyDirectory(oldReplica, replica);
    cluster.startNode("node-3");
    fleet.removeNode("node-1", /* isForced= */ true);
    fleet.removeNode("node-2", /* isForced= */ true);
    fleet.waitUntilSettled(TIMEOUT);

    assertThat(
            cluster
                .awaitLeaderReplica(LOSSY_GROUP)
                .getStore()
                .getRegions()
                .findOverlapping(createRange("", "p")))
        .containsExactly(createRange("", "c"));
    assertThat(cluster.scanPrefix("c/")).isEqualTo(movedValues);
    assertThat(cluster.scanPrefix("p/")).isEmpty();
    assertThat(GROUPS)
        .filteredOn(
            group ->
                cluster.awaitLeaderReplica(group).getAppliedRegions().containsKey(Key.ofUtf8("p")))
        .hasSize(1);
    cluster.getAdmin().moveRegion(Key.ofUtf8("a"), INTACT_GROUP);
    assertThat(cluster.scanPrefix("a/")).isEqualTo(unmovedValues);

    Path marker =
        Files.createFile(cluster.getDataDirectory("node-1").resolve("raft/group-1/marker"));
    cluster.startNode("node-1");
    waitUpToTimeout().until(() -> isCaughtUp("node-1", LOSSY_GROUP));
    assertThat(marker).doesNotExist();

    Files.createFile(marker);
    cluster.stopNode("node-1");
    cluster.startNode("node-1");
    waitUpToTimeout().until(() -> isCaughtUp("node-1", LOSSY_GROUP));
    assertThat(marker).as("a file of the replica that joined after the override").exists();
  }

  private static boolean hasOutgoingMove(GroupId group) {
    return !cluster.awaitLeaderReplica(group).getStore().listOutgoingMoves().isEmpty();
  }

  private static void stopCaughtUpNode(String node) throws IOException {
    for (GroupId group : GROUPS) {
      long index = cluster.awaitLeaderReplica(group).getReplica().getStatus().appliedIndex();
      waitUpToTimeout()
          .until(
              () ->
                  isCaughtUp(node, group)
                      && cluster
                              .getNode(node)
                              .getGroups()
                              .getGroup(group)
                              .getReplica()
                              .getDurableIndex()
                          >= index);
    }
    cluster.stopNode(node);
  }

  private static boolean isCaughtUp(String node, GroupId group) {
    return cluster
        .getNode(node)
        .getGroups()
        .findGroup(group)
        .filter(hosted -> hosted.getReplica().isCaughtUp())
        .isPresent();
  }

  private static KeyRange createRange(String startKey, String endKey) {
    return KeyRange.ofBounds(Key.ofUtf8(startKey), Key.ofUtf8(endKey));
  }
}
