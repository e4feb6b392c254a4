package io.tidemark.metadata.server;

import com.google.common.collect.Maps;
import io.tidemark.api.InvalidInputException;
import io.tidemark.metadata.server.PeerMessages.FindRun;
import io.tidemark.metadata.server.PeerMessages.FollowerRun;
import io.tidemark.metadata.server.PeerMessages.FoundRun;
import io.tidemark.metadata.server.PeerMessages.GetLastRun;
import io.tidemark.metadata.server.PeerMessages.GetRun;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalInt;
import java.util.Set;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import org.jspecify.annotations.Nullable;

/**
 * Decides whether this process is the one at the configured address of its server ID. ZooKeeper
 * counts two processes with one ID as the same voter, so two quorums would not have to overlap. The
 * peers call the address, because a cloned machine can resolve the host name to itself.
 * Thread-safe.
 *
 * <p>Peers can also disagree about an address. So enough of them must reach a new run that every
 * quorum of an earlier run includes one. Such a peer follows only a leader that it has told of the
 * superseded run, and that leader neither replicates with that run nor is that run.
 */
final class AddressCheck {
  /** The connections of this server in ZooKeeper's quorum. */
  interface Replication {
    /** Returns the leader that this server follows. */
    OptionalInt findLeaderId();

    /** Closes the connection to {@code serverId} as a follower or as the leader. */
    void disconnectServer(int serverId);
  }

  private final Ensemble ensemble;
  private final EnsembleCaller peers;
  private final UUID runId;
  private final VoteRule rule;
  private final PeerRuns runs = new PeerRuns(this::disconnectServer);
  private final Set<Integer> confirmingPeerIds = ConcurrentHashMap.newKeySet();
  private final CompletableFuture<Boolean> confirmation = new CompletableFuture<>();
  private final CompletableFuture<String> duplicateAddress = new CompletableFuture<>();
  private volatile int requiredPeerCount;
  private volatile @Nullable Replication replication;

  /** The superseded runs that this server has last reported to its leader. */
  private volatile Set<UUID> reportedRunIds = Set.of();

  AddressCheck(Ensemble ensemble, EnsembleCaller peers, UUID runId, VoteRule rule) {
    this.ensemble = ensemble;
    this.peers = peers;
    this.runId = runId;
    this.rule = rule;
    requiredPeerCount = rule.getPollPeerCount();
  }

  void addConfirmationListener(Runnable listener) {
    var _ = confirmation.thenRun(listener);
  }

  void addDuplicateListener(Runnable listener) {
    var _ = duplicateAddress.thenRun(listener);
  }

  void setReplication(Replication replication) {
    this.replication = replication;
  }

  /** Lets the peers of one quorum suffice, because no earlier run of this server can return. */
  void markEarlierRunsStopped() {
    requiredPeerCount = rule.getQuorumPeerCount();
    updateConfirmation();
  }

  /** Returns those of {@code peerIds} that have not reached this process at its address. */
  List<Integer> listUnconfirmingPeers(Set<Integer> peerIds) {
    return peerIds.stream().filter(peerId -> !confirmingPeerIds.contains(peerId)).toList();
  }

  /** Returns whether enough peers have reached this process at its address, or there is no peer. */
  boolean isConfirmed() {
    return confirmation.isDone() || ensemble.listPeerIds().isEmpty();
  }

  /** Asks every peer which process it reaches at this server's address. */
  void checkAddress() {
    peers.callPeers(new FindRun(ensemble.localId()), FoundRun.class).forEach(this::applyAnswer);
  }

  /** As {@link #checkAddress}, unless the address is confirmed. */
  void confirmAddress() {
    if (!isConfirmed()) {
      checkAddress();
    }
  }

