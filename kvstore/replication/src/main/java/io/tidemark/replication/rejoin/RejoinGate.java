package io.tidemark.replication.rejoin;

import static io.tidemark.replication.rejoin.MemberStates.getLastLogId;
import static io.tidemark.replication.rejoin.MemberStates.showsLoss;
import static java.util.Comparator.comparing;

import com.alipay.sofa.jraft.entity.LogId;
import com.alipay.sofa.jraft.rpc.RpcRequests.RequestVoteRequest;
import com.google.common.collect.Collections2;
import com.google.common.collect.Maps;
import io.tidemark.replication.proto.MemberState;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.LongConsumer;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Decides what a replica may do after it starts. It has no threads, clock or I/O. Its queries take
 * no lock, because Raft calls them while holding its own.
 *
 * <p>Raft assumes that a member remembers its term, its vote and the entries it acknowledged. An
 * old copy of a disk looks like any other restart, so no started replica trusts its own. It goes
 * through three phases:
 *
 * <ol>
 *   <li><b>Polling.</b> It asks every other voter for its term and last entry, or reads them from
 *       that voter's shutdown record. It neither votes nor acknowledges entries: having forgotten a
 *       term, it could give a deposed leader a quorum.
 *   <li><b>Catching up.</b> Each forgotten vote went to a member that has now answered, and each
 *       forgotten committed entry is also in the log of such a member. The replica adopts the
 *       highest term and accepts entries. It votes, also for itself, only in a later term and only
 *       for a log as new as the newest one that a voter reported.
 *   <li><b>Rejoined.</b> Its own log is that new, so Raft's own comparison of logs suffices.
 * </ol>
 *
 * <p>The replica's own shutdown record replaces the poll, because it bounds every vote and
 * acknowledgement of the previous run.
 *
 * <p>A configuration with one voter has no other voter to contradict it, although the group may
 * have grown since. While the newest reported log ends in one, every replica of the group table
 * must answer, and that log must hold every recorded entry.
 *
 * <p>All replicas must also answer if a rebuilt table lists so many former members that these could
 * form a quorum of their own.
 *
 * <p>The argument needs a majority of intact disks. While a majority is known to have lost entries,
 * no poll completes without an operator's override.
 */
public final class RejoinGate {
  private enum Phase {
    POLLING,
    CATCHING_UP,
    REJOINED
  }

  /** Three members and one that is joining. Only a rebuilt group table lists more. */
  private static final int MAX_PLANNED_REPLICA_COUNT = 4;

  private final String localNode;
  private final List<String> replicas;
  private final long recordedIndex;
  private final long expectedLogIndex;
  private final @Nullable MemberState shutdownState;
  private final Runnable leaderlessRejoinListener;
  private final Set<String> excludedMembers = ConcurrentHashMap.newKeySet();
  private final AtomicLong rejoinTerm = new AtomicLong();
  private volatile Phase phase = Phase.POLLING;
  private volatile long polledTerm;
  private volatile LogId requiredLogId = new LogId();
  private volatile List<String> awaitedMembers = List.of();
  private volatile boolean hasDetectedLoss;
  private volatile boolean isClosed;

  /**
   * Creates a gate that is polling.
   *
   * @param replicas the nodes that the group table assigns to the group
   * @param leaderlessRejoinListener runs before the gate relies on logs that no confirmed leader
   *     shows to be complete. If it throws, the poll has no effect.
   */
  public RejoinGate(
      String localNode,
      List<String> replicas,
      RejoinRecords records,
      Runnable leaderlessRejoinListener) {
    this.replicas = List.copyOf(replicas);
    this.localNode = localNode;
    recordedIndex = records.recordedIndex();
    shutdownState = records.shutdownState();
    expectedLogIndex =
        Math.max(recordedIndex, shutdownState == null ? 0 : shutdownState.getLastLogIndex());
    this.leaderlessRejoinListener = leaderlessRejoinListener;
  }

