package io.tidemark.runtime.rpc;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import com.google.common.io.Closer;
import com.google.common.util.concurrent.Uninterruptibles;
import com.google.protobuf.StringValue;
import io.grpc.CallOptions;
import io.grpc.Channel;
import io.grpc.ClientInterceptors;
import io.grpc.Metadata;
import io.grpc.MethodDescriptor;
import io.grpc.ServerServiceDefinition;
import io.grpc.StatusRuntimeException;
import io.grpc.protobuf.ProtoUtils;
import io.grpc.stub.ClientCalls;
import io.grpc.stub.MetadataUtils;
import io.grpc.stub.ServerCalls;
import io.tidemark.api.proto.NodeAddress;
import io.tidemark.runtime.config.ClusterConfig;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.function.BiPredicate;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** The target is behind a proxy. Connection 0 is the relay's, and the others are the caller's. */
class PathSelectorTest {
  private static final Duration TIMEOUT = Duration.ofMinutes(1);
  private static final String LARGE_TEXT = "x".repeat(3 << 20);

  private static final MethodDescriptor<StringValue, StringValue> ECHO =
      MethodDescriptor.newBuilder(
              ProtoUtils.marshaller(StringValue.getDefaultInstance()),
              ProtoUtils.marshaller(StringValue.getDefaultInstance()))
          .setType(MethodDescriptor.MethodType.UNARY)
          .setFullMethodName("test.Echo/Echo")
          .build();

  private final Closer resources = Closer.create();
  private final ExecutorService executor = Executors.newVirtualThreadPerTaskExecutor();

  /**
   * Whether a connection, given its index, withholds a read of so many bytes and all later ones.
   */
  private volatile BiPredicate<Integer, Integer> dropRule = (_, _) -> false;

  private volatile int responseBytesPerMilli = Integer.MAX_VALUE;
  private String targetAddress;
  private String relayAddress;
  private ChannelPool channels;

  @BeforeEach
  void startServers() throws IOException {
    resources.register(executor::shutdownNow);
    RpcServer target = startServer("target");
    target.addService(
        () ->
            ServerServiceDefinition.builder("test.Echo")
                .addMethod(
                    ECHO,
                    ServerCalls.asyncUnaryCall(
                        (request, observer) -> RpcErrors.sendResponse(observer, () -> request)))
                .build(),
        Role.CLIENT);
    targetAddress = "127.0.0.1:" + startProxy(target.getPort());
    RpcServer relay = startServer("relay");
    relayAddress = "127.0.0.1:" + relay.getPort();
    ChannelPool relayChannels = createPool();
    relay.addRelay(relayChannels, targetAddress::equals);
    waitForEcho(relayChannels.getChannel(targetAddress), "connect");
    channels = createPool();
    waitForEcho(getTargetChannel(), "connect");
  }

  @AfterEach
  void closeResources() throws IOException {
    resources.close();
  }

  @Test
  void relaysWhileTheLinkIsCut() {
    dropRule = (connectionIndex, _) -> connectionIndex > 0;
    waitForEcho(getTargetChannel(), LARGE_TEXT);
    assertThat(channels.listRelayedAddresses()).isEqualTo(Map.of(targetAddress, relayAddress));
    assertThatThrownBy(() -> callEcho(channels.getChannel("other", targetAddress), ""))
        .hasMessageContaining("the address belongs to 'target'; expected 'other'");

    dropRule = (_, _) -> false;
    await().atMost(TIMEOUT).until(() -> channels.listRelayedAddresses().isEmpty());
    waitForEcho(getTargetChannel(), "direct");
  }

  @Test
  void relaysWhileTheLinkDropsLargePackets() {
    dropRule = (connectionIndex, byteCount) -> connectionIndex > 0 && byteCount > 1400;
    waitForEcho(getTargetChannel(), LARGE_TEXT);
    assertThat(channels.listRelayedAddresses()).containsKey(targetAddress);
  }

  @Test
  void replacesAConnectionThatStaysSilentAfterAPartition() {
    dropRule = (connectionIndex, _) -> connectionIndex == 1;
    // The keepalive would close the connection after 20 s.
    await().atMost(Duration.ofSeconds(15)).until(() -> isEchoed(getTargetChannel(), "healed"));
  }

