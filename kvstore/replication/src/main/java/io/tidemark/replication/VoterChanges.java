package io.tidemark.replication;

import com.alipay.sofa.jraft.Closure;
import com.alipay.sofa.jraft.Status;
import com.alipay.sofa.jraft.error.RaftError;
import com.google.protobuf.Message;
import io.tidemark.api.UnavailableException;
import io.tidemark.replication.transport.PeerCaller;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Runs the changes of one Raft node's voters, one at a time. Thread-safe. */
final class VoterChanges {
  private final AtomicReference<@Nullable VoterChange> currentChange = new AtomicReference<>();

  /** Incomplete while {@link #startChange} runs. */
  private volatile CompletableFuture<?> changeStart = CompletableFuture.completedFuture(null);

  /** Passes {@code starter} the closure that ends {@code change}, unless another is in progress. */
  void startChange(VoterChange change, Consumer<Closure> starter, Closure done) {
    if (!currentChange.compareAndSet(null, change)) {
      done.run(new Status(RaftError.EBUSY, "another change of the voters is in progress"));
      return;
    }
    var start = new CompletableFuture<Void>();
    changeStart = start;
    try {
      starter.accept(
          status -> {
            currentChange.compareAndSet(change, null);
            done.run(status);
          });
    } catch (RuntimeException e) {
      currentChange.compareAndSet(change, null);
      throw e;
    } finally {
      start.complete(null);
    }
  }

  /** Returns whether no change is in progress. Otherwise it cancels its catch-up. */
  boolean tryEndChange() {
    VoterChange change = currentChange.get();
    if (change != null) {
      change.cancelCatchUp();
    }
    return change == null;
  }

  int computeCatchUpMargin(long lastLogIndex) {
    VoterChange change = currentChange.get();
    return change == null ? 0 : change.computeCatchUpMargin(lastLogIndex);
  }

  /** Returns {@code caller} with the rules that apply during a change. */
  PeerCaller interceptCalls(PeerCaller caller) {
    return deferResponses(blockCanceledCatchUp(caller));
  }

  private PeerCaller blockCanceledCatchUp(PeerCaller caller) {
    return (peer, request, timeout) -> {
      VoterChange change = currentChange.get();
      return change != null && change.blocksRequestsTo(peer)
          ? CompletableFuture.failedFuture(
              new UnavailableException("the catch-up of %s is canceled".formatted(peer)))
          : caller.callPeer(peer, request, timeout);
    };
  }

  /**
   * SOFAJRaft probes an added voter before it starts to wait for that voter. If the response came
   * first, a group without writes would never notice that the voter has caught up.
   */
  private PeerCaller deferResponses(PeerCaller caller) {
    return (peer, request, timeout) -> {
      CompletableFuture<Message> response = caller.callPeer(peer, request, timeout);
      CompletableFuture<?> start = changeStart;
      return start.isDone() ? response : start.thenCompose(_ -> response);
    };
  }
}
