package io.tidemark.node;

import static io.tidemark.node.InProcessCluster.createValues;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.protobuf.ByteString;
import io.tidemark.api.GroupId;
import io.tidemark.api.InvalidInputException;
import io.tidemark.api.Key;
import io.tidemark.api.KeyRange;
import io.tidemark.api.KeyRanges;
import io.tidemark.client.Snapshot;
import io.tidemark.client.admin.ClusterAdmin;
import java.io.IOException;
import java.util.Map;
import java.util.Optional;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

class NodeTest {

  @RegisterExtension static final InProcessCluster cluster = new InProcessCluster(Map.of());

  @Test
  void keepsCommitsAndRegionsAcrossRestartOfAllNodes() throws IOException {
    Map<Key, ByteString> values = createValues("restart/", 100, 100);
    cluster.putValues(values);
    Key splitKey = Key.ofUtf8("restart/00050");
    cluster.getAdmin().splitRegion(splitKey);
    cluster.getAdmin().moveRegion(splitKey, new GroupId(1));
    cluster.awaitLeaderReplica(new GroupId(1)).getReplica().saveSnapshot().join();

    for (String name : InProcessCluster.NODE_NAMES) {
      cluster.stopNode(name);
    }
    for (String name : InProcessCluster.NODE_NAMES) {
      cluster.startNode(name);
    }

    assertThat(cluster.scanPrefix("restart/")).isEqualTo(values);
    assertThat(cluster.getAdmin().findRegion(splitKey).group()).isEqualTo(new GroupId(1));
  }

  @Test
  void readsMoreRangesThanFitInOneOperation() {
    Map<Key, ByteString> values = createValues("x".repeat(4000), 1500, 1);
    cluster.putValues(values);
    var ranges =
        new KeyRanges(
            values.keySet().stream().map(key -> new KeyRange(key, key.getSuccessor())).toList());

    Snapshot snapshot = cluster.getClient().openSnapshot();

    assertThat(snapshot.scan(ranges).count()).isEqualTo(values.size());
    assertThat(snapshot.computeChecksum(ranges).keyCount()).isEqualTo(values.size());
  }

  @Test
  void ignoresSplitKeysOfRepeatedInitialization() {
    cluster.initializeCluster("j", "k");

    assertThat(cluster.getAdmin().findRegion(Key.ofUtf8("j")).range())
        .isEqualTo(KeyRange.ofUtf8("h", "p"));
  }

  @Test
  void splitsAndMergesIdempotently() {
    ClusterAdmin admin = cluster.getAdmin();
    Key key = Key.ofUtf8("c");

    assertThat(admin.splitRegion(key)).isTrue();
    assertThat(admin.splitRegion(key)).isFalse();
    assertThat(admin.moveRegion(key, new GroupId(3))).isTrue();
    assertThat(admin.moveRegion(key, new GroupId(3))).isFalse();
    assertThat(admin.findRegion(key).range()).isEqualTo(KeyRange.ofUtf8("c", "h"));
    assertThat(admin.mergeRegions(key)).isTrue();
    assertThat(admin.mergeRegions(key)).isFalse();
    assertThat(admin.findRegion(key).range()).isEqualTo(KeyRange.ofUtf8("", "h"));
  }

  @Test
  void transfersLeadershipOnlyToReplica() {
    var group = new GroupId(2);
    String oldLeader = cluster.awaitLeader(group);

    assertThat(cluster.getAdmin().transferLeader(group, Optional.empty()))
        .isNotEqualTo(oldLeader)
        .isIn(InProcessCluster.NODE_NAMES);
    assertThatThrownBy(() -> cluster.getAdmin().transferLeader(group, Optional.of("node-9")))
        .isInstanceOf(InvalidInputException.class)
        .hasMessageContaining("node 'node-9' is not a replica of group 2");
  }
}
