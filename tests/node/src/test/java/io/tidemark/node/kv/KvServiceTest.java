package io.tidemark.node.kv;

import static io.tidemark.node.InProcessCluster.createValues;
import static io.tidemark.node.InProcessCluster.waitUpToTimeout;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.protobuf.ByteString;
import io.tidemark.api.GroupId;
import io.tidemark.api.Key;
import io.tidemark.api.Limits;
import io.tidemark.api.Timestamps;
import io.tidemark.api.proto.CheckTransactionRequest;
import io.tidemark.api.proto.CommitRequest;
import io.tidemark.api.proto.GetRequest;
import io.tidemark.api.proto.KvError;
import io.tidemark.api.proto.KvGrpc;
import io.tidemark.api.proto.KvOperation;
import io.tidemark.api.proto.KvRequestBatch;
import io.tidemark.api.proto.KvResult;
import io.tidemark.api.proto.Mutation;
import io.tidemark.api.proto.PrewriteRequest;
import io.tidemark.api.proto.ReleaseKeyRequest;
import io.tidemark.api.proto.ReserveKeyRequest;
import io.tidemark.api.proto.ResolveLocksRequest;
import io.tidemark.api.proto.TransactionStatus;
import io.tidemark.client.CommitResult;
import io.tidemark.client.Transaction;
import io.tidemark.client.TransactionId;
import io.tidemark.node.InProcessCluster;
import io.tidemark.protocol.StatusChecksums;
import io.tidemark.runtime.concurrent.Deadlines;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import org.assertj.core.api.ThrowableAssert.ThrowingCallable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

class KvServiceTest {
  private static final GroupId GROUP = new GroupId(1);
  private static final TransactionStatus ROLLED_BACK =
      TransactionStatus.newBuilder().setState(TransactionStatus.State.ROLLED_BACK).build();

  @RegisterExtension static final InProcessCluster cluster = new InProcessCluster(Map.of());

  @Test
  void redirectsReadFromFollowerToLeader() throws Exception {
    String leader = cluster.awaitLeader(GROUP);
    String follower =
        InProcessCluster.NODE_NAMES.stream()
            .filter(name -> !name.equals(leader))
            .findAny()
            .orElseThrow();
    waitUpToTimeout()
        .until(
            () ->
                cluster
                    .getNode(follower)
                    .getGroups()
                    .getGroup(GROUP)
                    .getReplica()
                    .findLeader()
                    .isPresent());

    KvError error = executeOperations(follower, List.of(createGet())).getFirst().getError();

    assertThat(error.getCode()).isEqualTo(KvError.Code.NOT_LEADER);
    assertThat(error.getLeaderNode()).isEqualTo(leader);
  }

  @Test
  void rejectsInvalidOperationsAndAnswersTheOthers() throws Exception {
    ByteString key = ByteString.copyFromUtf8("a");
    var oversized =
        PrewriteRequest.newBuilder()
            .setPrimaryKey(key)
            .addMutations(
                Mutation.newBuilder()
                    .setKey(key)
                    .setValue(
                        ByteString.copyFrom(new byte[OperationDispatcher.MAX_OPERATION_BYTES])));

    List<KvResult> results =
        executeOperations(
            cluster.awaitLeader(GROUP),
            List.of(
                createGet().clearRequest(),
                createGet().setNamesPosition(true).setPrewrite(oversized),
                createGet().setGroup(99),
                createGet()));

    assertThat(results.subList(0, 3))
        .extracting(result -> result.getError().getCode())
        .containsExactly(
            KvError.Code.INVALID_ARGUMENT, KvError.Code.INVALID_ARGUMENT, KvError.Code.NOT_LEADER);
    assertThat(results.get(1).getError().getMessage()).contains("the limit is 8388608 bytes");
    assertThat(results.get(3).hasGet()).isTrue();
  }

  @Test
  void commitsTransactionLargerThanRaftEntry() {
    Map<Key, ByteString> values = createValues("big/", 20, Limits.MAX_VALUE_BYTES);

    cluster.putValues(values);

    assertThat(cluster.getClient().openSnapshot().getAll(values.keySet())).isEqualTo(values);
  }

