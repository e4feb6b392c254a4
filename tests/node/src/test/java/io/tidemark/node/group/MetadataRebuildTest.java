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
import io.tidemark.node.InProcessCluster;
import io.tidemark.placement.metadata.GroupAssignment;
import io.tidemark.placement.metadata.StoreMetadata;
import java.io.IOException;
import java.util.List;
import java.util.Map;
import org.apache.commons.io.FileUtils;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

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

    assertThat(cluster.scanPrefix("a/")).isEqualTo(values);
    assertThat(metadata.getGroupTable().readValue().findGroup(GROUP).orElseThrow().replicas())
        .doesNotContain("former");
  }
}
