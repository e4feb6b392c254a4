package io.tidemark.node.maintenance;

import static io.tidemark.node.InProcessCluster.NODE_NAMES;
import static io.tidemark.node.InProcessCluster.waitUpToTimeout;
import static io.tidemark.node.maintenance.NodeMaintenanceTest.executeOperation;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.tidemark.api.GroupId;
import io.tidemark.api.Key;
import io.tidemark.api.Timestamps;
import io.tidemark.api.proto.KvOperation;
import io.tidemark.client.TidemarkClient;
import io.tidemark.node.InProcessCluster;
import io.tidemark.node.group.HostedGroup;
import io.tidemark.placement.metadata.StoreMetadata;
import io.tidemark.registry.task.TaskRegistry;
import java.io.File;
import java.io.IOException;
import java.time.Duration;
import java.util.Map;
import org.apache.commons.io.FileUtils;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.api.io.TempDir;

/** A group loses the entry in which a lock scan has committed the key of a dead client. */
class LostResolutionTest {
  private static final GroupId PRIMARY_GROUP = new GroupId(2);
  private static final GroupId SECONDARY_GROUP = new GroupId(3);
  private static final Key PRIMARY_KEY = Key.ofUtf8("h/primary");
  private static final Key SECONDARY_KEY = Key.ofUtf8("p/secondary");

  @RegisterExtension static final InProcessCluster cluster = new InProcessCluster(Map.of());

  private final TidemarkClient client = cluster.getClient();

  @Test
  void commitRecordOutlivesTheLossOfAResolution(@TempDir File copies) throws IOException {
    long startTs = client.fetchTimestamp();
    prewriteKey(SECONDARY_GROUP, SECONDARY_KEY, startTs);
    stopNodes();
    for (String node : NODE_NAMES) {
      FileUtils.copyDirectory(getSecondaryReplica(node), new File(copies, node));
    }
    startNodes();
    commitPrimaryAndExpireItsVersion(startTs);
    var collector = new CommitRecordCollector(client, cluster.getMetadata(), Duration.ZERO);
    collector.collectRecords(awaitPrimaryLeader());
    collector.collectRecords(awaitPrimaryLeader());
    assertThat(cluster.awaitLeaderReplica(SECONDARY_GROUP).getStore().getStatus().lockCount())
        .isZero();

    stopNodes();
    StoreMetadata metadata = StoreMetadata.of(cluster.getMetadata());
    for (String node : NODE_NAMES) {
      FileUtils.deleteDirectory(getSecondaryReplica(node));
      FileUtils.copyDirectory(new File(copies, node), getSecondaryReplica(node));
      // After a crash within 2 s of the resolution, no record includes its entry.
      metadata.getShutdownRecords().consumeRecords(node);
      metadata.deleteReplicaProgress(node);
    }
    startNodes();

    assertThat(cluster.scanPrefix("p/")).containsOnlyKeys(SECONDARY_KEY);
    // The repeated resolution can be lost too, so the scans before the rejoin do not count.
    for (int run = 0; run < 3; run++) {
      assertThat(hasStoredPin()).as("a commit record before run %d", run).isTrue();
      collector.collectRecords(awaitPrimaryLeader());
    }
    // A replica that announces its rejoin late starts the count again.
    waitUpToTimeout()
        .until(
            () -> {
              collector.collectRecords(awaitPrimaryLeader());
              return !hasStoredPin();
            });
  }

  private void commitPrimaryAndExpireItsVersion(long startTs) {
    prewriteKey(PRIMARY_GROUP, PRIMARY_KEY, startTs);
    var commit = KvOperation.newBuilder();
    commit
        .getCommitBuilder()
        .setPrimaryKey(PRIMARY_KEY.toByteString())
        .setStartTs(startTs)
        .setCommitTs(client.fetchTimestamp());
    executeOperation(awaitPrimaryLeader(), commit);
    cluster.putValues(Map.of(PRIMARY_KEY, ByteString.EMPTY));
    TaskRegistry.of(cluster.getMetadata()).raiseRetention(client.fetchTimestamp(), Map.of());
    waitUpToTimeout().until(LostResolutionTest::hasStoredPin);
  }

  private static void prewriteKey(GroupId group, Key key, long startTs) {
    var prewrite = KvOperation.newBuilder();
    prewrite
        .getPrewriteBuilder()
        .setPrimaryKey(PRIMARY_KEY.toByteString())
        .setPrimaryGroup(PRIMARY_GROUP.value())
        .setStartTs(startTs)
        .setExpiryTs(Timestamps.plus(startTs, Duration.ofHours(1)))
        .setAllowsLaterCommit(true)
        .addMutationsBuilder()
        .setKey(key.toByteString())
        .setValue(ByteString.EMPTY);
    executeOperation(cluster.awaitLeaderReplica(group), prewrite);
  }

  private static boolean hasStoredPin() {
    return !awaitPrimaryLeader().getStore().listStoredPins(Long.MAX_VALUE, 1).isEmpty();
  }

  private static HostedGroup awaitPrimaryLeader() {
    return cluster.awaitLeaderReplica(PRIMARY_GROUP);
  }

  private static File getSecondaryReplica(String node) {
    return cluster.getDataDirectory(node).resolve("raft/group-" + SECONDARY_GROUP).toFile();
  }

  private static void stopNodes() throws IOException {
    for (String node : NODE_NAMES) {
      cluster.stopNode(node);
    }
  }

  private static void startNodes() throws IOException {
    for (String node : NODE_NAMES) {
      cluster.startNode(node);
    }
  }
}
