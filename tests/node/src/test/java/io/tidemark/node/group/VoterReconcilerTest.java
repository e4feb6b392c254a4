package io.tidemark.node.group;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.reflect.Reflection;
import io.tidemark.api.GroupId;
import io.tidemark.api.UnavailableException;
import io.tidemark.node.InProcessCluster;
import io.tidemark.replication.Replica;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

/** The voters a, b and c add d, whose catch-up ends only when {@link #change} completes. */
class VoterReconcilerTest {
  private static final List<String> TARGET_VOTERS = List.of("a", "b", "c", "d");

  @RegisterExtension static final InProcessCluster cluster = new InProcessCluster(Map.of());

  private final CompletableFuture<Void> change = new CompletableFuture<>();
  private final VoterReconciler reconciler =
      new VoterReconciler(cluster.getMetadata(), Duration.ofMillis(10));

  private int remainingFailureCount;

  @Test
  void cancelsACatchUpToDemoteASilentVoter() {
    var _ = change.orTimeout(1, TimeUnit.MINUTES);

    assertThatThrownBy(
            () ->
                reconciler.changeVoters(
                    createLeader(List.of("c"), List.of("a", "b")), TARGET_VOTERS))
        .hasCauseInstanceOf(UnavailableException.class);
  }

  @Test
  void keepsWatchingAfterAFailedCheck() {
    var _ = change.orTimeout(1, TimeUnit.MINUTES);
    remainingFailureCount = 1;

    assertThatThrownBy(
            () ->
                reconciler.changeVoters(
                    createLeader(List.of("c"), List.of("a", "b")), TARGET_VOTERS))
        .hasRootCauseMessage("canceled");
  }

  @Test
  void continuesACatchUpIfNoVoterCanBeDemoted() {
    var _ = change.completeOnTimeout(null, 1, TimeUnit.SECONDS);

    reconciler.changeVoters(createLeader(List.of("c"), List.of("a")), TARGET_VOTERS);

    assertThat(change).isCompleted();
  }

  private Replica<?> createLeader(List<String> silentVoters, List<String> caughtUpVoters) {
    return Reflection.newProxy(
        Replica.class,
        (_, method, _) ->
            switch (method.getName()) {
              case "getGroup" -> new GroupId(9);
              case "listUnresponsiveMembers" -> {
                if (remainingFailureCount-- > 0) {
                  throw new UnavailableException("injected failure");
                }
                yield silentVoters;
              }
              case "listCaughtUpMembers" -> caughtUpVoters;
              case "changeMembers" -> change;
              case "cancelCatchUp" ->
                  change.completeExceptionally(new UnavailableException("canceled"));
              default -> throw new UnsupportedOperationException(method.getName());
            });
  }
}
