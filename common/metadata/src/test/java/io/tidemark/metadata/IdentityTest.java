package io.tidemark.metadata;

import static java.util.concurrent.TimeUnit.MINUTES;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowable;
import static org.awaitility.Awaitility.await;

import com.google.common.io.Closer;
import io.tidemark.api.InvalidInputException;
import io.tidemark.api.UnavailableException;
import io.tidemark.metadata.topology.Member;
import io.tidemark.metadata.topology.MemberRole;
import io.tidemark.metadata.topology.Membership;
import io.tidemark.metadata.zookeeper.Document;
import io.tidemark.runtime.ServerContext;
import io.tidemark.runtime.ServerSettings;
import io.tidemark.runtime.config.ClusterConfig;
import io.tidemark.runtime.rpc.RunProbe;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.apache.commons.io.file.PathUtils;
import org.apache.curator.test.TestingServer;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

class IdentityTest {
  private static final Duration TIMEOUT = Duration.ofMinutes(1);

  private final Closer resources = Closer.create();
  @TempDir private Path directory;
  private TestingServer zooKeeper;
  private MetadataClient metadata;

  @BeforeEach
  void startMetadata() throws Exception {
    zooKeeper = startZooKeeper("original", -1);
    metadata = connect("payments", TIMEOUT);
  }

  @AfterEach
  void closeResources() throws Exception {
    resources.close();
  }

  @ParameterizedTest
  @EnumSource
  void refusesSecondProcessWhileFirstAnswers(MemberRole role) {
    ServerContext first = openServer("server-1");
    resources.register(metadata.registerServer(first, role)::close);
    waitUntilLive("server-1");

    assertThatThrownBy(() -> metadata.registerServer(openServer("server-1"), role))
        .isInstanceOf(InvalidInputException.class)
        .hasMessageContaining("in use by the process at " + first.getAdvertisedAddress());
    assertThat(readAddress("server-1")).isEqualTo(first.getAdvertisedAddress());
    assertThat(first.getFailure()).isNotDone();
  }

  @Test
  void supersedesUnreachableProcessBeforeItsSessionExpires() throws Exception {
    ServerContext first = startNode("node-1", "disk");
    first.getRpcServer().close();

    ServerContext second = startNode("node-1", "disk");

    assertThat(second.getIdentity().getRun()).isGreaterThan(first.getIdentity().getRun());
    assertThat(readAddress("node-1")).isEqualTo(second.getAdvertisedAddress());
    assertThat(first.getFailure().get(1, MINUTES))
        .hasMessageContaining("another process has started under that name");
    assertThat(second.getFailure()).isNotDone();
  }

  @Test
  void restartedPeerRefusesSupersededRunWithoutHearingFromItsSuccessor() {
    ServerContext superseded = startNode("node-1", "disk-1");
    superseded.getRpcServer().close();
    ServerContext successor = startNode("node-1", "disk-1");

    ServerContext peer = startNode("node-2", "disk-2");

    assertThat(isAnswered(superseded, peer)).isFalse();
    assertThat(isAnswered(successor, peer)).isTrue();
  }

  @Test
  void refusesReplacedDiskEvenWhileItsReplacementIsDown() {
    for (String diskId : List.of("first", "second", "third")) {
      startNode("node-1", diskId).getRpcServer().close();
    }

    for (String diskId : List.of("first", "second")) {
      assertThatThrownBy(() -> startNode("node-1", diskId))
          .isInstanceOf(InvalidInputException.class)
          .hasMessageContaining("(disk %s) was replaced by another one (disk third)", diskId);
    }
    assertThat(startNode("node-1", "third").getAdvertisedAddress())
        .isEqualTo(readAddress("node-1"));
  }

  @Test
  void repairsMemberRecordAfterLateWriteOfEarlierRun() {
    ServerContext node = startNode("node-1", "disk");

    metadata
        .getMembership()
        .registerMember(new Member("node-1", MemberRole.NODE, "127.0.0.1:1", Map.of()))
        .close();

    await().atMost(TIMEOUT).until(() -> readAddress("node-1").equals(node.getAdvertisedAddress()));
  }

  @Test
  void newSessionIsOpenedOnlyInTheSameCluster() throws Exception {
    MetadataClient survivor = connect("payments", MetadataClient.ELECTION_SESSION_TIMEOUT);
    resources.register(survivor.registerServer(openServer("node-1"), MemberRole.NODE)::close);
    zooKeeper.stop();

    try (TestingServer _ = startZooKeeper("replacement", zooKeeper.getPort());
        MetadataClient replacement = connect("replacement", TIMEOUT)) {
      // The attempts outlast the survivor's session, so the later ones need a new session.
      await()
          .during(MetadataClient.ELECTION_SESSION_TIMEOUT.multipliedBy(3))
          .atMost(TIMEOUT)
          .untilAsserted(
              () ->
                  assertThatThrownBy(() -> writeDocument(survivor))
                      .isInstanceOf(UnavailableException.class));
      assertThat(replacement.openDocument("name", String.class, "").readValue()).isEmpty();
      assertThat(replacement.getMembership().readLiveNames()).isEmpty();
    }

    zooKeeper.restart();
    await()
        .atMost(TIMEOUT)
        .ignoreException(UnavailableException.class)
        .untilAsserted(() -> assertThat(writeDocument(survivor)).isEqualTo("written"));
  }

