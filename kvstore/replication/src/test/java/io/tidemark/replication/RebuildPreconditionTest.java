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

  /** Runs each pair of calls in a seeded random interleaving of their polls and reservations. */
  @Test
  void admitsExactlyOneOfTwoConcurrentContenders() {
    for (int seed = 0; seed < 200; seed++) {
      var random = new Random(seed);
      Map<String, Boolean> reservations = new ConcurrentHashMap<>();
      Set<String> winners = ConcurrentHashMap.newKeySet();
      for (int round = 0; round < 2 && winners.isEmpty(); round++) {
        List<Contender> contenders =
            new ArrayList<>(
                List.of(
                    new Contender("a", "b", reservations, winners),
                    new Contender("b", "a", reservations, winners)));
        while (!contenders.isEmpty()) {
          Contender contender = contenders.get(random.nextInt(contenders.size()));
          if (!contender.runStep()) {
            contenders.remove(contender);
          }
        }
      }
      assertThat(winners).as("the winners with seed %d", seed).hasSize(1);
    }
  }

  /**
   * One call of {@code tryReserveRebuild} that blocks before each poll and change of its
   * reservation.
   */
  private static final class Contender {
    private final Semaphore stepPermits = new Semaphore(0);
    private final Semaphore finishedSteps = new Semaphore(0);
    private volatile boolean isRunning = true;

    Contender(String node, String peer, Map<String, Boolean> reservations, Set<String> winners) {
      Supplier<RebuildPrecondition> poller =
          () -> {
            awaitPermit();
            MemberState peerState =
                INTACT.toBuilder()
                    .setHasRebuildReservation(reservations.getOrDefault(peer, false))
                    .build();
            return new RebuildPrecondition(node, Map.of(peer, peerState, "c", INTACT));
          };
      Consumer<Boolean> reservationSetter =
          hasReservation -> {
            awaitPermit();
            reservations.put(node, hasReservation);
          };
      Thread.startVirtualThread(
          () -> {
            try {
              if (RebuildPrecondition.tryReserveRebuild(
                  poller, reservationSetter, RECORDED_INDEX, 2)) {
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
