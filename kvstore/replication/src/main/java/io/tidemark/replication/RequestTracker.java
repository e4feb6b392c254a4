package io.tidemark.replication;

import com.alipay.sofa.jraft.Closure;
import com.alipay.sofa.jraft.Status;
import com.alipay.sofa.jraft.closure.ReadIndexClosure;
import com.alipay.sofa.jraft.error.RaftError;
import io.tidemark.api.GroupId;
import io.tidemark.api.UnavailableException;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.regex.Pattern;

/**
 * Gives each request to a Raft node a future that always completes, and translates SOFAJRaft's
 * statuses into a definite refusal or an unknown outcome. Thread-safe.
 */
final class RequestTracker {
  /**
   * SOFAJRaft's messages for a request that it refused before appending anything. The error code
   * cannot tell: "Leader stepped down", after which the entry may still commit, has the same one.
   */
  private static final Pattern REFUSAL_MESSAGE =
      Pattern.compile("Is not leader|Not leader|Is transferring leadership|expected_term=");

  private final GroupId group;
  private final Supplier<Optional<String>> remoteLeader;
  private final Set<CompletableFuture<?>> pendingRequests = ConcurrentHashMap.newKeySet();
  private volatile boolean isClosed;

  RequestTracker(GroupId group, Supplier<Optional<String>> remoteLeader) {
    this.group = group;
    this.remoteLeader = remoteLeader;
  }

  /** Runs {@code action} with a future that also completes if it throws or the replica closes. */
  @SuppressWarnings("UndefinedEquals") // Futures are compared by identity.
  <T> CompletableFuture<T> submitRequest(Consumer<CompletableFuture<T>> action) {
    var result = new CompletableFuture<T>();
    pendingRequests.add(result);
    result.whenComplete((_, _) -> pendingRequests.remove(result));
    if (isClosed) {
      result.completeExceptionally(createNotLeaderException());
      return result;
    }
    try {
      action.accept(result);
    } catch (RuntimeException e) {
      result.completeExceptionally(isClosed ? createClosedException() : e);
    }
    return result;
  }

  /** Refuses new requests, runs {@code stopNode}, and fails the requests that it left behind. */
  void closeRequests(Runnable stopNode) {
    isClosed = true;
    stopNode.run();
    pendingRequests.forEach(request -> request.completeExceptionally(createClosedException()));
  }

  Closure createClosure(CompletableFuture<Void> result) {
    return status -> {
      if (status.isOk()) {
        result.complete(null);
      } else {
        result.completeExceptionally(toException(status));
      }
    };
  }

  /** {@code retry} runs if the leader cannot determine a read index yet. */
  ReadIndexClosure createReadClosure(CompletableFuture<Void> result, Runnable retry) {
    // The heartbeats have a timeout. The closure's own would start a 1 kHz timer thread.
    return new ReadIndexClosure(/* timeoutMs= */ -1) {
      @Override
      public void run(Status status, long index, byte[] requestContext) {
        if (status.isOk()) {
          result.complete(null);
        } else if (status.getRaftError() == RaftError.EAGAIN) {
          retry.run();
        } else {
          result.completeExceptionally(createNotLeaderException());
        }
      }
    };
  }

  UnavailableException toException(Status status) {
    return REFUSAL_MESSAGE.matcher(String.valueOf(status.getErrorMsg())).lookingAt()
        ? createNotLeaderException()
        : new UnavailableException("a request to group %s failed: %s".formatted(group, status));
  }

  NotLeaderException createNotLeaderException() {
    return new NotLeaderException(group, remoteLeader.get().orElse(null));
  }

  private UnavailableException createClosedException() {
    return new UnavailableException("the replica of group %s is closed".formatted(group));
  }
}
