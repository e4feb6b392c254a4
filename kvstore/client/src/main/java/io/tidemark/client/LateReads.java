package io.tidemark.client;

import static java.util.Objects.requireNonNull;

import com.google.common.cache.Cache;
import com.google.common.cache.CacheBuilder;
import com.google.common.cache.RemovalCause;
import com.google.common.cache.RemovalNotification;
import com.google.protobuf.Message;
import io.tidemark.api.proto.KvOperation;
import io.tidemark.api.proto.KvResult;
import io.tidemark.api.proto.NodeAddress;
import java.time.Duration;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * The reads that have timed out, each of which answers the next equal read at its node. A response
 * that takes longer than one attempt would otherwise never be used, and each repetition would queue
 * behind it. A read has a fixed timestamp, so its result never becomes outdated. Thread-safe.
 */
final class LateReads {
  /** Long enough for the caller to try each other replica and to return to the node. */
  private static final Duration RETENTION = Duration.ofSeconds(10);

  /** Identifies a read and the node that it is sent to. */
  record ReadId(NodeAddress node, int group, KvOperation.RequestCase kind, Message request) {}

  private final Cache<ReadId, CompletableFuture<KvResult>> resultsById =
      CacheBuilder.newBuilder()
          .concurrencyLevel(1)
          .expireAfterWrite(RETENTION)
          .removalListener(LateReads::cancelUnusedResult)
          .build();

  /** Returns null if {@code operation} is not a read. */
  static @Nullable ReadId createReadId(NodeAddress node, KvOperation.Builder operation) {
    Message request =
        switch (operation.getRequestCase()) {
          case GET -> operation.getGet();
          case SCAN -> operation.getScan();
          case CHECKSUM -> operation.getChecksum();
          default -> null;
        };
    return request == null
        ? null
        : new ReadId(node, operation.getGroup(), operation.getRequestCase(), request);
  }

  void putResult(ReadId id, CompletableFuture<KvResult> result) {
    resultsById.put(id, result);
  }

  /** Removes and returns the result of an equal read, unless its stream has failed. */
  Optional<CompletableFuture<KvResult>> takeResult(@Nullable ReadId id) {
    return id == null || resultsById.size() == 0
        ? Optional.empty()
        : Optional.ofNullable(resultsById.asMap().remove(id))
            .filter(result -> !result.isCompletedExceptionally());
  }

  private static void cancelUnusedResult(
      RemovalNotification<ReadId, CompletableFuture<KvResult>> removal) {
    if (removal.getCause() != RemovalCause.EXPLICIT) {
      requireNonNull(removal.getValue()).cancel(/* mayInterruptIfRunning= */ false);
    }
  }
}
