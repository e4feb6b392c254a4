package io.tidemark.metadata.server;

import com.google.common.collect.Maps;
import io.tidemark.api.InvalidInputException;
import io.tidemark.metadata.server.PeerMessages.FindRun;
import io.tidemark.metadata.server.PeerMessages.FoundRun;
import io.tidemark.metadata.server.PeerMessages.GetLastRun;
import io.tidemark.metadata.server.PeerMessages.GetRun;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.IntConsumer;

/**
 * Decides whether this process is the one at the configured address of its server ID. ZooKeeper
 * counts two processes with one ID as the same voter, so two quorums would not have to overlap. The
 * peers call the address, because a cloned machine can resolve the host name to itself.
 * Thread-safe.
 *
 * <p>Peers can also disagree about an address. So enough of them must reach a new run that every
 * quorum of an earlier run includes one, which then tells the earlier run to exit.
 */
final class AddressCheck {
  private final Ensemble ensemble;
  private final EnsembleCaller peers;
  private final UUID runId;
  private final VoteRule rule;
  private final Map<Integer, UUID> lastRunIdsByServer = new ConcurrentHashMap<>();
  private final Set<UUID> supersededRunIds = new HashSet<>();
  private final Set<Integer> confirmingPeerIds = ConcurrentHashMap.newKeySet();
  private final CompletableFuture<Boolean> confirmation = new CompletableFuture<>();
  private final CompletableFuture<String> duplicateAddress = new CompletableFuture<>();
  private volatile int requiredPeerCount;
  private volatile IntConsumer supersessionListener = _ -> {};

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

  /** {@code listener} gets the ID of a server when this one first reaches a later run of it. */
  void setSupersessionListener(IntConsumer listener) {
    supersessionListener = listener;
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
            new GetLastRun(ensemble.localId()), FoundRun.class, rule.getQuorumPeerCount());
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
    UUID foundRunId =
        peers
            .callPeer(serverId, new GetRun(), UUID.class)
            .map(found -> recordRun(serverId, found))
            .orElse(null);
    return new FoundRun(ensemble.getElectionAddress(serverId), foundRunId);
  }

  /** Answers a {@link GetLastRun}. */
  FoundRun getLastRun(int serverId) {
    return new FoundRun(ensemble.getElectionAddress(serverId), lastRunIdsByServer.get(serverId));
  }

  /** Returns the latest run of the server. A run that has lost the address never gets it back. */
  private synchronized UUID recordRun(int serverId, UUID foundRunId) {
    return lastRunIdsByServer.merge(
        serverId,
        foundRunId,
        (last, found) -> {
          if (last.equals(found) || supersededRunIds.contains(found)) {
            return last;
          }
          supersededRunIds.add(last);
          supersessionListener.accept(serverId);
          return found;
        });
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
