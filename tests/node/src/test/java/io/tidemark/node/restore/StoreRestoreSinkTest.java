package io.tidemark.node.restore;

import static io.tidemark.node.InProcessCluster.createValues;
import static io.tidemark.node.InProcessCluster.waitUpToTimeout;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tidemark.api.GroupId;
import io.tidemark.api.KeyRange;
import io.tidemark.api.KeyRanges;
import io.tidemark.api.UnavailableException;
import io.tidemark.api.restore.RestoreSink;
import io.tidemark.api.restore.RestoreTarget;
import io.tidemark.node.InProcessCluster;
import io.tidemark.node.group.HostedGroups;
import java.io.IOException;
import java.util.Map;
import org.junit.jupiter.api.MethodOrderer;
import org.junit.jupiter.api.Order;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestMethodOrder;
import org.junit.jupiter.api.extension.RegisterExtension;

@TestMethodOrder(MethodOrderer.OrderAnnotation.class)
class StoreRestoreSinkTest {
  @RegisterExtension
  static final InProcessCluster cluster =
      new InProcessCluster(Map.of("store.disk_reserve_bytes", Long.toString(1L << 60)));

  @Test
  @Order(1)
  void reserveRefusesFilesFromEveryNodeButNotCommits() {
    var group = new GroupId(1);
    RestoreTarget target = cluster.getRestoreTarget();
    assertThat(target.fenceRanges("id", group, KeyRanges.of(KeyRange.ofUtf8("b", "c")))).isTrue();
    byte[] record = "bvalue".getBytes(UTF_8);

    for (String node : InProcessCluster.NODE_NAMES) {
      RestoreSink sink = cluster.getAdapter(node).getRestoreSink();
      assertThatThrownBy(
              () ->
                  sink.ingestVersions("id", group, writer -> writer.addVersion(record, 0, 1, 5, 1)))
          .isNotInstanceOf(UnavailableException.class)
          .hasMessageContainingAll("node-", "not enough disk space", "store.disk_reserve_bytes");
    }

    cluster.putValues(createValues("a/", 10, 10));
    target.commitRestore("id", group, target.fetchTimestamp());
    assertThat(cluster.scanPrefix("b")).isEmpty();
  }

  /** Expected to fail: only the caught-up members lease space, and a follower cannot refuse. */
  @Test
  @Order(2) // Changes the reserves.
  void knownIssueReplicaThatWasDownTakesRestoredFilesFromItsReserve() throws IOException {
    for (String node : InProcessCluster.NODE_NAMES) {
      cluster.stopNode(node);
    }
    cluster.startNode("node-1", Map.of("store.disk_reserve_bytes", "1"));
    cluster.startNode("node-2", Map.of("store.disk_reserve_bytes", "1"));
    var group = new GroupId(1);
    KeyRange range = KeyRange.ofUtf8("d", "e");
    RestoreSink sink = cluster.getAdapter(cluster.awaitLeader(group)).getRestoreSink();
    RestoreTarget target = cluster.getRestoreTarget();
    assertThat(target.fenceRanges("second", group, KeyRanges.of(range))).isTrue();
    byte[] record = "dvalue".getBytes(UTF_8);
    sink.ingestVersions("second", group, writer -> writer.addVersion(record, 0, 1, 5, 1));
    target.commitRestore("second", group, target.fetchTimestamp());
    long index = cluster.awaitLeaderReplica(group).getReplica().getStatus().appliedIndex();

    cluster.startNode("node-3");
    HostedGroups groups = cluster.getNode("node-3").getGroups();
    waitUpToTimeout()
        .ignoreExceptions()
        .until(() -> groups.getGroup(group).getReplica().getStatus().appliedIndex() >= index);

    long rowCount = groups.getGroup(group).getStore().countRows(KeyRanges.of(range));
    assertThatThrownBy(() -> assertThat(rowCount).as("restored rows in the reserve").isZero())
        .isInstanceOf(AssertionError.class)
        .hasMessageContaining("but was: 1L");
  }
}