  /**
   * Returns whether this process may act on the result of an election. If its address has passed to
   * another process, then each quorum has a peer that helped that process to join, and that
   * remembers it even if it no longer reaches it.
   */
  boolean mayJoinLeader(boolean hasRejoined) {
    confirmAddress();
    if (!isConfirmed()) {
      return hasRejoined && !duplicateAddress.isDone();
    }
    // Only if a peer had reached this run before the call is its last run not an earlier one.
    Set<Integer> peerIds = Set.copyOf(confirmingPeerIds);
    Map<Integer, FoundRun> answers =
        peers.callPeers(
            new GetLastRun(ensemble.localId(), /* follower= */ null),
            FoundRun.class,
            rule.getQuorumPeerCount());
    Maps.filterKeys(answers, peerIds::contains).forEach(this::applyAnswer);
    return !duplicateAddress.isDone();
  }

  /** Throws {@link InvalidInputException} if a peer has found another process at the address. */
  void rejectDuplicate() {
    if (duplicateAddress.isDone()) {
      throw new InvalidInputException(
          "--id %d is in use by the metadata server at %s"
              .formatted(ensemble.localId(), duplicateAddress.resultNow()));
    }
  }

  /**
   * Tells {@code leaderId} the superseded runs, and returns whether this server may follow it. Call
   * it while connected to that leader, which then disconnects this run if it is superseded later.
   */
  boolean reportToLeader(int leaderId) {
    Set<UUID> supersededRunIds = runs.listSupersededRunIds();
    var request = new GetLastRun(ensemble.localId(), new FollowerRun(runId, supersededRunIds));
    Optional<FoundRun> answer = peers.callPeer(leaderId, request, FoundRun.class);
    if (answer.isEmpty()) {
      return false;
    }
    UUID refusedRunId = answer.get().supersededRunId();
    if (refusedRunId == null) {
      reportedRunIds = supersededRunIds;
    } else if (refusedRunId.equals(runId)) {
      duplicateAddress.complete(answer.get().address());
    }
    return refusedRunId == null;
  }

  /** Answers a {@link FindRun}, once no earlier run can be in a quorum with this server. */
  FoundRun findRun(int serverId) {
    UUID foundRunId =
        peers
            .callPeer(serverId, new GetRun(), UUID.class)
            .map(found -> runs.recordRun(serverId, found))
            .orElse(null);
    Replication current = replication;
    if (current != null && !reportedRunIds.containsAll(runs.listSupersededRunIds())) {
      OptionalInt leaderId = current.findLeaderId();
      if (leaderId.isPresent() && !reportToLeader(leaderId.getAsInt())) {
        current.disconnectServer(leaderId.getAsInt());
      }
    }
    return new FoundRun(
        ensemble.getElectionAddress(serverId), foundRunId, /* supersededRunId= */ null);
  }

  /** Answers a {@link GetLastRun}. */
  FoundRun getLastRun(GetLastRun request) {
    int serverId = request.serverId();
    FollowerRun follower = request.follower();
    UUID supersededRunId = null;
    if (follower != null) {
      if (!runs.admitFollower(serverId, follower)) {
        supersededRunId = follower.runId();
      } else if (follower.supersededRunIds().contains(runId)) {
        supersededRunId = runId;
        duplicateAddress.complete(ensemble.getElectionAddress(ensemble.localId()));
      }
    }
    return new FoundRun(
        ensemble.getElectionAddress(serverId), runs.findLastRunId(serverId), supersededRunId);
  }

  private void disconnectServer(int serverId) {
    Replication current = replication;
    if (current != null) {
      current.disconnectServer(serverId);
    }
  }

  private void updateConfirmation() {
    if (confirmingPeerIds.size() >= requiredPeerCount) {
      confirmation.complete(true);
    }
  }

  private void applyAnswer(int peerId, FoundRun found) {
    if (runId.equals(found.runId())) {
      confirmingPeerIds.add(peerId);
      updateConfirmation();
    } else if (found.runId() != null) {
      duplicateAddress.complete(found.address());
    }
  }
}
