package io.tidemark.replication;

import static java.util.concurrent.TimeUnit.NANOSECONDS;

import com.alipay.sofa.jraft.entity.EnumOutter.EntryType;
import com.alipay.sofa.jraft.rpc.RpcRequests.AppendEntriesRequest;
import com.alipay.sofa.jraft.rpc.RpcRequests.AppendEntriesResponse;
import com.google.protobuf.Message;
import io.tidemark.replication.transport.PeerCaller;
import io.tidemark.replication.transport.StreamType;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import java.util.concurrent.ScheduledExecutorService;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Sends a busy leader's entries to its slower follower several at a time, which saves that follower
 * most of its messages and syncs. The leader and the faster follower commit each entry meanwhile.
 * If they take twice their usual time, the slower follower gets the entry at once.
 *
 * <p>To Raft this is a network delay, so it affects no guarantee. Thread-safe; no method blocks.
 * See journal/thread-handoffs.md.
 */
final class AppendBatcher implements PeerCaller {
  /** SOFAJRaft then still has room for the append that completes the batch. */
  static final int MAX_DEFERRED_APPENDS = RaftSettings.MAX_APPENDS_IN_FLIGHT;

  static final int MAX_DEFERRED_APPEND_BYTES = 64 << 10;
  static final Duration MAX_DEFERRAL = Duration.ofMillis(100);

  private static final int VOTER_COUNT = 3;
  private static final int SMOOTHING_DIVISOR = 8;

  private record DeferredAppend(
      AppendEntriesRequest request, Duration timeout, CompletableFuture<Message> response) {}

  private final PeerCaller caller;
  private final Supplier<List<String>> voters;
  private final ScheduledExecutorService timer;

  // The remaining fields are guarded by this.
  private final List<DeferredAppend> deferredAppends = new ArrayList<>();
  private String deferredNode = "";
  private @Nullable Future<?> deferralTimeout;

  /** The follower that was the first to acknowledge {@link #acknowledgedIndex}. */
  private String fasterNode = "";

  private long acknowledgedIndex;
  private long meanLatencyNanos;

  /** Counts unpaced and late proposals, and leader transfers. Each one suspends the batching. */
  private int awaitedResultCount;

  AppendBatcher(PeerCaller caller, Supplier<List<String>> voters, ScheduledExecutorService timer) {
    this.caller = caller;
    this.voters = voters;
    this.timer = timer;
  }

  /** Records a proposal, before Raft replicates it. {@code result} must complete eventually. */
  void recordProposal(CompletableFuture<?> result, boolean isPaced) {
    if (!isPaced) {
      awaitResult(result);
      return;
    }
    long startNanos = System.nanoTime();
    Future<?> hedge =
        timer.schedule(
            () -> {
              if (!result.isDone()) {
                suspendBatching(result);
              }
            },
            getHedgeDelayNanos(),
            NANOSECONDS);
    var _ =
        result.whenComplete(
            (_, _) -> {
              hedge.cancel(/* mayInterruptIfRunning= */ false);
              recordLatency(System.nanoTime() - startNanos);
            });
  }

  /** Sends the deferred appends, and defers no more until {@code result} completes. */
  void suspendBatching(CompletableFuture<?> result) {
    awaitResult(result);
    sendDeferredAppends();
  }

  @Override
  public CompletableFuture<Message> callPeer(String node, Message request, Duration timeout) {
    if (StreamType.forRequest(request) == StreamType.CONTROL) {
      return caller.callPeer(node, request, timeout);
    }
    // A large append is serialized outside the monitor. Its replicator sends one at a time.
    return tryJoinBatch(node, request, timeout)
        .orElseGet(() -> sendRequest(node, request, timeout));
  }

