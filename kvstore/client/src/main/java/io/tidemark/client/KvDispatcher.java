package io.tidemark.client;

import com.google.errorprone.annotations.CanIgnoreReturnValue;
import io.grpc.Deadline;
import io.tidemark.api.GroupId;
import io.tidemark.api.InvalidInputException;
import io.tidemark.api.Key;
import io.tidemark.api.TidemarkException;
import io.tidemark.api.UnavailableException;
import io.tidemark.api.proto.KvError;
import io.tidemark.api.proto.KvOperation;
import io.tidemark.api.proto.KvResult;
import io.tidemark.api.proto.LockInfo;
import io.tidemark.api.proto.NodeAddress;
import io.tidemark.client.NodeConnections.Kind;
import io.tidemark.client.routing.RouteCache;
import io.tidemark.runtime.concurrent.ConcurrentCalls;
import io.tidemark.runtime.concurrent.Deadlines;
import io.tidemark.runtime.concurrent.RetryPolicy;
import io.tidemark.runtime.config.ClientConfig;
import io.tidemark.runtime.rpc.ChannelPool;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collection;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Sends operations to the leaders of their groups and recovers from retryable errors. Every
 * operation of the protocol is idempotent, so any of them can be sent again. Thread-safe; the
 * calling thread does all the waiting.
 */
final class KvDispatcher implements AutoCloseable {
  /** The successful result of the operation that covered {@code keys}. */
  record Reply(List<Key> keys, KvResult result) {}

  private record Call(
      GroupId group,
      NodeAddress node,
      Kind kind,
      NodeConnection connection,
      LateReads.@Nullable ReadId readId,
      CompletableFuture<KvResult> result) {
    boolean hasSucceeded() {
      return result.state() == Future.State.SUCCESS && !result.resultNow().hasError();
    }
  }

  /** One attempt of a request: a call for each partition of its keys. */
  static final class Attempt {
    private final List<List<Key>> partitions;
    private final List<Call> calls;

    private Attempt(List<List<Key>> partitions, List<Call> calls) {
      this.partitions = partitions;
      this.calls = calls;
    }

    /** Returns the replies, or empty if a call fails. It can complete on an event loop. */
    CompletableFuture<Optional<List<Reply>>> getReplies() {
      return combineResults(calls).thenApply(_ -> findReplies());
    }

    private Optional<List<Reply>> findReplies() {
      List<Reply> replies = new ArrayList<>();
      for (int index = 0; index < calls.size(); index++) {
        if (!calls.get(index).hasSucceeded()) {
          return Optional.empty();
        }
        replies.add(new Reply(partitions.get(index), calls.get(index).result().resultNow()));
      }
      return Optional.of(replies);
    }
  }

  /** After this time an unchanged route is tried again, because its region may have returned. */
  private static final Duration ROUTE_CHANGE_TIMEOUT = Duration.ofSeconds(1);

  /** Enough to pass a silent replica and a follower. After that, the next heartbeat continues. */
  private static final int MAX_HEARTBEAT_ATTEMPTS = 3;

  private final RouteCache routes;
  private final ClientConfig config;
  private final TransactionLimit transactionLimit;
  private final NodeConnections connections;
  private final LateReads lateReads = new LateReads();
  private final SilentNodes silentNodes;

  KvDispatcher(
      RouteCache routes,
      ChannelPool channels,
      ClientConfig config,
      TransactionLimit transactionLimit) {
    this.transactionLimit = transactionLimit;
    this.routes = routes;
    this.config = config;
    this.connections = new NodeConnections(channels, config.batchInterval());
    this.silentNodes = new SilentNodes(connections::sendProbe);
  }

  /** Executes an operation that no lock can block, on the group that holds {@code key}. */
  KvResult executeAtKey(Key key, Supplier<KvOperation.Builder> factory, Deadline deadline) {
    var request = KeyedRequest.createPerKey(_ -> factory.get());
    return executeRequest(request, List.of(key), LockHandler.NONE, deadline).getFirst().result();
  }

