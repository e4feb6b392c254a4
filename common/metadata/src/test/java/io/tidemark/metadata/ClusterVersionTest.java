package io.tidemark.metadata;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import io.tidemark.api.InvalidInputException;
import io.tidemark.api.ProtocolVersion;
import io.tidemark.metadata.election.ElectionListener;
import io.tidemark.metadata.election.Term;
import io.tidemark.metadata.topology.Member;
import io.tidemark.metadata.topology.MemberRole;
import io.tidemark.metadata.zookeeper.DocumentCodec;
import io.tidemark.runtime.config.ClusterConfig;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import org.apache.curator.framework.CuratorFramework;
import org.apache.curator.framework.CuratorFrameworkFactory;
import org.apache.curator.retry.RetryOneTime;
import org.apache.curator.test.TestingServer;
import org.apache.zookeeper.KeeperException;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A plain ZooKeeper client stands for an earlier release. */
class ClusterVersionTest {
  private static final Duration TIMEOUT = Duration.ofSeconds(60);
  private static final Duration REFUSAL_TIMEOUT = Duration.ofSeconds(2);
  private static final Member NODE = new Member("node-1", MemberRole.NODE, "host:1", Map.of());

  private TestingServer server;
  private ClusterConfig config;

  /** Presents the credential of release 0.6.0. */
  private CuratorFramework previous;

  @BeforeEach
  void startServer(@TempDir Path directory) throws Exception {
    server = TestZooKeeper.startServer(directory);
    config = ClusterConfig.create("test", List.of(server.getConnectString()), List.of(), List.of());
    previous =
        startCurator(configureCurator().authorization("digest", "protocol:3".getBytes(UTF_8)));
  }

  @AfterEach
  void stopServer() throws IOException {
    previous.close();
    server.close();
  }

  @Test
  void activatesTheLatestVersionOnlyWhenEveryMemberSupportsIt() throws Exception {
    writeVersion(3);
    registerMember(previous, "node-1", 3);
    try (MetadataClient upgraded = connectServer();
        MetadataClient observer = connectServer()) {
      ClusterVersion version = upgraded.getClusterVersion();
      assertThatThrownBy(() -> version.requireVersion(ProtocolVersion.V4, "an override"))
          .hasMessage(
              "an override needs protocol version 4, and the cluster uses version 3; first upgrade node-1");
      assertThat(observer.getClusterVersion().getActiveVersion()).isEqualTo(ProtocolVersion.V3);

      upgraded.getMembership().registerMember(NODE).close();

      assertThat(version.activateLatestVersion()).isEmpty();
      assertThat(version.getActiveVersion()).isEqualTo(ProtocolVersion.LATEST);
      await()
          .atMost(TIMEOUT)
          .until(() -> observer.getClusterVersion().getActiveVersion() == ProtocolVersion.LATEST);
    }
  }

  /** The outdated process has checked the version before the activation. */
  @ParameterizedTest
  @ValueSource(strings = {"node-1", "new-node"})
  void previousReleaseCannotRegisterAfterTheActivation(String name) throws Exception {
    writeVersion(3);
    registerMember(previous, "node-1", 3);
    try (MetadataClient upgraded = connectServer()) {
      // What release 0.6.0 leaves after its own upgrade.
      upgraded.getMembership().getRegistrationFence().enableFence(ProtocolVersion.V3);
      upgraded.getMembership().registerMember(NODE).close();
      assertThat(upgraded.getClusterVersion().activateLatestVersion()).isEmpty();

      assertThatThrownBy(() -> registerMember(previous, name, 3))
          .isInstanceOf(KeeperException.NoAuthException.class);

      assertThat(upgraded.getMembership().readMembers()).containsExactly(NODE.withLatestProtocol());
      upgraded.getMembership().removeMember("node-1");
      upgraded.getMembership().registerMember(NODE).close();
    }
  }

