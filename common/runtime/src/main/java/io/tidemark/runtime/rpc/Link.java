package io.tidemark.runtime.rpc;

import com.google.protobuf.MessageLite;
import io.grpc.CallOptions;
import io.grpc.Channel;
import io.grpc.ClientCall;
import io.grpc.ClientStreamTracer;
import io.grpc.ForwardingClientCall.SimpleForwardingClientCall;
import io.grpc.ForwardingClientCallListener.SimpleForwardingClientCallListener;
import io.grpc.ManagedChannel;
import io.grpc.Metadata;
import io.grpc.MethodDescriptor;
import io.grpc.Status;
import java.time.Duration;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.concurrent.atomic.AtomicInteger;
import org.jspecify.annotations.Nullable;

/**
 * The channel to one address. It sends each call over its current path, and measures how long its
 * callers have waited for any response. {@link PathSelector} replaces the path. Thread-safe.
 */
final class Link extends Channel {
  /** A connection to the address itself, or to the server at {@code relayAddress}. */
  private record Path(ManagedChannel connection, Channel channel, @Nullable String relayAddress) {}

  private static final int LARGE_REQUEST_BYTES = 1 << 20;

  private final String address;
  private volatile Path path;

  /** The calls that have sent their only request and are still open. */
  private final AtomicInteger waitingCallCount = new AtomicInteger();

  private final AtomicInteger openCallCount = new AtomicInteger();
  private volatile boolean isWaiting;
  private volatile long waitStartNanos;
  private volatile long lastResponseNanos;
  private volatile boolean hasResponded;
  private volatile boolean hasFailedProbe;
  private volatile OptionalLong lastLargeRequestNanos = OptionalLong.empty();

  /** A probe can wait behind a large response, so each part of one restarts the wait. */
  private final ClientStreamTracer.Factory tracerFactory =
      new ClientStreamTracer.Factory() {
        @Override
        public ClientStreamTracer newClientStreamTracer(
            ClientStreamTracer.StreamInfo info, Metadata headers) {
          return new ClientStreamTracer() {
            @Override
            public void inboundWireSize(long byteCount) {
              if (byteCount > 0) {
                waitStartNanos = System.nanoTime();
              }
            }
          };
        }
      };

  Link(String address, ManagedChannel connection) {
    this.address = address;
    path = new Path(connection, connection, null);
  }

  String getAddress() {
    return address;
  }

  ManagedChannel getConnection() {
    return path.connection();
  }

  /** Returns the channel of the current path, whose calls the link does not measure. */
  Channel getPathChannel() {
    return path.channel();
  }

  Optional<String> findRelayAddress() {
    return Optional.ofNullable(path.relayAddress());
  }

  /** Fails the calls of the previous path with UNAVAILABLE, so that their callers repeat them. */
  void replacePath(ManagedChannel connection, @Nullable String relayAddress) {
    Path previous = path;
    Channel channel = relayAddress == null ? connection : Relay.createChannel(connection, address);
    path = new Path(connection, channel, relayAddress);
    previous.connection().shutdownNow();
    restartWait();
  }

  /** Returns whether a request has been followed by no response of any call for {@code period}. */
  boolean hasWaitedFor(Duration period) {
    return isWaiting && System.nanoTime() - waitStartNanos >= period.toNanos();
  }

  boolean hasRespondedWithin(Duration period) {
    return hasResponded && System.nanoTime() - lastResponseNanos < period.toNanos();
  }

  boolean hasSentLargeRequestWithin(Duration period) {
    return lastLargeRequestNanos.stream()
        .anyMatch(sendNanos -> System.nanoTime() - sendNanos < period.toNanos());
  }

  /** Returns whether the last probe of the path failed, and no response has followed. */
  boolean hasFailedProbe() {
    return hasFailedProbe;
  }

  void recordProbe(boolean hasSucceeded) {
    hasFailedProbe = !hasSucceeded;
  }

  boolean hasOpenCall() {
    return openCallCount.get() > 0;
  }

  /** Measures the wait again from now, or from the next request if no call is waiting. */
  void restartWait() {
    waitStartNanos = System.nanoTime();
    // Cleared first, so that a call that starts concurrently is not overlooked.
    isWaiting = false;
    if (waitingCallCount.get() > 0) {
      isWaiting = true;
    }
  }

  @Override
  public String authority() {
    return address;
  }

  @Override
  public <Q, R> ClientCall<Q, R> newCall(MethodDescriptor<Q, R> method, CallOptions options) {
    boolean hasOneRequest = method.getType().clientSendsOneMessage();
    return new SimpleForwardingClientCall<>(
        path.channel().newCall(method, options.withStreamTracerFactory(tracerFactory))) {
      @Override
      public void start(Listener<R> listener, Metadata headers) {
        openCallCount.incrementAndGet();
        waitingCallCount.addAndGet(hasOneRequest ? 1 : 0);
        super.start(new ResponseListener<>(listener, hasOneRequest), headers);
      }

      @Override
      public void sendMessage(Q message) {
        if (!isWaiting) {
          waitStartNanos = System.nanoTime();
          isWaiting = true;
        }
        if (message instanceof MessageLite request
            && request.getSerializedSize() >= LARGE_REQUEST_BYTES) {
          lastLargeRequestNanos = OptionalLong.of(System.nanoTime());
        }
        super.sendMessage(message);
      }
    };
  }

  private void recordResponse() {
    lastResponseNanos = System.nanoTime();
    hasResponded = true;
    hasFailedProbe = false;
    restartWait();
  }

  /** An error is no response, because this process or a relay may have generated it. */
  private final class ResponseListener<R> extends SimpleForwardingClientCallListener<R> {
    private final boolean hasOneRequest;

    ResponseListener(ClientCall.Listener<R> listener, boolean hasOneRequest) {
      super(listener);
      this.hasOneRequest = hasOneRequest;
    }

    @Override
    public void onMessage(R message) {
      recordResponse();
      super.onMessage(message);
    }

    @Override
    public void onClose(Status status, Metadata trailers) {
      openCallCount.decrementAndGet();
      waitingCallCount.addAndGet(hasOneRequest ? -1 : 0);
      if (status.isOk()) {
        recordResponse();
      }
      super.onClose(status, trailers);
    }
  }
}