  @Test
  void committingHolderPassesALockedHotKeyWhoseReadsStillTimeOut() throws Exception {
    Key key = Key.ofUtf8("contended");
    var reserve = ReserveKeyRequest.newBuilder().setKey(key.toByteString());
    var release = ReleaseKeyRequest.newBuilder().setKey(key.toByteString());
    String leader = cluster.awaitLeader(GROUP);
    List<KvOperation.Builder> operations = new ArrayList<>();
    int lastId = ReservationQueue.HOT_TRANSACTION_COUNT;
    for (int id = 1; id < lastId; id++) {
      operations.add(createOperation(id).setReserveKey(reserve));
      operations.add(createOperation(id).setReleaseKey(release));
    }
    operations.add(createOperation(lastId).setReserveKey(reserve));
    assertThat(executeOperations(leader, operations).getLast().getReserveKey().getIsHot()).isTrue();

    try (Transaction holder = cluster.getClient().beginTransaction()) {
      holder.put(key, ByteString.EMPTY);
      holder.prepare();
      var get = createGet().setIsUrgent(true);
      get.getGetBuilder().setKey(key.toByteString()).setReadTs(Long.MAX_VALUE);
      List<KvResult> results =
          executeOperations(
              leader,
              List.of(
                  createOperation(lastId + 1).setReserveKey(reserve),
                  createOperation(lastId + 2).setReserveKey(reserve),
                  createOperation(lastId).setReleaseKey(release.setIsCommitting(true)),
                  createOperation(lastId + 1).setReleaseKey(release),
                  get));

      assertThat(results.subList(0, 2)).allMatch(result -> result.getReserveKey().getIsGranted());
      assertThat(results.getLast().getError().getCode()).isEqualTo(KvError.Code.LOCKED);
    }
  }

  @Test
  void newLeaderPushesAnExpiredTransactionBeforeItRollsItBack() throws Exception {
    ByteString key = ByteString.copyFromUtf8("expired");
    long startTs = cluster.getClient().fetchTimestamp();
    var prewrite =
        PrewriteRequest.newBuilder()
            .setStartTs(startTs)
            .setPrimaryKey(key)
            .setExpiryTs(startTs)
            .addMutations(Mutation.newBuilder().setKey(key));
    var prewriteOperation =
        KvOperation.newBuilder()
            .setGroup(GROUP.value())
            .setNamesPosition(true)
            .setPrewrite(prewrite);
    assertThat(executeOperations(cluster.awaitLeader(GROUP), List.of(prewriteOperation)))
        .noneMatch(KvResult::hasError);
    String newLeader = cluster.getAdmin().transferLeader(GROUP, Optional.empty());
    assertThat(cluster.awaitLeader(GROUP)).isEqualTo(newLeader);
    long transferTs = cluster.getClient().fetchTimestamp();

    TransactionStatus status = pushTransaction(newLeader, key, startTs);

    assertThat(status.getState()).isEqualTo(TransactionStatus.State.PENDING);
    assertThat(status.getMinCommitTs()).isGreaterThan(transferTs);
    waitUpToTimeout()
        .until(
            () ->
                pushTransaction(newLeader, key, startTs).getState()
                    == TransactionStatus.State.ROLLED_BACK);
  }

  @Test
  void refusesAStatusThatContradictsThePrimary() {
    long startTs = prewriteKeys("confirm", "secondary");
    long requestedTs = cluster.getClient().fetchTimestamp();
    var committed =
        TransactionStatus.newBuilder()
            .setState(TransactionStatus.State.COMMITTED)
            .setCommitTs(requestedTs);
    var pending =
        TransactionStatus.newBuilder()
            .setState(TransactionStatus.State.PENDING)
            .setMinCommitTs(requestedTs);
    assertInvalid("confirm", createResolve(startTs, committed.build()), "has state=PENDING");
    assertInvalid("secondary", createResolve(startTs, committed.build()), "has state=PENDING");
    assertInvalid("secondary", createResolve(startTs, pending.build()), "has state=PENDING");

    TransactionStatus status =
        executeAtKey(
                "confirm", createCommit(startTs, "confirm", cluster.getClient().fetchTimestamp()))
            .getStatus();
    var staleStatus = status.toBuilder().setCommitTs(requestedTs).build();
    assertInvalid(
        "secondary", createResolve(startTs, staleStatus), "commit_ts=" + status.getCommitTs());
    assertInvalid("secondary", createResolve(startTs, ROLLED_BACK), "has state=COMMITTED");

    assertThat(StatusChecksums.hasValidChecksum(createResolve(startTs, status).getResolveLocks()))
        .isTrue();
    var rebuiltStatus = committed.setCommitTs(status.getCommitTs()).build();
    for (int attempt = 0; attempt < 2; attempt++) {
      assertThat(executeAtKey("secondary", createResolve(startTs, rebuiltStatus)).hasError())
          .isFalse();
      assertThat(isKeyLocked("secondary")).isFalse();
    }
    Key secondaryKey = Key.ofUtf8("secondary");
    assertThat(cluster.getClient().openSnapshot(requestedTs).get(secondaryKey)).isEmpty();
    assertThat(cluster.getClient().openSnapshot().get(secondaryKey)).isPresent();
  }

