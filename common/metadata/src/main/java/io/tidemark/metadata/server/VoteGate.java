package io.tidemark.metadata.server;

import com.google.common.base.Stopwatch;
import io.tidemark.metadata.server.GateStatus.State;
import io.tidemark.metadata.server.PeerMessages.FindRun;
import io.tidemark.metadata.server.PeerMessages.GetLastRun;
import io.tidemark.metadata.server.PeerMessages.GetRun;
import io.tidemark.metadata.server.PeerMessages.GetStatus;
import io.tidemark.metadata.server.PeerMessages.IsStartingToLead;
import io.tidemark.metadata.server.PeerMessages.OverrideGate;
import io.tidemark.metadata.server.PeerMessages.PollRequest;
import io.tidemark.metadata.server.PeerMessages.PollResponse;
import io.tidemark.metadata.server.PeerMessages.Request;
import io.tidemark.metadata.server.PeerMessages.StoreRecord;
import java.net.Socket;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.UUID;
import java.util.function.BooleanSupplier;
import java.util.function.LongPredicate;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Polls the peers until {@link VoteRule} lets this server vote, and answers their polls.
 * Thread-safe.
 */
final class VoteGate {
  private static final Logger logger = LoggerFactory.getLogger(VoteGate.class);

  private final Ensemble ensemble;
  private final ElectionPort port;
  private final BooleanSupplier isServing;
  private final VoteRule rule;
  private final UUID runId = UUID.randomUUID();
  private final Stopwatch runTime = Stopwatch.createStarted();
  private final PeerShutdownRecords records = new PeerShutdownRecords();
  private final EnsembleCaller peers;
  private final AddressCheck addressCheck;
  private volatile Runnable requiredStateListener = () -> {};
  private volatile LongPredicate leaderStartCheck = _ -> false;

  private VoterState disk;
  private boolean isElecting;
  private boolean hasRejoined;
  private boolean isOverridden;
  private @Nullable VoterState requiredState;
  private Map<Integer, PollResponse> answersByPeer = Map.of();
  private String loggedDetail = "";

  VoteGate(Ensemble ensemble, ElectionPort port, VoterState disk, BooleanSupplier isServing) {
    this.ensemble = ensemble;
    this.port = port;
    this.disk = disk;
    this.isServing = isServing;
    rule = new VoteRule(ensemble.peersById().size());
    peers = new EnsembleCaller(ensemble, port);
    addressCheck = new AddressCheck(ensemble, peers, runId, rule);
  }

  AddressCheck getAddressCheck() {
    return addressCheck;
  }

  void setRequiredStateListener(Runnable listener) {
    requiredStateListener = listener;
    addressCheck.addConfirmationListener(listener);
  }

  /** Sets the function that answers {@link IsStartingToLead}. */
  void setLeaderStartCheck(LongPredicate check) {
    leaderStartCheck = check;
  }

  /** Returns false also if the peer does not answer. */
  boolean isStartingToLead(int peerId, long electionRound) {
    return peers.callPeer(peerId, new IsStartingToLead(electionRound), Boolean.class).orElse(false);
  }

  /** Returns the required state of this server's vote, or empty if it must not vote. */
  synchronized Optional<VoterState> findRequiredState() {
    return hasRejoined
        ? Optional.of(VoterState.EMPTY)
        : Optional.ofNullable(requiredState).filter(_ -> addressCheck.isConfirmed());
  }

  /**
   * The peer that held the required state's position may be gone, so the next poll decides again.
   */
  synchronized void discardRequiredState() {
    requiredState = null;
  }

  synchronized void beginElection(VoterState currentDisk) {
    disk = currentDisk;
    isElecting = true;
  }

  synchronized void endElection() {
    isElecting = false;
  }

  /** Records that the disk holds everything that this server has ever acknowledged. */
  synchronized void markRejoined() {
    hasRejoined = true;
  }

  synchronized boolean hasRejoined() {
    return hasRejoined;
  }

  void voidRecord(int peerId) {
    records.voidRecord(peerId);
  }

  Optional<Socket> acceptConnection(Socket socket) {
    return port.acceptConnection(socket, ensemble.localId(), this::handleRequest);
  }

  /** Asks every peer once, unless this server has rejoined. */
  void pollPeers() {
    Duration runAge = runTime.elapsed();
    if (!hasRejoined() && applyAnswers(collectAnswers(runId), runAge)) {
      announceRequiredState();
    }
  }

  /** Asks the peers to confirm this server's address, unless it has rejoined. */
  void confirmAddress() {
    if (!hasRejoined()) {
      addressCheck.confirmAddress();
    }
  }

