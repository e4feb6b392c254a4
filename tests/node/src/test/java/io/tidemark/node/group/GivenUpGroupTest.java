package io.tidemark.node.group;

import static io.tidemark.node.InProcessCluster.GROUPS;
import static io.tidemark.node.InProcessCluster.TIMEOUT;
import static io.tidemark.node.InProcessCluster.createValues;
import static io.tidemark.node.InProcessCluster.waitUpToTimeout;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.protobuf.ByteString;
import io.tidemark.api.GroupId;
import io.tidemark.api.Key;
import io.tidemark.api.KeyRange;
import io.tidemark.api.KeyRanges;
import io.tidemark.api.restore.RestoreTarget;
import io.tidemark.api.store.EmbeddedAdapter;
import io.tidemark.api.store.StoreAdapter;
import io.tidemark.client.admin.FleetAdmin;
import io.tidemark.metadata.zookeeper.Document;
import io.tidemark.node.InProcessCluster;
import io.tidemark.placement.metadata.LossyOverrides;
import io.tidemark.placement.metadata.StoreMetadata;
import java.io.File;
import java.io.IOException;
import java.util.List;
import java.util.Map;
import org.apache.commons.io.FileUtils;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.api.io.TempDir;

/** The target of a move loses its only replica, and the source continues from before the move. */
class GivenUpGroupTest {
  private static final String NODE = "node-3";
  private static final GroupId SOURCE = new GroupId(1);
  private static final GroupId TARGET = new GroupId(2);
  private static final Key MOVED_KEY = Key.ofUtf8("c");

  @RegisterExtension static final InProcessCluster cluster = new InProcessCluster(Map.of());

  @AutoClose private final FleetAdmin fleet = new FleetAdmin(cluster.getConfig());

  @Test
  void clusterIsReadOnlyUntilTheGroupReturnsWithItsWrites(
      @TempDir File oldSource, @TempDir File savedTarget) throws IOException {
    for (String name : List.of("node-1", "node-2")) {
      cluster.stopNode(name);
      fleet.removeNode(name, /* isForced= */ true);
      fleet.waitUntilSettled(TIMEOUT);
    }
    Map<Key, ByteString> oldValues = createValues("c/", 10, 10);
    Map<Key, ByteString> newValues = createValues("c/", 10, 20);
    cluster.putValues(oldValues);
    cluster.getAdmin().splitRegion(MOVED_KEY);
    cluster.stopNode(NODE);
    FileUtils.copyDirectory(getReplicaDirectory(SOURCE), oldSource);
    cluster.startNode(NODE);
    cluster.getAdmin().moveRegion(MOVED_KEY, TARGET);
    cluster.putValues(newValues);
    waitUpToTimeout()
        .until(() -> cluster.awaitLeaderReplica(SOURCE).getStore().listOutgoingMoves().isEmpty());
    cluster.stopNode(NODE);
    FileUtils.copyDirectory(getReplicaDirectory(TARGET), savedTarget);
    FileUtils.deleteDirectory(getReplicaDirectory(TARGET));
    replaceReplica(SOURCE, oldSource);
    cluster.startNode(NODE);

    for (GroupId group : List.of(SOURCE, TARGET)) {
      waitUpToTimeout().ignoreExceptions().untilAsserted(() -> fleet.overrideGroup(group));
    }

    assertThat(cluster.awaitLeaderReplica(SOURCE).getAppliedRegions().containsKey(MOVED_KEY))
        .isTrue();
    assertThat(cluster.scanPrefix("a/")).isEmpty();
    String error = "the cluster is read-only, because an override has given up the groups [2]";
    for (String prefix : List.of("a/", "p/")) {
      assertThatThrownBy(() -> cluster.putValues(createValues(prefix, 1, 10)))
          .hasMessageContaining(error);
    }
    assertThatThrownBy(() -> cluster.getAdmin().splitRegion(Key.ofUtf8("b")))
        .hasMessageContaining(error);
    KeyRanges emptyRanges = KeyRanges.of(KeyRange.ofPrefix(Key.ofUtf8("a/")));
    var adapter = (EmbeddedAdapter) StoreAdapter.loadAdapter(cluster.getConfig().source());
    RestoreTarget restoreTarget = cluster.getRestoreTarget();
    try (var rollbackTarget =
        adapter.openRollbackTarget(cluster.getConfig(), cluster.getMetadata())) {
      assertThatThrownBy(restoreTarget::checkWritable).hasMessageContaining(error);
      assertThatThrownBy(rollbackTarget::checkWritable).hasMessageContaining(error);
      assertThatThrownBy(() -> restoreTarget.reserveRanges("restore", SOURCE, emptyRanges))
          .hasMessageContaining(error);
      assertThatThrownBy(() -> restoreTarget.fenceRanges("restore", SOURCE, emptyRanges))
          .hasMessageContaining(error);
      assertThatThrownBy(() -> rollbackTarget.fenceRanges("rollback", emptyRanges))
          .hasMessageContaining(error);
    }
    assertThat(fleet.describeFleet().getUnsettledGroupsOrThrow(TARGET.value()))
        .contains("the cluster is read-only");

    cluster.stopNode(NODE);
    replaceReplica(TARGET, savedTarget);
    cluster.startNode(NODE);

    Document<LossyOverrides> overrides =
        StoreMetadata.of(cluster.getMetadata()).getLossyOverrides();
    waitUpToTimeout().until(() -> overrides.readValue().listWriteBlockingGroups().isEmpty());
    assertThat(GROUPS)
        .filteredOn(
            group -> cluster.awaitLeaderReplica(group).getAppliedRegions().containsKey(MOVED_KEY))
        .containsExactly(TARGET);
    assertThat(cluster.scanPrefix("c/")).isEqualTo(newValues);
    restoreTarget.checkWritable();
    cluster.putValues(oldValues);
    assertThat(cluster.scanPrefix("c/")).isEqualTo(oldValues);
  }

  private static void replaceReplica(GroupId group, File copy) throws IOException {
    FileUtils.deleteDirectory(getReplicaDirectory(group));
    FileUtils.copyDirectory(copy, getReplicaDirectory(group));
  }

  private static File getReplicaDirectory(GroupId group) {
    return cluster.getDataDirectory(NODE).resolve("raft/group-" + group).toFile();
  }
}
