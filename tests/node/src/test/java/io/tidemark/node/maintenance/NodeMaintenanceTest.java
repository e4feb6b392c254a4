package io.tidemark.node.maintenance;

import static io.tidemark.node.InProcessCluster.createValues;
import static io.tidemark.node.InProcessCluster.waitUpToTimeout;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.protobuf.ByteString;
import io.tidemark.api.GroupId;
import io.tidemark.api.IncarnationId;
import io.tidemark.api.Key;
import io.tidemark.api.KeyRange;
import io.tidemark.api.KeyRanges;
import io.tidemark.api.Timestamps;
import io.tidemark.api.feed.ChangeFeed;
import io.tidemark.api.feed.HistoryUnavailableException;
import io.tidemark.api.feed.OffsetRange;
import io.tidemark.api.proto.CommitRequest;
import io.tidemark.api.proto.KvOperation;
import io.tidemark.api.proto.Mutation;
import io.tidemark.api.proto.PrewriteRequest;
import io.tidemark.client.TidemarkClient;
import io.tidemark.engine.proto.Command;
import io.tidemark.node.InProcessCluster;
import io.tidemark.node.batch.ProposalPriority;
import io.tidemark.node.group.HostedGroup;
import io.tidemark.registry.task.TaskIntent;
import io.tidemark.registry.task.TaskRecord;
import io.tidemark.registry.task.TaskRegistry;
import java.time.Duration;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

class NodeMaintenanceTest {

  @RegisterExtension
  static final InProcessCluster cluster =
      new InProcessCluster(Map.of("store.max_region_bytes", "500000"));

  @Test
  void splitsRegionThatExceedsSizeLimit() {
    Map<Key, ByteString> values = createValues("split/", 3000, 1000);
    cluster.putValues(values);

    KeyRanges ranges = KeyRanges.of(KeyRange.ofPrefix(Key.ofUtf8("split/")));
    waitUpToTimeout().until(() -> cluster.getAdmin().listRegions(ranges).size() > 1);
    assertThat(cluster.scanPrefix("split/")).isEqualTo(values);
  }

  @Test
  void truncatesChangelogOnlyAfterStreamHasEnded() {
    var group = new GroupId(1);
    TaskRegistry registry = TaskRegistry.of(cluster.getMetadata());
    TaskRecord task = cluster.registerTask();
    ChangeFeed feed = cluster.getAdapter(cluster.awaitLeader(group)).getFeed();
    feed.openStream(group, task.getIncarnation(), task.registryVersion(), task.spec().startTs());
    cluster.putValues(createValues("a/", 10, 10));

    long retentionTs = cluster.getClient().fetchTimestamp();
    registry.raiseRetention(retentionTs, Map.of(task.getIncarnation(), retentionTs));
    waitUpToTimeout()
        .until(() -> cluster.getAdmin().describeGroup(group).getRetentionTs() == retentionTs);
    assertThat(feed.readChanges(group, new OffsetRange(0, 10), 1 << 20).changes()).hasSize(10);

    registry.setIntent(task.getIncarnation(), TaskIntent.REMOVE);
    waitUpToTimeout()
        .until(() -> cluster.getAdmin().describeGroup(group).getStreamCursorsCount() == 0);
    assertThatThrownBy(() -> feed.readChanges(group, new OffsetRange(0, 10), 1 << 20))
        .isInstanceOf(HistoryUnavailableException.class);
    assertThatThrownBy(
            () ->
                feed.openStream(
                    group, IncarnationId.generate(), Integer.MAX_VALUE, retentionTs - 1))
        .isInstanceOf(HistoryUnavailableException.class);
  }

  @Test
  void collectsCommitRecordOfDeadClientAfterCommittingItsSecondary() {
    TidemarkClient client = cluster.getClient();
    HostedGroup primaryGroup = cluster.awaitLeaderReplica(new GroupId(2));
    ByteString primaryKey = ByteString.copyFromUtf8("h/primary");
    ByteString secondaryKey = ByteString.copyFromUtf8("p/secondary");
    long startTs = client.fetchTimestamp();
    var prewrite =
        PrewriteRequest.newBuilder()
            .setPrimaryKey(primaryKey)
            .setPrimaryGroup(2)
            .setStartTs(startTs)
            .setExpiryTs(Timestamps.plus(startTs, InProcessCluster.TIMEOUT));
    Mutation.Builder mutation =
        prewrite.addMutationsBuilder().setKey(primaryKey).setValue(ByteString.EMPTY);
    executeOperation(primaryGroup, KvOperation.newBuilder().setPrewrite(prewrite));
    mutation.setKey(secondaryKey);
    executeOperation(
        cluster.awaitLeaderReplica(new GroupId(3)), KvOperation.newBuilder().setPrewrite(prewrite));
    long commitTs = client.fetchTimestamp();
    executeOperation(
        primaryGroup,
        KvOperation.newBuilder()
            .setCommit(
                CommitRequest.newBuilder()
                    .setPrimaryKey(primaryKey)
                    .setStartTs(startTs)
                    .setCommitTs(commitTs)));
    // Once the primary's version has expired, only the pin records the commit.
    cluster.putValues(Map.of(Key.of(primaryKey), ByteString.EMPTY));
    TaskRegistry.of(cluster.getMetadata()).raiseRetention(client.fetchTimestamp(), Map.of());
    waitUpToTimeout().until(() -> primaryGroup.getStore().getStatus().gcTs() > commitTs);

    var collector = new CommitRecordCollector(client, cluster.getMetadata(), Duration.ZERO);
    // The first run reads the rejoin marker, and two scans must follow.
    for (int run = 0; run < 3; run++) {
      collector.collectRecords(primaryGroup);
    }

    waitUpToTimeout().until(() -> primaryGroup.getStore().listStoredPins(commitTs, 1).isEmpty());
    assertThat(cluster.scanPrefix("p/")).containsOnlyKeys(Key.of(secondaryKey));
  }

  static void executeOperation(HostedGroup group, KvOperation.Builder operation) {
    assertThat(
            group
                .executeCommand(Command.newBuilder().setKv(operation), ProposalPriority.PACED)
                .getKv()
                .hasStatus())
        .isTrue();
  }
}
