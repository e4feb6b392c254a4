package io.tidemark.replication.transport;

import com.google.protobuf.Message;
import io.grpc.Channel;
import io.tidemark.api.GroupId;
import io.tidemark.api.UnavailableException;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.function.BiFunction;

/**
 * The sending side of the transport: one stream of each {@link StreamType} to each peer, shared by
 * all groups. A node's name is resolved again whenever its stream is reopened, so the node may
 * return at another address.
 *
 * <p>Buffered data is bounded by Raft's limit on unacknowledged calls, and by canceling a stream
 * that stops answering. Thread-safe.
 */
public final class PeerStreams implements AutoCloseable {
  /** Timeouts are found by a periodic scan, which costs fewer wake-ups than a timer per call. */
  private static final int SCANS_PER_SILENCE_TIMEOUT = 15;

  private record StreamKey(String node, StreamType type) {}

  private final BiFunction<String, StreamType, Optional<Channel>> channelResolver;
  private final Duration silenceTimeout;
  private final Map<StreamKey, PeerStream> streams = new HashMap<>();
  private final ScheduledExecutorService expiryExecutor =
      Executors.newSingleThreadScheduledExecutor(
          Thread.ofPlatform().name("raft-call-expiry").daemon().factory());

  public PeerStreams(
      BiFunction<String, StreamType, Optional<Channel>> channelResolver, Duration silenceTimeout) {
    this.channelResolver = channelResolver;
    this.silenceTimeout = silenceTimeout;
    long intervalNanos = silenceTimeout.toNanos() / SCANS_PER_SILENCE_TIMEOUT;
    expiryExecutor.scheduleWithFixedDelay(
        this::expireCalls, intervalNanos, intervalNanos, TimeUnit.NANOSECONDS);
  }

  /** Sends without blocking. The future may complete on a network thread. */
  public CompletableFuture<PeerResponse> sendRequest(
      String node, GroupId group, Message request, Duration timeout) {
    return findOrOpenStream(new StreamKey(node, StreamType.forRequest(request)))
        .map(stream -> stream.sendRequest(group, request, timeout))
        .orElseGet(
            () ->
                CompletableFuture.failedFuture(
                    new UnavailableException("the address of node " + node + " is unknown")));
  }

  @Override
  public void close() {
    expiryExecutor.close();
    listStreams().forEach(stream -> stream.cancelStream("this node is stopping"));
  }

  private synchronized Optional<PeerStream> findOrOpenStream(StreamKey key) {
    PeerStream stream = streams.get(key);
    if (stream != null && !stream.hasFailed()) {
      return Optional.of(stream);
    }
    Optional<PeerStream> opened =
        channelResolver
            .apply(key.node(), key.type())
            .map(channel -> new PeerStream(key.node(), channel));
    streams.compute(key, (_, _) -> opened.orElse(null));
    return opened;
  }

  private synchronized List<PeerStream> listStreams() {
    return List.copyOf(streams.values());
  }

  private void expireCalls() {
    listStreams().forEach(stream -> stream.expireCalls(silenceTimeout));
  }
}
