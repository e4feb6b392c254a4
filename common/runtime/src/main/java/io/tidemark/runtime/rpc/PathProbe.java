package io.tidemark.runtime.rpc;

import com.google.protobuf.ByteString;
import com.google.protobuf.BytesValue;
import io.grpc.CallOptions;
import io.grpc.Channel;
import io.grpc.MethodDescriptor;
import io.grpc.ServerMethodDefinition;
import io.grpc.protobuf.ProtoUtils;
import io.grpc.stub.ClientCalls;
import io.grpc.stub.ServerCalls;
import java.time.Duration;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Future;

/** The method that every server answers with its request, which tests a network path. */
final class PathProbe {
  /** Fills whole packets in both directions, because a link can drop only large ones. */
  private static final BytesValue PAYLOAD = BytesValue.of(ByteString.copyFrom(new byte[4 << 10]));

  private static final MethodDescriptor<BytesValue, BytesValue> METHOD =
      MethodDescriptor.newBuilder(
              ProtoUtils.marshaller(BytesValue.getDefaultInstance()),
              ProtoUtils.marshaller(BytesValue.getDefaultInstance()))
          .setType(MethodDescriptor.MethodType.UNARY)
          .setFullMethodName("tidemark.Process/EchoBytes")
          .build();

  private final Future<BytesValue> response;

  /** Starts a probe, which waits for {@code channel} to connect. Never blocks. */
  PathProbe(Channel channel, Duration timeout) {
    CallOptions options = CallOptions.DEFAULT.withDeadlineAfter(timeout).withWaitForReady();
    response = ClientCalls.futureUnaryCall(channel.newCall(METHOD, options), PAYLOAD);
  }

  /** Returns whether the server answered within the timeout. */
  boolean awaitSuccess() throws InterruptedException {
    try {
      response.get();
      return true;
    } catch (ExecutionException _) {
      return false;
    }
  }

  boolean hasSucceeded() {
    return response.state() == Future.State.SUCCESS;
  }

  /** A probe tests only the path, so it is the one call that names no cluster. */
  static boolean isProbe(MethodDescriptor<?, ?> method) {
    return method.getFullMethodName().equals(METHOD.getFullMethodName());
  }

  static ServerMethodDefinition<BytesValue, BytesValue> createMethod() {
    return ServerMethodDefinition.create(
        METHOD,
        ServerCalls.asyncUnaryCall(
            (request, observer) -> RpcErrors.sendResponse(observer, () -> request)));
  }
}
