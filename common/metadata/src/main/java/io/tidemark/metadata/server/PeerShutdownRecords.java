package io.tidemark.metadata.server;

import io.tidemark.metadata.server.PeerMessages.PollRequest;
import io.tidemark.metadata.server.PeerMessages.PollResponse;
import io.tidemark.metadata.server.PeerMessages.StoreRecord;
import java.util.HashMap;
import java.util.Map;
import java.util.UUID;
import org.jspecify.annotations.Nullable;

/**
 * The states in which peers stopped cleanly. A record serves one start of its peer. It is kept only
 * in memory, so that an old disk of this server cannot revive it. Thread-safe.
 */
final class PeerShutdownRecords {
  private record Entry(UUID version, @Nullable VoterState disk, @Nullable UUID consumerRunId) {}

  private final Map<Integer, Entry> entriesByPeer = new HashMap<>();

  /** Returns the record to the first run that asks, and again to that run only. */
  synchronized PollResponse answerPoll(PollRequest poll, @Nullable VoterState electingState) {
    Entry entry = entriesByPeer.get(poll.senderId());
    VoterState disk =
        entry != null
                && (entry.consumerRunId() == null || entry.consumerRunId().equals(poll.runId()))
            ? entry.disk()
            : null;
    UUID version = UUID.randomUUID();
    entriesByPeer.put(poll.senderId(), new Entry(version, disk, poll.runId()));
    return new PollResponse(electingState, disk, version);
  }

  /** Returns false for a request that was delayed beyond the peer's next start. */
  synchronized boolean storeRecord(StoreRecord request) {
    Entry entry = entriesByPeer.get(request.senderId());
    if (entry == null || !entry.version().equals(request.version())) {
      return false;
    }
    entriesByPeer.put(request.senderId(), new Entry(UUID.randomUUID(), request.disk(), null));
    return true;
  }

  synchronized void voidRecord(int peerId) {
    entriesByPeer.remove(peerId);
  }
}
