package io.tidemark.replication.rejoin;

import com.google.common.collect.Sets;
import io.tidemark.api.GroupId;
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
public final class RejoinPoller implements Runnable {
  private static final Logger logger = LoggerFactory.getLogger(RejoinPoller.class);
  private static final int ROUNDS_PER_ELECTION_TIMEOUT = 8;

  /** The operations of the local Raft node that the poll needs. */
  public interface LocalMember {
    String getName();

    MemberState getMemberState();

    /** Raises the current term to at least {@code term}. */
    void adoptTerm(long term);

    /** Lets the node campaign. Until this call it cannot, even as the only voter. */
    void enableElections();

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
  private final RejoinRecords records;
  private final Map<String, MemberState> stoppedStates = new ConcurrentHashMap<>();
  private CompletableFuture<?> recordRead = CompletableFuture.completedFuture(null);

  /** {@code members} comes from the group table, with the preferred leader first. */
  public RejoinPoller(
      GroupId group,
      List<String> members,
      LocalMember localMember,
      RejoinGate gate,
      RejoinRecords records,
      PeerCaller caller,
      Duration electionTimeout) {
    this.group = group;
    this.localMember = localMember;
    this.gate = gate;
    this.records = records;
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

  /** Returns whether the poll is finished. */
  private boolean runRound() throws InterruptedException {
    try {
      // A stopped leader may have committed entries that only a later answer of a follower shows.
      Map<String, MemberState> earlierStoppedStates = Map.copyOf(stoppedStates);
      Map<String, MemberState> answers =
          MemberStates.requestStates(
                  caller,
                  Sets.difference(knownNodes, Set.of(localMember.getName())),
                  electionTimeout)
              .get();
      MemberState localState = localMember.getMemberState();
      List<String> previouslyAwaited = gate.listAwaitedMembers();
      gate.recordPoll(localState, answers, earlierStoppedStates, localMember::adoptTerm);
      if (gate.hasRejoined()) {
        localMember.enableElections();
      }
      List<String> awaited = gate.listAwaitedMembers();
      knownNodes.addAll(awaited);
      readShutdownRecords(awaited);
      if (!awaited.isEmpty() && !awaited.equals(previouslyAwaited)) {
        logger.info("Group {} waits for {} before it votes or accepts entries", group, awaited);
      }
      return gate.hasRejoined() && (!isPreferredLeader || startElectionIfLeaderless(answers));
    } catch (ExecutionException | RuntimeException e) {
      logger.warn("A poll of group {} failed and will be repeated", group, e);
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
    if (!answers.values().stream().allMatch(MemberState::getHasPolled)) {
      return false;
    }
    localMember.startElection(
        answers.values().stream().mapToLong(MemberState::getTerm).max().orElseThrow());
    return true;
  }

  /** Reads in the background, so that a slow read does not delay the poll of running members. */
  private void readShutdownRecords(List<String> members) {
    List<String> unreadMembers =
        members.stream().filter(member -> !stoppedStates.containsKey(member)).toList();
    if (!unreadMembers.isEmpty() && recordRead.isDone()) {
      recordRead =
          CompletableFuture.runAsync(
              () -> unreadMembers.forEach(this::readShutdownRecord), Thread::startVirtualThread);
    }
  }

  private void readShutdownRecord(String member) {
    try {
      records
          .shutdownStateReader()
          .apply(member)
          .ifPresent(state -> stoppedStates.put(member, state));
    } catch (RuntimeException e) {
      logger.warn(
          "Group {} cannot read the shutdown record of {}: {}", group, member, e.toString());
    }
  }
}
