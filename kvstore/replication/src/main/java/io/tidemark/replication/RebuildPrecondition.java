package io.tidemark.replication;

import static java.util.Comparator.comparing;

import com.google.common.collect.Maps;
import io.tidemark.api.GroupId;
import io.tidemark.replication.proto.MemberState;
import io.tidemark.replication.rejoin.MemberStates;
import io.tidemark.replication.transport.PeerResponse;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.stream.Stream;

/**
 * Decides whether a replica may give up its files.
 *
 * @param answers the state of each other node that answered, by name
 */
record RebuildPrecondition(String localNode, Map<String, MemberState> answers) {
  static RebuildPrecondition askMembers(HostContext host, GroupId group, List<String> members) {
    return new RebuildPrecondition(
        host.localNode(),
        MemberStates.requestStates(
                (node, request, timeout) ->
                    host.streams()
                        .sendRequest(node, group, request, timeout)
                        .thenApply(PeerResponse::message),
                members.stream().filter(node -> !node.equals(host.localNode())).toList(),
                host.config().electionTimeout())
            .join());
  }

  /**
   * Returns whether the local replica may give up its files. It announces a claim before the survey
   * that decides, so of two concurrent claimants at least one sees the other. The one with the
   * greater name then withdraws its claim, and the other keeps it and succeeds in a later call.
   *
   * @param surveyor asks the other members anew at each call
   * @param claimSetter sets the claim that the local replica reports to the other members
   */
  static boolean tryClaimRebuild(
      Supplier<RebuildPrecondition> surveyor,
      Consumer<Boolean> claimSetter,
      long recordedIndex,
      int minVoterCount) {
    boolean hasClaim = surveyor.get().canClaim(recordedIndex, minVoterCount);
    claimSetter.accept(hasClaim);
    if (!hasClaim) {
      return false;
    }
    RebuildPrecondition survey = surveyor.get();
    claimSetter.accept(survey.canClaim(recordedIndex, minVoterCount));
    return survey.canRebuild(recordedIndex, minVoterCount);
  }

  /**
   * Returns whether there are at least {@code minVoterCount} other voters, each has all that it
   * acknowledged, one has entry {@code recordedIndex}, and no member has a claim. An empty replica
   * needs the same answers to rejoin.
   */
  boolean canRebuild(long recordedIndex, int minVoterCount) {
    return hasIntactVoters(recordedIndex, minVoterCount) && streamClaimants().findAny().isEmpty();
  }

  private boolean canClaim(long recordedIndex, int minVoterCount) {
    return hasIntactVoters(recordedIndex, minVoterCount)
        && streamClaimants().allMatch(node -> node.compareTo(localNode) > 0);
  }

  private Stream<String> streamClaimants() {
    return Maps.filterValues(answers, MemberState::getHasRebuildClaim).keySet().stream();
  }

  private boolean hasIntactVoters(long recordedIndex, int minVoterCount) {
    return answers.values().stream()
        .max(comparing(MemberStates::getLastLogId))
        .filter(newest -> newest.getLastLogIndex() >= Math.max(1, recordedIndex))
        .map(this::listOtherVoters)
        .filter(otherVoters -> otherVoters.size() >= minVoterCount)
        .filter(otherVoters -> otherVoters.stream().allMatch(this::hasIntactLog))
        .isPresent();
  }

  private List<String> listOtherVoters(MemberState state) {
    return state.getMembersList().stream().filter(node -> !node.equals(localNode)).toList();
  }

  /** A replica that started empty has no term until it has learned of its loss. */
  private boolean hasIntactLog(String node) {
    MemberState state = answers.get(node);
    return state != null && state.getTerm() > 0 && !state.getHasLostEntries();
  }
}
