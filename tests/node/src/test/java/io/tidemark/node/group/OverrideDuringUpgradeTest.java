package io.tidemark.node.group;

import static io.tidemark.node.InProcessCluster.GROUPS;
import static io.tidemark.node.InProcessCluster.NODE_NAMES;
import static io.tidemark.node.InProcessCluster.createValues;
import static io.tidemark.node.InProcessCluster.waitUpToTimeout;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.client.admin.FleetAdmin;
import io.tidemark.metadata.topology.Member;
import io.tidemark.metadata.topology.MemberRole;
import io.tidemark.metadata.zookeeper.DocumentDirectory;
import io.tidemark.node.InProcessCluster;
import io.tidemark.placement.metadata.LossyOverride;
import io.tidemark.placement.metadata.LossyOverride.RepairState;
import io.tidemark.placement.metadata.StoreMetadata;
import java.time.Duration;
import java.util.Map;
import java.util.concurrent.Callable;
import org.apache.curator.framework.CuratorFramework;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

class OverrideDuringUpgradeTest {
  @RegisterExtension static final InProcessCluster cluster = new InProcessCluster(Map.of());

  @AutoClose private final FleetAdmin fleet = new FleetAdmin(cluster.getConfig());

  @Test
  void lossyOverrideWaitsForTheUpgradeAndIsThenRepaired() throws Exception {
    cluster.putValues(createValues("a/", 10, 10));
    waitUpToTimeout()
        .ignoreExceptions()
        .until(
            () ->
                GROUPS.stream()
                    .map(cluster.getNode("node-3").getGroups()::getGroup)
                    .allMatch(group -> group.getReplica().getDurableIndex() > 0));
    // node-3 stops first, so that its log has no demotion of another voter.
    for (String name : NODE_NAMES.reversed()) {
      cluster.stopNode(name);
    }
    var outdated = new Member("outdated", MemberRole.COMPACTOR, "", Map.of("protocol", "3"));
    new DocumentDirectory<>(cluster.getMetadata().getSession(), "/members", Member.class)
        .putValue(outdated.name(), outdated);
    CuratorFramework curator = cluster.getMetadata().getSession().getCurator();
    String identity = new String(curator.getData().forPath("/cluster"), UTF_8);
    curator.setData().forPath("/cluster", identity.replaceFirst("\\d+", "3").getBytes(UTF_8));
    cluster.startNode("node-3");

    for (String name : NODE_NAMES.subList(0, 2)) {
      waitUpToTimeout()
          .ignoreExceptions()
          .untilAsserted(() -> fleet.removeNode(name, /* isForced= */ true));
    }
    HostedGroups groups = cluster.getNode("node-3").getGroups();
    Callable<Boolean> hasResetVoters =
        () ->
            groups.listGroups().stream()
                .anyMatch(group -> group.getReplica().getMembers().size() < NODE_NAMES.size());
    waitUpToTimeout()
        .failFast(() -> hasResetVoters.call() || !groups.listLedGroups().isEmpty())
        .during(Duration.ofSeconds(6))
        .until(() -> !hasResetVoters.call() && groups.listLedGroups().isEmpty());
    assertThat(StoreMetadata.of(cluster.getMetadata()).getLossyOverrides().readValue().overrides())
        .isEmpty();

    cluster.getMetadata().getMembership().removeMember(outdated.name());
    GROUPS.forEach(cluster::awaitLeader);
    assertThat(StoreMetadata.of(cluster.getMetadata()).getLossyOverrides().readValue().overrides())
        .hasSameSizeAs(GROUPS)
        .extracting(LossyOverride::state)
        .containsOnly(RepairState.REPAIRED);
  }
}