  @Test
  void statedRollbackOfASecondaryRollsBackThePrimary() {
    long startTs = prewriteKeys("abandon", "stated");

    assertThat(executeAtKey("stated", createResolve(startTs, ROLLED_BACK)).hasError()).isFalse();

    assertThat(isKeyLocked("stated")).isFalse();
    var commit = createCommit(startTs, "abandon", cluster.getClient().fetchTimestamp());
    assertThat(executeAtKey("abandon", commit).getStatus().getState())
        .isEqualTo(TransactionStatus.State.ROLLED_BACK);
  }

  @Test
  void skipsAPushWhosePrimaryLockIsGone() {
    long startTs = cluster.getClient().fetchTimestamp();
    String key = "skipped";
    assertThat(executeAtKey(key, createPrewrite(startTs, "absent", key)).hasError()).isFalse();
    long pushTs = cluster.getClient().fetchTimestamp();
    var pending =
        TransactionStatus.newBuilder()
            .setState(TransactionStatus.State.PENDING)
            .setMinCommitTs(pushTs + 1);

    assertThat(executeAtKey(key, createResolve(startTs, pending.build())).hasError()).isFalse();

    assertThat(
            executeAtKey(key, createPrewrite(startTs, "absent", key)).getStatus().getMinCommitTs())
        .isLessThan(pushTs + 1);
  }

  @Test
  void refusesTheWritesOfAClientThatNamesNoPosition() {
    String key = "unnamed";
    var prewrite = createPrewrite(cluster.getClient().fetchTimestamp(), key, key);
    assertInvalid(key, prewrite.clearNamesPosition(), "upgrade the program");
    assertThat(isKeyLocked(key)).isFalse();

    // A node of release 0.6.0 may have accepted the prewrites.
    long startTs = prewriteKeys("unnamed-primary", key);
    var commit = createCommit(startTs, "unnamed-primary", cluster.getClient().fetchTimestamp());
    var resolve = createResolve(startTs, executeAtKey("unnamed-primary", commit).getStatus());
    resolve.getResolveLocksBuilder().addKeys(ByteString.copyFromUtf8(key));
    assertInvalid(key, resolve.clearNamesPosition(), "upgrade the program");
    assertThat(cluster.getClient().openSnapshot().get(Key.ofUtf8(key))).isPresent();
  }

  @Test
  void refusesTimestampsInTheFuture() {
    String key = "future";
    long startTs = prewriteKeys(key);
    long futureTs = Timestamps.plus(startTs, Duration.ofHours(1));
    var check =
        CheckTransactionRequest.newBuilder()
            .setStartTs(startTs)
            .setPrimaryKey(ByteString.copyFromUtf8(key))
            .setCurrentTs(futureTs)
            .setPush(true);
    var pending =
        TransactionStatus.newBuilder()
            .setState(TransactionStatus.State.PENDING)
            .setMinCommitTs(futureTs);

    for (KvOperation.Builder operation :
        List.of(
            createCommit(startTs, key, futureTs),
            createCommit(startTs, key, Long.MAX_VALUE),
            createPrewrite(futureTs, key, key),
            KvOperation.newBuilder().setCheckTransaction(check),
            createResolve(startTs, StatusChecksums.addChecksum(startTs, pending.build())))) {
      assertInvalid(key, operation, "is in the future");
    }

    var commit = createCommit(startTs, key, cluster.getClient().fetchTimestamp());
    assertThat(executeAtKey(key, commit).getStatus().getCommitTs())
        .isBetween(startTs, cluster.getClient().fetchTimestamp());
  }

