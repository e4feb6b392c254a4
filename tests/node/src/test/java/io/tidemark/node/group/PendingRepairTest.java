package io.tidemark.node.group;

import static io.tidemark.node.InProcessCluster.NODE_NAMES;
import static io.tidemark.node.InProcessCluster.TIMEOUT;
import static io.tidemark.node.InProcessCluster.waitUpToTimeout;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tidemark.api.GroupId;
import io.tidemark.api.Key;
import io.tidemark.api.proto.MoveRegionRequest;
import io.tidemark.api.proto.NodeAdminGrpc;
import io.tidemark.node.InProcessCluster;
import io.tidemark.placement.metadata.LossyOverrides;
import io.tidemark.placement.metadata.StoreMetadata;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

/** A cluster in which a group waits for the repair of its regions after an override. */
class PendingRepairTest {
  @RegisterExtension static final InProcessCluster cluster = new InProcessCluster(Map.of());

  @AfterEach
  void clearOverrides() {
    setOverrides(LossyOverrides.EMPTY);
  }

  @Test
  void beginsNoMoveUntilTheRepairIsComplete() {
    // No node hosts group 99, so its repair stays pending.
    setOverrides(LossyOverrides.EMPTY.withOverride(new GroupId(99), NODE_NAMES, 1));
    Key key = Key.ofUtf8("p");
    var request =
        MoveRegionRequest.newBuilder().setGroup(3).setKey(key.toByteString()).setTargetGroup(2);

    waitUpToTimeout()
        .untilAsserted(
            () ->
                assertThatThrownBy(
                        () ->
                            NodeAdminGrpc.newBlockingStub(
                                    cluster.getChannel(cluster.awaitLeader(new GroupId(3))))
                                .withDeadlineAfter(TIMEOUT)
                                .moveRegion(request.build()))
                    .hasMessageContaining("no move begins until the groups [99] have repaired"));

    clearOverrides();
    cluster.getAdmin().moveRegion(key, new GroupId(2));
    waitUpToTimeout().until(() -> holdsKey(new GroupId(2), key));
  }

  private static boolean holdsKey(GroupId group, Key key) {
    return cluster.awaitLeaderReplica(group).getAppliedRegions().containsKey(key);
  }

  /** Returns once every node has applied {@code overrides}. */
  private static void setOverrides(LossyOverrides overrides) {
    StoreMetadata.of(cluster.getMetadata()).getLossyOverrides().updateValue(_ -> overrides);
    List<GroupId> expectedGroups = overrides.listUnrepairedGroups();
    waitUpToTimeout()
        .until(
            () ->
                cluster.listNodes().stream()
                    .allMatch(node -> node.getGroups().listFencedGroups().equals(expectedGroups)));
  }
}
