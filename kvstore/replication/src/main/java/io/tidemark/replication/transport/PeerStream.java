package io.tidemark.replication.transport;

import static com.google.common.util.concurrent.MoreExecutors.directExecutor;

import com.google.protobuf.ByteString;
import com.google.protobuf.InvalidProtocolBufferException;
import com.google.protobuf.Message;
import io.grpc.CallOptions;
import io.grpc.Channel;
import io.grpc.ClientCall;
import io.grpc.Context;
import io.grpc.Metadata;
import io.grpc.Status;
import io.tidemark.api.GroupId;
import io.tidemark.api.UnavailableException;
import io.tidemark.replication.proto.RaftGrpc;
import io.tidemark.replication.proto.RaftRequest;
import io.tidemark.replication.proto.RaftResponse;
import java.time.Duration;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicLong;
import org.jspecify.annotations.Nullable;

/**
 * One gRPC stream to a peer, and the calls that await a response on it. Once it fails, it fails
 * every call, and its owner opens another. Thread-safe; the network thread never takes a lock.
 */
final class PeerStream {
  /**
   * Exceeds an Ethernet packet. On a path that drops large packets it blocks all later messages, so
   * Raft replaces a leader that could replicate and receive only small writes.
   */
  private static final ByteString PADDING = ByteString.copyFrom(new byte[1600]);

  private static final long PADDING_INTERVAL_NANOS = Duration.ofSeconds(1).toNanos();

  private final String node;
  private final ClientCall<RaftRequest, RaftResponse> stream;
  private final AtomicLong nextCallId = new AtomicLong();
  private final Map<Long, PendingCall> pendingCalls = new ConcurrentHashMap<>();
  private long nextPaddingNanos = System.nanoTime();
  private volatile long lastActivityNanos = System.nanoTime();
  private volatile @Nullable UnavailableException failure;

  private record PendingCall(
      MessageCodec codec, long deadlineNanos, CompletableFuture<PeerResponse> response) {}

  PeerStream(String node, Channel channel) {
    this.node = node;
    // The stream must not inherit the deadline of an RPC that this thread happens to be serving.
    Context previousContext = Context.ROOT.attach();
    try {
      stream =
          channel.newCall(
              RaftGrpc.getExchangeMessagesMethod(),
              CallOptions.DEFAULT.withExecutor(directExecutor()));
      stream.start(new ResponseListener(), new Metadata());
      stream.request(1);
    } finally {
      Context.ROOT.detach(previousContext);
    }
  }

  boolean hasFailed() {
    return failure != null;
  }

  CompletableFuture<PeerResponse> sendRequest(GroupId group, Message request, Duration timeout) {
    MessageCodec codec = MessageCodec.forRequest(request);
    RaftRequest envelope = codec.encodeRequest(nextCallId.getAndIncrement(), group, request);
    var call =
        new PendingCall(codec, System.nanoTime() + timeout.toNanos(), new CompletableFuture<>());
    pendingCalls.put(envelope.getCallId(), call);
    synchronized (this) {
      if (failure == null) {
        stream.sendMessage(padIfDue(envelope));
      } else {
        failCall(envelope.getCallId(), failure);
      }
    }
    return call.response();
  }

  /** Fails overdue calls, and the stream too if it has been silent for {@code silenceTimeout}. */
  void expireCalls(Duration silenceTimeout) {
    long nowNanos = System.nanoTime();
    pendingCalls.forEach(
        (callId, call) -> {
          if (nowNanos - call.deadlineNanos() > 0) {
            failCall(
                callId,
                new UnavailableException("%s to %s timed out".formatted(call.codec(), node)));
            if (nowNanos - lastActivityNanos > silenceTimeout.toNanos()) {
              cancelStream("no response for " + silenceTimeout.toMillis() + " ms");
            }
          }
        });
  }

  synchronized void cancelStream(String reason) {
    failAllCalls(reason);
    stream.cancel(reason, null);
  }

  private synchronized RaftRequest padIfDue(RaftRequest envelope) {
    long nowNanos = System.nanoTime();
    if (nowNanos - nextPaddingNanos < 0) {
      return envelope;
    }
    nextPaddingNanos = nowNanos + PADDING_INTERVAL_NANOS;
    return envelope.toBuilder().setPadding(PADDING).build();
  }

  private void failAllCalls(String reason) {
    var cause = new UnavailableException("the stream to %s failed: %s".formatted(node, reason));
    failure = cause;
    pendingCalls.keySet().forEach(callId -> failCall(callId, cause));
  }

  private void failCall(long callId, UnavailableException cause) {
    PendingCall call = pendingCalls.remove(callId);
    if (call != null) {
      call.response().completeExceptionally(cause);
    }
  }

  private final class ResponseListener extends ClientCall.Listener<RaftResponse> {
    @Override
    public void onMessage(RaftResponse envelope) {
      stream.request(1);
      lastActivityNanos = System.nanoTime();
      PendingCall call = pendingCalls.remove(envelope.getCallId());
      if (call == null) {
        return; // The call has timed out.
      }
      try {
        call.response().complete(call.codec().decodeResponse(envelope));
      } catch (InvalidProtocolBufferException e) {
        call.response().completeExceptionally(e);
      }
    }

    @Override
    public void onClose(Status status, Metadata trailers) {
      failAllCalls(status.getCode() + ": " + status.getDescription());
    }
  }
}
