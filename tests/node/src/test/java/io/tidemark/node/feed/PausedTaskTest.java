package io.tidemark.node.feed;

import static io.tidemark.node.InProcessCluster.createValues;
import static io.tidemark.node.InProcessCluster.waitUpToTimeout;
import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.api.GroupId;
import io.tidemark.api.Key;
import io.tidemark.api.feed.ChangeFeed;
import io.tidemark.api.feed.Watermark;
import io.tidemark.node.InProcessCluster;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

class PausedTaskTest {
  @RegisterExtension
  static final InProcessCluster cluster =
      new InProcessCluster(Map.of("store.history_window", "1s"));

  @Test
  void onlyTheTaskThatIsBehindGetsOldPredecessors() {
    var group = new GroupId(2);
    long pausedTs = cluster.registerTask().holdTs();
    cluster.putValues(createValues("a/", 10, 10));
    cluster.getAdmin().moveRegion(Key.ofUtf8("a/"), group);
    long checkpointTs = cluster.getClient().fetchTimestamp();
    ChangeFeed feed = cluster.getAdapter(cluster.awaitLeader(group)).getFeed();

    Watermark current =
        waitUpToTimeout()
            .until(
                () -> feed.closeTimestamp(group, checkpointTs),
                watermark -> watermark.retentionTs() == checkpointTs);

    assertThat(current.predecessors()).isEmpty();
    Watermark paused = feed.closeTimestamp(group, pausedTs);
    assertThat(paused.retentionTs()).isEqualTo(pausedTs);
    assertThat(paused.predecessors()).hasSize(1);
  }
}