  /** A new connection on another event loop would answer first, and its use would fail the call. */
  @Test
  void keepsAConnectionWhoseOwnEventLoopIsBusy() {
    var request = StringValue.of("busy");
    for (Executor eventLoop : Transport.CHANNEL_EVENT_LOOPS) {
      var busyPeriod =
          CompletableFuture.runAsync(
              () -> Uninterruptibles.sleepUninterruptibly(Duration.ofMillis(3500)), eventLoop);
      var options = CallOptions.DEFAULT.withDeadlineAfter(TIMEOUT);
      assertThat(ClientCalls.blockingUnaryCall(getTargetChannel(), ECHO, options, request))
          .isEqualTo(request);
      busyPeriod.join();
    }
  }

  @Test
  void keepsAConnectionOnWhichALargeResponseArrivesSlowly() {
    responseBytesPerMilli = 400;
    var options = CallOptions.DEFAULT.withDeadlineAfter(TIMEOUT);
    var request = StringValue.of(LARGE_TEXT);
    assertThat(ClientCalls.blockingUnaryCall(getTargetChannel(), ECHO, options, request))
        .isEqualTo(request);
  }

  @Test
  void keepsTheCallsOfAPausedServer() {
    long pauseEndNanos = System.nanoTime() + Duration.ofSeconds(6).toNanos();
    dropRule = (_, _) -> System.nanoTime() - pauseEndNanos < 0;
    var options = CallOptions.DEFAULT.withDeadlineAfter(TIMEOUT);
    var request = StringValue.of("paused");
    assertThat(ClientCalls.blockingUnaryCall(getTargetChannel(), ECHO, options, request))
        .isEqualTo(request);
  }

  @Test
  void keepsAConnectionWhoseProbeWaitsBehindALargeRequest() {
    long stallEndNanos = System.nanoTime() + Duration.ofSeconds(5).toNanos();
    dropRule =
        (connectionIndex, _) -> connectionIndex == 1 && System.nanoTime() - stallEndNanos < 0;

    var options = CallOptions.DEFAULT.withDeadlineAfter(TIMEOUT);
    var request = StringValue.of(LARGE_TEXT);
    assertThat(ClientCalls.blockingUnaryCall(getTargetChannel(), ECHO, options, request).getValue())
        .hasSameSizeAs(LARGE_TEXT);
  }

  /**
   * Expected to fail: on a congested uplink a new connection misses its probe too. A relay then
   * replaces the path before the timeout for large requests, and the request has to be sent again.
   */
  @Test
  void knownIssueKeepsALargeRequestOnACongestedUplink() {
    // On a saturated machine the probes of the relay can time out during one stall.
    boolean areCallsKept = IntStream.range(0, 5).allMatch(_ -> isLargeRequestKeptDuringStall());

    assertThatThrownBy(() -> assertThat(areCallsKept).as("the large request's call").isTrue())
        .isInstanceOf(AssertionError.class)
        .hasMessageContaining("the large request's call");
  }

  @Test
  void keepsTheCallsOfASessionWhoseConnectionAloneStalls() {
    Channel session =
        channels.getSessionChannel(
            NodeAddress.newBuilder().setName("target").setAddress(targetAddress).build());
    waitForEcho(session, "connect");
    long stallEndNanos = System.nanoTime() + Duration.ofSeconds(6).toNanos();
    dropRule =
        (connectionIndex, _) -> connectionIndex <= 2 && System.nanoTime() - stallEndNanos < 0;
    var options = CallOptions.DEFAULT.withDeadlineAfter(TIMEOUT);
    var request = StringValue.of("stalled");
    assertThat(ClientCalls.blockingUnaryCall(session, ECHO, options, request)).isEqualTo(request);
  }

  @Test
  void relayedCallHasTheRoleOfItsOrigin() {
    var headers = new Metadata();
    new Caller("dashboard", Role.READER).putOrigin(headers);
    Channel channel =
        ClientInterceptors.intercept(
            Relay.createChannel(channels.getChannel(relayAddress), targetAddress),
            MetadataUtils.newAttachHeadersInterceptor(headers));
    assertThatThrownBy(() -> callEcho(channel, ""))
        .hasMessageContaining("the certificate of 'dashboard' has the role reader");
  }

