package io.tidemark.etcd;

import io.grpc.CallOptions;
import io.grpc.Channel;
import io.grpc.ClientCall;
import io.grpc.ClientInterceptor;
import io.grpc.ForwardingClientCall.SimpleForwardingClientCall;
import io.grpc.ForwardingClientCallListener.SimpleForwardingClientCallListener;
import io.grpc.Grpc;
import io.grpc.Metadata;
import io.grpc.MethodDescriptor;
import io.grpc.Status;
import java.net.SocketAddress;
import java.util.concurrent.atomic.AtomicLong;
import org.jspecify.annotations.Nullable;

/** Numbers the connections of one channel. No two in this process have the same number. */
final class ConnectionCounter implements ClientInterceptor {
  private static final AtomicLong lastNumber = new AtomicLong();

  /** Compared by identity: each connection has its own object, even if it reuses a port. */
  private @Nullable SocketAddress localAddress;

  private long connectionNumber;

  synchronized long getConnectionNumber() {
    return connectionNumber;
  }

  @SuppressWarnings("ReferenceEquality")
  private synchronized void recordResponse(@Nullable SocketAddress address) {
    if (address != null && address != localAddress) {
      localAddress = address;
      connectionNumber = lastNumber.incrementAndGet();
    }
  }

  @Override
  public <Q, R> ClientCall<Q, R> interceptCall(
      MethodDescriptor<Q, R> method, CallOptions options, Channel channel) {
    return new SimpleForwardingClientCall<>(channel.newCall(method, options)) {
      @Override
      public void start(Listener<R> listener, Metadata requestHeaders) {
        super.start(
            new SimpleForwardingClientCallListener<>(listener) {
              @Override
              public void onHeaders(Metadata headers) {
                recordResponse(getAttributes().get(Grpc.TRANSPORT_ATTR_LOCAL_ADDR));
                super.onHeaders(headers);
              }

              // The error for a compacted or a future revision arrives without headers.
              @Override
              public void onClose(Status status, Metadata trailers) {
                if (status.getCode() == Status.Code.OUT_OF_RANGE) {
                  recordResponse(getAttributes().get(Grpc.TRANSPORT_ATTR_LOCAL_ADDR));
                }
                super.onClose(status, trailers);
              }
            },
            requestHeaders);
      }
    };
  }
}
