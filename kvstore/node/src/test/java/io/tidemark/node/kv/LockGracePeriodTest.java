package io.tidemark.node.kv;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import io.tidemark.api.GroupId;
import io.tidemark.api.Timestamps;
import io.tidemark.api.proto.CheckTransactionRequest;
import io.tidemark.api.proto.KvOperation;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.api.Test;

class LockGracePeriodTest {
  private static final GroupId GROUP = new GroupId(1);
  private static final List<KvOperation> CHECKS =
      List.of(
          KvOperation.newBuilder()
              .setCheckTransaction(CheckTransactionRequest.getDefaultInstance())
              .build());

  @Test
  void forwardStepOfTheClustersTimeStartsAnotherPeriod() {
    var stepMillis = new AtomicLong();
    var period =
        new LockGracePeriod(
            () -> Timestamps.fromMillis(System.currentTimeMillis() + stepMillis.get()));
    await()
        .atMost(Duration.ofSeconds(30))
        .until(() -> period.createHeartbeats(GROUP, 1, CHECKS).isEmpty());

    stepMillis.set(60_000);

    assertThat(period.createHeartbeats(GROUP, 1, CHECKS)).hasSize(1);
  }
}