  /**
   * Evaluates one round of answers, all given after this replica started.
   *
   * @param answers the state of each other node that answered, by name
   * @param stoppedStates the shutdown records of other nodes, all read before {@code answers}
   * @param termAdopter raises the replica's term; called before the gate admits any request
   */
  public synchronized void recordPoll(
      MemberState localState,
      Map<String, MemberState> answers,
      Map<String, MemberState> stoppedStates,
      LongConsumer termAdopter) {
    Map<String, MemberState> states = new TreeMap<>(stoppedStates);
    states.keySet().removeAll(excludedMembers);
    states.putAll(answers);
    states.put(localNode, localState);
    MemberState newest = findNewestState(localState, states);
    long highestTerm = states.values().stream().mapToLong(MemberState::getTerm).max().orElseThrow();
    // The local configuration may be as old as the disk, so the newest log names the members.
    List<String> members = newest.getMembersList();
    hasDetectedLoss = hasDetectedLoss || showsLoss(localState, newest);
    List<String> unrecoverableMembers = findUnrecoverableMembers(newest, states);
    List<String> requiredNodes =
        members.size() == 1 || replicas.size() > MAX_PLANNED_REPLICA_COUNT
            ? Stream.concat(members.stream(), replicas.stream()).distinct().toList()
            : members;
    List<String> missingMembers = listMissingMembers(requiredNodes, unrecoverableMembers, states);
    boolean hasLeader = hasConfirmedLeader(members, answers, highestTerm);
    // A node that is no voter has no promise that still counts, and may be replacing a lost member.
    boolean isComplete = missingMembers.isEmpty() || (!members.contains(localNode) && hasLeader);

    // Each complete poll is sufficient by itself. An earlier one, or the shutdown record, may
    // name an uncommitted entry that has since been lost, and that no candidate could ever match.
    List<LogId> sufficientLogIds = new ArrayList<>();
    if (isComplete) {
      sufficientLogIds.add(findRequiredLogId(newest, states));
    }
    // Until a peer answers, the group would seem leaderless, and only a sole voter can use a vote.
    if (shutdownState != null
        && (isComplete || !answers.isEmpty() || shutdownState.getMembersCount() == 1)) {
      sufficientLogIds.add(getLastLogId(shutdownState));
      highestTerm = Math.max(highestTerm, shutdownState.getTerm());
    }
    if (!sufficientLogIds.isEmpty()) {
      boolean isLeaderless = !hasLeader && newest.getLastLogIndex() > 0;
      lowerRequirement(Collections.min(sufficientLogIds), highestTerm, isLeaderless, termAdopter);
    }
    if (phase == Phase.CATCHING_UP && getLastLogId(localState).compareTo(requiredLogId) >= 0) {
      phase = Phase.REJOINED;
    }
    if (!hasPolled()) {
      awaitedMembers = missingMembers;
    } else if (getLastLogId(findNewestState(localState, answers)).compareTo(requiredLogId) < 0) {
      awaitedMembers = listMissingMembers(requiredNodes, unrecoverableMembers, answers);
    } else {
      awaitedMembers = List.of();
    }
  }

  /**
   * Returns the end of the newest log of a voter. A node that is no voter cannot campaign, so no
   * candidate would match an entry that only it has, and no such entry is committed. Its log is
   * still required if the voters may have lost entries.
   */
  private LogId findRequiredLogId(MemberState newest, Map<String, MemberState> states) {
    Map<String, MemberState> voters = Maps.filterKeys(states, newest.getMembersList()::contains);
    if (voters.size() < Math.max(2, newest.getMembersCount())
        || !excludedMembers.isEmpty()
        || voters.values().stream().anyMatch(voter -> showsLoss(voter, newest))) {
      return getLastLogId(newest);
    }
    LogId voterLogId =
        Collections.max(Collections2.transform(voters.values(), MemberStates::getLastLogId));
    return states.values().stream()
            .anyMatch(state -> state.getRecordedIndex() > voterLogId.getIndex())
        ? getLastLogId(newest)
        : voterLogId;
  }

  private void lowerRequirement(
      LogId logId, long term, boolean isLeaderless, LongConsumer termAdopter) {
    if (hasRejoined() || (hasPolled() && logId.compareTo(requiredLogId) >= 0)) {
      return;
    }
    if (isLeaderless) {
      leaderlessRejoinListener.run();
      raiseRejoinTerm(term + 1);
    }
    if (!hasPolled()) {
      termAdopter.accept(term);
      polledTerm = term;
    }
    requiredLogId = logId;
    phase = Phase.CATCHING_UP;
  }

  private List<String> listMissingMembers(
      List<String> members, List<String> unrecoverableMembers, Map<String, MemberState> states) {
    return members.stream()
        .filter(
            member ->
                unrecoverableMembers.contains(member)
                    || !(member.equals(localNode) || states.containsKey(member)))
        .filter(member -> !excludedMembers.contains(member))
        .toList();
  }

  /** Ends all votes and acknowledgements, so that a shutdown record can cover every one of them. */
  public void closeGate() {
    isClosed = true;
  }

