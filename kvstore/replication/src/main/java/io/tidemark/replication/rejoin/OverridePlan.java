package io.tidemark.replication.rejoin;

import static java.util.Comparator.comparing;

import com.alipay.sofa.jraft.entity.LogId;
import com.google.common.collect.Maps;
import io.tidemark.replication.proto.MemberState;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.stream.Stream;

/**
 * How one survivor lets its group continue after a {@link LossDeclaration}. It has no threads,
 * clock or I/O.
 *
 * <p>Every survivor decides from the newest log among all survivors. Its own configuration can be
 * stale, as a learner's always is, and two survivors that each reset theirs could both lead.
 *
 * @param lostVoters the voters of the newest log that are lost, and the nodes that block a sole
 *     voter
 * @param newestLogId the last entry of that log
 * @param resetsVoters whether this replica must make the survivors its voters, because it has the
 *     newest log and the remaining voters are no quorum
 * @param lossRisk why a committed entry may be lost, or empty if the survivors hold all of them
 */
public record OverridePlan(
    List<String> lostVoters, LogId newestLogId, boolean resetsVoters, Optional<String> lossRisk) {

  /**
   * Returns the plan of {@code localNode}, or empty if the group does not need it to act.
   *
   * @param states the state of every survivor, by name
   * @param awaitedMembers see {@link RejoinGate#listAwaitedMembers}
   */
  public static Optional<OverridePlan> createPlan(
      String localNode,
      LossDeclaration loss,
      Map<String, MemberState> states,
      List<String> awaitedMembers) {
    Map.Entry<String, MemberState> newest =
        Collections.max(
            new TreeMap<>(states).entrySet(),
            comparing(entry -> MemberStates.getLastLogId(entry.getValue())));
    MemberState newestState = newest.getValue();
    boolean hasQuorum =
        listVoterSets(newestState).stream()
            .allMatch(voters -> 2 * countSurvivors(voters, loss) > voters.size());
    List<String> lostVoters = listLostVoters(loss, states, newestState, awaitedMembers);
    // A replica may still await a node that another survivor has just removed from the voters.
    boolean awaitsOnlyLostMembers =
        !awaitedMembers.isEmpty() && lostVoters.containsAll(awaitedMembers);
    if (states.values().stream().anyMatch(MemberState::getIsLeader)
        || (hasQuorum && !awaitsOnlyLostMembers)) {
      return Optional.empty();
    }
    return Optional.of(
        new OverridePlan(
            lostVoters,
            MemberStates.getLastLogId(newestState),
            !hasQuorum && newest.getKey().equals(localNode),
            findLossRisk(loss, states, newestState)));
  }

  /** With one voter, the gate also awaits the other replicas, and any that has lost entries. */
  private static List<String> listLostVoters(
      LossDeclaration loss,
      Map<String, MemberState> states,
      MemberState newest,
      List<String> awaitedMembers) {
    Stream<String> lostVoters =
        newest.getMembersList().stream().filter(voter -> !loss.survivors().contains(voter));
    if (newest.getMembersCount() > 1) {
      return lostVoters.toList();
    }
    Map<String, MemberState> intactStates =
        Maps.filterValues(states, state -> !MemberStates.showsLoss(state, newest));
    return Stream.concat(
            lostVoters, awaitedMembers.stream().filter(node -> !intactStates.containsKey(node)))
        .distinct()
        .toList();
  }

  /** Recorded indexes lag behind commits, so they can show a loss but cannot rule one out. */
  private static Optional<String> findLossRisk(
      LossDeclaration loss, Map<String, MemberState> states, MemberState newest) {
    for (List<String> voters : listVoterSets(newest)) {
      if (2 * countSurvivors(voters, loss) < voters.size()) {
        return Optional.of("a majority of its voters %s is lost".formatted(voters));
      }
    }
    if (loss.recordedIndex().isEmpty()) {
      return Optional.of("the override began before the cluster's upgrade was complete");
    }
    if (newest.getLastLogIndex() < loss.recordedIndex().getAsLong()) {
      return Optional.of(
          "no remaining log holds the committed entry " + loss.recordedIndex().getAsLong());
    }
    // A majority without a term has never elected a leader, so the group has no entry to lose.
    if (states.values().stream().allMatch(state -> state.getTerm() == 0)) {
      return Optional.empty();
    }
    for (Map.Entry<String, MemberState> voter :
        Maps.filterKeys(states, newest.getMembersList()::contains).entrySet()) {
      if (MemberStates.showsLoss(voter.getValue(), newest)) {
        return Optional.of("%s has an old or empty disk".formatted(voter.getKey()));
      }
      if (!voter.getValue().getHasRejoined() && !loss.hasIntactDisks()) {
        return Optional.of("%s has restarted and may have an old disk".formatted(voter.getKey()));
      }
    }
    return Optional.empty();
  }

  private static List<List<String>> listVoterSets(MemberState state) {
    return state.getOldVotersCount() == 0
        ? List.of(state.getMembersList())
        : List.of(state.getOldVotersList(), state.getNewVotersList());
  }

  private static long countSurvivors(List<String> nodes, LossDeclaration loss) {
    return nodes.stream().filter(loss.survivors()::contains).count();
  }
}
