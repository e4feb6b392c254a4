package io.tidemark.node.kv;

import static io.tidemark.node.InProcessCluster.TIMEOUT;
import static io.tidemark.node.InProcessCluster.waitUpToTimeout;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.tidemark.api.GroupId;
import io.tidemark.api.Key;
import io.tidemark.api.Timestamps;
import io.tidemark.api.proto.CommitRequest;
import io.tidemark.api.proto.KvGrpc;
import io.tidemark.api.proto.KvOperation;
import io.tidemark.api.proto.KvRequestBatch;
import io.tidemark.api.proto.KvResult;
import io.tidemark.api.proto.LogPosition;
import io.tidemark.api.proto.Mutation;
import io.tidemark.api.proto.PrewriteRequest;
import io.tidemark.api.proto.TransactionStatus.State;
import io.tidemark.node.InProcessCluster;
import io.tidemark.placement.metadata.StoreMetadata;
import io.tidemark.protocol.LateCommits;
import java.time.Duration;
import java.util.Map;
import java.util.Set;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

/** Commits whose prewrites are too old for a lineage to show their loss. */
class LateCommitTest {
  private static final Duration LATE_AGE = LateCommits.MAX_PREWRITE_AGE.multipliedBy(2);

  @RegisterExtension
  static final InProcessCluster cluster =
      new InProcessCluster(Map.of("store.history_window", "1h"));

  @Test
  void lateCommitRollsBackOnlyIfAGroupMayHaveLostItsPrewrites() {
    CommitRequest.Builder beforeRejoin = prewriteKeys("1", LATE_AGE);
    CommitRequest.Builder acrossRejoin = prewriteKeys("2", LATE_AGE);
    CommitRequest.Builder notRenewed = prewriteKeys("6", Duration.ZERO);
    CommitRequest.Builder renewed = prewriteKeys("3", LATE_AGE);
    assertThat(commitPrimary(beforeRejoin)).isEqualTo(State.COMMITTED);
    // A group that has lost entries writes no marker while it is down. No node leads this one.
    CommitRequest.Builder withoutLeader =
        prewriteKeys("5", LATE_AGE).addDependencies(LogPosition.newBuilder().setGroup(4));
    assertThat(commitPrimary(withoutLeader)).isEqualTo(State.ROLLED_BACK);

    StoreMetadata.of(cluster.getMetadata()).getRejoinMarker().writeMarker();

    assertThat(commitPrimary(acrossRejoin)).isEqualTo(State.ROLLED_BACK);
    assertThat(commitPrimary(beforeRejoin)).as("a repeated commit").isEqualTo(State.COMMITTED);
    assertThat(commitPrimary(renewed.setPrewriteTs(cluster.getClient().fetchTimestamp())))
        .isEqualTo(State.COMMITTED);
    assertThat(commitPrimary(prewriteKeys("4", Duration.ZERO))).isEqualTo(State.COMMITTED);
    assertThat(commitPrimary(notRenewed.setHasFailedRenewal(true))).isEqualTo(State.ROLLED_BACK);
    for (String prefix : Set.of("a", "p")) {
      assertThat(cluster.scanPrefix(prefix))
          .containsOnlyKeys(
              Key.ofUtf8(prefix + "1"), Key.ofUtf8(prefix + "3"), Key.ofUtf8(prefix + "4"));
    }
  }

  /** Locks a key in group 1 and one in group 3, and returns the commit. */
  private static CommitRequest.Builder prewriteKeys(String suffix, Duration age) {
    long currentTs = cluster.getClient().fetchTimestamp();
    ByteString primaryKey = ByteString.copyFromUtf8("a" + suffix);
    var prewrite =
        PrewriteRequest.newBuilder()
            .setStartTs(Timestamps.minus(currentTs, age))
            .setPrimaryKey(primaryKey)
            .setPrimaryGroup(1)
            .setExpiryTs(Timestamps.plus(currentTs, Duration.ofHours(1)))
            .setAllowsLaterCommit(true)
            .addMutations(Mutation.newBuilder().setKey(primaryKey).setValue(ByteString.EMPTY));
    executeOperation(1, KvOperation.newBuilder().setNamesPosition(true).setPrewrite(prewrite));
    prewrite.getMutationsBuilder(0).setKey(ByteString.copyFromUtf8("p" + suffix));
    return CommitRequest.newBuilder()
        .setStartTs(prewrite.getStartTs())
        .setPrimaryKey(primaryKey)
        .addDependencies(
            executeOperation(
                    3, KvOperation.newBuilder().setNamesPosition(true).setPrewrite(prewrite))
                .getPosition());
  }

  private static State commitPrimary(CommitRequest.Builder commit) {
    commit.setCommitTs(cluster.getClient().fetchTimestamp());
    return executeOperation(1, KvOperation.newBuilder().setCommit(commit)).getStatus().getState();
  }

  private static KvResult executeOperation(int group, KvOperation.Builder operation) {
    return waitUpToTimeout()
        .until(
            () -> {
              var call =
                  KvGrpc.newBlockingV2Stub(
                          cluster.getChannel(cluster.awaitLeader(new GroupId(group))))
                      .withDeadlineAfter(TIMEOUT)
                      .execute();
              call.write(
                  KvRequestBatch.newBuilder().addOperations(operation.setGroup(group)).build());
              call.halfClose();
              return call.read().getResults(0);
            },
            result -> !result.hasError());
  }
}
