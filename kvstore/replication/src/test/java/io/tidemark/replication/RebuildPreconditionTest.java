package io.tidemark.replication;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.replication.proto.MemberState;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Semaphore;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.junit.jupiter.api.Test;

class RebuildPreconditionTest {
  private static final long RECORDED_INDEX = 10;
  private static final MemberState INTACT =
      MemberState.newBuilder()
          .setTerm(2)
          .setLastLogTerm(2)
          .setLastLogIndex(RECORDED_INDEX)
          .addAllMembers(List.of("a", "b", "c"))
          .build();

  @Test
  void needsAnIntactLogOnEveryOtherVoter() {
    MemberState rebuilding = INTACT.toBuilder().setHasLostEntries(true).build();

    assertThat(canRebuild(Map.of("b", INTACT, "c", INTACT))).isTrue();
    assertThat(canRebuild(Map.of("b", INTACT))).isFalse();
    assertThat(canRebuild(Map.of("b", INTACT, "c", rebuilding))).isFalse();
    assertThat(canRebuild(Map.of("b", INTACT, "c", MemberState.getDefaultInstance()))).isFalse();
  }

  @Test
  void doesNotWaitForAMemberThatIsNoLongerAVoter() {
    MemberState state = INTACT.toBuilder().clearMembers().addMembers("a").addMembers("b").build();

    assertThat(canRebuild(Map.of("b", state))).isTrue();
    assertThat(new RebuildPrecondition("a", Map.of("b", state)).canRebuild(RECORDED_INDEX, 2))
        .isFalse();
  }

  @Test
  void keepsTheLastCopyOfAnEntry() {
    MemberState older = INTACT.toBuilder().setLastLogIndex(RECORDED_INDEX - 1).build();

    assertThat(canRebuild(Map.of())).isFalse();
    assertThat(canRebuild(Map.of("b", INTACT.toBuilder().clearMembers().addMembers("a").build())))
        .isFalse();
    assertThat(canRebuild(Map.of("b", older, "c", older))).isFalse();
  }

  /** Runs each pair of calls in a seeded random interleaving of their surveys and claims. */
  @Test
  void admitsExactlyOneOfTwoConcurrentClaimants() {
    for (int seed = 0; seed < 200; seed++) {
      var random = new Random(seed);
      Map<String, Boolean> claims = new ConcurrentHashMap<>();
      Set<String> winners = ConcurrentHashMap.newKeySet();
      for (int round = 0; round < 2 && winners.isEmpty(); round++) {
        List<Claimant> claimants =
            new ArrayList<>(
                List.of(
                    new Claimant("a", "b", claims, winners),
                    new Claimant("b", "a", claims, winners)));
        while (!claimants.isEmpty()) {
          Claimant claimant = claimants.get(random.nextInt(claimants.size()));
          if (!claimant.runStep()) {
            claimants.remove(claimant);
          }
        }
      }
      assertThat(winners).as("the winners with seed %d", seed).hasSize(1);
    }
  }

  /** One call of {@code tryClaimRebuild} that blocks before each survey and change of its claim. */
  private static final class Claimant {
    private final Semaphore stepPermits = new Semaphore(0);
    private final Semaphore finishedSteps = new Semaphore(0);
    private volatile boolean isRunning = true;

    Claimant(String node, String peer, Map<String, Boolean> claims, Set<String> winners) {
      Supplier<RebuildPrecondition> surveyor =
          () -> {
            awaitPermit();
            MemberState peerState =
                INTACT.toBuilder().setHasRebuildClaim(claims.getOrDefault(peer, false)).build();
            return new RebuildPrecondition(node, Map.of(peer, peerState, "c", INTACT));
          };
      Consumer<Boolean> claimSetter =
          hasClaim -> {
            awaitPermit();
            claims.put(node, hasClaim);
          };
      Thread.startVirtualThread(
          () -> {
            try {
              if (RebuildPrecondition.tryClaimRebuild(surveyor, claimSetter, RECORDED_INDEX, 2)) {
                winners.add(node);
              }
            } finally {
              isRunning = false;
              finishedSteps.release();
            }
          });
      finishedSteps.acquireUninterruptibly();
    }

    /** Returns whether the call has further steps. */
    boolean runStep() {
      stepPermits.release();
      finishedSteps.acquireUninterruptibly();
      return isRunning;
    }

    private void awaitPermit() {
      finishedSteps.release();
      stepPermits.acquireUninterruptibly();
    }
  }

  private static boolean canRebuild(Map<String, MemberState> answers) {
    return new RebuildPrecondition("a", answers).canRebuild(RECORDED_INDEX, 1);
  }
}
