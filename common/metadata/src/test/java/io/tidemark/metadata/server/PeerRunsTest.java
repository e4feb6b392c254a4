package io.tidemark.metadata.server;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.metadata.server.PeerMessages.FollowerRun;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.UUID;
import org.junit.jupiter.api.Test;

class PeerRunsTest {
  private static final UUID ORIGINAL = new UUID(5, 1);
  private static final UUID CLONE = new UUID(5, 2);
  private static final UUID OTHER = new UUID(2, 1);

  private final List<Integer> disconnectedIds = new ArrayList<>();
  private final PeerRuns runs = new PeerRuns(disconnectedIds::add);

  @Test
  void leaderDisconnectsAReportedRunOnceAndNeverAdmitsItAgain() {
    assertThat(runs.admitFollower(5, new FollowerRun(ORIGINAL, Set.of()))).isTrue();

    assertThat(runs.admitFollower(2, new FollowerRun(OTHER, Set.of(ORIGINAL)))).isTrue();

    assertThat(disconnectedIds).containsExactly(5);
    assertThat(runs.admitFollower(5, new FollowerRun(ORIGINAL, Set.of()))).isFalse();
    assertThat(runs.admitFollower(5, new FollowerRun(CLONE, Set.of()))).isTrue();
    assertThat(runs.admitFollower(2, new FollowerRun(OTHER, Set.of(ORIGINAL)))).isTrue();
    assertThat(disconnectedIds).containsExactly(5);
  }

  @Test
  void runThatLostItsAddressNeverGetsItBack() {
    assertThat(runs.recordRun(5, ORIGINAL)).isEqualTo(ORIGINAL);
    assertThat(runs.recordRun(5, CLONE)).isEqualTo(CLONE);

    assertThat(runs.recordRun(5, ORIGINAL)).isEqualTo(CLONE);
    assertThat(runs.listSupersededRunIds()).containsExactly(ORIGINAL);
    assertThat(runs.admitFollower(5, new FollowerRun(ORIGINAL, Set.of()))).isFalse();
    assertThat(disconnectedIds).containsExactly(5);
  }

  @Test
  void serverThatRestartsOftenDisplacesNoOtherFromTheReport() {
    var _ = runs.recordRun(5, ORIGINAL);
    var _ = runs.recordRun(5, CLONE);

    for (int index = 0; index < 5000; index++) {
      var _ = runs.recordRun(2, new UUID(2, index));
    }

    assertThat(runs.listSupersededRunIds())
        .hasSize(PeerRuns.MAX_REPORTED_RUNS_PER_SERVER + 1)
        .contains(ORIGINAL);
  }
}
