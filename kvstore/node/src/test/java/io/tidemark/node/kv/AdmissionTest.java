package io.tidemark.node.kv;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.protobuf.ByteString;
import io.tidemark.api.KeyRange;
import io.tidemark.api.RegionSet;
import io.tidemark.api.proto.CheckTransactionRequest;
import io.tidemark.api.proto.CommitRequest;
import io.tidemark.api.proto.GetRequest;
import io.tidemark.api.proto.KvError;
import io.tidemark.api.proto.KvOperation;
import io.tidemark.api.proto.PrewriteRequest;
import io.tidemark.engine.transaction.LockUsage;
import io.tidemark.node.batch.ConcurrencyLimit;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class AdmissionTest {
  private static final long LOCK_BUDGET_BYTES = 1000;
  private static final RegionSet REGIONS = RegionSet.of(KeyRange.ofUtf8("a", "m"));
  private static final ByteString HELD_KEY = ByteString.copyFromUtf8("a");

  private final ConcurrencyLimit limit = new ConcurrencyLimit(Duration.ofMillis(100), 0);
  private LockUsage locks = LockUsage.EMPTY;

  @Test
  void shedsReadsThenPrewritesButNeverCommitsOrPushes() {
    var get = KvOperation.newBuilder().setGet(GetRequest.newBuilder().setKey(HELD_KEY));
    var commit =
        KvOperation.newBuilder().setCommit(CommitRequest.newBuilder().setPrimaryKey(HELD_KEY));
    var push =
        KvOperation.newBuilder()
            .setCheckTransaction(CheckTransactionRequest.newBuilder().setPrimaryKey(HELD_KEY));

    assertThat(countAdmitted(get, 5000)).isEqualTo(2048);
    assertThat(countAdmitted(createPrewrite(HELD_KEY), 5000)).isEqualTo(2048);
    assertThat(countAdmitted(commit, 5000)).isEqualTo(5000);
    assertThat(countAdmitted(push, 5000)).isEqualTo(5000);
    assertThat(admitOperation(get).orElseThrow().getCode()).isEqualTo(KvError.Code.OVERLOADED);
  }

  @Test
  void shedsUrgentReadsAndPrewritesLast() {
    var get = KvOperation.newBuilder().setGet(GetRequest.newBuilder().setKey(HELD_KEY));

    assertThat(countAdmitted(createPrewrite(HELD_KEY), 5000)).isEqualTo(4096);
    assertThat(countAdmitted(get.setIsUrgent(true), 5000)).isEqualTo(2048);
    assertThat(countAdmitted(createPrewrite(HELD_KEY).setIsUrgent(true), 5000)).isZero();
  }

  /** Expected to fail: the node does not check that an urgent operation has reserved a hot key. */
  @Test
  void knownIssueUrgentReadWithoutAReservationStaysWithinTheLimit() {
    var get = KvOperation.newBuilder().setGet(GetRequest.newBuilder().setKey(HELD_KEY));

    long admittedCount = countAdmitted(get.setIsUrgent(true), 10_000);

    assertThatThrownBy(() -> assertThat(admittedCount).isLessThanOrEqualTo(2048))
        .isInstanceOf(AssertionError.class)
        .hasMessageContaining("6144");
  }

  @Test
  void refusesOnlyPrewritesWhileLocksFillTheirHeapBudget() {
    locks = new LockUsage(LOCK_BUDGET_BYTES, List.of());
    var commit =
        KvOperation.newBuilder().setCommit(CommitRequest.newBuilder().setPrimaryKey(HELD_KEY));

    assertThat(admitOperation(createPrewrite(HELD_KEY)))
        .map(KvError::getCode)
        .hasValue(KvError.Code.OVERLOADED);
    assertThat(admitOperation(commit)).isEmpty();
  }

  @Test
  void onlyOldestLargeTransactionWaitsForLockBudget() {
    locks = new LockUsage(LOCK_BUDGET_BYTES, List.of(20L, 10L));
    KvOperation.Builder prewrite = createPrewrite(HELD_KEY);

    prewrite.getPrewriteBuilder().setStartTs(10);
    assertThat(admitOperation(prewrite)).map(KvError::getCode).hasValue(KvError.Code.OVERLOADED);
    prewrite.getPrewriteBuilder().setStartTs(20);
    assertThat(admitOperation(prewrite))
        .map(KvError::getCode)
        .hasValue(KvError.Code.WRITE_CONFLICT);
  }

  @Test
  void namesKeyThatGroupDoesNotHold() {
    ByteString endKey = ByteString.copyFromUtf8("m");

    KvError error = admitOperation(createPrewrite(HELD_KEY, endKey)).orElseThrow();

    assertThat(error.getCode()).isEqualTo(KvError.Code.WRONG_GROUP);
    assertThat(error.getKey()).isEqualTo(endKey);
  }

  private long countAdmitted(KvOperation.Builder operation, int attemptCount) {
    return IntStream.range(0, attemptCount)
        .filter(_ -> admitOperation(operation).isEmpty())
        .count();
  }

  private Optional<KvError> admitOperation(KvOperation.Builder operation) {
    return Admission.admitOperation(operation.build(), REGIONS, locks, LOCK_BUDGET_BYTES, limit);
  }

  private static KvOperation.Builder createPrewrite(ByteString... keys) {
    var prewrite = PrewriteRequest.newBuilder();
    Stream.of(keys).forEach(key -> prewrite.addMutationsBuilder().setKey(key));
    return KvOperation.newBuilder().setPrewrite(prewrite);
  }
}
