package io.tidemark.etcd;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import com.google.common.base.Splitter;
import com.google.common.net.HostAndPort;
import com.google.protobuf.ByteString;
import io.tidemark.api.Key;
import io.tidemark.api.KeyRange;
import io.tidemark.api.UnavailableException;
import io.tidemark.api.source.ChangeSource;
import io.tidemark.api.source.CommitReader;
import io.tidemark.api.source.SourceWatermark;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.attribute.FileTime;
import java.security.KeyStore;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Base64;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.Callable;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Slow links, lost connections, lagging members and changed TLS files. */
class EtcdConnectionTest {
  private static final String STORE_PASSWORD = "password";

  @TempDir private Path directory;
  @AutoClose private EtcdCluster etcd;

  @BeforeEach
  void startEtcd() throws IOException {
    etcd = new EtcdCluster(directory, 1);
  }

  @Test
  void shrinksAPageThatTimesOut() throws IOException {
    etcd.commitWrites(Map.of(Key.ofUtf8("a"), Optional.of(ByteString.EMPTY)));
    var value = Optional.of(ByteString.copyFrom(new byte[256 << 10]));
    for (int index = 0; index < 100; index++) {
      etcd.commitWrites(Map.of(Key.ofUtf8("b" + index), value));
    }
    try (var proxy = new FaultyProxy(etcd.getUrl(), 2 << 20);
        var client = new EtcdClient(EtcdUrl.parse(proxy.getUrl()))) {
      // The small row makes the next page ask for all large ones, which take over 12 s.
      assertThat(client.scanPairs(EtcdClient.CURRENT_REVISION, KeyRange.ofUtf8("a", "b"), 1))
          .hasSize(1);

      assertThat(client.scanPairs(EtcdClient.CURRENT_REVISION, KeyRange.ofUtf8("b", "c"), 8 << 10))
          .isNotEmpty();
    }
  }

  @Test
  void doublesTheTimeoutOfAKeyCountUntilItSuffices() {
    try (var client =
        new EtcdClient(
            EtcdUrl.parse(etcd.getUrl()), Duration.ofNanos(1000), Duration.ofMinutes(1))) {
      assertThatThrownBy(() -> client.countKeys(EtcdClient.CURRENT_REVISION))
          .isInstanceOf(UnavailableException.class);

      await()
          .atMost(Duration.ofMinutes(1))
          .ignoreExceptionsInstanceOf(UnavailableException.class)
          .until(() -> client.pinMember().countKeys(EtcdClient.CURRENT_REVISION).getCount() == 0);
    }
  }

  /** The whole backlog is one response, which takes 10 s. */
  @Test
  void readsABacklogInFragmentsAfterItsResponseHasTimedOut() throws IOException {
    var value = Optional.of(ByteString.copyFrom(new byte[1 << 20]));
    for (int index = 0; index < 40; index++) {
      etcd.commitWrites(Map.of(Key.ofUtf8("key"), value));
    }
    try (var proxy = new FaultyProxy(etcd.getUrl(), 4 << 20);
        var client =
            new EtcdClient(
                EtcdUrl.parse(proxy.getUrl()), EtcdClient.LONG_TIMEOUT, Duration.ofSeconds(1))) {
      awaitResponse(client);
      Callable<Long> readFirstRevision =
          () -> {
            try (var watch = new RevisionWatch(client.pinMember(), 1)) {
              return watch.readRevision().orElseThrow().number();
            }
          };
      assertThatThrownBy(readFirstRevision::call).hasMessageContaining("has sent no event");

      await()
          .atMost(Duration.ofMinutes(1))
          .ignoreExceptionsInstanceOf(UnavailableException.class)
          .until(readFirstRevision, revision -> revision == 2);
    }
  }

  @Test
  void replacesAConnectionThatIsSilentlyDropped() throws IOException {
    try (var proxy = new FaultyProxy(etcd.getUrl(), Double.MAX_VALUE);
        var client = new EtcdClient(EtcdUrl.parse(proxy.getUrl()))) {
      awaitResponse(client);

      proxy.dropOpenConnections();

      awaitResponse(client);
    }
  }

  @Test
  void readerGivesUpAMemberThatLacksTheRequestedRevision() {
    try (ChangeSource source = new EtcdAdapter().openSource(etcd.getUrl())) {
      SourceWatermark start = source.readWatermark();
      try (CommitReader reader = source.openReader(0, start)) {
        long revision = etcd.commitWrites(Map.of(Key.ofUtf8("a"), Optional.of(ByteString.EMPTY)));

        assertThatThrownBy(() -> reader.readCommit(revision + 1))
            .isInstanceOf(UnavailableException.class)
            .hasMessageContaining("has applied only revision " + revision);
      }
    }
  }

  @Test
  void readsAChangedTlsFileAfterAFailedCall() throws Exception {
    Path trustedFile = Files.copy(restartWithNewCertificate(), directory.resolve("trusted.pem"));
    Files.setLastModifiedTime(trustedFile, FileTime.fromMillis(1000));
    try (var client = new EtcdClient(EtcdUrl.parse(etcd.getUrl() + "?cacert=" + trustedFile))) {
      awaitResponse(client);

      Files.copy(restartWithNewCertificate(), trustedFile, StandardCopyOption.REPLACE_EXISTING);

      awaitResponse(client);
    }
  }

  /** Returns the new, self-signed certificate. etcd also keeps serving plaintext. */
  private Path restartWithNewCertificate() throws Exception {
    Path tlsDirectory = Files.createTempDirectory(directory, "tls");
    Path storeFile = tlsDirectory.resolve("store.p12");
    List<String> command =
        new ArrayList<>(
            List.of(
                Path.of(System.getProperty("java.home"), "bin", "keytool").toString(),
                "-keystore",
                storeFile.toString()));
    command.addAll(
        Splitter.on(' ')
            .splitToList(
                "-genkeypair -alias etcd -keyalg RSA -dname CN=etcd -ext san=ip:127.0.0.1 -storepass "
                    + STORE_PASSWORD));
    Programs.runCommand(command).checkSuccess();
    KeyStore store = KeyStore.getInstance(storeFile.toFile(), STORE_PASSWORD.toCharArray());
    Path certificate =
        writePem(
            tlsDirectory.resolve("cert.pem"),
            "CERTIFICATE",
            store.getCertificate("etcd").getEncoded());
    Path key =
        writePem(
            tlsDirectory.resolve("key.pem"),
            "PRIVATE KEY",
            store.getKey("etcd", STORE_PASSWORD.toCharArray()).getEncoded());
    HostAndPort address = EtcdUrl.parse(etcd.getUrl()).endpoints().getFirst();
    etcd.restartMembers(
        "--cert-file=" + certificate,
        "--key-file=" + key,
        "--listen-client-urls=http://%s,https://%s".formatted(address, address));
    return certificate;
  }

  private static Path writePem(Path file, String label, byte[] content) throws IOException {
    return Files.writeString(
        file,
        "-----BEGIN %s-----\n%s\n-----END %s-----\n"
            .formatted(label, Base64.getMimeEncoder().encodeToString(content), label));
  }

  private static void awaitResponse(EtcdClient client) {
    await()
        .atMost(Duration.ofMinutes(1))
        .ignoreExceptionsInstanceOf(UnavailableException.class)
        .until(() -> client.readHeader(EtcdClient.CURRENT_REVISION).getRevision() > 0);
  }
}
