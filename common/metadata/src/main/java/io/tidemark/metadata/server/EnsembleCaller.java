package io.tidemark.metadata.server;

import io.tidemark.api.TidemarkException;
import io.tidemark.api.UnavailableException;
import io.tidemark.metadata.server.PeerMessages.Request;
import io.tidemark.runtime.concurrent.Futures;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ExecutorCompletionService;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Sends requests to the configured addresses of the other metadata servers. Thread-safe. */
record EnsembleCaller(Ensemble ensemble, ElectionPort port) {
  private static final Logger logger = LoggerFactory.getLogger(EnsembleCaller.class);

  /** Returns the answers by peer ID, once every call has ended. */
  <T> Map<Integer, T> callPeers(Request request, Class<T> responseType) {
    return callPeers(request, responseType, Integer.MAX_VALUE);
  }

  /** Does not wait for the other peers once {@code sufficientCount} have answered. */
  <T> Map<Integer, T> callPeers(Request request, Class<T> responseType, int sufficientCount) {
    Map<Integer, T> answers = new ConcurrentHashMap<>();
    var completions = new ExecutorCompletionService<Integer>(Thread::startVirtualThread);
    List<Integer> peerIds = ensemble.listPeerIds();
    for (int peerId : peerIds) {
      var _ =
          completions.submit(
              () ->
                  callPeer(peerId, request, responseType)
                      .ifPresent(answer -> answers.put(peerId, answer)),
              peerId);
    }
    try {
      for (int count = 0; count < peerIds.size() && answers.size() < sufficientCount; count++) {
        var _ = Futures.awaitResult(completions.take());
      }
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
      throw new TidemarkException("interrupted while waiting for the other metadata servers", e);
    }
    return new TreeMap<>(answers);
  }

  <T> Optional<T> callPeer(int peerId, Request request, Class<T> responseType) {
    try {
      return Optional.of(
          port.sendRequest(ensemble.getElectionAddress(peerId), peerId, request, responseType));
    } catch (UnavailableException e) {
      logger.debug("Metadata server {} does not answer", peerId, e);
      return Optional.empty();
    }
  }
}
