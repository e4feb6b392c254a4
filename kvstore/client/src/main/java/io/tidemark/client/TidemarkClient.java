package io.tidemark.client;

import com.google.errorprone.annotations.CheckReturnValue;
import io.tidemark.api.InvalidInputException;
import io.tidemark.api.TidemarkException;
import io.tidemark.api.Timestamps;
import io.tidemark.api.UnavailableException;
import io.tidemark.api.proto.KvOperation;
import io.tidemark.api.proto.RollbackRequest;
import io.tidemark.api.proto.TransactionHeartbeatRequest;
import io.tidemark.api.proto.TransactionStatus;
import io.tidemark.client.admin.ClusterAdmin;
import io.tidemark.client.admin.RollbackAdmin;
import io.tidemark.client.routing.LeaderCaller;
import io.tidemark.client.routing.RouteCache;
import io.tidemark.runtime.config.ClusterConfig;
import io.tidemark.runtime.rpc.ChannelPool;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.Supplier;

/**
 * The entry point to a cluster. Thread-safe; share one instance per process.
 *
 * <p>Methods block. For throughput, run many transactions on virtual threads: the client combines
 * their requests into one message per node.
 *
 * {@snippet :
 * try (var client = TidemarkClient.connect(ClusterConfig.load(Path.of("cluster.toml")))) {
 *   CommitResult result =
 *       client.runTransaction(
 *           transaction -> transaction.put(Key.ofUtf8("key"), ByteString.copyFromUtf8("value")));
 * }
 * }
 */
public final class TidemarkClient implements AutoCloseable {
  private final ClientContext context;
  private final ClusterAdmin admin;
  private final ChannelPool channels;
  private final Runnable releaseChannels;

  private TidemarkClient(ClusterConfig config, ChannelPool channels, Runnable releaseChannels) {
    this.context = ClientContext.open(config, channels);
    this.admin = new ClusterAdmin(context.routes(), channels, config.client().operationTimeout());
    this.channels = channels;
    this.releaseChannels = releaseChannels;
  }

  /** Creates a client. It opens connections on first use, so this succeeds during an outage. */
  public static TidemarkClient connect(ClusterConfig config) {
    var channels = new ChannelPool(config);
    return new TidemarkClient(config, channels, channels::close);
  }

  /** Creates a client that uses the caller's {@code channels} and does not close them. */
  public static TidemarkClient connect(ClusterConfig config, ChannelPool channels) {
    return new TidemarkClient(config, channels, () -> {});
  }

  /**
   * Does nothing.
   *
   * @deprecated the client loads the routes that it needs in pages, and keeps them
   */
  @Deprecated(since = "0.5.0")
  public void preloadRoutes() {}

  /** Returns a timestamp that is greater than that of every transaction committed so far. */
  public long fetchTimestamp() {
    return context.timestamps().fetchTimestamp();
  }

  /** Starts a transaction that sees every transaction committed so far. */
  public Transaction beginTransaction() {
    return new Transaction(context, fetchTimestamp(), AttemptPriority.NONE);
  }

  /**
   * Runs {@code body} in a transaction and commits it. After a conflict or an outage it runs {@code
   * body} again in a new transaction, for up to {@code client.operation_timeout}. An unknown
   * outcome is never retried. Any other exception of {@code body} rolls back and propagates.
   */
  @CheckReturnValue
  public CommitResult runTransaction(Consumer<Transaction> body) {
    try (TransactionAttempts attempts = startAttempts()) {
      CommitResult result;
      do {
        try (Transaction transaction = attempts.beginTransaction()) {
          body.accept(transaction);
          result = transaction.commit();
        } catch (TransactionConflictException | UnavailableException e) {
          result = new CommitResult.Aborted(e);
        }
      } while (attempts.tryAwaitRetry(result));
      return result;
    }
  }

  /** Returns the retry loop of {@link #runTransaction}, for a caller that runs each attempt. */
  public TransactionAttempts startAttempts() {
    return new TransactionAttempts(context);
  }