  @Test
  void interruptedActivationDoesNotKeepAnOutdatedMemberFromRestarting() throws Exception {
    writeVersion(3);
    registerMember(previous, "node-1", 3);
    try (MetadataClient upgraded = connectServer()) {
      upgraded.getMembership().getRegistrationFence().enableFence(ProtocolVersion.LATEST);

      assertThat(upgraded.getClusterVersion().activateLatestVersion()).containsExactly("node-1");

      registerMember(previous, "node-1", 3);
      registerMember(previous, "node-2", 3);
      assertThat(upgraded.getMembership().readMembers()).hasSize(2);
    }
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 2})
  void serverRefusesAClusterInWhichAnUnsupportedReleaseRuns(int number) throws Exception {
    writeVersion(number);
    registerMember(previous, "node-1", number);
    registerMember(previous, "stopped-node", number);
    previous.create().creatingParentsIfNeeded().forPath("/live/node-1@run");

    assertThatThrownBy(() -> MetadataClient.connect(config, TIMEOUT, REFUSAL_TIMEOUT).close())
        .isInstanceOf(InvalidInputException.class)
        .hasMessageContainingAll(": node-1;", "rolling upgrade to 0.6.0", "stop every server");

    assertThat(readVersion()).isEqualTo(number);
    assertThat(previous.getChildren().forPath("/")).containsOnly("cluster", "members", "live");
  }

  @Test
  void serverRefusesACompactorThatHasNoMemberRecord() throws Exception {
    var listener =
        new ElectionListener() {
          final CompletableFuture<Term> startedTerm = new CompletableFuture<>();

          @Override
          public void startTerm(Term term) {
            startedTerm.complete(term);
          }

          @Override
          public void endTerm(Term term) {}
        };
    try (MetadataClient compactor = connectServer();
        var _ = compactor.getElection(MemberRole.COMPACTOR).joinElection("compactor-1", listener)) {
      await().atMost(TIMEOUT).until(listener.startedTerm::isDone);
      writeVersion(1);

      assertThatThrownBy(() -> MetadataClient.connect(config, TIMEOUT, REFUSAL_TIMEOUT).close())
          .hasMessageContaining(": compactor-1;");
    }
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 2})
  void firstServerRaisesTheVersionOfAStoppedCluster(int number) throws Exception {
    writeVersion(number);
    registerMember(previous, "node-1", number);
    assertThatThrownBy(() -> MetadataClient.connect(config).close())
        .as("a command")
        .hasMessageContaining(": node-1;");
    assertThat(readVersion()).isEqualTo(number);

    try (MetadataClient upgraded = connectServer();
        CuratorFramework unsupported = startCurator(configureCurator())) {
      assertThat(readVersion()).isEqualTo(3);
      assertThatThrownBy(() -> registerMember(unsupported, "node-1", number))
          .isInstanceOf(KeeperException.NoAuthException.class);
      var migrationCount = new AtomicInteger();
      upgraded.getClusterVersion().runVersion1Migration(migrationCount::incrementAndGet);
      upgraded.getClusterVersion().runVersion1Migration(migrationCount::incrementAndGet);
      assertThat(migrationCount).hasValue(number == 1 ? 1 : 0);
    }
  }

  /** Release 0.6.0 did not activate its version in a deployment without placement servers. */
  @Test
  void commandRaisesTheVersionIfEveryMemberSupportsIt() throws Exception {
    writeVersion(2);
    registerMember(previous, "node-1", 3);
    previous.create().creatingParentsIfNeeded().forPath("/live/node-1@run");

    MetadataClient.connect(config).close();

    assertThat(readVersion()).isEqualTo(3);
    registerMember(previous, "node-1", 3);
  }

  private MetadataClient connectServer() {
    return MetadataClient.connectServer(config, TIMEOUT);
  }

  private CuratorFrameworkFactory.Builder configureCurator() {
    return CuratorFrameworkFactory.builder()
        .connectString(server.getConnectString())
        .namespace("tidemark")
        .retryPolicy(new RetryOneTime(100));
  }

  private static CuratorFramework startCurator(CuratorFrameworkFactory.Builder builder) {
    CuratorFramework curator = builder.build();
    curator.start();
    return curator;
  }

  private void writeVersion(int number) throws Exception {
    writeDocument(previous, "/cluster", new ClusterIdentity(number, "test"));
  }

  private int readVersion() throws Exception {
    byte[] content = previous.getData().forPath("/cluster");
    return DocumentCodec.decodeDocument("/cluster", content, ClusterIdentity.class).formatVersion();
  }

  /** A member record without a protocol label is that of version 1. */
  private static void registerMember(CuratorFramework curator, String name, int number)
      throws Exception {
    Map<String, String> labels =
        number == 1 ? Map.of() : Map.of("protocol", Integer.toString(number));
    writeDocument(curator, "/members/" + name, new Member(name, MemberRole.NODE, "host:1", labels));
  }

  private static void writeDocument(CuratorFramework curator, String path, Object value)
      throws Exception {
    curator
        .create()
        .orSetData()
        .creatingParentsIfNeeded()
        .forPath(path, DocumentCodec.encodeDocument(path, value));
  }
}