  /**
   * Leaves {@code finalDisk} with exactly the peers that a quorum needs. Every later start reaches
   * one of them and consumes its copy, so the record cannot vouch for an old disk. A failed request
   * may still have arrived, and is therefore not sent to another peer.
   */
  void writeShutdownRecord(VoterState finalDisk) {
    List<Map.Entry<Integer, PollResponse>> holders =
        collectAnswers(UUID.randomUUID()).entrySet().stream()
            .limit(rule.getQuorumPeerCount())
            .toList();
    for (Map.Entry<Integer, PollResponse> holder : holders) {
      var request = new StoreRecord(ensemble.localId(), holder.getValue().version(), finalDisk);
      if (peers.callPeer(holder.getKey(), request, Boolean.class).orElse(false)) {
        logger.info("Metadata server {} holds the shutdown record", holder.getKey());
      }
    }
  }

  GateStatus getStatus() {
    return isServing.getAsBoolean()
        ? new GateStatus(ensemble.localId(), State.SERVING, List.of(), "it is part of a quorum")
        : describeWait();
  }

  private synchronized GateStatus describeWait() {
    int id = ensemble.localId();
    if (findRequiredState().isPresent()) {
      return new GateStatus(
          id,
          State.ELECTING,
          List.of(),
          "it votes, and needs the votes of %d more servers".formatted(rule.getQuorumPeerCount()));
    }
    List<Integer> unresponsiveServers =
        ensemble.listPeerIds().stream().filter(peer -> !answersByPeer.containsKey(peer)).toList();
    List<Integer> unconfirmingServers = addressCheck.listUnconfirmingPeers(answersByPeer.keySet());
    if (!addressCheck.isConfirmed() && !unconfirmingServers.isEmpty()) {
      return new GateStatus(
          id,
          State.WAITING,
          unresponsiveServers,
          "%s it at the --peer address of server %d"
              .formatted(
                  unconfirmingServers.size() == answersByPeer.size()
                      ? "no other server reaches"
                      : "servers %s do not reach".formatted(unconfirmingServers),
                  id));
    }
    String detail =
        disk.position().hasData()
            ? "it cannot verify its disk until %d other servers answer"
                .formatted(rule.getPollPeerCount())
            : "its disk is empty, so it waits until the other servers elect a leader";
    return new GateStatus(
        id,
        State.WAITING,
        unresponsiveServers,
        unresponsiveServers.isEmpty()
            ? detail
            : "%s; servers %s do not answer".formatted(detail, unresponsiveServers));
  }

  private Object handleRequest(Request request) {
    return switch (request) {
      case PollRequest poll -> records.answerPoll(poll, getElectingState());
      case StoreRecord store -> records.storeRecord(store);
      case GetRun _ -> runId;
      case FindRun(int serverId) -> addressCheck.findRun(serverId);
      case GetLastRun lastRun -> addressCheck.getLastRun(lastRun);
      case IsStartingToLead(long electionRound) -> leaderStartCheck.test(electionRound);
      case GetStatus _ -> getStatus();
      case OverrideGate _ -> {
        if (applyOverride(collectAnswers(runId))) {
          announceRequiredState();
        }
        yield getStatus();
      }
    };
  }

  private void announceRequiredState() {
    if (areEarlierRunsStopped()) {
      addressCheck.markEarlierRunsStopped();
    }
    requiredStateListener.run();
  }

  private synchronized boolean areEarlierRunsStopped() {
    return isOverridden || rule.hasShutdownRecord(disk, answersByPeer.values());
  }

  private synchronized @Nullable VoterState getElectingState() {
    return isElecting ? disk : null;
  }

  /** Returns whether the required state has changed. */
  private synchronized boolean applyAnswers(Map<Integer, PollResponse> answers, Duration runAge) {
    answersByPeer = answers;
    Optional<VoterState> newRequiredState = rule.findRequiredState(disk, answers.values(), runAge);
    if (isOverridden && requiredState == null) {
      newRequiredState =
          newRequiredState.or(() -> rule.findQuorumRequiredState(disk, answers.values()));
    }
    boolean hasChanged = newRequiredState.isPresent() && requiredState == null;
    if (hasChanged) {
      requiredState = newRequiredState.get();
    }
    String detail = describeWait().detail();
    if (!detail.equals(loggedDetail)) {
      loggedDetail = detail;
      logger.info("Metadata server {}: {}", ensemble.localId(), detail);
    }
    return hasChanged;
  }

  private synchronized boolean applyOverride(Map<Integer, PollResponse> answers) {
    if (findRequiredState().isPresent()) {
      return false;
    }
    requiredState = rule.findOverrideRequiredState(disk, answers.values()).orElse(null);
    isOverridden |= requiredState != null;
    logger.warn(
        "An operator requested an override; the required state of the vote is {}", requiredState);
    return requiredState != null;
  }

  private Map<Integer, PollResponse> collectAnswers(UUID pollRunId) {
    return peers.callPeers(new PollRequest(ensemble.localId(), pollRunId), PollResponse.class);
  }
}