  /**
   * Executes an operation that no lock can block, and that names at most one key, on {@code
   * firstGroup}. It needs a route only if that group does not hold the key or does not answer.
   *
   * @param key the key that the operation names, or null if it applies only to {@code firstGroup}
   */
  @CanIgnoreReturnValue
  KvResult executeAtGroup(
      GroupId firstGroup,
      @Nullable Key key,
      Supplier<KvOperation.Builder> factory,
      Deadline deadline) {
    GroupId group = firstGroup;
    var failures = new FailureDescriber();
    try (var retries = new RequestRetries(transactionLimit, config.attemptTimeout(), deadline)) {
      while (true) {
        List<KvResult> results =
            attemptOperations(
                List.of(factory.get().setGroup(group.value())),
                LockHandler.NONE,
                failures,
                deadline);
        KvResult result = results.getFirst();
        if (!result.hasError()) {
          return result;
        }
        if (result.getError().getCode() == KvError.Code.WRONG_GROUP) {
          group = routes.findGroup(Key.of(result.getError().getKey()), deadline);
        } else if (key != null && isLeaderFailure(result)) {
          // The key may have left the group, which cannot say so.
          routes.requestRoutes(List.of(key));
          group = routes.findCachedGroup(key).orElse(group);
        }
        retries.awaitRetry(results);
      }
    }
  }

  /** Executes {@code request} on all groups in parallel, until it has succeeded for every key. */
  @CanIgnoreReturnValue
  List<Reply> executeRequest(
      KeyedRequest request, Collection<Key> keys, LockHandler lockHandler, Deadline deadline) {
    return executeRequest(request, keys, /* firstAttempt= */ null, lockHandler, deadline);
  }

  /** As the other overload, after {@code firstAttempt} from {@link #tryStartAttempt}, if any. */
  @CanIgnoreReturnValue
  List<Reply> executeRequest(
      KeyedRequest request,
      Collection<Key> keys,
      @Nullable Attempt firstAttempt,
      LockHandler lockHandler,
      Deadline deadline) {
    List<Reply> replies = new ArrayList<>();
    List<Key> pendingKeys = List.copyOf(keys);
    var failures = new FailureDescriber();
    try (var retries = new RequestRetries(transactionLimit, config.attemptTimeout(), deadline)) {
      for (Attempt attempt = firstAttempt; !pendingKeys.isEmpty(); attempt = null) {
        if (attempt == null) {
          attempt = startAttempt(request, routes.groupKeys(pendingKeys, deadline), deadline);
        }
        List<List<Key>> partitions = attempt.partitions;
        List<KvResult> results = finishCalls(attempt.calls, lockHandler, failures, deadline);
        pendingKeys = new ArrayList<>();
        for (int index = 0; index < results.size(); index++) {
          if (results.get(index).hasError()) {
            pendingKeys.addAll(partitions.get(index));
            if (suggestsStaleRoutes(results.get(index), partitions.get(index), retries)) {
              routes.requestRoutes(partitions.get(index));
            }
          } else {
            replies.add(new Reply(partitions.get(index), results.get(index)));
          }
        }
        if (!pendingKeys.isEmpty()) {
          retries.awaitRetry(results);
        }
      }
    } catch (UnavailableException e) {
      throw failures.addLastLock(e);
    }
    return replies;
  }

  /**
   * Sends each of {@code operations} once, and returns their results in the same order. An error
   * among them is retryable, and the stale route or the locks behind it have been dealt with.
   *
   * @throws TidemarkException for an error that a retry cannot overcome
   */
  List<KvResult> attemptOperations(
      List<KvOperation.Builder> operations,
      LockHandler lockHandler,
      FailureDescriber failures,
      Deadline deadline) {
    return finishCalls(startCalls(operations, deadline), lockHandler, failures, deadline);
  }

