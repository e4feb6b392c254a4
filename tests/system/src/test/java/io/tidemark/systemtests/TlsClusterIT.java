package io.tidemark.systemtests;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.file.StandardCopyOption.REPLACE_EXISTING;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import io.tidemark.cli.command.ExitCode;
import io.tidemark.launcher.LocalCluster;
import io.tidemark.launcher.plan.ProcessRole;
import io.tidemark.launcher.plan.ProcessSpec;
import io.tidemark.launcher.tls.CertificateAuthority;
import io.tidemark.runtime.config.TlsConfig;
import io.tidemark.runtime.rpc.Role;
import io.tidemark.runtime.rpc.TlsCredentials;
import io.tidemark.runtime.text.Addresses;
import io.tidemark.runtime.text.Json;
import io.tidemark.systemtests.fixture.Cli;
import io.tidemark.systemtests.fixture.ClusterExtension;
import java.io.File;
import java.io.IOException;
import java.net.SocketException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import javax.net.ssl.SSLException;
import javax.net.ssl.SSLSocket;
import org.apache.commons.io.FileUtils;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

class TlsClusterIT {
  @RegisterExtension
  static final ClusterExtension fixture =
      new ClusterExtension(
          options -> options.setTls(true).setProcessCount(ProcessRole.METADATA, 3));

  private static final Duration TIMEOUT = Duration.ofMinutes(1);
  private static final int ELECTION_PORT_OFFSET = 3;

  private final LocalCluster cluster = fixture.getCluster();
  private final Cli admin = fixture.getCli();
  private final Path directory = cluster.getConfigFile().getParent();
  private final CertificateAuthority authority = new CertificateAuthority(directory.resolve("tls"));

  @Test
  void commandsRequireTheirRoles() throws IOException {
    Cli reader = createCli(Role.READER);
    Cli client = createCli(Role.CLIENT);
    admin.run("task", "start", "roles", "--storage", cluster.getStorageUrl()).assertSuccess();

    client.run("kv", "put", "key", "value").assertSuccess();
    client
        .run("task", "remove", "roles")
        .assertFailure(ExitCode.FAILURE, "requires the role admin");
    client.run("region", "split", "key").assertFailure(ExitCode.FAILURE, "requires the role admin");
    reader.run("task", "status", "roles").assertSuccess();
    reader.run("kv", "get", "key").assertFailure(ExitCode.FAILURE, "requires the role client");
  }

  @Test
  void otherLocalUsersCannotReadData() throws IOException {
    Path nodeDirectory = cluster.getDataDirectory("node-1");
    var expectedPermissions = PosixFilePermissions.fromString("rwx------");
    assertThat(Files.getPosixFilePermissions(nodeDirectory)).isEqualTo(expectedPermissions);
    assertThat(Files.getPosixFilePermissions(nodeDirectory.getParent()))
        .isEqualTo(expectedPermissions);
  }

  @Test
  void metadataPortsRefuseLowerRoles() {
    int clientPort = cluster.getProcess("metadata-1").port();
    assertRefused(clientPort, Role.CLIENT);
    assertRefused(clientPort + ELECTION_PORT_OFFSET, Role.ADMIN);
  }

  @Test
  void everyPortPresentsRenewedCertificate() throws IOException {
    TlsConfig renewed =
        authority.issueCertificate("renewed", Role.NODE, List.of(Addresses.LOOPBACK_HOST));
    Files.copy(renewed.keyFile(), authority.getFiles("node").keyFile(), REPLACE_EXISTING);
    // Until the certificate is replaced too, the servers keep the previous pair.
    await()
        .atMost(TIMEOUT)
        .untilAsserted(
            () ->
                assertThat(cluster.getLogFile("node-1"))
                    .content()
                    .contains("is not the private key"));
    assertThat(readServerSubject(cluster.getProcess("node-1").port(), renewed))
        .isEqualTo("CN=node,OU=node");

    Files.copy(
        renewed.certificateFile(), authority.getFiles("node").certificateFile(), REPLACE_EXISTING);
    List<Integer> ports = new ArrayList<>();
    ports.add(cluster.getProcess("metadata-1").port() + ELECTION_PORT_OFFSET);
    cluster.listProcesses().stream()
        .filter(process -> process.role() != ProcessRole.OBJECT_STORE)
        .forEach(process -> ports.addAll(List.of(process.port(), process.httpPort())));
    for (int port : ports) {
      await("port " + port)
          .atMost(TIMEOUT)
          .until(() -> readServerSubject(port, renewed), "CN=renewed,OU=node"::equals);
    }
    admin.run("kv", "put", "after-renewal", "value").assertSuccess();
  }

  @Test
  void secretsReachNoArgumentLogStatusOrMetadata() throws IOException {
    Path keyset = directory.resolve("keyset.json");
    admin.run("keyset", "create", keyset.toString()).assertSuccess();
    admin
        .run(
            "task",
            "start",
            "secret",
            "--storage",
            cluster.getStorageUrl(),
            "--encryption-keyset",
            keyset.toString())
        .assertSuccess();
    admin.run("task", "wait", "secret", "--until", "now").assertSuccess();
    String[] secrets = {
      cluster.getEnvironment().get("AWS_SECRET_ACCESS_KEY"),
      Json.MAPPER.readTree(keyset).requiredAt("/key/0/keyData/value").asString(),
      Files.readAllLines(authority.getFiles("node").keyFile()).get(1)
    };

    assertThat(admin.run("task", "status", "secret", "--json").assertSuccess().stdout())
        .doesNotContain(secrets);
    for (ProcessSpec process : cluster.listProcesses()) {
      assertThat(
              cluster.findHandle(process.name()).orElseThrow().info().commandLine().orElseThrow())
          .doesNotContain(secrets);
      assertThat(cluster.getLogFile(process.name())).content().doesNotContain(secrets);
    }
    for (File file :
        FileUtils.listFiles(cluster.getDataDirectory("metadata-1").toFile(), null, true)) {
      assertThat(secrets)
          .as("secrets in %s", file)
          .noneMatch(Files.readString(file.toPath(), ISO_8859_1)::contains);
    }
  }

  private Cli createCli(Role role) throws IOException {
    Path configFile = directory.resolve(role + ".toml");
    Files.writeString(
        configFile, cluster.loadConfig().withTls(authority.getFiles(role.toString())).toToml());
    return admin.withEnvironment(Map.of("TIDEMARK_CLUSTER", configFile.toString()));
  }

  /** In TLS 1.3 a client learns that its certificate was refused when it first reads. */
  private void assertRefused(int port, Role role) {
    assertThatThrownBy(
            () -> {
              try (SSLSocket socket = openSocket(port, authority.getFiles(role.toString()))) {
                socket.getInputStream().read();
              }
            })
        .isInstanceOfAny(SSLException.class, SocketException.class);
  }

  private String readServerSubject(int port, TlsConfig client) throws IOException {
    try (SSLSocket socket = openSocket(port, client)) {
      socket.startHandshake();
      return socket.getSession().getPeerPrincipal().getName();
    }
  }

  private SSLSocket openSocket(int port, TlsConfig client) throws IOException {
    var factory = TlsCredentials.forConfig(client).createSslContext(Role.NODE).getSocketFactory();
    var socket = (SSLSocket) factory.createSocket(Addresses.LOOPBACK_HOST, port);
    socket.setSoTimeout(Math.toIntExact(TIMEOUT.toMillis()));
    return socket;
  }
}
