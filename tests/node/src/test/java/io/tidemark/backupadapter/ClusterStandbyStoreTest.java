package io.tidemark.backupadapter;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.protobuf.ByteString;
import io.tidemark.api.Change;
import io.tidemark.api.Key;
import io.tidemark.api.KeyRanges;
import io.tidemark.api.restore.StandbyStore;
import io.tidemark.backupadapter.standby.ClusterStandbyStore;
import io.tidemark.client.Snapshot;
import io.tidemark.client.TidemarkClient;
import io.tidemark.node.InProcessCluster;
import io.tidemark.runtime.rpc.ChannelPool;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

class ClusterStandbyStoreTest {
  @RegisterExtension static final InProcessCluster cluster = new InProcessCluster(Map.of());

  @BeforeAll
  static void initializeCluster() {
    cluster.initializeCluster("d", "h", "l", "p", "t");
  }

  @Test
  void snapshotFromBeforeARewindNeverReadsTheSuccessor() {
    TidemarkClient client = cluster.getClient();
    Key key = Key.ofUtf8("a");
    ByteString lostValue = ByteString.copyFromUtf8("lost");
    ByteString successorValue = ByteString.copyFromUtf8("successor");
    long promotedTs = client.fetchTimestamp();
    cluster.putValues(Map.of(key, lostValue));
    Snapshot current = client.openSnapshot();
    long readTs = current.getTimestamp();
    Snapshot explicit = client.openSnapshot(readTs);
    assertThat(current.get(key)).contains(lostValue);
    assertThat(explicit.get(key)).contains(lostValue);

    try (var channels = new ChannelPool(cluster.getConfig());
        var store = new ClusterStandbyStore(cluster.getConfig(), cluster.getMetadata(), channels)) {
      var fence = new StandbyStore.Fence("fence", KeyRanges.ALL, "has a successor");
      assertThat(store.tryFinalizeFence(fence)).isTrue();
      assertThat(store.drainWrites(fence)).isPresent();
      var standby = new StandbyStore.Standby("rewind", KeyRanges.ALL, promotedTs, true);
      store.beginStandby(standby, new byte[1]);
      store.rewindRanges(standby, StandbyStore.RewindKind.UNDO);
      long appliedTs = store.fetchTimestamp();
      List<Change> changes = List.of(new Change(key, promotedTs + 1, successorValue));
      store.writeChanges(
          standby, new StandbyStore.Batch(KeyRanges.ALL, promotedTs, appliedTs, changes));
      assertThat(store.readWrittenTimes(standby))
          .isEqualTo(new StandbyStore.WrittenTimes(appliedTs, appliedTs));
      store.publishAppliedTs(standby, appliedTs);

      assertRefused(explicit, key);
      assertThat(client.openSnapshot().get(key)).contains(successorValue);
      Snapshot ofStandby = client.openSnapshot(readTs);
      assertThat(ofStandby.get(key)).contains(successorValue);

      store.proposePromotion(standby, appliedTs);
      store.finishPromotion(standby, appliedTs);
      assertRefused(explicit, key);
      assertRefused(current, key);
      assertThat(ofStandby.get(key)).contains(successorValue);
      assertThat(ofStandby.scan(KeyRanges.ALL)).hasSize(1);
    }
  }

  private static void assertRefused(Snapshot snapshot, Key key) {
    String expected = "since the snapshot was opened";
    assertThatThrownBy(() -> snapshot.get(key)).hasMessageContaining(expected);
    assertThatThrownBy(() -> snapshot.scan(KeyRanges.ALL).toList()).hasMessageContaining(expected);
    assertThatThrownBy(() -> snapshot.computeChecksum(KeyRanges.ALL))
        .hasMessageContaining(expected);
  }
}
