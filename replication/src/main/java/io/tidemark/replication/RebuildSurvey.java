package io.tidemark.replication;

import static java.util.Comparator.comparing;

import io.tidemark.api.GroupId;
import io.tidemark.replication.proto.MemberState;
import io.tidemark.replication.rejoin.MemberStates;
import io.tidemark.replication.transport.PeerResponse;
import java.util.List;
import java.util.Map;

/**
 * Decides whether a replica may give up its files.
 *
 * @param answers the state of each other node that answered, by name
 */
record RebuildSurvey(String localNode, Map<String, MemberState> answers) {
  static RebuildSurvey askMembers(HostContext host, GroupId group, List<String> members) {
    return new RebuildSurvey(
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
   * Returns whether there are at least {@code minVoterCount} other voters, each has all that it
   * acknowledged, and one has entry {@code recordedIndex}. An empty replica needs the same answers
   * to rejoin.
   */
  boolean canRebuild(long recordedIndex, int minVoterCount) {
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