  /** Returns empty if the caller sends {@code request}. No deferred append then precedes it. */
  private synchronized Optional<CompletableFuture<Message>> tryJoinBatch(
      String node, Message request, Duration timeout) {
    if (!(request instanceof AppendEntriesRequest append) || !isSmallAppend(append)) {
      if (node.equals(deferredNode)) {
        sendDeferredAppends();
      }
      return Optional.empty();
    }
    boolean isDeferrable = awaitedResultCount == 0 && isSlowerFollower(node);
    if (!isDeferrable && !node.equals(deferredNode)) {
      return Optional.empty();
    }
    if (!node.equals(deferredNode) || !continuesBatch(append)) {
      sendDeferredAppends();
      deferredNode = node;
    }
    var deferred = new DeferredAppend(append, timeout, new CompletableFuture<>());
    deferredAppends.add(deferred);
    if (!isDeferrable || deferredAppends.size() > MAX_DEFERRED_APPENDS) {
      sendDeferredAppends();
    } else if (deferralTimeout == null) {
      deferralTimeout =
          timer.schedule(this::sendDeferredAppends, MAX_DEFERRAL.toNanos(), NANOSECONDS);
    }
    return Optional.of(deferred.response());
  }

  private boolean continuesBatch(AppendEntriesRequest append) {
    return !deferredAppends.isEmpty()
        && AppendRequests.isSuccessor(append, deferredAppends.getLast().request());
  }

  /** An append with several entries shows that its follower is behind. */
  private static boolean isSmallAppend(AppendEntriesRequest append) {
    return append.getEntriesCount() == 1
        && append.getEntries(0).getType() == EntryType.ENTRY_TYPE_DATA
        && append.getData().size() <= MAX_DEFERRED_APPEND_BYTES;
  }

  private boolean isSlowerFollower(String node) {
    List<String> nodes = voters.get();
    return !node.equals(fasterNode)
        && nodes.size() == VOTER_COUNT
        && nodes.contains(node)
        && nodes.contains(fasterNode);
  }

  private synchronized void sendDeferredAppends() {
    if (deferralTimeout != null) {
      deferralTimeout.cancel(/* mayInterruptIfRunning= */ false);
      deferralTimeout = null;
    }
    if (deferredAppends.isEmpty()) {
      return;
    }
    List<DeferredAppend> batch = List.copyOf(deferredAppends);
    deferredAppends.clear();
    AppendEntriesRequest merged =
        AppendRequests.mergeAppends(batch.stream().map(DeferredAppend::request).toList());
    var _ =
        CompletableFuture.completedFuture(merged) // An exception must also reach the responses.
            .thenCompose(append -> sendRequest(deferredNode, append, batch.getLast().timeout()))
            .whenComplete(
                (response, failure) -> {
                  for (DeferredAppend append : batch) {
                    if (failure == null) {
                      append.response().complete(response);
                    } else {
                      append.response().completeExceptionally(failure);
                    }
                  }
                });
  }

  private CompletableFuture<Message> sendRequest(String node, Message request, Duration timeout) {
    CompletableFuture<Message> call = caller.callPeer(node, request, timeout);
    if (!(request instanceof AppendEntriesRequest append) || append.getEntriesCount() == 0) {
      return call;
    }
    long lastIndex = AppendRequests.getLastIndex(append);
    return call.thenApply(
        response -> {
          if (response instanceof AppendEntriesResponse answer && answer.getSuccess()) {
            recordAcknowledgement(node, lastIndex);
          }
          return response;
        });
  }

  private synchronized void recordAcknowledgement(String node, long index) {
    if (index > acknowledgedIndex) {
      acknowledgedIndex = index;
      fasterNode = node;
    }
  }

  private void awaitResult(CompletableFuture<?> result) {
    addAwaitedResults(1);
    var _ = result.whenComplete((_, _) -> addAwaitedResults(-1));
  }

  private synchronized void addAwaitedResults(int count) {
    awaitedResultCount += count;
  }

  private synchronized long getHedgeDelayNanos() {
    return 2 * meanLatencyNanos;
  }

  /** One stall raises the mean by at most an eighth, so the next hedges are not late. */
  private synchronized void recordLatency(long latencyNanos) {
    meanLatencyNanos =
        meanLatencyNanos == 0
            ? Math.min(latencyNanos, MAX_DEFERRAL.toNanos())
            : meanLatencyNanos
                + (Math.min(latencyNanos, 2 * meanLatencyNanos) - meanLatencyNanos)
                    / SMOOTHING_DIVISOR;
  }
}
