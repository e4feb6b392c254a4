package io.tidemark.backupadapter;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.protobuf.ByteString;
import io.tidemark.api.Key;
import io.tidemark.api.KeyRanges;
import io.tidemark.api.UnavailableException;
import io.tidemark.api.restore.RollbackTarget;
import io.tidemark.node.InProcessCluster;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

class RollbackDiskSpaceTest {
  @RegisterExtension
  static final InProcessCluster cluster =
      new InProcessCluster(Map.of("store.disk_reserve_bytes", Long.toString(1L << 60)));

  @Test
  void stagingLeavesTheReserveToCommits() {
    Key key = Key.ofUtf8("a");
    try (var target = new ClusterRollbackTarget(cluster.getConfig(), cluster.getMetadata())) {
      RollbackTarget.Staging staging = target.fenceRanges("id", KeyRanges.ALL);
      staging.addWrite(key, ByteString.EMPTY);

      assertThatThrownBy(staging::finishStaging)
          .isNotInstanceOf(UnavailableException.class)
          .hasMessageContainingAll("on node node-", "not enough disk space");

      assertThat(target.tryAbortRollback("id")).isTrue();
    }
    cluster.putValues(Map.of(key, ByteString.EMPTY));
  }

  @Test
  void previewFindsThatANodeLacksTheSpace() {
    try (var target = new ClusterRollbackTarget(cluster.getConfig(), cluster.getMetadata())) {
      RollbackTarget.SpaceCheck check = target.beginSpaceCheck(KeyRanges.ALL);
      check.checkDiskSpace();

      check.addWrite(Key.ofUtf8("a"), ByteString.EMPTY);

      assertThatThrownBy(check::checkDiskSpace)
          .hasMessageContainingAll("on node node-", "not enough disk space");
    }
  }
}
