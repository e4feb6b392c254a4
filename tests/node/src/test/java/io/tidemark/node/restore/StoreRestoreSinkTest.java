package io.tidemark.node.restore;

import static io.tidemark.node.InProcessCluster.createValues;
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
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

class StoreRestoreSinkTest {
  @RegisterExtension
  static final InProcessCluster cluster =
      new InProcessCluster(Map.of("store.disk_reserve_bytes", Long.toString(1L << 60)));

  @Test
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
}
