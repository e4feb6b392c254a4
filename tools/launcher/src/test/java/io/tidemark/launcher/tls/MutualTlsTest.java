package io.tidemark.launcher.tls;

import static java.nio.file.StandardCopyOption.REPLACE_EXISTING;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import io.grpc.stub.StreamObserver;
import io.tidemark.api.InvalidInputException;
import io.tidemark.api.UnavailableException;
import io.tidemark.api.proto.GroupAdminResponse;
import io.tidemark.api.proto.NodeAdminGrpc;
import io.tidemark.api.proto.SplitRegionRequest;
import io.tidemark.runtime.ServerContext;
import io.tidemark.runtime.ServerSettings;
import io.tidemark.runtime.config.ClusterConfig;
import io.tidemark.runtime.config.TlsConfig;
import io.tidemark.runtime.rpc.Caller;
import io.tidemark.runtime.rpc.ChannelPool;
import io.tidemark.runtime.rpc.Role;
import io.tidemark.runtime.rpc.RpcErrors;
import io.tidemark.runtime.rpc.TlsCredentials;
import java.io.IOException;
import java.io.InputStream;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.net.http.HttpResponse.BodyHandlers;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.security.GeneralSecurityException;
import java.security.KeyStore;
import java.security.cert.CertificateFactory;
import java.time.Duration;
import java.util.List;
import javax.net.ssl.SSLContext;
import javax.net.ssl.TrustManagerFactory;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

class MutualTlsTest {
  private static final List<String> LOOPBACK = List.of("127.0.0.1");
  private static final Duration TIMEOUT = Duration.ofMinutes(1);

  @TempDir Path directory;
  @AutoClose private ServerContext server;
  private CertificateAuthority authority;
  private CertificateAuthority otherAuthority;
  private volatile Caller lastCaller;

  @BeforeEach
  void startDefaultServer() {
    authority = CertificateAuthority.create(directory.resolve("trusted"), LOOPBACK);
    otherAuthority = CertificateAuthority.create(directory.resolve("other"), LOOPBACK);
    server = startServer(authority.getFiles("node"));
  }

  @ParameterizedTest
  @EnumSource(names = {"ADMIN", "NODE"})
  void handlerSeesPermittedCaller(Role role) {
    callAdminMethod(authority.issueCertificate("alice", role, List.of()));
    assertThat(lastCaller).isEqualTo(new Caller("alice", role));
  }

  @ParameterizedTest
  @EnumSource(names = {"READER", "CLIENT"})
  void refusesLowerRole(Role role) {
    assertThatThrownBy(() -> callAdminMethod(authority.getFiles(role.toString())))
        .isNotInstanceOf(UnavailableException.class)
        .hasMessageContainingAll("SplitRegion requires the role admin", "has the role " + role);
    assertThat(lastCaller).isNull();
  }

  @Test
  void refusesPlaintextClient() {
    assertNoConnection(null);
  }

  @Test
  void refusesClientOfAnotherAuthority() {
    assertNoConnection(getUntrustedAdmin());
    assertThatThrownBy(() -> requestMetrics(getUntrustedAdmin())).isInstanceOf(IOException.class);
  }

  @Test
  void clientRefusesServerWithAnotherHostName() {
    server.close();
    server =
        startServer(authority.issueCertificate("elsewhere", Role.NODE, List.of("other.invalid")));
    assertNoConnection(authority.getFiles("admin"));
  }

  @Test
  void clientRefusesServerWithoutNodeRole() {
    server.close();
    server = startServer(authority.issueCertificate("application", Role.ADMIN, LOOPBACK));
    assertNoConnection(authority.getFiles("admin"));
  }

  @Test
  void readerCanScrapeMetrics() throws Exception {
    assertThat(requestMetrics(authority.getFiles("reader")))
        .contains("tidemark_tls_certificate_expiry_timestamp_seconds");
  }

  @Test
  void callerWithoutCertificateLearnsOnlyTheStatusOfTheHealthCheck() throws Exception {
    server.getHttpEndpoint().addHandler("/", exchange -> exchange.sendResponseHeaders(204, -1));
    SSLContext anonymous = createAnonymousContext();
    SSLContext reader =
        TlsCredentials.forConfig(authority.getFiles("reader")).createSslContext(Role.NODE);

    assertThat(requestPath(anonymous, "/healthz")).isEqualTo("503 unavailable\n");
    assertThat(requestPath(reader, "/healthz")).isEqualTo("503 failed checks: serving\n");
    server.getHttpEndpoint().setServing(true);
    assertThat(requestPath(anonymous, "/healthz")).isEqualTo("200 ok\n");
    assertThat(requestPath(anonymous, "/healthz/../metrics")).doesNotContain("tidemark_");
    assertThat(requestPath(anonymous, "/metrics")).startsWith("403 ");
    assertThat(requestPath(anonymous, "/status.json")).startsWith("403 ");
    assertThat(requestPath(reader, "/status.json")).startsWith("204 ");
  }