  @Test
  void newSessionIsNotOpenedInAClusterThatTakesTheAddressAfterTheCheck() throws Exception {
    try (TestingServer otherServer = startZooKeeper("other", -1);
        MetadataClient other = connectTo("other", otherServer.getConnectString());
        var proxy = new SyncDroppingProxy(zooKeeper.getPort());
        MetadataClient survivor = connectTo("payments", proxy.getAddress())) {
      proxy.redirectLaterConnections(otherServer.getPort());
      survivor
          .getSession()
          .runOperation(
              "expire the session", curator -> curator.getZookeeperClient().getZooKeeper())
          .getTestable()
          .injectSessionExpiration();

      Throwable failure = catchThrowable(() -> writeDocument(survivor));

      assertThat(other.openDocument("name", String.class, "").readValue()).isEmpty();
      assertThat(failure).isInstanceOf(UnavailableException.class);
      proxy.redirectLaterConnections(zooKeeper.getPort());
      await()
          .atMost(TIMEOUT)
          .ignoreException(UnavailableException.class)
          .untilAsserted(() -> assertThat(writeDocument(survivor)).isEqualTo("written"));
    }
  }

  private static MetadataClient connectTo(String clusterId, String address) {
    return MetadataClient.connect(
        ClusterConfig.create(clusterId, List.of(address), List.of(), List.of()), TIMEOUT, TIMEOUT);
  }

  private static String writeDocument(MetadataClient client) {
    return client.openDocument("name", String.class, "").updateValue(_ -> "written");
  }

  @Test
  void cacheFollowsMetadataThatHasReturnedOnAnOldDisk() throws Exception {
    Document<String> document =
        connect("payments", Duration.ofSeconds(3)).openDocument("value", String.class, "");
    document.updateValue(_ -> "old");
    PathUtils.copyDirectory(directory.resolve("original"), directory.resolve("old-disk"));
    // More writes than the sessions and checks that follow, so that later zxids stay lower.
    IntStream.range(0, 200).forEach(index -> document.updateValue(_ -> "lost " + index));
    int port = zooKeeper.getPort();
    zooKeeper.stop();

    zooKeeper = startZooKeeper("old-disk", port);

    await().atMost(TIMEOUT).ignoreExceptions().until(() -> document.readValue().equals("old"));
    assertThat(document.getCachedValue()).isEqualTo("old");
    document.updateValue(_ -> "new");
    assertThat(document.getCachedValue()).isEqualTo("new");
  }

  private static boolean isAnswered(ServerContext caller, ServerContext recipient) {
    return RunProbe.isRunning(
        caller.getChannelPool().getChannel(recipient.getName(), recipient.getAdvertisedAddress()),
        recipient.getIdentity().getRun(),
        TIMEOUT);
  }

  private ServerContext startNode(String name, String diskId) {
    ServerContext context = openServer(name);
    Membership.Registration registration =
        metadata.registerServer(context, MemberRole.NODE, Map.of(), diskId);
    resources.register(registration::close);
    waitUntilLive(name);
    return context;
  }

  private void waitUntilLive(String name) {
    await().atMost(TIMEOUT).until(() -> metadata.getMembership().readLiveNames().contains(name));
  }

  private String readAddress(String name) {
    return metadata.getMembership().readMember(name).orElseThrow().address();
  }

  private ServerContext openServer(String name) {
    ServerContext context =
        ServerContext.open(ServerSettings.onLoopback(name, createConfig("payments"), directory));
    resources.register(context::close);
    return context;
  }

  private MetadataClient connect(String clusterId, Duration sessionTimeout) {
    MetadataClient client =
        MetadataClient.connect(createConfig(clusterId), sessionTimeout, TIMEOUT);
    resources.register(client::close);
    return client;
  }

  private ClusterConfig createConfig(String clusterId) {
    return ClusterConfig.create(
        clusterId, List.of(zooKeeper.getConnectString()), List.of(), List.of());
  }

  private TestingServer startZooKeeper(String directoryName, int port) throws Exception {
    return resources.register(
        TestZooKeeper.startServer(directory.resolve(directoryName), port, /* tickMillis= */ 500));
  }
}