  @Test
  void refusesTheOutcomeAtAKeyOfAnUninvolvedGroup() {
    long startTs = prewriteKeys("actual-primary");
    var transaction = new TransactionId(startTs, Key.ofUtf8("uninvolved"));
    ThrowingCallable resolve = () -> cluster.getClient().resolveOutcome(transaction);

    assertThatThrownBy(resolve).hasMessageContaining("has no record of transaction");

    var commit = createCommit(startTs, "actual-primary", cluster.getClient().fetchTimestamp());
    assertThat(executeAtKey("actual-primary", commit).getStatus().getState())
        .isEqualTo(TransactionStatus.State.COMMITTED);
    assertThatThrownBy(resolve).hasMessageContaining("has no record of transaction");
  }

  @Test
  void refusesTheOutcomeOfATruncatedId() {
    long startTs = prewriteKeys("payment-1");
    var commit = createCommit(startTs, "payment-1", cluster.getClient().fetchTimestamp());
    assertThat(executeAtKey("payment-1", commit).hasError()).isFalse();
    String id = new TransactionId(startTs, Key.ofUtf8("payment-1")).toString();
    TransactionId truncated = TransactionId.parse(id.substring(0, id.length() - 2));

    assertThatThrownBy(() -> cluster.getClient().resolveOutcome(truncated))
        .hasMessageContaining("has no record of transaction");
    assertThat(cluster.getClient().resolveOutcome(TransactionId.parse(id)))
        .isInstanceOf(CommitResult.Committed.class);
  }

  @Test
  void repeatsAnAbortedOutcome() {
    var transaction = new TransactionId(prewriteKeys("repeated"), Key.ofUtf8("repeated"));

    assertThat(cluster.getClient().resolveOutcome(transaction))
        .isInstanceOf(CommitResult.Aborted.class);
    assertThat(cluster.getClient().resolveOutcome(transaction))
        .isInstanceOf(CommitResult.Aborted.class);
  }

  /** Expected to fail: the checksum of a status has no key, so any client can compute it. */
  @Test
  void knownIssueForgedStatusChecksumSplitsATransaction() {
    long startTs = prewriteKeys("debit", "transfer-credit");
    var resolve = createResolve(startTs, StatusChecksums.addChecksum(startTs, ROLLED_BACK));
    assertThat(executeAtKey("transfer-credit", resolve).hasError()).isFalse();

    var commit = createCommit(startTs, "debit", cluster.getClient().fetchTimestamp());
    assertThat(executeAtKey("debit", commit).getStatus().getState())
        .isEqualTo(TransactionStatus.State.COMMITTED);

    var credit = cluster.getClient().openSnapshot().get(Key.ofUtf8("transfer-credit"));
    assertThatThrownBy(() -> assertThat(credit).isPresent())
        .isInstanceOf(AssertionError.class)
        .hasMessageContaining("but it was empty");
  }

  @Test
  void lockThatExpiresInAYearDelaysNoReadAndCanBeEnded() {
    String key = "expiry-limit";
    long startTs = cluster.getClient().fetchTimestamp();
    KvOperation.Builder prewrite = createPrewrite(startTs, key, key);
    prewrite.getPrewriteBuilder().setExpiryTs(Timestamps.plus(startTs, Duration.ofDays(365)));
    assertThat(executeAtKey(key, prewrite).hasError()).isFalse();

    assertThat(cluster.getClient().openSnapshot().get(Key.ofUtf8(key))).isEmpty();
    assertThat(cluster.getClient().resolveOutcome(new TransactionId(startTs, Key.ofUtf8(key))))
        .isInstanceOf(CommitResult.Aborted.class);
    cluster.putValues(Map.of(Key.ofUtf8(key), ByteString.EMPTY));
  }

  /** Locks {@code keys}, of which the first is the primary, and returns the start timestamp. */
  private static long prewriteKeys(String... keys) {
    long startTs = cluster.getClient().fetchTimestamp();
    for (String key : keys) {
      assertThat(executeAtKey(key, createPrewrite(startTs, keys[0], key)).hasError()).isFalse();
    }
    return startTs;
  }