  private SSLContext createAnonymousContext() throws IOException, GeneralSecurityException {
    KeyStore authorities = KeyStore.getInstance(KeyStore.getDefaultType());
    authorities.load(null, null);
    try (InputStream input = Files.newInputStream(authority.getFiles("reader").caFile())) {
      authorities.setCertificateEntry(
          "ca", CertificateFactory.getInstance("X.509").generateCertificate(input));
    }
    var factory = TrustManagerFactory.getInstance(TrustManagerFactory.getDefaultAlgorithm());
    factory.init(authorities);
    SSLContext context = SSLContext.getInstance("TLS");
    context.init(null, factory.getTrustManagers(), null);
    return context;
  }

  @Test
  void reloadsCertificateAndAuthorityWithoutRestart() throws IOException {
    assertNoConnection(otherAuthority.getFiles("admin"));
    for (String name : List.of("ca.pem", "node.pem", "node.key")) {
      Files.copy(
          otherAuthority.directory().resolve(name),
          authority.directory().resolve(name),
          REPLACE_EXISTING);
    }
    await()
        .atMost(TIMEOUT)
        .ignoreException(UnavailableException.class)
        .untilAsserted(() -> callAdminMethod(otherAuthority.getFiles("admin")));
    lastCaller = null;
    assertNoConnection(authority.getFiles("admin"));
  }

  @Test
  void rejectsKeyOfAnotherCertificate() {
    TlsConfig admin = authority.getFiles("admin");
    var mismatched =
        new TlsConfig(
            admin.caFile(), admin.certificateFile(), authority.getFiles("reader").keyFile());
    assertThatThrownBy(() -> TlsCredentials.forConfig(mismatched))
        .isInstanceOf(InvalidInputException.class)
        .hasMessageContainingAll("reader.key is not the private key of", "admin.pem");
  }

  @Test
  void authorityProtectsItsKeys() throws IOException {
    assertThat(Files.getPosixFilePermissions(authority.getFiles("ca").keyFile()))
        .isEqualTo(PosixFilePermissions.fromString("rw-------"));
    assertThatThrownBy(() -> CertificateAuthority.create(authority.directory(), LOOPBACK))
        .hasMessageContaining("ca.key already exists");
    assertThatThrownBy(() -> authority.issueCertificate("a,OU=node", Role.READER, List.of()))
        .hasMessageContaining("certificate name");
  }

  private ServerContext startServer(TlsConfig tls) {
    ServerContext context =
        ServerContext.open(ServerSettings.onLoopback("server", createConfig(tls), directory));
    var service =
        new NodeAdminGrpc.NodeAdminImplBase() {
          @Override
          public void splitRegion(
              SplitRegionRequest request, StreamObserver<GroupAdminResponse> observer) {
            lastCaller = Caller.getCurrent();
            RpcErrors.sendResponse(observer, GroupAdminResponse::getDefaultInstance);
          }
        };
    context.getRpcServer().addService(service, Role.ADMIN);
    return context;
  }

  /** Returns a client that trusts the server, but that the server does not trust. */
  private TlsConfig getUntrustedAdmin() {
    TlsConfig other = otherAuthority.getFiles("admin");
    return new TlsConfig(
        authority.getFiles("admin").caFile(), other.certificateFile(), other.keyFile());
  }

  private void assertNoConnection(TlsConfig tls) {
    assertThatThrownBy(() -> callAdminMethod(tls)).isInstanceOf(UnavailableException.class);
    assertThat(lastCaller).isNull();
  }

  private void callAdminMethod(TlsConfig tls) {
    try (var channels = new ChannelPool(createConfig(tls))) {
      var stub =
          NodeAdminGrpc.newBlockingStub(channels.getChannel(server.getAdvertisedAddress()))
              .withDeadlineAfter(TIMEOUT);
      RpcErrors.call(() -> stub.splitRegion(SplitRegionRequest.getDefaultInstance()));
    }
  }

  private String requestMetrics(TlsConfig tls) throws IOException, InterruptedException {
    return requestPath(TlsCredentials.forConfig(tls).createSslContext(Role.NODE), "/metrics");
  }

  /** Returns the status code and the body. */
  private String requestPath(SSLContext context, String path)
      throws IOException, InterruptedException {
    URI uri = URI.create("https://" + server.getHttpAddress() + path);
    try (HttpClient client = HttpClient.newBuilder().sslContext(context).build()) {
      HttpResponse<String> response =
          client.send(
              HttpRequest.newBuilder(uri).timeout(TIMEOUT).build(), BodyHandlers.ofString());
      return response.statusCode() + " " + response.body();
    }
  }

  private static ClusterConfig createConfig(TlsConfig tls) {
    return ClusterConfig.create("test", List.of(), List.of(), List.of()).withTls(tls);
  }
}
