package io.tidemark.simulation.cluster;

import static io.tidemark.simulation.check.Violations.checkProperty;

import com.google.protobuf.ByteString;
import io.tidemark.api.Key;
import io.tidemark.api.Timestamps;
import io.tidemark.api.proto.CommitRequest;
import io.tidemark.api.proto.ForgetTransactionRequest;
import io.tidemark.api.proto.KvOperation;
import io.tidemark.api.proto.KvResult;
import io.tidemark.api.proto.Mutation;
import io.tidemark.api.proto.PrewriteRequest;
import io.tidemark.api.proto.ResolveLocksRequest;
import io.tidemark.api.proto.RollbackRequest;
import io.tidemark.api.proto.TransactionHeartbeatRequest;
import io.tidemark.api.proto.TransactionStatus;
import io.tidemark.simulation.check.CommitHistory;
import io.tidemark.simulation.environment.Environment;
import io.tidemark.simulation.environment.Fault;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.function.Consumer;
import java.util.stream.Stream;

/**
 * One transaction of a client that follows the commit protocol, but may pause or die at any step.
 */
final class ClientTransaction {
  private static final Duration LOCK_TTL = Duration.ofSeconds(3);
  private static final int MAX_PAUSE_MILLIS = 6000;
  private static final int MAX_HEARTBEAT_INTERVAL_MILLIS = 2000;

  /** The primary of half of the blind transactions, which share its lock. */
  private static final Key HOT_KEY = CommitHistory.KEYS.get(4);

  private final Environment environment;
  private final Cluster cluster;
  private final long startTs;
  private final List<Mutation> mutations;
  private final Key primaryKey;
  private final List<KvResult> prewriteResults = new ArrayList<>();
  private final boolean allowsLaterCommit;
  private final boolean isBlind;

  /** The last of several keys may be locked without a write. */
  private final Set<Key> lockOnlyKeys;

  private long minCommitTs;

  ClientTransaction(Environment environment, Cluster cluster, CommitHistory history) {
    this.environment = environment;
    this.cluster = cluster;
    startTs = environment.issueTimestamp();
    allowsLaterCommit = environment.drawChance(0.8);
    isBlind = allowsLaterCommit && environment.drawChance(0.4);
    mutations =
        Stream.concat(
                isBlind && environment.drawChance(0.5) ? Stream.of(HOT_KEY) : Stream.empty(),
                Stream.generate(() -> environment.drawElement(CommitHistory.KEYS)))
            .distinct()
            .limit(1 + environment.drawInt(3))
            .map(this::drawMutation)
            .toList();
    primaryKey = Key.of(mutations.getFirst().getKey());
    lockOnlyKeys =
        mutations.size() > 1 && environment.drawChance(0.2)
            ? Set.of(Key.of(mutations.getLast().getKey()))
            : Set.of();
    history.recordTransaction(startTs, mutations, lockOnlyKeys, isBlind);
  }

  void startCommit() {
    mutations.forEach(mutation -> runStep(() -> prewriteKey(mutation)));
  }

  private void prewriteKey(Mutation mutation) {
    var request =
        PrewriteRequest.newBuilder()
            .setStartTs(startTs)
            .setPrimaryKey(primaryKey.toByteString())
            .setExpiryTs(Timestamps.plus(startTs, LOCK_TTL))
            .setPrimaryGroup(cluster.findGroup(primaryKey).getId().value())
            .setAllowsLaterCommit(allowsLaterCommit)
            .setIsBlind(isBlind);
    if (lockOnlyKeys.contains(Key.of(mutation.getKey()))) {
      request.addLockOnlyKeys(mutation.getKey());
    } else {
      request.addMutations(mutation);
    }
    cluster.executeOperation(
        Key.of(mutation.getKey()),
        KvOperation.newBuilder().setPrewrite(request),
        this::handlePrewriteResult);
  }

  private void handlePrewriteResult(KvResult newResult) {
    prewriteResults.add(newResult);
    minCommitTs = Math.max(minCommitTs, newResult.getStatus().getMinCommitTs());
    if (prewriteResults.size() < mutations.size()) {
      return;
    }
    if (prewriteResults.stream().allMatch(ClientTransaction::isPending)) {
      int heartbeatCount = environment.drawChance(0.03) ? 8 : 0;
      runStep(() -> keepOpen(heartbeatCount));
    } else {
      runStep(this::abortTransaction);
    }
  }

