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
import java.time.Duration;
import java.util.OptionalLong;

/** The method that every server answers with its run, from the moment that its port is bound. */
public final class RunProbe {
  private static final MethodDescriptor<Empty, Int64Value> METHOD =
      MethodDescriptor.newBuilder(
              ProtoUtils.marshaller(Empty.getDefaultInstance()),
              ProtoUtils.marshaller(Int64Value.getDefaultInstance()))
          .setType(MethodDescriptor.MethodType.UNARY)
          .setFullMethodName("tidemark.Process/GetRun")
          .build();

  private RunProbe() {}

  /** Returns whether the recipient of {@code channel} answers in time as {@code run}. */
  public static boolean isRunning(Channel channel, long run, Duration timeout) {
    return fetchRun(channel, CallOptions.DEFAULT, timeout).equals(OptionalLong.of(run));
  }

  /** Returns whether the recipient answers in time. A refused connection is tried again. */
  public static boolean isAnswering(Channel channel, Duration timeout) {
    return fetchRun(channel, CallOptions.DEFAULT.withWaitForReady(), timeout).isPresent();
  }

  private static OptionalLong fetchRun(Channel channel, CallOptions options, Duration timeout) {
    try {
      return OptionalLong.of(
          ClientCalls.blockingUnaryCall(
                  channel, METHOD, options.withDeadlineAfter(timeout), Empty.getDefaultInstance())
              .getValue());
    } catch (StatusRuntimeException _) {
      return OptionalLong.empty();
    }
  }

  static ServerMethodDefinition<Empty, Int64Value> createMethod(ProcessIdentity identity) {
    return ServerMethodDefinition.create(
        METHOD,
        ServerCalls.asyncUnaryCall(
            (_, observer) -> RpcErrors.respond(observer, () -> Int64Value.of(identity.getRun()))));
  }
}
