package io.tidemark.client;

import static java.util.concurrent.CompletableFuture.completedFuture;

import io.tidemark.api.Key;
import io.tidemark.api.proto.ForgetTransactionRequest;
import io.tidemark.api.proto.KvOperation;
import io.tidemark.client.KvDispatcher.Attempt;
import io.tidemark.client.KvDispatcher.Reply;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * The two steps after a commit: it resolves the secondary keys, and then releases the commit
 * record. Their first attempts need no thread. {@link #finishCleanup} takes over at any point.
 */
final class CommitCleanup {
  private final ClientContext context;
  private final long startTs;
  private final Key primaryKey;
  private final KeyedRequest resolveRequest;
  private final Set<Key> secondaryKeys;

  private volatile @Nullable Attempt resolveAttempt;

  // Guarded by this.
  private @Nullable Attempt forgetAttempt;
  private boolean hasThread;

  CommitCleanup(
      ClientContext context,
      long startTs,
      Key primaryKey,
      KeyedRequest resolveRequest,
      Set<Key> secondaryKeys) {
    this.context = context;
    this.startTs = startTs;
    this.primaryKey = primaryKey;
    this.resolveRequest = resolveRequest;
    this.secondaryKeys = secondaryKeys;
  }

  /** Returns whether both steps succeeded at their first attempt. Never blocks. */
  CompletableFuture<Boolean> startFirstAttempts() {
    Attempt attempt =
        context.dispatcher().tryStartAttempt(resolveRequest, secondaryKeys).orElse(null);
    resolveAttempt = attempt;
    return attempt == null
        ? completedFuture(false)
        : attempt
            .getReplies()
            .thenCompose(replies -> replies.map(this::startForget).orElse(completedFuture(false)));
  }

  /** Blocks until both steps have succeeded. It awaits an attempt that is in progress. */
  void finishCleanup() {
    Attempt forget;
    synchronized (this) {
      hasThread = true;
      forget = forgetAttempt;
    }
    List<Reply> replies = executeRequest(resolveRequest, secondaryKeys, resolveAttempt);
    var _ = executeRequest(createForgetRequest(replies), Set.of(primaryKey), forget);
  }

  private synchronized CompletableFuture<Boolean> startForget(List<Reply> replies) {
    if (!hasThread) {
      forgetAttempt =
          context
              .dispatcher()
              .tryStartAttempt(createForgetRequest(replies), Set.of(primaryKey))
              .orElse(null);
    }
    return forgetAttempt == null
        ? completedFuture(false)
        : forgetAttempt.getReplies().thenApply(Optional::isPresent);
  }

  private List<Reply> executeRequest(
      KeyedRequest request, Set<Key> keys, @Nullable Attempt firstAttempt) {
    return context
        .dispatcher()
        .executeRequest(
            request, keys, firstAttempt, LockHandler.NONE, context.createOperationDeadline());
  }

  private KeyedRequest createForgetRequest(List<Reply> resolveReplies) {
    var request =
        ForgetTransactionRequest.newBuilder()
            .setStartTs(startTs)
            .setPrimaryKey(primaryKey.toByteString());
    for (Reply reply : resolveReplies) {
      if (reply.result().hasPosition()) {
        request.addDependencies(reply.result().getPosition());
      }
    }
    return KeyedRequest.createPerKey(_ -> KvOperation.newBuilder().setForgetTransaction(request));
  }
}