  public boolean isClosed() {
    return isClosed;
  }

  /** Stops waiting for {@code members}. Entries that only they hold can be lost. */
  public synchronized void excludeMembers(Collection<String> members) {
    excludedMembers.addAll(members);
  }

  /** Returns whether the replica may accept entries, heartbeats and snapshots. */
  public boolean hasPolled() {
    return phase != Phase.POLLING;
  }

  /** Returns the shutdown record with which the replica started. */
  public Optional<MemberState> findPreviousShutdownState() {
    return Optional.ofNullable(shutdownState);
  }

  public long getRecordedIndex() {
    return recordedIndex;
  }

  /** Returns the last term in which the replica may have voted before it started. */
  public long getPolledTerm() {
    return polledTerm;
  }

  /**
   * Returns the first term after the last leaderless rejoin of this replica, or of one that has
   * voted for it, or 0. A leader that lacks a committed entry has the vote of a replica that lost
   * it.
   */
  public long getRejoinTerm() {
    return rejoinTerm.get();
  }

  /** Adopts the {@link #getRejoinTerm} of another member. */
  public void raiseRejoinTerm(long term) {
    rejoinTerm.accumulateAndGet(term, Math::max);
  }

  public boolean hasRejoined() {
    return phase == Phase.REJOINED;
  }

  /**
   * Returns whether the replica, whose log ends at {@code lastLogIndex}, has lost entries and has
   * neither caught up nor been overridden.
   */
  public boolean hasLostEntries(long lastLogIndex) {
    return (hasDetectedLoss || lastLogIndex < expectedLogIndex)
        && !hasRejoined()
        && excludedMembers.isEmpty();
  }

  /** Returns whether the replica may send {@code request}, or consider granting it. */
  public boolean allowsVote(RequestVoteRequest request) {
    var candidateLogId = new LogId(request.getLastLogIndex(), request.getLastLogTerm());
    return hasPolled()
        && !isClosed
        && request.getTerm() > polledTerm
        && (hasRejoined() || candidateLogId.compareTo(requiredLogId) >= 0);
  }

  /** Returns the members whose answer the replica is waiting for. */
  public List<String> listAwaitedMembers() {
    return hasRejoined() ? List.of() : awaitedMembers;
  }

  /**
   * Returns the members whose loss of entries the others may be unable to repair. A majority may
   * have held every copy of a committed entry. If a minority had recorded an entry that is now in
   * no log, a further disk has lost it unnoticed.
   */
  private List<String> findUnrecoverableMembers(
      MemberState newest, Map<String, MemberState> allStates) {
    if (newest.getMembersCount() == 1) {
      return allStates.entrySet().stream()
          .filter(
              node ->
                  node.getKey().equals(newest.getMembers(0))
                      ? showsLoss(node.getValue(), newest)
                      : showsMissingEntry(node.getValue(), newest))
          .map(Map.Entry::getKey)
          .toList();
    }
    Map<String, MemberState> states = new TreeMap<>(allStates);
    states.keySet().retainAll(newest.getMembersList());
    Map<String, MemberState> lost = Maps.filterValues(states, state -> showsLoss(state, newest));
    if (lost.size() > newest.getMembersCount() / 2) {
      return lost.keySet().stream().filter(member -> !member.equals(localNode)).toList();
    }
    if (states.size() < newest.getMembersCount()) {
      return List.of();
    }
    return List.copyOf(Maps.filterValues(lost, state -> showsMissingEntry(state, newest)).keySet());
  }

  /** Returns whether the node of {@code state} has lost an entry that {@code newest} lacks too. */
  private static boolean showsMissingEntry(MemberState state, MemberState newest) {
    return showsLoss(state, newest) && state.getRecordedIndex() > newest.getLastLogIndex();
  }

  private static boolean hasConfirmedLeader(
      List<String> members, Map<String, MemberState> answers, long term) {
    List<MemberState> statesInTerm =
        members.stream()
            .flatMap(member -> Stream.ofNullable(answers.get(member)))
            .filter(state -> state.getHasPolled() && state.getTerm() == term)
            .toList();
    return statesInTerm.size() > members.size() / 2
        && statesInTerm.stream().anyMatch(MemberState::getIsLeader);
  }

  private static MemberState findNewestState(
      MemberState localState, Map<String, MemberState> states) {
    return Stream.concat(Stream.of(localState), states.values().stream())
        .max(comparing(MemberStates::getLastLogId))
        .orElseThrow();
  }
}
