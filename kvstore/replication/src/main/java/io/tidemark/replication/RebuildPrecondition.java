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
   * Returns whether the local replica may give up its files. It announces a reservation before the
   * poll that decides, so of two concurrent contenders at least one sees the other. The one with
   * the greater name then withdraws its reservation, and the other keeps it and succeeds in a later
   * call.
   *
   * @param poller asks the other members anew at each call
   * @param reservationSetter sets the reservation that the local replica reports to the other
   *     members
   */
  static boolean tryReserveRebuild(
      Supplier<RebuildPrecondition> poller,
      Consumer<Boolean> reservationSetter,
      long recordedIndex,
      int minVoterCount) {
    boolean hasReservation = poller.get().canReserve(recordedIndex, minVoterCount);
    reservationSetter.accept(hasReservation);
    if (!hasReservation) {
      return false;
    }
    RebuildPrecondition poll = poller.get();
    reservationSetter.accept(poll.canReserve(recordedIndex, minVoterCount));
    return poll.canRebuild(recordedIndex, minVoterCount);
  }

  /**
   * Returns whether there are at least {@code minVoterCount} other voters, each has all that it
   * acknowledged, one has entry {@code recordedIndex}, and no member has a reservation. An empty
   * replica needs the same answers to rejoin.
   */
  boolean canRebuild(long recordedIndex, int minVoterCount) {
    return hasIntactVoters(recordedIndex, minVoterCount) && streamContenders().findAny().isEmpty();
  }

  private boolean canReserve(long recordedIndex, int minVoterCount) {
    return hasIntactVoters(recordedIndex, minVoterCount)
        && streamContenders().allMatch(node -> node.compareTo(localNode) > 0);
  }

  private Stream<String> streamContenders() {
    return Maps.filterValues(answers, MemberState::getHasRebuildReservation).keySet().stream();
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