  @Test
  void onlyAServerCanNameAnOrigin() {
    var headers = new Metadata();
    new Caller("node-1", Role.NODE).putOrigin(headers);
    var client = new Caller("payments", Role.ADMIN);
    assertThat(client.resolveOrigin(headers)).isEqualTo(client);
  }

  @Test
  void relayRefusesAnUnregisteredAddress() {
    String address = "127.0.0.1:" + startServer("unregistered").getPort();
    Channel channel = Relay.createChannel(channels.getChannel(relayAddress), address);
    assertThatThrownBy(() -> callEcho(channel, ""))
        .hasMessageContaining("does not relay test.Echo/Echo to " + address);
  }

  private boolean isLargeRequestKeptDuringStall() {
    long stallEndNanos = System.nanoTime() + Duration.ofSeconds(9).toNanos();
    dropRule = (connectionIndex, _) -> connectionIndex > 0 && System.nanoTime() - stallEndNanos < 0;
    var options = CallOptions.DEFAULT.withDeadlineAfter(TIMEOUT);
    try {
      var _ =
          ClientCalls.blockingUnaryCall(
              getTargetChannel(), ECHO, options, StringValue.of(LARGE_TEXT));
      return true;
    } catch (StatusRuntimeException _) {
      await().atMost(TIMEOUT).until(() -> !channels.listRelayedAddresses().isEmpty());
      return false;
    }
  }

  private Channel getTargetChannel() {
    return channels.getChannel("target", targetAddress);
  }

  private RpcServer startServer(String name) {
    RpcServer server = RpcServer.start("127.0.0.1:0", ProcessIdentity.ofServer("test", name));
    resources.register(server::close);
    return server;
  }

  private ChannelPool createPool() {
    var pool =
        new ChannelPool(
            ClusterConfig.create("test", List.of(relayAddress), List.of(relayAddress), List.of()));
    resources.register(pool::close);
    return pool;
  }

  private static void waitForEcho(Channel channel, String text) {
    await().atMost(TIMEOUT).until(() -> isEchoed(channel, text));
  }

  private static boolean isEchoed(Channel channel, String text) {
    try {
      return callEcho(channel, text).equals(text);
    } catch (StatusRuntimeException _) {
      return false;
    }
  }

  private static String callEcho(Channel channel, String text) {
    var options = CallOptions.DEFAULT.withDeadlineAfter(Duration.ofSeconds(5));
    return ClientCalls.blockingUnaryCall(channel, ECHO, options, StringValue.of(text)).getValue();
  }

  private int startProxy(int targetPort) throws IOException {
    var listener = resources.register(new ServerSocket(0, 50, InetAddress.getLoopbackAddress()));
    var _ =
        executor.submit(
            () -> {
              for (int connectionCount = 0; ; connectionCount++) {
                int index = connectionCount;
                Socket incoming = listener.accept();
                var outgoing = new Socket(InetAddress.getLoopbackAddress(), targetPort);
                var _ =
                    executor.submit(
                        () -> copyBytes(index, incoming, outgoing, /* isResponse= */ false));
                var _ =
                    executor.submit(
                        () -> copyBytes(index, outgoing, incoming, /* isResponse= */ true));
              }
            });
    return listener.getLocalPort();
  }

  private int copyBytes(int connectionIndex, Socket input, Socket output, boolean isResponse)
      throws Exception {
    try (input;
        output) {
      byte[] buffer = new byte[64 << 10];
      while (true) {
        int byteCount = input.getInputStream().read(buffer);
        if (byteCount < 0) {
          return connectionIndex;
        }
        while (dropRule.test(connectionIndex, byteCount)) {
          Thread.sleep(10);
        }
        if (isResponse) {
          Thread.sleep(byteCount / responseBytesPerMilli);
        }
        output.getOutputStream().write(buffer, 0, byteCount);
      }
    }
  }
}
