package io.tidemark.metadata.server;

import com.google.common.collect.Maps;
import io.tidemark.api.InvalidInputException;
import io.tidemark.metadata.server.PeerMessages.FindRun;
import io.tidemark.metadata.server.PeerMessages.FoundRun;
import io.tidemark.metadata.server.PeerMessages.GetLastRun;
import io.tidemark.metadata.server.PeerMessages.GetRun;
import java.util.Map;
import java.util.Set;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;

/**
 * Decides whether this process is the one at the configured address of its server ID. ZooKeeper
 * counts two processes with one ID as the same voter, so two quorums would not have to overlap. The
 * peers call the address, because a cloned machine can resolve the host name to itself.
 * Thread-safe.
 */
final class AddressCheck {
  private final Ensemble ensemble;
  private final PeerCaller peers;
  private final UUID runId;
  private final int quorumPeerCount;
  private final Map<Integer, UUID> lastRunIdsByServer = new ConcurrentHashMap<>();
  private final Set<Integer> answeringPeerIds = ConcurrentHashMap.newKeySet();
  private final Set<Integer> confirmingPeerIds = ConcurrentHashMap.newKeySet();
  private final CompletableFuture<Boolean> confirmation = new CompletableFuture<>();
  private final CompletableFuture<String> duplicateAddress = new CompletableFuture<>();

  AddressCheck(Ensemble ensemble, PeerCaller peers, UUID runId, int quorumPeerCount) {
    this.ensemble = ensemble;
    this.peers = peers;
    this.runId = runId;
    this.quorumPeerCount = quorumPeerCount;
  }

  void addConfirmationListener(Runnable listener) {
    var _ = confirmation.thenRun(listener);
  }

  void addDuplicateListener(Runnable listener) {
    var _ = duplicateAddress.thenRun(listener);
  }

  /** Returns whether a peer has reached this process at its address, or there is no peer. */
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
   * Returns whether this process may act on the election of {@code leaderId}. If its address has
   * passed to another process, then each quorum has a peer that helped that process to join, and
   * that remembers it even if it no longer reaches it.
   */
  boolean mayJoinLeader(int leaderId, boolean hasRejoined) {
    confirmAddress();
    if (!isConfirmed()) {
      // The first server of an upgrade has no peer that can confirm its address.
      return !duplicateAddress.isDone() && (hasRejoined || lacksVoteGate(leaderId));
    }
    // Only if a peer had reached this run before the call is its last run not an earlier one.
    Set<Integer> peerIds = Set.copyOf(confirmingPeerIds);
    Map<Integer, FoundRun> answers =
        peers.callPeers(new GetLastRun(ensemble.localId()), FoundRun.class, quorumPeerCount);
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

  /** Answers a {@link FindRun}. */
  FoundRun findRun(int serverId) {
    UUID foundRunId = peers.callPeer(serverId, new GetRun(), UUID.class).orElse(null);
    if (foundRunId != null) {
      lastRunIdsByServer.put(serverId, foundRunId);
    }
    return new FoundRun(ensemble.getElectionAddress(serverId), foundRunId);
  }

  /** Answers a {@link GetLastRun}. */
  FoundRun getLastRun(int serverId) {
    return new FoundRun(ensemble.getElectionAddress(serverId), lastRunIdsByServer.get(serverId));
  }

  /** A peer that has answered before has the gate, even if a later connection to it is reset. */
  private boolean lacksVoteGate(int peerId) {
    return !answeringPeerIds.contains(peerId) && peers.lacksVoteGate(peerId);
  }

  private void applyAnswer(int peerId, FoundRun found) {
    answeringPeerIds.add(peerId);
    if (runId.equals(found.runId())) {
      confirmingPeerIds.add(peerId);
      confirmation.complete(true);
    } else if (found.runId() != null) {
      duplicateAddress.complete(found.address());
    }
  }
}
