package io.tidemark.runtime;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import io.grpc.stub.StreamObserver;
import io.tidemark.api.DamagedBackupException;
import io.tidemark.api.InvalidInputException;
import io.tidemark.api.TidemarkException;
import io.tidemark.api.UnavailableException;
import io.tidemark.api.proto.DutyProbeGrpc;
import io.tidemark.api.proto.ProbeDutiesRequest;
import io.tidemark.api.proto.ProbeDutiesResponse;
import io.tidemark.runtime.config.ClusterConfig;
import io.tidemark.runtime.rpc.ChannelPool;
import io.tidemark.runtime.rpc.Role;
import io.tidemark.runtime.rpc.RpcErrors;
import java.io.IOException;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletionException;
import java.util.concurrent.atomic.AtomicReference;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

class ServerContextTest {
  private static final ClusterConfig CONFIG =
      ClusterConfig.create("test", List.of(), List.of(), List.of());
  private static final String ANY_PORT = "127.0.0.1:0";
  private static final Duration TIMEOUT = Duration.ofMinutes(1);

  @AutoClose private final ChannelPool channels = new ChannelPool(CONFIG);
  @AutoClose private ServerContext server = openServer(ANY_PORT, ANY_PORT);

  static List<TidemarkException> listExpectedFailures() {
    return List.of(
        new TidemarkException("failed"),
        new InvalidInputException("invalid key 'größe'"),
        new UnavailableException("no leader"),
        new DamagedBackupException("missing object"));
  }

  @ParameterizedTest
  @MethodSource("listExpectedFailures")
  void failureKeepsTypeAndMessageAcrossRpc(TidemarkException failure) {
    addHandler(
        () -> {
          throw new CompletionException(failure);
        });
    assertThatThrownBy(this::callServer)
        .isExactlyInstanceOf(failure.getClass())
        .hasMessage(failure.getMessage());
  }

  @Test
  void serviceIsUnavailableUntilAddedAndThenRunsOnVirtualThread() {
    assertThatThrownBy(this::callServer).isInstanceOf(UnavailableException.class);
    var handlerThread = new AtomicReference<Thread>();
    addHandler(() -> handlerThread.set(Thread.currentThread()));
    callServer();
    assertThat(handlerThread.get().isVirtual()).isTrue();
  }

  @Test
  void channelReconnectsToRestartedServer() {
    String address = server.getAdvertisedAddress();
    server.close();
    assertThatThrownBy(() -> callAddress(address))
        .isInstanceOf(UnavailableException.class)
        .hasMessageContaining(address);
    server = openServer(address, ANY_PORT);
    addHandler(() -> {});
    await()
        .atMost(TIMEOUT)
        .ignoreException(UnavailableException.class)
        .untilAsserted(this::callServer);
  }

  @Test
  void namesPortInUse() {
    String address = server.getHttpAddress();
    assertThatThrownBy(() -> openServer(address, ANY_PORT))
        .hasMessageStartingWith("cannot listen on " + address);
    assertThatThrownBy(() -> openServer(ANY_PORT, address))
        .hasMessageStartingWith("cannot listen on " + address);
  }

  @Test
  void settingsRefuseWildcardAddressWithoutTls() {
    assertThatThrownBy(() -> createSettings("0.0.0.0:7400", ANY_PORT))
        .hasMessageContainingAll("--listen 0.0.0.0:7400", "--insecure");
    assertThatThrownBy(() -> createSettings(ANY_PORT, "0.0.0.0:7401"))
        .hasMessageContainingAll("--http-listen 0.0.0.0:7401", "--insecure");
  }

  @Test
  void healthEndpointListsFailedChecks() throws Exception {
    assertThat(requestHealth().statusCode()).isEqualTo(503);
    server.getHttpEndpoint().setServing(true);
    assertThat(requestHealth().statusCode()).isEqualTo(200);
    server.getHttpEndpoint().addHealthCheck("disk", () -> false);
    assertThat(requestHealth().body()).isEqualTo("failed checks: disk\n");
  }

  @Test
  void refusesToAdvertiseHostNameThatGrpcCannotConnectTo() {
    var settings =
        new ServerSettings(
            "server", CONFIG, Path.of("unused"), ANY_PORT, "node_1:7440", ANY_PORT, false);
    assertThatThrownBy(() -> ServerContext.open(settings))
        .isInstanceOf(InvalidInputException.class)
        .hasMessageContaining("node_1:7440");
  }

  private static ServerSettings createSettings(String address, String httpAddress) {
    return new ServerSettings(
        "server", CONFIG, Path.of("unused"), address, null, httpAddress, false);
  }

  private static ServerContext openServer(String address, String httpAddress) {
    return ServerContext.open(createSettings(address, httpAddress));
  }

  private void addHandler(Runnable handler) {
    var service =
        new DutyProbeGrpc.DutyProbeImplBase() {
          @Override
          public void probeDuties(
              ProbeDutiesRequest request, StreamObserver<ProbeDutiesResponse> observer) {
            RpcErrors.sendResponse(
                observer,
                () -> {
                  handler.run();
                  return ProbeDutiesResponse.getDefaultInstance();
                });
          }
        };
    server.getRpcServer().addService(service, Role.ADMIN);
  }

  private void callServer() {
    callAddress(server.getAdvertisedAddress());
  }

  private void callAddress(String address) {
    var stub =
        DutyProbeGrpc.newBlockingStub(channels.getChannel(address)).withDeadlineAfter(TIMEOUT);
    RpcErrors.call(() -> stub.probeDuties(ProbeDutiesRequest.getDefaultInstance()));
  }

  private HttpResponse<String> requestHealth() throws IOException, InterruptedException {
    URI uri = URI.create("http://" + server.getHttpAddress() + "/healthz");
    try (HttpClient client = HttpClient.newHttpClient()) {
      return client.send(HttpRequest.newBuilder(uri).build(), HttpResponse.BodyHandlers.ofString());
    }
  }
}
