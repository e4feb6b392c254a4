package io.tidemark.node.group;

import static io.tidemark.node.InProcessCluster.NODE_NAMES;
import static io.tidemark.node.InProcessCluster.waitUpToTimeout;
import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.protobuf.ByteString;
import io.tidemark.api.GroupId;
import io.tidemark.api.Key;
import io.tidemark.client.Snapshot;
import io.tidemark.client.TidemarkClient;
import io.tidemark.node.InProcessCluster;
import io.tidemark.placement.metadata.GroupAssignment;
import io.tidemark.placement.metadata.GroupTable;
import io.tidemark.placement.metadata.StoreMetadata;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

/** An override of one group while all nodes of another are down. */
class LeaderlessGroupTest {
  @RegisterExtension static final InProcessCluster cluster = new InProcessCluster(Map.of());

  /** Expected to fail: the other group may have taken any region in the lost entries. */
  @Test
  void knownIssueOverriddenGroupServesWhileAnotherHasNoLeader() {
    var group = new GroupId(1);
    Key key = Key.ofUtf8("a");
    cluster.putValues(Map.of(key, ByteString.EMPTY));
    var assignment =
        new GroupAssignment(
            new GroupId(4),
            List.of("node-4", "node-5", "node-6"),
            "node-4",
            null,
            /* needsRegions= */ false);
    StoreMetadata metadata = StoreMetadata.of(cluster.getMetadata());
    metadata
        .getGroupTable()
        .updateValue(table -> table.withMissingGroups(new GroupTable(5, List.of(assignment))));

    metadata.getLossyOverrides().updateValue(current -> current.withOverride(group, NODE_NAMES, 1));
    waitUpToTimeout()
        .until(
            () ->
                cluster.listNodes().stream()
                    .allMatch(node -> node.getGroups().listFencedGroups().contains(group)));

    // Each node attempts the repair every 2 s.
    var config = cluster.getConfig().withOverrides(Map.of("client.operation_timeout", "6s"));
    try (var client = TidemarkClient.connect(config)) {
      Snapshot snapshot = client.openSnapshot();
      assertThatThrownBy(() -> assertThatCode(() -> snapshot.get(key)).doesNotThrowAnyException())
          .isInstanceOf(AssertionError.class)
          .hasMessageContaining("waits for the repair of its regions");
    }
  }
}