  /** Sends {@code request} once, unless a route or a leader is not cached. Never blocks. */
  Optional<Attempt> tryStartAttempt(KeyedRequest request, Collection<Key> keys) {
    Map<GroupId, List<Key>> keysByGroup = new LinkedHashMap<>();
    for (Key key : keys) {
      GroupId group = routes.findCachedGroup(key).filter(routes::containsGroup).orElse(null);
      if (group == null) {
        return Optional.empty();
      }
      keysByGroup.computeIfAbsent(group, _ -> new ArrayList<>()).add(key);
    }
    try {
      return Optional.of(
          startAttempt(request, keysByGroup, Deadlines.createDeadline(Duration.ZERO)));
    } catch (ClientClosedException _) {
      return Optional.empty();
    }
  }

  private Attempt startAttempt(
      KeyedRequest request, Map<GroupId, List<Key>> keysByGroup, Deadline deadline) {
    List<List<Key>> partitions = new ArrayList<>();
    List<KvOperation.Builder> operations = new ArrayList<>();
    keysByGroup.forEach(
        (group, keys) -> {
          for (List<Key> partition : request.partitionKeys(keys)) {
            partitions.add(partition);
            operations.add(request.operationFactory().apply(partition).setGroup(group.value()));
          }
        });
    return new Attempt(partitions, startCalls(operations, deadline));
  }

  private List<Call> startCalls(List<KvOperation.Builder> operations, Deadline deadline) {
    List<Call> calls = new ArrayList<>(operations.size());
    operations.forEach(operation -> calls.add(startCall(operation, deadline)));
    return calls;
  }

  private List<KvResult> finishCalls(
      List<Call> calls, LockHandler lockHandler, FailureDescriber failures, Deadline deadline) {
    List<KvResult> results = awaitResults(calls, deadline);
    failures.recordResults(results);
    awaitRouteChanges(calls, results, deadline);
    for (int index = 0; index < results.size(); index++) {
      if (results.get(index).hasError()) {
        handleError(calls.get(index), results.get(index).getError());
      }
    }
    handleLocks(calls, results, lockHandler, deadline);
    return results;
  }

  /**
   * Sends a heartbeat to the cached leader of {@code key}, and repeats it elsewhere. Never blocks.
   */
  void sendHeartbeat(Key key, Supplier<KvOperation.Builder> factory) {
    sendHeartbeat(key, factory, /* attemptNumber= */ 1);
  }

  private void sendHeartbeat(Key key, Supplier<KvOperation.Builder> factory, int attemptNumber) {
    GroupId group = routes.findCachedGroup(key).filter(routes::containsGroup).orElse(null);
    if (group == null) {
      return; // The prewrite is still waiting for the route.
    }
    NodeAddress node = routes.findLeader(group, Deadlines.createDeadline(Duration.ZERO));
    NodeConnection connection = connections.getConnection(node, Kind.HEARTBEAT);
    var result = connection.submitOperation(factory.get().setGroup(group.value()));
    var call = new Call(group, node, Kind.HEARTBEAT, connection, /* readId= */ null, result);
    var _ =
        result
            .orTimeout(config.attemptTimeout().toNanos(), TimeUnit.NANOSECONDS)
            .exceptionally(
                failure ->
                    createErrorResult(
                        call,
                        hasNodeAnswered(call) ? KvError.Code.OVERLOADED : KvError.Code.UNAVAILABLE,
                        failure.getMessage()))
            .thenAccept(
                answer -> {
                  if (!answer.hasError()) {
                    return;
                  }
                  if (isLeaderFailure(answer)) {
                    handleError(call, answer.getError());
                    if (attemptNumber < MAX_HEARTBEAT_ATTEMPTS) {
                      sendHeartbeat(key, factory, attemptNumber + 1);
                      return;
                    }
                  }
                  if (answer.getError().getCode() != KvError.Code.OVERLOADED) {
                    routes.requestRoutes(List.of(key));
                  }
                });
  }