  private static KvOperation.Builder createPrewrite(long startTs, String primaryKey, String key) {
    return KvOperation.newBuilder()
        .setNamesPosition(true)
        .setPrewrite(
            PrewriteRequest.newBuilder()
                .setStartTs(startTs)
                .setPrimaryKey(ByteString.copyFromUtf8(primaryKey))
                .setExpiryTs(Timestamps.plus(startTs, InProcessCluster.TIMEOUT))
                .setAllowsLaterCommit(true)
                .addMutations(
                    Mutation.newBuilder()
                        .setKey(ByteString.copyFromUtf8(key))
                        .setValue(ByteString.EMPTY)));
  }

  private static KvOperation.Builder createCommit(long startTs, String primaryKey, long commitTs) {
    return KvOperation.newBuilder()
        .setCommit(
            CommitRequest.newBuilder()
                .setStartTs(startTs)
                .setPrimaryKey(ByteString.copyFromUtf8(primaryKey))
                .setCommitTs(commitTs));
  }

  private static KvOperation.Builder createResolve(long startTs, TransactionStatus status) {
    return KvOperation.newBuilder()
        .setNamesPosition(true)
        .setResolveLocks(ResolveLocksRequest.newBuilder().setStartTs(startTs).setStatus(status));
  }

  private static void assertInvalid(
      String key, KvOperation.Builder operation, String expectedMessage) {
    KvError error = executeAtKey(key, operation).getError();
    assertThat(error.getCode()).isEqualTo(KvError.Code.INVALID_ARGUMENT);
    assertThat(error.getMessage()).contains(expectedMessage);
  }

  private static boolean isKeyLocked(String key) {
    return cluster.awaitLeaderReplica(findGroup(key)).getStore().isKeyLocked(Key.ofUtf8(key));
  }

  private static GroupId findGroup(String key) {
    return cluster
        .getClient()
        .getRouteCache()
        .findGroup(Key.ofUtf8(key), Deadlines.createDeadline(InProcessCluster.TIMEOUT));
  }

  /** Repeats {@code operation} after a leader change or a timeout, as a client does. */
  private static KvResult executeAtKey(String key, KvOperation.Builder operation) {
    GroupId group = findGroup(key);
    operation.setGroup(group.value());
    return waitUpToTimeout()
        .until(
            () -> executeOperations(cluster.awaitLeader(group), List.of(operation)).getFirst(),
            result ->
                !result.hasError()
                    || !Set.of(KvError.Code.UNAVAILABLE, KvError.Code.NOT_LEADER)
                        .contains(result.getError().getCode()));
  }

  private static TransactionStatus pushTransaction(String node, ByteString primaryKey, long startTs)
      throws Exception {
    var check =
        CheckTransactionRequest.newBuilder()
            .setStartTs(startTs)
            .setPrimaryKey(primaryKey)
            .setCurrentTs(cluster.getClient().fetchTimestamp())
            .setPush(true);
    var operation = KvOperation.newBuilder().setGroup(GROUP.value()).setCheckTransaction(check);
    return executeOperations(node, List.of(operation)).getFirst().getStatus();
  }

  private static KvOperation.Builder createOperation(long reservationId) {
    return KvOperation.newBuilder().setGroup(GROUP.value()).setReservationId(reservationId);
  }

  private static KvOperation.Builder createGet() {
    var get =
        GetRequest.newBuilder()
            .setKey(ByteString.copyFromUtf8("a"))
            .setReadTs(cluster.getClient().fetchTimestamp());
    return KvOperation.newBuilder().setGroup(GROUP.value()).setGet(get);
  }

  /**
   * Sends one message, closes the stream, and returns the results in the order of the operations.
   */
  private static List<KvResult> executeOperations(String node, List<KvOperation.Builder> operations)
      throws Exception {
    var request = KvRequestBatch.newBuilder();
    operations.forEach(
        operation -> request.addOperations(operation.setId(request.getOperationsCount())));
    var call =
        KvGrpc.newBlockingV2Stub(cluster.getChannel(node))
            .withDeadlineAfter(InProcessCluster.TIMEOUT)
            .execute();
    call.write(request.build());
    call.halfClose();
    List<KvResult> results = new ArrayList<>();
    while (call.hasNext()) {
      results.addAll(call.read().getResultsList());
    }
    results.sort(Comparator.comparingLong(KvResult::getId));
    assertThat(results).hasSameSizeAs(operations);
    return results;
  }
}