  /** Calls {@link #runTransaction} on a new virtual thread. */
  public CompletableFuture<CommitResult> runTransactionAsync(Consumer<Transaction> body) {
    return CompletableFuture.supplyAsync(() -> runTransaction(body), Thread::startVirtualThread);
  }

  /**
   * Returns the final outcome of a {@link CommitResult.Unknown}: committed or aborted. A
   * transaction that has not committed yet is rolled back, so an aborted one is safe to repeat.
   * Idempotent.
   *
   * @throws UnavailableException if the group of the primary key does not answer; call again
   * @throws TidemarkException if the store has no record of the transaction, because it is older
   *     than {@code store.history_window} or the ID is wrong
   */
  public CommitResult resolveOutcome(TransactionId transaction) {
    TransactionStatus status = readStatus(transaction);
    if (status.getState() == TransactionStatus.State.PENDING) {
      var request =
          RollbackRequest.newBuilder()
              .setStartTs(transaction.startTs())
              .setPrimaryKey(transaction.primaryKey().toByteString());
      status = callPrimary(transaction, () -> KvOperation.newBuilder().setRollback(request));
    }
    return switch (status.getState()) {
      case COMMITTED -> new CommitResult.Committed(status.getCommitTs());
      case ROLLED_BACK ->
          new CommitResult.Aborted(
              new TransactionConflictException("transaction " + transaction + " was rolled back"));
      // A commit is sent only after the primary is locked, so a correct, recent ID has a record.
      case ABSENT ->
          throw new TidemarkException(
              "the cluster has no record of transaction %s: it is older than store.history_window, the ID is incomplete, or it is of another cluster; read its keys to learn the outcome"
                  .formatted(transaction));
      case PENDING, UNRECOGNIZED ->
          throw new TidemarkException("rollback was answered with state=" + status.getState());
    };
  }

  /** Uses a heartbeat that extends nothing, because a check or a rollback records an outcome. */
  private TransactionStatus readStatus(TransactionId transaction) {
    var request =
        TransactionHeartbeatRequest.newBuilder()
            .setStartTs(transaction.startTs())
            .setPrimaryKey(transaction.primaryKey().toByteString());
    return callPrimary(transaction, () -> KvOperation.newBuilder().setHeartbeat(request));
  }

  private TransactionStatus callPrimary(
      TransactionId transaction, Supplier<KvOperation.Builder> factory) {
    return context
        .dispatcher()
        .executeAtKey(transaction.primaryKey(), factory, context.createOperationDeadline())
        .getStatus();
  }

  /** Returns the current state. That of a standby is the one at its applied time. */
  public Snapshot openSnapshot() {
    return new Snapshot(context, fetchTimestamp(), AttemptPriority.NONE);
  }

  /**
   * Returns the state at {@code timestamp}.
   *
   * @throws InvalidInputException if {@code timestamp} is in the future, so the state can change
   */
  public Snapshot openSnapshot(long timestamp) {
    long currentTs = fetchTimestamp();
    if (timestamp > currentTs) {
      throw new InvalidInputException(
          "timestamp %s is in the future; the cluster's time is %s"
              .formatted(Timestamps.format(timestamp), Timestamps.format(currentTs)));
    }
    return new Snapshot(
        context,
        new ReadTimestamp(context, timestamp, currentTs, /* isExplicit= */ true),
        AttemptPriority.NONE);
  }

  public ClusterAdmin getAdmin() {
    return admin;
  }

  public RollbackAdmin getRollbackAdmin(String rollbackId) {
    return new RollbackAdmin(
        rollbackId,
        new LeaderCaller(context.routes(), channels),
        this::fetchTimestamp,
        context.config().operationTimeout());
  }

  public TimestampClient getTimestampClient() {
    return context.timestamps();
  }

  public LockResolver getLockResolver() {
    return context.lockResolver();
  }

  public RouteCache getRouteCache() {
    return context.routes();
  }

  /**
   * Waits a few seconds for finished transactions to release their locks, then fails all pending
   * operations. The locks of transactions that are still prepared are left to expire.
   */
  @Override
  public void close() {
    context.close();
    releaseChannels.run();
  }
}
