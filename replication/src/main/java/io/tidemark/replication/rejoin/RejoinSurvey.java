package io.tidemark.replication.rejoin;

import io.tidemark.api.GroupId;
import io.tidemark.replication.proto.GetMemberStateRequest;
import io.tidemark.replication.proto.MemberState;
import io.tidemark.replication.transport.PeerCaller;
import java.time.Duration;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ExecutionException;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Polls the other members for a {@link RejoinGate} until the replica has rejoined. It runs on its
 * own thread, and stops early when that thread is interrupted.
 */
public final class RejoinSurvey implements Runnable {
  private static final Logger logger = LoggerFactory.getLogger(RejoinSurvey.class);
  private static final int ROUNDS_PER_ELECTION_TIMEOUT = 8;

  /** The operations of the local Raft node that the survey needs. */
  public interface LocalMember {
    String getName();

    MemberState getMemberState();

    /** Raises the current term to at least {@code term}. */
    void adoptTerm(long term);

    /** Starts an election now, unless the current term is no longer {@code term}. */
    void startElection(long term);
  }

  private final GroupId group;
  private final LocalMember localMember;
  private final RejoinGate gate;
  private final PeerCaller caller;
  private final Duration electionTimeout;
  private final boolean isPreferredLeader;
  private final Set<String> knownNodes;

  /** {@code members} comes from the group table, with the preferred leader first. */
  public RejoinSurvey(
      GroupId group,
      List<String> members,
      LocalMember localMember,
      RejoinGate gate,
      PeerCaller caller,
      Duration electionTimeout) {
    this.group = group;
    this.localMember = localMember;
    this.gate = gate;
    this.caller = caller;
    this.electionTimeout = electionTimeout;
    this.isPreferredLeader = members.getFirst().equals(localMember.getName());
    this.knownNodes = new HashSet<>(members);
  }

  @Override
  public void run() {
    try {
      while (!runRound()) {
        Thread.sleep(electionTimeout.dividedBy(ROUNDS_PER_ELECTION_TIMEOUT));
      }
      logger.info("Group {} has rejoined", group);
    } catch (InterruptedException _) {
      Thread.currentThread().interrupt();
    }
  }

  /** Returns whether the survey is finished. */
  private boolean runRound() throws InterruptedException {
    try {
      Map<String, MemberState> answers = collectAnswers();
      MemberState localState = localMember.getMemberState();
      List<String> previouslyAwaited = gate.listAwaitedMembers();
      gate.recordSurvey(localState, answers, localMember::adoptTerm);
      List<String> awaited = gate.listAwaitedMembers();
      knownNodes.addAll(awaited);
      if (!awaited.isEmpty() && !awaited.equals(previouslyAwaited)) {
        logger.info("Group {} waits for {} before it votes or accepts entries", group, awaited);
      }
      return gate.hasRejoined() && (!isPreferredLeader || startElectionIfLeaderless(answers));
    } catch (ExecutionException | RuntimeException e) {
      logger.warn("A survey of group {} failed and will be repeated", group, e);
      return false;
    }
  }

  /**
   * Saves the election timeout after a bootstrap or a restart of the whole group. Returns false if
   * it is too early, because a member would still refuse to vote.
   */
  private boolean startElectionIfLeaderless(Map<String, MemberState> answers) {
    if (answers.isEmpty() || answers.values().stream().anyMatch(MemberState::getIsLeader)) {
      return true;
    }
    if (!answers.values().stream().allMatch(MemberState::getHasSurveyed)) {
      return false;
    }
    localMember.startElection(
        answers.values().stream().mapToLong(MemberState::getTerm).max().orElseThrow());
    return true;
  }

  private Map<String, MemberState> collectAnswers()
      throws InterruptedException, ExecutionException {
    Map<String, MemberState> answers = new ConcurrentHashMap<>();
    CompletableFuture<?>[] calls =
        knownNodes.stream()
            .filter(node -> !node.equals(localMember.getName()))
            .map(
                node ->
                    caller
                        .callPeer(node, GetMemberStateRequest.getDefaultInstance(), electionTimeout)
                        .handle(
                            (response, _) ->
                                response instanceof MemberState state
                                    ? answers.put(node, state)
                                    : null))
            .toArray(CompletableFuture<?>[]::new);
    CompletableFuture.allOf(calls).get();
    return answers;
  }
}