  /** Returns the connection to the leader of each group that holds one of {@code keys}. */
  List<NodeConnection> listConnections(List<Key> keys, Deadline deadline) {
    return routes.groupKeys(keys, deadline).keySet().stream()
        .map(group -> connections.getConnection(routes.findLeader(group, deadline), Kind.DEFAULT))
        .toList();
  }

  @Override
  public void close() {
    connections.close();
  }

  /**
   * A rejection names only one of the keys that have left a group, and a group without a leader
   * names none. An election is usually over before a request is overdue, and then costs no lookup.
   */
  private static boolean suggestsStaleRoutes(
      KvResult failure, List<Key> keys, RequestRetries retries) {
    return failure.getError().getCode() == KvError.Code.WRONG_GROUP
        ? keys.size() > 1
        : isLeaderFailure(failure) && retries.isOverdue();
  }

  private static boolean isLeaderFailure(KvResult failure) {
    KvError.Code code = failure.getError().getCode();
    return code == KvError.Code.UNAVAILABLE || code == KvError.Code.NOT_LEADER;
  }

  private Call startCall(KvOperation.Builder operation, Deadline deadline) {
    var group = new GroupId(operation.getGroup());
    NodeAddress node = routes.findLeader(group, deadline);
    Kind kind = connections.chooseKind(node, operation);
    NodeConnection connection = connections.getConnection(node, kind);
    LateReads.ReadId readId = LateReads.createReadId(node, operation);
    return new Call(
        group,
        node,
        kind,
        connection,
        readId,
        lateReads.takeResult(readId).orElseGet(() -> connection.submitOperation(operation)));
  }

  private List<KvResult> awaitResults(List<Call> calls, Deadline deadline) {
    List<KvResult> results = new ArrayList<>(calls.size());
    Deadline firstCheck = Deadlines.createDeadline(config.attemptTimeout());
    try {
      if (calls.size() > 1) {
        // The thread then wakes once, and not for each response.
        var _ = Deadlines.awaitResult(combineResults(calls), deadline.minimum(firstCheck));
      }
      calls.forEach(call -> results.add(awaitResult(call, firstCheck, deadline)));
    } finally {
      for (int index = 0; index < calls.size(); index++) {
        Call call = calls.get(index);
        // A result that has arrived since its call timed out is also late.
        boolean isLate =
            index < results.size()
                && results.get(index).hasError()
                && (!call.result().isDone() || call.hasSucceeded());
        if (isLate && call.readId() != null && !deadline.isExpired()) {
          lateReads.putResult(call.readId(), call.result());
        } else {
          call.result().cancel(/* mayInterruptIfRunning= */ false);
        }
      }
    }
    return results;
  }

  /** Returns a future that succeeds when all {@code calls} have ended in any way. */
  private static CompletableFuture<Boolean> combineResults(List<Call> calls) {
    var futures = new CompletableFuture<?>[calls.size()];
    Arrays.setAll(futures, index -> calls.get(index).result());
    return CompletableFuture.allOf(futures).handle((_, _) -> true);
  }

  /**
   * Times out before {@code deadline} only on a silent node. A node that answers other operations
   * will answer this one too, and sending it again would only add to that node's load.
   */
  private KvResult awaitResult(Call call, Deadline firstCheck, Deadline deadline) {
    try {
      for (Deadline check = firstCheck;
          ;
          check = Deadlines.createDeadline(config.attemptTimeout().dividedBy(4))) {
        Optional<KvResult> result =
            Deadlines.awaitResult(call.result().copy(), deadline.minimum(check));
        if (result.isPresent()) {
          return result.get();
        }
        if (!hasNodeAnswered(call) && !isInTransit(call, deadline)) {
          // A silent node frees no slot, and its waiters must look for another leader too.
          call.connection().getAdmissionQueue().admitAllTransactions();
          silentNodes.recordSilence(call.node());
          return createErrorResult(call, KvError.Code.UNAVAILABLE, "no response");
        }
        if (deadline.isExpired()) {
          return createErrorResult(call, KvError.Code.OVERLOADED, "the node is answering slowly");
        }
      }
    } catch (UnavailableException e) {
      return createErrorResult(call, KvError.Code.UNAVAILABLE, e.getMessage());
    }
  }

