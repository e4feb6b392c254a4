package io.tidemark.replication;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import com.alipay.sofa.jraft.rpc.RpcRequests.AppendEntriesResponse;
import io.tidemark.replication.transport.PeerResponse;
import java.time.Duration;
import java.util.OptionalLong;
import org.junit.jupiter.api.Test;

class FollowerTrackerTest {
  @Test
  void reportsADownloadUntilTheFollowerEndsIt() {
    var tracker = new FollowerTracker(() -> 1000, Duration.ofHours(1));

    tracker.recordResponse("node-2", createResponse(/* isInstallingSnapshot= */ true));
    assertThat(tracker.hasInstallingFollower()).isTrue();

    tracker.recordResponse("node-2", createResponse(/* isInstallingSnapshot= */ false));
    assertThat(tracker.hasInstallingFollower()).isFalse();
  }

  @Test
  void downloadingFollowerStillLagsDuringAShortSilence() {
    var tracker = new FollowerTracker(() -> 1000, Duration.ofMillis(150));
    tracker.recordResponse("node-2", createResponse(/* isInstallingSnapshot= */ true));

    await().until(() -> tracker.isUnresponsive("node-2"));

    assertThat(tracker.hasLaggingFollower()).isTrue();
    await().atMost(Duration.ofMinutes(1)).until(() -> !tracker.hasLaggingFollower());
  }

  private static PeerResponse createResponse(boolean isInstallingSnapshot) {
    var message = AppendEntriesResponse.newBuilder().setTerm(1).setSuccess(false).build();
    return new PeerResponse(message, OptionalLong.empty(), isInstallingSnapshot);
  }
}
