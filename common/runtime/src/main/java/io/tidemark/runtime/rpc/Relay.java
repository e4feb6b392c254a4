package io.tidemark.runtime.rpc;

import static com.google.common.util.concurrent.MoreExecutors.directExecutor;

import io.grpc.CallOptions;
import io.grpc.Channel;
import io.grpc.ClientCall;
import io.grpc.ClientInterceptor;
import io.grpc.ClientInterceptors;
import io.grpc.ForwardingClientCall.SimpleForwardingClientCall;
import io.grpc.Metadata;
import io.grpc.MethodDescriptor;
import io.grpc.ServerCall;
import io.grpc.ServerMethodDefinition;
import io.grpc.Status;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.util.Optional;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.BooleanSupplier;
import java.util.function.Function;

/**
 * The method with which a server forwards any call to another server of its cluster. It parses no
 * message and keeps the headers, so the two ends check each other's identity as in a direct call.
 * The recipient grants the role of the original caller, not that of the relay.
 */
final class Relay {
  private static final String METHOD_NAME = "tidemark.Process/RelayCall";
  private static final Metadata.Key<String> TARGET_ADDRESS =
      Metadata.Key.of("tidemark-relay-address", Metadata.ASCII_STRING_MARSHALLER);
  private static final Metadata.Key<String> TARGET_METHOD =
      Metadata.Key.of("tidemark-relay-method", Metadata.ASCII_STRING_MARSHALLER);

  private static final MethodDescriptor<byte[], byte[]> METHOD =
      MethodDescriptor.newBuilder(new ByteMarshaller(), new ByteMarshaller())
          .setType(MethodDescriptor.MethodType.UNKNOWN)
          .setFullMethodName(METHOD_NAME)
          .build();

  private Relay() {}

  /** Returns a channel whose calls the server of {@code relay} forwards to {@code address}. */
  static Channel createChannel(Channel relay, String address) {
    return ClientInterceptors.intercept(
        relay,
        new ClientInterceptor() {
          @Override
          public <Q, R> ClientCall<Q, R> interceptCall(
              MethodDescriptor<Q, R> method, CallOptions options, Channel next) {
            var relayedMethod = method.toBuilder().setFullMethodName(METHOD_NAME).build();
            return new SimpleForwardingClientCall<>(next.newCall(relayedMethod, options)) {
              @Override
              public void start(Listener<R> listener, Metadata headers) {
                headers.put(TARGET_ADDRESS, address);
                headers.put(TARGET_METHOD, method.getFullMethodName());
                super.start(listener, headers);
              }
            };
          }
        });
  }

  /** {@code channelResolver} returns the channel to an address, or empty to refuse the call. */
  static ServerMethodDefinition<byte[], byte[]> createMethod(
      Function<String, Optional<Channel>> channelResolver) {
    return ServerMethodDefinition.create(
        METHOD,
        (incoming, headers) -> {
          String address = headers.get(TARGET_ADDRESS);
          String methodName = headers.get(TARGET_METHOD);
          Optional<Channel> channel = Optional.ofNullable(address).flatMap(channelResolver);
          if (channel.isEmpty() || methodName == null || methodName.equals(METHOD_NAME)) {
            incoming.close(
                Status.UNAVAILABLE.withDescription(
                    "the server does not relay %s to %s".formatted(methodName, address)),
                new Metadata());
            return new ServerCall.Listener<>() {};
          }
          headers.discardAll(TARGET_ADDRESS);
          headers.discardAll(TARGET_METHOD);
          Caller.getCurrent().putOrigin(headers);
          var method = METHOD.toBuilder().setFullMethodName(methodName).build();
          var options = CallOptions.DEFAULT.withExecutor(directExecutor());
          return forwardCall(incoming, channel.get().newCall(method, options), headers);
        });
  }

  /** The outgoing call inherits the deadline and the cancellation of the incoming one. */
  private static ServerCall.Listener<byte[]> forwardCall(
      ServerCall<byte[], byte[]> incoming, ClientCall<byte[], byte[]> outgoing, Metadata headers) {
    var requests = new FlowControl(outgoing::isReady, () -> incoming.request(1));
    var responses = new FlowControl(incoming::isReady, () -> outgoing.request(1));
    outgoing.start(
        new ClientCall.Listener<>() {
          @Override
          public void onHeaders(Metadata responseHeaders) {
            incoming.sendHeaders(responseHeaders);
          }

          @Override
          public void onMessage(byte[] message) {
            incoming.sendMessage(message);
            responses.requestMessage();
          }

          @Override
          public void onReady() {
            requests.resumeRequest();
          }

          @Override
          public void onClose(Status status, Metadata trailers) {
            incoming.close(status, trailers);
          }
        },
        headers);
    incoming.request(1);
    outgoing.request(1);
    return new ServerCall.Listener<>() {
      @Override
      public void onMessage(byte[] message) {
        outgoing.sendMessage(message);
        requests.requestMessage();
      }

      @Override
      public void onHalfClose() {
        outgoing.halfClose();
      }

      @Override
      public void onReady() {
        responses.resumeRequest();
      }
    };
  }

  /** Requests the next message of one direction only once its recipient accepts more. */
  private static final class FlowControl {
    private final BooleanSupplier isRecipientReady;
    private final Runnable requester;
    private final AtomicBoolean isPending = new AtomicBoolean();

    FlowControl(BooleanSupplier isRecipientReady, Runnable requester) {
      this.isRecipientReady = isRecipientReady;
      this.requester = requester;
    }

    void requestMessage() {
      isPending.set(true);
      if (isRecipientReady.getAsBoolean()) {
        resumeRequest();
      }
    }

    void resumeRequest() {
      if (isPending.getAndSet(false)) {
        requester.run();
      }
    }
  }

  private static final class ByteMarshaller implements MethodDescriptor.Marshaller<byte[]> {
    @Override
    public InputStream stream(byte[] message) {
      return new ByteArrayInputStream(message);
    }

    @Override
    public byte[] parse(InputStream stream) {
      try {
        return stream.readAllBytes();
      } catch (IOException e) {
        throw new UncheckedIOException(e);
      }
    }
  }
}
