package io.tidemark.metadata.server;

import io.tidemark.metadata.server.PeerMessages.PollResponse;
import io.tidemark.metadata.zookeeper.MetadataGeneration;
import java.time.Duration;
import java.util.Collection;
import java.util.List;
import java.util.Objects;
import java.util.Optional;

/**
 * Decides whether a started server may vote. An old disk looks like any other, so the server must
 * learn from its peers what it may have acknowledged. journal/metadata-vote-gate.md has the
 * argument.
 *
 * <p>A decision is a <b>required state</b>: the server adopts its accepted epoch, and helps to
 * elect only a candidate whose log covers its position.
 */
record VoteRule(int serverCount) {
  /** ZooKeeper's {@code initLimit}: how long a candidate waits for a quorum to accept its epoch. */
  static final Duration EPOCH_TIMEOUT = Duration.ofSeconds(5);

  /** Returns how many peers form a quorum with this server. They hold its shutdown record. */
  int getQuorumPeerCount() {
    return serverCount / 2;
  }

  /** Returns how many peers include one from every quorum that this server was part of. */
  int getPollPeerCount() {
    return Math.min(serverCount - 1, serverCount - getQuorumPeerCount());
  }

  /**
   * A candidate counts an acknowledgement of its epoch for {@link #EPOCH_TIMEOUT}. Until then, it
   * may be the only holder of an epoch that this server has lost, so every peer must answer.
   *
   * @param runAge the time from this server's start to the poll
   */
  Optional<VoterState> findRequiredState(
      VoterState disk, Collection<PollResponse> answers, Duration runAge) {
    if (!disk.position().hasData()) {
      return Optional.empty();
    }
    int requiredCount = runAge.compareTo(EPOCH_TIMEOUT) > 0 ? getPollPeerCount() : serverCount - 1;
    return hasShutdownRecord(disk, answers)
        ? Optional.of(disk)
        : mergeElectingPeers(disk, answers, requiredCount);
  }

  /** Returns whether the previous run has stopped cleanly, with {@code disk}. */
  boolean hasShutdownRecord(VoterState disk, Collection<PollResponse> answers) {
    return answers.stream().filter(answer -> disk.equals(answer.shutdownRecord())).count()
        >= getQuorumPeerCount();
  }

  /** Returns the newest data of a quorum, which may lack acknowledged writes. */
  Optional<VoterState> findQuorumRequiredState(VoterState disk, Collection<PollResponse> answers) {
    return mergeElectingPeers(disk, answers, getQuorumPeerCount())
        .filter(requiredState -> requiredState.position().hasData());
  }

  /** Returns the required state of an override, which starts a new generation. */
  Optional<VoterState> findOverrideRequiredState(
      VoterState disk, Collection<PollResponse> answers) {
    return findQuorumRequiredState(disk, answers)
        .map(
            requiredState ->
                new VoterState(
                    MetadataGeneration.fromEpoch(requiredState.acceptedEpoch()).getEndEpoch(),
                    requiredState.position()));
  }

  /**
   * A peer that still follows a leader does not count: it can yet complete the quorum of a write
   * that this server acknowledged and lost.
   */
  private static Optional<VoterState> mergeElectingPeers(
      VoterState disk, Collection<PollResponse> answers, int requiredCount) {
    List<VoterState> states =
        answers.stream().map(PollResponse::electingState).filter(Objects::nonNull).toList();
    return states.size() < requiredCount
        ? Optional.empty()
        : Optional.of(states.stream().reduce(disk, VoterState::mergeWith));
  }
}