  private void keepOpen(int heartbeatCount) {
    if (heartbeatCount == 0) {
      commitPrimary();
      return;
    }
    var request =
        TransactionHeartbeatRequest.newBuilder()
            .setStartTs(startTs)
            .setPrimaryKey(primaryKey.toByteString())
            .setExpiryTs(Timestamps.plus(environment.issueTimestamp(), LOCK_TTL));
    callPrimary(
        KvOperation.newBuilder().setHeartbeat(request),
        _ ->
            environment.scheduleWithin(
                MAX_HEARTBEAT_INTERVAL_MILLIS, () -> keepOpen(heartbeatCount - 1)));
  }

  private void commitPrimary() {
    boolean isStale = environment.drawFault(Fault.STALE_COMMIT_TIMESTAMP);
    var request =
        CommitRequest.newBuilder()
            .setStartTs(startTs)
            .setPrimaryKey(primaryKey.toByteString())
            .setCommitTs(isStale ? minCommitTs : environment.issueTimestamp())
            .setIncludesAllKeys(mutations.size() == 1);
    callPrimary(
        KvOperation.newBuilder().setCommit(request),
        result -> {
          if (isPending(result)) {
            checkProperty(!allowsLaterCommit, "the commit of transaction %d was rejected", startTs);
            minCommitTs = result.getStatus().getMinCommitTs();
            commitPrimary();
          } else if (result.hasStatus()) {
            long commitTs = result.getStatus().getCommitTs();
            checkProperty(
                allowsLaterCommit || commitTs == 0 || commitTs == request.getCommitTs(),
                "transaction %d asked for %d and committed at %d",
                startTs,
                request.getCommitTs(),
                commitTs);
            resolveKeys(result.getStatus(), 1);
          }
        });
  }

  private void abortTransaction() {
    var rolledBack =
        TransactionStatus.newBuilder().setState(TransactionStatus.State.ROLLED_BACK).build();
    if (environment.drawChance(0.5)) {
      resolveKeys(rolledBack, 0);
    } else {
      var request =
          RollbackRequest.newBuilder().setStartTs(startTs).setPrimaryKey(primaryKey.toByteString());
      callPrimary(KvOperation.newBuilder().setRollback(request), _ -> resolveKeys(rolledBack, 1));
    }
  }

  /** Resolves the mutations from {@code index} onwards, and then forgets the transaction. */
  private void resolveKeys(TransactionStatus outcome, int index) {
    if (index == mutations.size()) {
      var request =
          ForgetTransactionRequest.newBuilder()
              .setStartTs(startTs)
              .setPrimaryKey(primaryKey.toByteString());
      callPrimary(KvOperation.newBuilder().setForgetTransaction(request), _ -> {});
      return;
    }
    ByteString key = mutations.get(index).getKey();
    var operation =
        KvOperation.newBuilder()
            .setResolveLocks(
                ResolveLocksRequest.newBuilder()
                    .setStartTs(startTs)
                    .setStatus(outcome)
                    .addKeys(key));
    runStep(
        () ->
            cluster.executeOperation(Key.of(key), operation, _ -> resolveKeys(outcome, index + 1)));
  }

  private void callPrimary(KvOperation.Builder operation, Consumer<KvResult> callback) {
    runStep(() -> cluster.executeOperation(primaryKey, operation, callback));
  }

  private void runStep(Runnable step) {
    if (environment.drawFault(Fault.CLIENT_PAUSE)) {
      environment.scheduleWithin(MAX_PAUSE_MILLIS, step);
    } else if (!environment.drawFault(Fault.CLIENT_CRASH)) {
      step.run();
    }
  }

  private Mutation drawMutation(Key key) {
    var mutation = Mutation.newBuilder().setKey(key.toByteString());
    if (environment.drawChance(0.7)) {
      mutation.setValue(ByteString.copyFromUtf8(Long.toString(startTs)));
    }
    return mutation.build();
  }

  private static boolean isPending(KvResult result) {
    return result.getStatus().getState() == TransactionStatus.State.PENDING;
  }
}
