package io.tidemark.node.group;

import static io.tidemark.node.InProcessCluster.GROUPS;
import static io.tidemark.node.InProcessCluster.NODE_NAMES;
import static io.tidemark.node.InProcessCluster.TIMEOUT;
import static io.tidemark.node.InProcessCluster.createValues;
import static io.tidemark.node.InProcessCluster.waitUpToTimeout;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.tidemark.api.GroupId;
import io.tidemark.api.Key;
import io.tidemark.api.proto.MetadataRebuildGrpc;
import io.tidemark.api.proto.RebuildMetadataRequest;
import io.tidemark.metadata.zookeeper.Document;
import io.tidemark.node.InProcessCluster;
import io.tidemark.placement.metadata.GroupAssignment;
import io.tidemark.placement.metadata.GroupTable;
import io.tidemark.placement.metadata.LossyOverride;
import io.tidemark.placement.metadata.LossyOverride.RepairState;
import io.tidemark.placement.metadata.LossyOverrides;
import io.tidemark.placement.metadata.StoreMetadata;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import org.apache.commons.io.FileUtils;
import org.junit.jupiter.api.MethodOrderer;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestMethodOrder;
import org.junit.jupiter.api.extension.RegisterExtension;

@TestMethodOrder(MethodOrderer.MethodName.class)
class MetadataRebuildTest {
  private static final GroupId GROUP = new GroupId(1);

  @RegisterExtension static final InProcessCluster cluster = new InProcessCluster(Map.of());

  @Test
  void addsAMemberWithALostDiskToAGroupThatAlsoListsAFormerMember() throws IOException {
    Map<Key, ByteString> values = createValues("a/", 10, 10);
    cluster.putValues(values);
    StoreMetadata metadata = StoreMetadata.of(cluster.getMetadata());
    for (String name : NODE_NAMES) {
      metadata.getShutdownRecords().consumeRecords(name); // The stop then leaves no record.
      cluster.stopNode(name);
    }
    FileUtils.deleteDirectory(cluster.getDataDirectory("node-3").resolve("raft/group-1").toFile());
    var rebuilt =
        new GroupAssignment(GROUP, List.of("node-1", "node-2", "former"), "node-1", null, false);
    metadata.getGroupTable().updateValue(table -> table.withAssignment(rebuilt));
    for (String name : NODE_NAMES) {
      cluster.startNode(name);
    }

    rebuildMetadata();

    assertThat(cluster.scanPrefix("a/")).isEqualTo(values);
    assertThat(metadata.getGroupTable().readValue().findGroup(GROUP).orElseThrow().replicas())
        .doesNotContain("former");
  }

  @Test
  void restoresTheOverridesFromTheNodesAndDiscardsAnExcludedReplica() throws IOException {
    Map<Key, ByteString> values = createValues("b/", 10, 10);
    cluster.putValues(values);
    StoreMetadata metadata = StoreMetadata.of(cluster.getMetadata());
    Document<LossyOverrides> record = metadata.getLossyOverrides();
    var files = new OverrideFiles(cluster.getDataDirectory("node-2"));
    cluster.stopNode("node-1");
    Path marker =
        Files.createFile(cluster.getDataDirectory("node-1").resolve("raft/group-1/marker"));
    // No node hosts group 99, so its repair stays pending.
    var repaired =
        new LossyOverride(
            GROUP,
            5,
            List.of("node-2", "node-3"),
            Map.of(),
            RepairState.REPAIRED,
            1,
            /* wasSkipped= */ false,
            /* blocksWrites= */ false);
    LossyOverrides overrides =
        new LossyOverrides(List.of(repaired)).withOverride(new GroupId(99), NODE_NAMES, 7);
    record.updateValue(_ -> overrides);
    waitUpToTimeout()
        .until(() -> files.readCopy().equals(overrides) && files.findNumber(GROUP).isPresent());

    record.updateValue(_ -> LossyOverrides.EMPTY);
    waitUpToTimeout().until(() -> record.readValue().equals(overrides));

    cluster.stopNode("node-2");
    cluster.stopNode("node-3");
    record.updateValue(_ -> LossyOverrides.EMPTY);
    metadata.getGroupTable().updateValue(_ -> GroupTable.EMPTY);
    for (String name : NODE_NAMES) {
      cluster.startNode(name);
    }
    rebuildMetadata();

    assertThat(record.readValue()).isEqualTo(overrides);
    waitUpToTimeout().until(() -> Files.notExists(marker));
    assertThat(cluster.scanPrefix("b/")).isEqualTo(values);
    waitUpToTimeout()
        .until(
            () ->
                cluster.awaitLeaderReplica(GROUP).getReplica().listCaughtUpMembers().size()
                    == NODE_NAMES.size());
  }

  private static void rebuildMetadata() {
    var request = RebuildMetadataRequest.newBuilder().setNodeCount(NODE_NAMES.size()).build();
    waitUpToTimeout()
        .ignoreExceptions()
        .until(
            () ->
                MetadataRebuildGrpc.newBlockingStub(cluster.getChannel("node-1"))
                        .withDeadlineAfter(TIMEOUT)
                        .rebuildMetadata(request)
                        .getGroupCount()
                    == GROUPS.size());
  }
}
