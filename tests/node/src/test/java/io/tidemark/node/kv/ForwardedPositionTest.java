package io.tidemark.node.kv;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.api.GroupId;
import io.tidemark.api.Key;
import io.tidemark.api.proto.LogPosition;
import io.tidemark.client.TidemarkClient;
import io.tidemark.node.InProcessCluster;
import io.tidemark.runtime.concurrent.Deadlines;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

class ForwardedPositionTest {
  @RegisterExtension
  static final InProcessCluster cluster =
      new InProcessCluster(Map.of("store.load_balancing", "false"));

  @Test
  void positionFollowsAPrimaryKeyWhoseCachedRouteIsStale() {
    Key primaryKey = Key.ofUtf8("a");
    var targetGroup = new GroupId(3);
    var position = LogPosition.newBuilder().setGroup(2).setEpochId(77).setIndex(1).build();
    try (var client = TidemarkClient.connect(cluster.getConfig())) {
      var deadline = Deadlines.createDeadline(InProcessCluster.TIMEOUT);
      assertThat(client.getRouteCache().findGroup(primaryKey, deadline)).isNotEqualTo(targetGroup);
      cluster.getAdmin().moveRegion(primaryKey, targetGroup);

      client.getLockResolver().recordDependency(primaryKey, position, deadline);
    }

    assertThat(cluster.awaitLeaderReplica(targetGroup).getStore().readWatermark().dependencies())
        .anyMatch(dependency -> dependency.epoch().id() == position.getEpochId());
  }
}
