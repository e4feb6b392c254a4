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
import io.tidemark.api.proto.PrewriteRequest;
import java.time.Duration;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * The reads that have timed out, each of which answers the next equal read at its node. A response
 * that takes longer than one attempt would otherwise never be used, and each repetition would queue
 * behind it. A read has a fixed timestamp, so its result never becomes outdated. Thread-safe.
 *
 * <p>Prewrites are treated like reads. If a lock has expired since its answer, the commit fails.
 */
final class LateReads {
  /** Long enough for the caller to try each other replica and to return to the node. */
  private static final Duration RETENTION = Duration.ofSeconds(10);

  /** Identifies a read and the node that it is sent to. */
  record ReadId(NodeAddress node, int group, KvOperation.RequestCase kind, Message request) {
    /** Each attempt of a prewrite has a new expiry time. */
    private ReadId normalizeRequest() {
      return request instanceof PrewriteRequest prewrite
          ? new ReadId(node, group, kind, prewrite.toBuilder().clearExpiryTs().build())
          : this;
    }
  }

  private final Cache<ReadId, CompletableFuture<KvResult>> resultsById =
      CacheBuilder.newBuilder()
          .concurrencyLevel(1)
          .expireAfterWrite(RETENTION)
          .removalListener(LateReads::cancelUnusedResult)
          .build();

  /** Returns null if {@code operation} is neither a read nor a prewrite. */
  static @Nullable ReadId createReadId(NodeAddress node, KvOperation.Builder operation) {
    Message request =
        switch (operation.getRequestCase()) {
          case GET -> operation.getGet();
          case SCAN -> operation.getScan();
          case CHECKSUM -> operation.getChecksum();
          case PREWRITE -> operation.getPrewrite();
          default -> null;
        };
    return request == null
        ? null
        : new ReadId(node, operation.getGroup(), operation.getRequestCase(), request);
  }

  void putResult(ReadId id, CompletableFuture<KvResult> result) {
    resultsById.put(id.normalizeRequest(), result);
  }

  /** Removes and returns the result of an equal read, unless its stream has failed. */
  Optional<CompletableFuture<KvResult>> takeResult(@Nullable ReadId id) {
    return id == null || resultsById.size() == 0
        ? Optional.empty()
        : Optional.ofNullable(resultsById.asMap().remove(id.normalizeRequest()))
            .filter(result -> !result.isCompletedExceptionally());
  }

  private static void cancelUnusedResult(
      RemovalNotification<ReadId, CompletableFuture<KvResult>> removal) {
    if (removal.getCause() != RemovalCause.EXPLICIT) {
      requireNonNull(removal.getValue()).cancel(/* mayInterruptIfRunning= */ false);
    }
  }
}
