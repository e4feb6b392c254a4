package io.tidemark.etcd;

import static io.tidemark.etcd.Certificates.createCertificate;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import com.google.common.base.Ticker;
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
import java.time.Duration;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.concurrent.Callable;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Slow links, lost connections, lagging members and changed TLS files. */
class EtcdConnectionTest {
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
            EtcdUrl.parse(etcd.getUrl()),
            /* acceptsProxy= */ false,
            Duration.ofNanos(1000),
            Duration.ofMinutes(1))) {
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
                EtcdUrl.parse(proxy.getUrl()),
                /* acceptsProxy= */ false,
                EtcdClient.LONG_TIMEOUT,
                Duration.ofSeconds(1))) {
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
      assertThat(client.getWatchTimeout().getTimeout())
          .as("a timeout that is too short for the whole response")
          .isLessThan(Duration.ofSeconds(10));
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
  void readerThatMostlyWaitsMovesTheClientToTheNextMember() throws IOException {
    long revision =
        etcd.commitWrites(
            Map.of(Key.ofUtf8("key"), Optional.of(ByteString.copyFrom(new byte[1 << 20]))));
    var period = new GrowingTimeout(Duration.ofMillis(1));
    period.recordExpiry(period.getTimeout());
    try (var slowProxy = new FaultyProxy(etcd.getUrl(), 256 << 10);
        var fastProxy = new FaultyProxy(etcd.getUrl(), Double.MAX_VALUE);
        var client =
            new EtcdClient(
                EtcdUrl.parse(slowProxy.getUrl() + fastProxy.getUrl().replace("etcd://", ",")))) {
      EtcdClient member = client.pinMember();
      awaitResponse(member);
      long identificationBytes = fastProxy.getForwardedBytes();
      try (var reader =
          new WatchReader(
              member,
              new LargeRevisions(Long.MAX_VALUE),
              new ReaderPace(period, Ticker.systemTicker()),
              () -> client.avoidMember(member),
              revision - 1)) {
        assertThat(reader.readCommit(revision)).isPresent();
        assertThat(fastProxy.getForwardedBytes()).isEqualTo(identificationBytes);

        assertThat(reader.shouldReopen()).isTrue();
      }
      awaitResponse(client.pinMember());
      assertThat(fastProxy.getForwardedBytes()).isGreaterThan(identificationBytes);
    }
  }

  @Test
  void readsAChangedTlsFileAfterAFailedCall() throws Exception {
    Path trustedFile =
        Files.copy(etcd.restartWithNewCertificate(), directory.resolve("trusted.pem"));
    Files.setLastModifiedTime(trustedFile, FileTime.fromMillis(1000));
    try (var client = new EtcdClient(EtcdUrl.parse(etcd.getTlsUrl() + "?cacert=" + trustedFile))) {
      awaitResponse(client);

      Files.copy(
          etcd.restartWithNewCertificate(), trustedFile, StandardCopyOption.REPLACE_EXISTING);

      awaitResponse(client);
    }
  }

  @Test
  void readsAChangedCertificateAfterEtcdHasDeniedPermission() throws Exception {
    Path root = createCertificate(directory, "root");
    Path unprivileged = createCertificate(directory, "unprivileged");
    Path trustedFile =
        Files.writeString(
            directory.resolve("clients.pem"),
            Files.readString(root) + Files.readString(unprivileged));
    etcd.enableAuthentication();
    Path server =
        etcd.restartWithNewCertificate("--client-cert-auth", "--trusted-ca-file=" + trustedFile);
    Path key = unprivileged.resolveSibling("key.pem");
    Files.setLastModifiedTime(unprivileged, FileTime.fromMillis(1000));
    String url =
        "%s?cacert=%s&cert=%s&key=%s".formatted(etcd.getTlsUrl(), server, unprivileged, key);
    try (var client = new EtcdClient(EtcdUrl.parse(url))) {
      assertThatThrownBy(() -> awaitResponse(client)).hasMessageContaining("permission denied");

      Files.copy(root, unprivileged, StandardCopyOption.REPLACE_EXISTING);
      Files.copy(root.resolveSibling("key.pem"), key, StandardCopyOption.REPLACE_EXISTING);

      assertThatThrownBy(() -> awaitResponse(client)).hasMessageContaining("permission denied");
      awaitResponse(client);
    }
  }

  @Test
  void namesTheMarkerUntilTheUserMayWriteIt() throws Exception {
    Path user = createCertificate(directory, "unprivileged");
    etcd.enableAuthentication();
    etcd.grantPermission("reader", "read", "", "--prefix");
    Path server = etcd.restartWithNewCertificate("--client-cert-auth", "--trusted-ca-file=" + user);
    String url =
        "%s?cacert=%s&cert=%s&key=%s"
            .formatted(etcd.getTlsUrl(), server, user, user.resolveSibling("key.pem"));
    try (ChangeSource source = new EtcdAdapter().openSource(url)) {
      assertThatThrownBy(() -> Waits.awaitAvailable(source::readWatermark))
          .hasMessageContaining("grant-permission ROLE readwrite /tidemark/marker");

      etcd.grantPermission("marker", "readwrite", "/tidemark/marker");

      assertThat(Waits.awaitAvailable(source::readWatermark).version()).isEqualTo(2);
    }
  }

  @Test
  void targetOfAUserWhoCannotReadAllKeysIsNotEmpty() throws Exception {
    Path user = createCertificate(directory, "unprivileged");
    etcd.enableAuthentication();
    etcd.grantPermission("progress", "readwrite", "/tidemark/", "--prefix");
    Path server = etcd.restartWithNewCertificate("--client-cert-auth", "--trusted-ca-file=" + user);
    String url =
        "%s?cacert=%s&cert=%s&key=%s"
            .formatted(etcd.getTlsUrl(), server, user, user.resolveSibling("key.pem"));
    try (var target = new EtcdTarget(new EtcdClient(EtcdUrl.parse(url)))) {
      assertThat(Waits.awaitAvailable(target::readVersion)).isEqualTo(1);
      assertThat(target.isEmpty()).isFalse();
    }
  }

  @Test
  void leavesAMemberWithoutALeaderBehindALoadBalancer() throws IOException {
    try (var partitioned = new EtcdCluster(directory, 2);
        var balancer = new FaultyProxy(partitioned.getUrl(), Double.MAX_VALUE);
        var client = new EtcdClient(EtcdUrl.parse(balancer.getUrl()))) {
      awaitResponse(client);
      partitioned.killMember(1);
      balancer.setTarget(etcd.getUrl());
      long revision = etcd.commitWrites(Map.of(Key.ofUtf8("a"), Optional.of(ByteString.EMPTY)));

      await()
          .atMost(Duration.ofMinutes(1))
          .ignoreExceptionsInstanceOf(UnavailableException.class)
          .until(
              () ->
                  client
                          .expectCluster(OptionalLong.empty())
                          .readHeader(EtcdClient.CURRENT_REVISION)
                          .getRevision()
                      == revision);
    }
  }

  @Test
  void catchUpMakesEtcdSendTheBacklogOnce() throws IOException {
    int revisionCount = 10;
    var value = Optional.of(ByteString.copyFrom(new byte[1 << 20]));
    etcd.commitWrites(Map.of(Key.ofUtf8("a"), Optional.of(ByteString.EMPTY)));
    SourceWatermark start;
    try (ChangeSource earlierRun = new EtcdAdapter().openSource(etcd.getUrl())) {
      start = earlierRun.readWatermark();
    }
    for (int index = 0; index < revisionCount; index++) {
      etcd.commitWrites(Map.of(Key.ofUtf8("key"), value));
    }
    try (var proxy = new FaultyProxy(etcd.getUrl(), Double.MAX_VALUE);
        ChangeSource source = new EtcdAdapter().openSource(proxy.getUrl())) {
      SourceWatermark end = source.readWatermark();
      assertThat(source.isContinuation(start, end)).isTrue();
      try (CommitReader reader = source.openReader(0, start)) {
        assertThat(reader.readCommit(end.version())).isPresent();
      }

      assertThat(proxy.getForwardedBytes() >> 20).isLessThan(revisionCount * 3L / 2);
    }
  }

  private static void awaitResponse(EtcdClient client) {
    await()
        .atMost(Duration.ofMinutes(1))
        .ignoreExceptionsInstanceOf(UnavailableException.class)
        .until(() -> client.readHeader(EtcdClient.CURRENT_REVISION).getRevision() > 0);
  }
}
