package io.tidemark.node.health;

import static io.tidemark.node.InProcessCluster.GROUPS;
import static io.tidemark.node.InProcessCluster.createValues;
import static io.tidemark.node.InProcessCluster.waitUpToTimeout;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.tidemark.api.GroupId;
import io.tidemark.api.Key;
import io.tidemark.api.KeyRange;
import io.tidemark.api.KeyRanges;
import io.tidemark.api.proto.NodeAdminGrpc;
import io.tidemark.api.proto.PingNodeRequest;
import io.tidemark.api.proto.TransferLeaderRequest;
import io.tidemark.node.InProcessCluster;
import io.tidemark.placement.metadata.StoreMetadata;
import java.time.Duration;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

class LoadBalancingTest {
  @RegisterExtension
  static final InProcessCluster cluster =
      new InProcessCluster(Map.of("store.leader_return_delay", "1s"));

  @Test
  void placementSpreadsAHotRegionOverTheGroups() {
    Map<Key, ByteString> values = createValues("hot", 2000, 1);
    KeyRanges hotRange = KeyRanges.of(KeyRange.ofPrefix(Key.ofUtf8("hot")));
    assertThat(cluster.getAdmin().listRegions(hotRange)).hasSize(1);

    waitUpToTimeout()
        .until(
            () -> {
              cluster.putValues(values);
              return cluster.getAdmin().listRegions(hotRange).stream()
                      .map(region -> region.group())
                      .distinct()
                      .count()
                  == GROUPS.size();
            });

    assertThat(cluster.scanPrefix("hot")).isEqualTo(values);
  }

  @Test
  void transferWithoutATargetAvoidsAnOverloadedNode() {
    GroupId group = GROUPS.getLast();
    String overloadedNode =
        StoreMetadata.of(cluster.getMetadata())
            .getGroupTable()
            .readValue()
            .findGroup(group)
            .orElseThrow()
            .preferredLeader();
    var mark = PingNodeRequest.newBuilder().setMarksOverloaded(true).build();
    var admin = NodeAdminGrpc.newBlockingStub(cluster.getChannel(overloadedNode));

    // Otherwise every second transfer would return the group to its preferred leader.
    var consecutiveCount = new AtomicInteger();
    waitUpToTimeout()
        .until(
            () -> {
              assertThat(admin.pingNode(mark).getIsOverloaded()).isTrue();
              assertThat(cluster.getAdapter(overloadedNode).getFeed().isOverloaded()).isTrue();
              waitUpToTimeout()
                  .until(
                      () ->
                          cluster
                                  .awaitLeaderReplica(group)
                                  .getReplica()
                                  .listCaughtUpMembers()
                                  .size()
                              == 3);
              cluster.getAdmin().transferLeader(group, Optional.empty());
              boolean isAvoided = !cluster.awaitLeader(group).equals(overloadedNode);
              return consecutiveCount.updateAndGet(count -> isAvoided ? count + 1 : 0) == 4;
            });
  }

  @Test
  void overloadedNodeGetsItsGroupBackOnlyAfterTenReturnDelays() {
    GroupId group = GROUPS.getFirst();
    String preferredLeader =
        StoreMetadata.of(cluster.getMetadata())
            .getGroupTable()
            .readValue()
            .groups()
            .getFirst()
            .preferredLeader();
    waitUpToTimeout().until(() -> cluster.awaitLeader(group).equals(preferredLeader));
    var request =
        TransferLeaderRequest.newBuilder().setGroup(group.value()).setIsOverloaded(true).build();
    var admin = NodeAdminGrpc.newBlockingStub(cluster.getChannel(preferredLeader));
    long startNanos = System.nanoTime();

    waitUpToTimeout().ignoreExceptions().until(() -> admin.transferLeader(request).getChanged());

    waitUpToTimeout().until(() -> cluster.awaitLeader(group).equals(preferredLeader));
    assertThat(Duration.ofNanos(System.nanoTime() - startNanos))
        .isGreaterThan(Duration.ofSeconds(10));
  }
}
