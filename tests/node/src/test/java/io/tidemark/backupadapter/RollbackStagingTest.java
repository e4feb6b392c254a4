package io.tidemark.backupadapter;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.base.Stopwatch;
import com.google.common.util.concurrent.Uninterruptibles;
import io.tidemark.api.GroupId;
import io.tidemark.api.Key;
import io.tidemark.api.KeyRange;
import io.tidemark.api.Route;
import io.tidemark.api.proto.RollbackProgress;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;

class RollbackStagingTest {
  private static final Duration FOLLOWER_WAIT = Duration.ofSeconds(1);
  private static final int CHUNK_COUNT = 100;

  @Test
  void commitTimeExcludesTheLeadersWaitForAFollower() {
    var staging =
        new RollbackStaging(
            (_, _) -> stageAfterWait(),
            Duration.ofSeconds(30),
            List.of(new Route(KeyRange.ALL, new GroupId(1))));
    staging.addWrite(Key.ofUtf8("key"), null);

    assertThat(staging.finishStaging().expectedDuration())
        .isLessThan(FOLLOWER_WAIT.multipliedBy(CHUNK_COUNT));
  }

  private static RollbackProgress stageAfterWait() {
    var stopwatch = Stopwatch.createStarted();
    Uninterruptibles.sleepUninterruptibly(FOLLOWER_WAIT);
    return RollbackProgress.newBuilder()
        .setStagedWriteCount(1)
        .setPendingChunkCount(CHUNK_COUNT)
        .setAdmissionNanos(stopwatch.elapsed().toNanos())
        .build();
  }
}
