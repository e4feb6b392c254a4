package io.tidemark.runtime.rpc;

import static com.google.common.base.Preconditions.checkState;

import com.google.protobuf.Empty;
import io.grpc.HandlerRegistry;
import io.grpc.Metadata;
import io.grpc.MethodDescriptor;
import io.grpc.ServerCall;
import io.grpc.ServerCallExecutorSupplier;
import io.grpc.ServerCallHandler;
import io.grpc.ServerMethodDefinition;
import io.grpc.Status;
import io.grpc.protobuf.ProtoUtils;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executor;
import org.jspecify.annotations.Nullable;

/**
 * The methods of a running server and the executor of each. A process binds its port before it adds
 * its services, so an absent method answers with the retryable status UNAVAILABLE.
 */
final class MethodRegistry extends HandlerRegistry implements ServerCallExecutorSupplier {
  private record Entry(ServerMethodDefinition<?, ?> definition, @Nullable Executor executor) {}

  private final Map<String, Entry> entriesByName = new ConcurrentHashMap<>();
  private final ProcessIdentity identity;

  MethodRegistry(ProcessIdentity identity) {
    this.identity = identity;
  }

  /** Adds a method that runs on {@code executor}, or on the event loop if that is null. */
  void addMethod(
      ServerMethodDefinition<?, ?> definition, Role requiredRole, @Nullable Executor executor) {
    String name = definition.getMethodDescriptor().getFullMethodName();
    Entry previous =
        entriesByName.putIfAbsent(name, new Entry(addChecks(definition, requiredRole), executor));
    checkState(previous == null, "method %s is already registered", name);
  }

  /** Adds a method that leaves the checks of identity to the recipient of each call. */
  <Q, R> void addRelayMethod(ServerMethodDefinition<Q, R> method) {
    var authorization = new AuthorizationInterceptor(Role.READER);
    ServerCallHandler<Q, R> handler =
        (call, headers) ->
            authorization.interceptCall(call, headers, method.getServerCallHandler());
    entriesByName.put(
        method.getMethodDescriptor().getFullMethodName(),
        new Entry(method.withServerCallHandler(handler), null));
  }

  @Override
  public ServerMethodDefinition<?, ?> lookupMethod(String methodName, @Nullable String authority) {
    Entry entry = entriesByName.get(methodName);
    return entry == null
        ? addChecks(createUnavailableMethod(methodName), Role.READER)
        : entry.definition();
  }

  @Override
  public <Q, R> @Nullable Executor getExecutor(ServerCall<Q, R> call, Metadata headers) {
    Entry entry = entriesByName.get(call.getMethodDescriptor().getFullMethodName());
    return entry == null ? null : entry.executor();
  }

  /** Authorization comes first, because only a caller with the role of a server may state a run. */
  private <Q, R> ServerMethodDefinition<Q, R> addChecks(
      ServerMethodDefinition<Q, R> method, Role requiredRole) {
    var authorization = new AuthorizationInterceptor(requiredRole);
    var identification = new ServerIdentityInterceptor(identity);
    ServerCallHandler<Q, R> handler =
        (call, headers) ->
            identification.interceptCall(call, headers, method.getServerCallHandler());
    return method.withServerCallHandler(
        (call, headers) -> authorization.interceptCall(call, headers, handler));
  }

  private static ServerMethodDefinition<Empty, Empty> createUnavailableMethod(String methodName) {
    var marshaller = ProtoUtils.marshaller(Empty.getDefaultInstance());
    return ServerMethodDefinition.create(
        MethodDescriptor.newBuilder(marshaller, marshaller)
            .setType(MethodDescriptor.MethodType.UNKNOWN)
            .setFullMethodName(methodName)
            .build(),
        (call, _) -> {
          call.close(
              Status.UNAVAILABLE.withDescription("the process is not serving " + methodName),
              new Metadata());
          return new ServerCall.Listener<>() {};
        });
  }
}
