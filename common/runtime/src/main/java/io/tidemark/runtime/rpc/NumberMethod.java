package io.tidemark.runtime.rpc;

import com.google.protobuf.Empty;
import com.google.protobuf.Int64Value;
import io.grpc.CallOptions;
import io.grpc.Channel;
import io.grpc.MethodDescriptor;
import io.grpc.ServerMethodDefinition;
import io.grpc.StatusRuntimeException;
import io.grpc.protobuf.ProtoUtils;
import io.grpc.stub.ClientCalls;
import io.grpc.stub.ServerCalls;
import java.util.Optional;
import java.util.function.LongSupplier;

/** A method without arguments that every server answers with one number. */
final class NumberMethod {
  private final MethodDescriptor<Empty, Int64Value> method;

  NumberMethod(String fullName) {
    method =
        MethodDescriptor.newBuilder(
                ProtoUtils.marshaller(Empty.getDefaultInstance()),
                ProtoUtils.marshaller(Int64Value.getDefaultInstance()))
            .setType(MethodDescriptor.MethodType.UNARY)
            .setFullMethodName(fullName)
            .build();
  }

  /** Returns empty if the call fails. */
  Optional<Long> fetchNumber(Channel channel, CallOptions options) {
    try {
      return Optional.of(
          ClientCalls.blockingUnaryCall(channel, method, options, Empty.getDefaultInstance())
              .getValue());
    } catch (StatusRuntimeException _) {
      return Optional.empty();
    }
  }

  ServerMethodDefinition<Empty, Int64Value> bindHandler(LongSupplier handler) {
    return ServerMethodDefinition.create(
        method,
        ServerCalls.asyncUnaryCall(
            (_, observer) ->
                RpcErrors.sendResponse(observer, () -> Int64Value.of(handler.getAsLong()))));
  }
}
