package io.tidemark.runtime.rpc;

import static java.util.concurrent.TimeUnit.MINUTES;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.io.Closer;
import com.google.protobuf.StringValue;
import io.grpc.CallOptions;
import io.grpc.Channel;
import io.grpc.Grpc;
import io.grpc.InsecureChannelCredentials;
import io.grpc.InsecureServerCredentials;
import io.grpc.ManagedChannel;
import io.grpc.MethodDescriptor;
import io.grpc.Server;
import io.grpc.ServerServiceDefinition;
import io.grpc.StatusException;
import io.grpc.netty.shaded.io.grpc.netty.NettyServerBuilder;
import io.grpc.protobuf.ProtoUtils;
import io.grpc.stub.BlockingClientCall;
import io.grpc.stub.ClientCalls;
import io.grpc.stub.ServerCalls;
import io.grpc.stub.StreamObserver;
import io.tidemark.runtime.config.ClusterConfig;
import io.tidemark.runtime.text.Addresses;
import java.io.IOException;
import java.util.List;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.LinkedBlockingQueue;
import org.assertj.core.api.ThrowableAssert.ThrowingCallable;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

class ProcessIdentityTest {
  private static final String CLUSTER_ID = "payments";
  private static final MethodDescriptor<StringValue, StringValue> ECHO_METHOD =
      MethodDescriptor.newBuilder(
              ProtoUtils.marshaller(StringValue.getDefaultInstance()),
              ProtoUtils.marshaller(StringValue.getDefaultInstance()))
          .setType(MethodDescriptor.MethodType.BIDI_STREAMING)
          .setFullMethodName("test.Echo/Echo")
          .build();

  /** The request whose response the test sends itself, through {@link #deferredResponses}. */
  private static final String DEFERRED_REQUEST = "deferred";

  @AutoClose private final Closer resources = Closer.create();
  private final BlockingQueue<String> handledRequests = new LinkedBlockingQueue<>();
  private final CompletableFuture<StreamObserver<StringValue>> deferredResponses =
      new CompletableFuture<>();
  private final CompletableFuture<Throwable> handlerFailure = new CompletableFuture<>();
  private final ProcessIdentity peer = createIdentity("node-1", 1);

  @Test
  void refusesCallForAnotherCluster() {
    ChannelPool channels = openPool(ProcessIdentity.ofClient("drill"));
    Channel channel = channels.getChannel(startServer(peer, Role.CLIENT));

    assertRefused(
        () -> exchange(openCall(channel), "put"),
        "of cluster 'payments'; expected cluster 'drill'");
    assertThat(handledRequests).isEmpty();
  }

  @Test
  void refusesCallForAnotherRecipient() throws Exception {
    String address = startServer(peer, Role.NODE);
    ChannelPool channels = openPool(createIdentity("node-2", 1));

    assertRefused(
        () -> exchange(openCall(channels.getChannel("node-3", address)), "vote"),
        "belongs to 'node-1'; expected 'node-3'");
    exchange(openCall(channels.getChannel("node-1", address)), "append");
    assertThat(handledRequests).containsExactly("append");
  }

  @Test
  void refusesRequestsOfEarlierRunOnceItsSuccessorIsAnswered() throws Exception {
    String address = startServer(peer, Role.NODE);
    Channel earlierRun = openPool(createIdentity("node-2", 1)).getChannel("node-1", address);
    var openStream = openCall(earlierRun);
    exchange(openStream, "before");

    exchange(openCall(openPool(createIdentity("node-2", 2)).getChannel(address)), "successor");

    assertRefused(() -> exchange(openStream, "after"), "run 1 of 'node-2' is refused");
    assertRefused(() -> exchange(openCall(earlierRun), "after"), "run 2 has started");
    assertThat(handlerFailure.get(1, MINUTES)).hasMessageContaining("CANCELLED");
    assertThat(handledRequests).containsExactly("before", "successor");
  }

  @Test
  void withholdsPendingResponseFromEarlierRun() throws Exception {
    String address = startServer(peer, Role.NODE);
    var call = openCall(openPool(createIdentity("node-2", 1)).getChannel(address));
    exchange(call, "before");
    call.write(StringValue.of(DEFERRED_REQUEST));
    StreamObserver<StringValue> responses = deferredResponses.get(1, MINUTES);

    exchange(openCall(openPool(createIdentity("node-2", 2)).getChannel(address)), "successor");
    responses.onNext(StringValue.of("granted"));

    assertRefused(() -> call.read(1, MINUTES), "run 1 of 'node-2' is refused");
  }