  private boolean hasNodeAnswered(Call call) {
    return connections.hasAnsweredWithin(call.node(), call.kind(), config.attemptTimeout());
  }

  /** Tells a large prewrite that is still in transit from one whose node has failed. */
  private boolean isInTransit(Call call, Deadline deadline) {
    return call.kind() == Kind.BULK
        && !silentNodes.isSilent(call.node())
        && Deadlines.awaitResult(
                connections.sendProbe(call.node()),
                deadline.minimum(Deadlines.createDeadline(config.attemptTimeout())))
            .isPresent();
  }

  private static KvResult createErrorResult(Call call, KvError.Code code, @Nullable String reason) {
    String message = "group " + call.group() + " on " + call.node().getName() + ": " + reason;
    return KvResult.newBuilder()
        .setError(KvError.newBuilder().setCode(code).setMessage(message))
        .build();
  }

  /** Waits for placement to name another group, rather than asking the old one repeatedly. */
  private void awaitRouteChanges(List<Call> calls, List<KvResult> results, Deadline deadline) {
    var backoff =
        RetryPolicy.ROUTING.startLoop(
            deadline.minimum(Deadlines.createDeadline(ROUTE_CHANGE_TIMEOUT)));
    for (int index = 0; index < results.size(); index++) {
      KvError error = results.get(index).getError();
      if (error.getCode() == KvError.Code.WRONG_GROUP) {
        Key key = Key.of(error.getKey());
        while (routes.findGroup(key, deadline).equals(calls.get(index).group())
            && backoff.tryAwaitRetry()) {
          routes.fetchGroup(key, deadline);
        }
      }
    }
  }

  /** Handles each blocking transaction once for each group, however many operations it blocked. */
  private static void handleLocks(
      List<Call> calls, List<KvResult> results, LockHandler lockHandler, Deadline deadline) {
    Map<GroupId, Map<Long, LockInfo>> locksByGroup = new HashMap<>();
    for (int index = 0; index < results.size(); index++) {
      for (LockInfo lock : results.get(index).getError().getLocksList()) {
        locksByGroup
            .computeIfAbsent(calls.get(index).group(), _ -> new HashMap<>())
            .put(lock.getStartTs(), lock);
      }
    }
    if (!locksByGroup.isEmpty()) {
      ConcurrentCalls.runAll(
          locksByGroup.entrySet(),
          locksByGroup.size(),
          entry ->
              lockHandler.handleLocks(
                  entry.getKey(), List.copyOf(entry.getValue().values()), deadline));
    }
  }

  private void handleError(Call call, KvError error) {
    switch (error.getCode()) {
      case UNAVAILABLE, NOT_LEADER ->
          routes.reportLeaderFailure(
              call.group(),
              call.node(),
              error.hasLeaderNode() ? Optional.of(error.getLeaderNode()) : Optional.empty(),
              silentNodes::isSilent);
      case LOCKED, OVERLOADED, WRONG_GROUP -> {}
      case WRITE_CONFLICT ->
          throw new TransactionConflictException(
              error.getMessage(), error.getKey().isEmpty() ? null : Key.of(error.getKey()));
      case INVALID_ARGUMENT -> throw new InvalidInputException(error.getMessage());
      case TIMESTAMP_TOO_OLD, RESTORING, UNRECOGNIZED ->
          throw error.hasStandbyGroup()
              ? new StandbyReadException(error.getMessage(), error.getStandbyGroup())
              : new TidemarkException(error.getMessage());
    }
  }
}
