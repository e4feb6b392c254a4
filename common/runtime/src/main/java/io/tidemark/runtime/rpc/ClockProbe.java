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
import java.time.Instant;
import java.util.Optional;

/** The method that every server answers with its wall time. */
public final class ClockProbe {
  private static final MethodDescriptor<Empty, Int64Value> METHOD =
      MethodDescriptor.newBuilder(
              ProtoUtils.marshaller(Empty.getDefaultInstance()),
              ProtoUtils.marshaller(Int64Value.getDefaultInstance()))
          .setType(MethodDescriptor.MethodType.UNARY)
          .setFullMethodName("tidemark.Process/GetTime")
          .build();

  /** The server's clock showed {@code time} between two values of the caller's monotonic clock. */
  public record Reading(Instant time, long requestNanos, long responseNanos) {}

  private ClockProbe() {}

  /** Returns empty unless the recipient of {@code channel} answers in time. */
  public static Optional<Reading> readClock(Channel channel, Duration timeout) {
    long requestNanos = System.nanoTime();
    try {
      CallOptions options = CallOptions.DEFAULT.withDeadlineAfter(timeout);
      Int64Value millis =
          ClientCalls.blockingUnaryCall(channel, METHOD, options, Empty.getDefaultInstance());
      return Optional.of(
          new Reading(Instant.ofEpochMilli(millis.getValue()), requestNanos, System.nanoTime()));
    } catch (StatusRuntimeException _) {
      return Optional.empty();
    }
  }

  static ServerMethodDefinition<Empty, Int64Value> createMethod() {
    return ServerMethodDefinition.create(
        METHOD,
        ServerCalls.asyncUnaryCall(
            (_, observer) ->
                RpcErrors.respond(observer, () -> Int64Value.of(System.currentTimeMillis()))));
  }
}
