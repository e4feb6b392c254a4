package io.tidemark.node.feed;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.tidemark.api.GroupId;
import io.tidemark.api.Key;
import io.tidemark.api.feed.ChangeFeed;
import io.tidemark.backupadapter.NodeAdapter;
import io.tidemark.client.CommitResult;
import io.tidemark.client.Transaction;
import io.tidemark.client.admin.ClusterAdmin;
import io.tidemark.feedcontract.StoreHarness;
import io.tidemark.feedcontract.StoreHarness.PreparedTransaction;
import io.tidemark.node.InProcessCluster;
import io.tidemark.registry.task.TaskRecord;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Random;

/** Runs the feed contract against Tidemark's own store. */
class ClusterHarness implements StoreHarness {
  private final InProcessCluster cluster;

  ClusterHarness(InProcessCluster cluster) {
    this.cluster = cluster;
  }

  @Override
  public List<GroupId> listGroups() {
    return InProcessCluster.GROUPS;
  }

  @Override
  public List<ChangeFeed> listFeeds() {
    return cluster.listAdapters().stream().<ChangeFeed>map(NodeAdapter::getFeed).toList();
  }

  @Override
  public Task registerTask() {
    TaskRecord task = cluster.registerTask();
    return new Task(task.getIncarnation(), task.registryVersion(), task.spec().startTs());
  }

  @Override
  public PreparedTransaction prepareTransaction(Map<Key, Optional<ByteString>> writes) {
    Transaction transaction = cluster.getClient().beginTransaction();
    writes.forEach(
        (key, value) ->
            value.ifPresentOrElse(
                bytes -> transaction.put(key, bytes), () -> transaction.delete(key)));
    transaction.prepare();
    return new PreparedTransaction() {
      @Override
      public long commitTransaction() {
        CommitResult result = transaction.commit();
        assertThat(result).isInstanceOf(CommitResult.Committed.class);
        return ((CommitResult.Committed) result).commitTs();
      }

      @Override
      public void abortTransaction() {
        transaction.rollback();
      }
    };
  }

  @Override
  public void changeTopology(Key key, Random random) {
    ClusterAdmin admin = cluster.getAdmin();
    switch (random.nextInt(6)) {
      case 0 -> admin.transferLeader(admin.findRegion(key).group(), Optional.empty());
      case 1 -> admin.mergeRegions(key);
      case 2, 3 -> admin.splitRegion(key);
      default -> admin.moveRegion(key, listGroups().get(random.nextInt(listGroups().size())));
    }
  }
}
