package io.tidemark.runtime.rpc;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import io.grpc.BindableService;
import io.grpc.InsecureServerCredentials;
import io.grpc.MethodDescriptor;
import io.grpc.Server;
import io.grpc.ServerCredentials;
import io.grpc.ServerMethodDefinition;
import io.grpc.netty.shaded.io.grpc.netty.NettyServerBuilder;
import io.grpc.netty.shaded.io.netty.channel.socket.nio.NioServerSocketChannel;
import io.tidemark.runtime.config.TlsConfig;
import io.tidemark.runtime.text.Addresses;
import java.io.IOException;
import java.time.Duration;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.Executor;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** The gRPC port of a process. Services are added while it runs. Thread-safe. */
public final class RpcServer implements AutoCloseable {
  private static final Duration DRAIN_TIMEOUT = Duration.ofMillis(200);
  private static final Duration CLOSE_TIMEOUT = Duration.ofSeconds(5);

  private final Server server;
  private final MethodRegistry methods;

  private RpcServer(Server server, MethodRegistry methods) {
    this.server = server;
    this.methods = methods;
  }

  /** Binds {@code listenAddress} without TLS. */
  public static RpcServer start(String listenAddress, ProcessIdentity identity) {
    return start(listenAddress, identity, null);
  }

  /** Binds {@code listenAddress}. Calls fail with UNAVAILABLE until their service is added. */
  public static RpcServer start(
      String listenAddress, ProcessIdentity identity, @Nullable TlsConfig tls) {
    ServerCredentials credentials =
        tls == null
            ? InsecureServerCredentials.create()
            : TlsCredentials.forConfig(tls).createServerCredentials();
    var methods = new MethodRegistry(identity);
    methods.addMethod(RunProbe.METHOD.bindHandler(identity::getRun), Role.READER, null);
    methods.addMethod(PathProbe.createMethod(), Role.READER, null);
    methods.addMethod(ClockProbe.METHOD.bindHandler(System::currentTimeMillis), Role.READER, null);
    Server server =
        NettyServerBuilder.forAddress(Addresses.resolveAddress(listenAddress), credentials)
            .channelType(NioServerSocketChannel.class)
            .bossEventLoopGroup(Transport.SERVER_EVENT_LOOPS)
            .workerEventLoopGroup(Transport.SERVER_EVENT_LOOPS)
            .directExecutor()
            .callExecutor(methods)
            .fallbackHandlerRegistry(methods)
            .maxInboundMessageSize(Transport.MAX_MESSAGE_BYTES)
            // Longer than the client's interval, so that only one side pings a healthy connection.
            .keepAliveTime(3 * Transport.KEEPALIVE_INTERVAL.toMillis(), MILLISECONDS)
            .keepAliveTimeout(Transport.KEEPALIVE_TIMEOUT.toMillis(), MILLISECONDS)
            .permitKeepAliveTime(Transport.KEEPALIVE_INTERVAL.toMillis() / 2, MILLISECONDS)
            .permitKeepAliveWithoutCalls(true)
            .build();
    try {
      return new RpcServer(server.start(), methods);
    } catch (IOException e) {
      throw Addresses.createBindError(listenAddress, e);
    }
  }

  public int getPort() {
    return server.getPort();
  }

  /**
   * Forwards the calls of peers that cannot reach their recipient.
   *
   * @param isRelayTarget whether an address is that of a server of this cluster that restricts a
   *     relayed call to the role of its origin. It must not block.
   */
  public void addRelay(ChannelPool channels, Predicate<String> isRelayTarget) {
    methods.addRelayMethod(
        Relay.createMethod(
            address ->
                Optional.of(address).filter(isRelayTarget).flatMap(channels::findDirectChannel)));
  }

  /** Adds a service whose handlers run on virtual threads and may block. */
  public void addService(BindableService service, Role requiredRole) {
    addService(service, requiredRole, Map.of());
  }

  /** As {@link #addService(BindableService, Role)}, with other roles for some methods. */
  public void addService(
      BindableService service, Role requiredRole, Map<MethodDescriptor<?, ?>, Role> methodRoles) {
    addMethods(service, requiredRole, methodRoles, Transport.VIRTUAL_THREADS);
  }

  /**
   * Adds a service whose handlers run on the event loop, which saves a thread switch per message.
   * They must never block: all connections of the process share as few as one event loop thread.
   */
  public void addDirectService(BindableService service, Role requiredRole) {
    addDirectService(service, requiredRole, Map.of());
  }

  /** As {@link #addDirectService(BindableService, Role)}, with other roles for some methods. */
  public void addDirectService(
      BindableService service, Role requiredRole, Map<MethodDescriptor<?, ?>, Role> methodRoles) {
    addMethods(service, requiredRole, methodRoles, null);
  }

  /** Lets calls that are about to complete do so, cancels the others and releases the port. */
  @Override
  public void close() {
    try {
      if (!server.shutdown().awaitTermination(DRAIN_TIMEOUT.toMillis(), MILLISECONDS)) {
        server.shutdownNow().awaitTermination(CLOSE_TIMEOUT.toMillis(), MILLISECONDS);
      }
    } catch (InterruptedException _) {
      server.shutdownNow();
      Thread.currentThread().interrupt();
    }
  }

  private void addMethods(
      BindableService service,
      Role requiredRole,
      Map<MethodDescriptor<?, ?>, Role> methodRoles,
      @Nullable Executor executor) {
    for (ServerMethodDefinition<?, ?> method : service.bindService().getMethods()) {
      methods.addMethod(
          method, methodRoles.getOrDefault(method.getMethodDescriptor(), requiredRole), executor);
    }
  }
}