  @Test
  void discardsResponsesOfEarlierRunOnceItsSuccessorIsAnswered() throws Exception {
    Channel earlierRun =
        openPool(peer).getChannel("node-2", startServer(createIdentity("node-2", 1), Role.NODE));
    var openStream = openCall(earlierRun);
    exchange(openStream, "before");

    ChannelPool successor = openPool(createIdentity("node-2", 2));
    exchange(openCall(successor.getChannel(startServer(peer, Role.NODE))), "successor");

    assertRefused(() -> exchange(openStream, "after"), "run 1 of 'node-2' is refused");
    assertRefused(() -> exchange(openCall(earlierRun), "after"), "run 1 of 'node-2' is refused");
  }

  @Test
  void refusesTheResponseOfAnUnidentifiedServer() throws Exception {
    var call = openCall(openPool(peer).getChannel("node-2", startUnidentifiedServer()));

    assertRefused(() -> exchange(call, "vote"), "release 0.4.0 or earlier; upgrade it");
  }

  @ParameterizedTest
  @EnumSource(Role.class)
  void refusesACallThatNamesNoCluster(Role requiredRole) {
    var call = openCall(openUnidentifiedChannel(startServer(peer, requiredRole)));

    assertThatThrownBy(() -> exchange(call, "payment"))
        .hasMessageContainingAll("INVALID_ARGUMENT", "upgrade the program", "0.6.0");
    assertThat(handledRequests).isEmpty();
  }

  private static ProcessIdentity createIdentity(String name, long run) {
    ProcessIdentity identity = ProcessIdentity.ofServer(CLUSTER_ID, name);
    identity.setRun(run);
    return identity;
  }

  private ChannelPool openPool(ProcessIdentity identity) {
    var config = ClusterConfig.create(identity.getClusterId(), List.of(), List.of(), List.of());
    var channels = new ChannelPool(config, identity);
    resources.register(channels::close);
    return channels;
  }

  private Channel openUnidentifiedChannel(String address) {
    ManagedChannel channel =
        Grpc.newChannelBuilder(address, InsecureChannelCredentials.create()).build();
    resources.register(channel::shutdownNow);
    return channel;
  }

  private String startServer(ProcessIdentity identity, Role requiredRole) {
    RpcServer server = RpcServer.start("127.0.0.1:0", identity);
    resources.register(server::close);
    server.addService(this::createEchoService, requiredRole);
    return "127.0.0.1:" + server.getPort();
  }

  private String startUnidentifiedServer() throws IOException {
    Server server =
        NettyServerBuilder.forAddress(
                Addresses.resolveAddress("127.0.0.1:0"), InsecureServerCredentials.create())
            .addService(createEchoService())
            .build()
            .start();
    resources.register(server::shutdownNow);
    return "127.0.0.1:" + server.getPort();
  }

  private ServerServiceDefinition createEchoService() {
    return ServerServiceDefinition.builder("test.Echo")
        .addMethod(ECHO_METHOD, ServerCalls.asyncBidiStreamingCall(EchoHandler::new))
        .build();
  }

  private static BlockingClientCall<StringValue, StringValue> openCall(Channel channel) {
    return ClientCalls.blockingBidiStreamingCall(channel, ECHO_METHOD, CallOptions.DEFAULT);
  }

  private static void exchange(BlockingClientCall<StringValue, StringValue> call, String request)
      throws Exception {
    call.write(StringValue.of(request));
    assertThat(call.read(1, MINUTES)).isEqualTo(StringValue.of(request));
  }

  private static void assertRefused(ThrowingCallable call, String expectedReason) {
    assertThatThrownBy(call)
        .isInstanceOf(StatusException.class)
        .hasMessageContainingAll("UNAVAILABLE", expectedReason);
  }

  private final class EchoHandler implements StreamObserver<StringValue> {
    private final StreamObserver<StringValue> responses;

    EchoHandler(StreamObserver<StringValue> responses) {
      this.responses = responses;
    }

    @Override
    public void onNext(StringValue request) {
      handledRequests.add(request.getValue());
      if (request.getValue().equals(DEFERRED_REQUEST)) {
        deferredResponses.complete(responses);
      } else {
        responses.onNext(request);
      }
    }

    @Override
    public void onError(Throwable failure) {
      handlerFailure.complete(failure);
    }

    @Override
    public void onCompleted() {
      responses.onCompleted();
    }
  }
}
