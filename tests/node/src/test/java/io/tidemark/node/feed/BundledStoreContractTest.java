package io.tidemark.node.feed;

import com.google.common.collect.Maps;
import io.tidemark.api.GroupId;
import io.tidemark.api.feed.SnapshotSource;
import io.tidemark.api.restore.RestoreSink;
import io.tidemark.api.restore.RestoreTarget;
import io.tidemark.feedcontract.EmbeddedStoreContract;
import io.tidemark.node.InProcessCluster;
import io.tidemark.registry.task.TaskRegistry;
import java.util.Map;
import org.junit.jupiter.api.extension.RegisterExtension;

class BundledStoreContractTest extends EmbeddedStoreContract {
  @RegisterExtension
  static final InProcessCluster cluster =
      new InProcessCluster(Map.of("client.operation_timeout", "15s"));

  BundledStoreContractTest() {
    super(new ClusterHarness(cluster));
  }

  @Override
  protected SnapshotSource getSnapshotSource(GroupId group) {
    return cluster.getAdapter(cluster.awaitLeader(group)).getFeed();
  }

  @Override
  protected void raiseRetention(long timestamp) {
    TaskRegistry registry = TaskRegistry.of(cluster.getMetadata());
    registry.raiseRetention(
        timestamp, Maps.toMap(registry.readState().listLiveIncarnations(), _ -> timestamp));
    for (GroupId group : InProcessCluster.GROUPS) {
      InProcessCluster.waitUpToTimeout()
          .until(() -> cluster.getAdmin().describeGroup(group).getRetentionTs() == timestamp);
    }
  }

  @Override
  protected RestoreTarget getTarget() {
    return cluster.getRestoreTarget();
  }

  @Override
  protected RestoreSink getSink() {
    return cluster.listAdapters().getFirst().getRestoreSink();
  }
}
