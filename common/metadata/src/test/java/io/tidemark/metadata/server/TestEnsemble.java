package io.tidemark.metadata.server;

import static org.awaitility.Awaitility.await;

import com.google.common.base.Splitter;
import io.tidemark.metadata.server.GateStatus.State;
import io.tidemark.metadata.zookeeper.Document;
import io.tidemark.metadata.zookeeper.ZooKeeperSession;
import io.tidemark.runtime.ServerSettings;
import io.tidemark.runtime.config.ClusterConfig;
import io.tidemark.runtime.text.Addresses;
import java.io.File;
import java.io.IOException;
import java.net.BindException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Properties;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Future;
import java.util.concurrent.FutureTask;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Function;
import org.apache.commons.io.file.PathUtils;
import org.apache.zookeeper.client.FourLetterWordMain;
import org.apache.zookeeper.server.quorum.QuorumPeer;
import org.jspecify.annotations.Nullable;

/**
 * Metadata servers in this JVM, with IDs from 1. In a network, the clone of server N is process -N.
 */
final class TestEnsemble implements AutoCloseable {
  private record Run(MetadataServer server, Thread thread, FutureTask<Boolean> task) {}

  private static final Duration TIMEOUT = Duration.ofSeconds(60);

  /** Below the ephemeral ports, which any outgoing connection can take while a server is down. */
  private static final AtomicInteger nextPort =
      new AtomicInteger(12_000 + (int) (ProcessHandle.current().pid() % 40) * 100);

  private final Properties systemProperties = (Properties) System.getProperties().clone();
  private final Path directory;
  private final ClusterConfig config;
  private final Map<Integer, String> peersById = new HashMap<>();
  private final Map<Integer, String> clientAddresses = new HashMap<>();
  private final Map<Integer, Run> runs = new HashMap<>();
  private final List<Run> clones = new ArrayList<>();
  private final Map<Integer, String> peersByProcessId = new ConcurrentHashMap<>();
  private final Set<Integer> movedAddressIds = ConcurrentHashMap.newKeySet();
  private final Set<Integer> staleResolverIds = ConcurrentHashMap.newKeySet();
  private final @Nullable TestNetwork network;

  TestEnsemble(Path directory, int serverCount) throws IOException {
    this(directory, serverCount, /* network= */ null);
  }

  TestEnsemble(Path directory, int serverCount, @Nullable TestNetwork network) throws IOException {
    this.network = network;
    this.directory = directory;
    for (int id = 1; id <= serverCount; id++) {
      clientAddresses.put(id, "127.0.0.1:" + findFreePort());
      peersById.put(id, "127.0.0.1:%d:%d".formatted(findFreePort(), findFreePort()));
      MetadataServer.bootstrapDirectory(getDataDirectory(id));
    }
    config =
        ClusterConfig.create("test", List.copyOf(clientAddresses.values()), List.of(), List.of());
    for (int id : peersById.keySet()) {
      startServers(id);
    }
    peersById.keySet().forEach(id -> awaitState(State.SERVING, id));
  }

  void startServers(int... ids) throws IOException {
    for (int id : ids) {
      Run run =
          startRun(
              createEnsemble(id, peersById.get(id)), getDataDirectory(id), clientAddresses.get(id));
      runs.put(id, run);
      FutureTask<Boolean> task = run.task();
      await()
          .atMost(TIMEOUT)
          .ignoreExceptions()
          .until(() -> task.isDone() || fetchStatus(id) != null);
      if (task.isDone()) {
        throw new IOException("server %d did not start".formatted(id), task.exceptionNow());
      }
    }
  }

  /** Starts a copy of server {@code id}, as on another machine: the peers keep its old address. */
  Future<Boolean> startClone(int id) throws IOException {
    copyDisk(id);
    String clonePeer = "127.0.0.1:%d:%d".formatted(findFreePort(), findFreePort());
    Run run =
        startRun(
            createEnsemble(-id, clonePeer),
            directory.resolve("copy-" + id),
            "127.0.0.1:" + findFreePort());
    clones.add(run);
    return run.task();
  }

  /**
   * Starts plain ZooKeeper, as release 0.4.0 does, on the disk of the stopped server {@code id}.
   */
  AutoCloseable startUngatedServer(int id) throws Exception {
    Map<Long, QuorumPeer.QuorumServer> view = new HashMap<>();
    for (int peerId : peersById.keySet()) {
      view.put((long) peerId, new QuorumPeer.QuorumServer(peerId, peersById.get(peerId)));
    }
    File dataDirectory = getDataDirectory(id).toFile();
    var peer =
        new QuorumPeer(
            view,
            dataDirectory,
            dataDirectory,
            Addresses.parseAddress(clientAddresses.get(id)).getPort(),
            /* electionAlg= */ 3,
            id,
            /* tickTime= */ 200,
            /* initLimit= */ 25,
            /* syncLimit= */ 5,
            /* connectToLearnerMasterLimit= */ 0);
    peer.initialize();
    peer.start();
    return () -> {
      peer.shutdown();
      peer.join();
    };
  }

  boolean isAnyCloneServing() {
    return clones.stream().anyMatch(run -> run.server().isInQuorum());
  }

  /** Makes new connections to the address of server {@code id} reach its clone. Needs a network. */
  void moveAddressToClone(int id) {
    movedAddressIds.add(id);
  }

  /** Makes only the servers {@code ids} still reach the original at an address that has moved. */
  void setStaleResolvers(Integer... ids) {
    staleResolverIds.addAll(List.of(ids));
    staleResolverIds.retainAll(List.of(ids));
  }

  /** Treats server {@code id} as a clone from now on, so that it may exit. */
  Future<Boolean> detachServer(int id) {
    clones.add(runs.remove(id));
    return clones.getLast().task();
  }

  boolean isLeader(int id) throws Exception {
    int port = Addresses.parseAddress(clientAddresses.get(id)).getPort();
    return FourLetterWordMain.send4LetterWord("127.0.0.1", port, "srvr").contains("Mode: leader");
  }

  private Ensemble createEnsemble(int processId, String localPeer) throws IOException {
    peersByProcessId.put(processId, localPeer);
    Map<Integer, String> peers = new HashMap<>(peersById);
    if (network != null) {
      for (int id : peersById.keySet()) {
        peers.put(
            id,
            "127.0.0.1:%d:%d"
                .formatted(
                    network.openProxy(
                        processId, () -> resolveEndpoint(processId, id, /* portIndex= */ 1)),
                    network.openProxy(
                        processId, () -> resolveEndpoint(processId, id, /* portIndex= */ 2))));
      }
    }
    peers.put(Math.abs(processId), localPeer);
    return new Ensemble(Math.abs(processId), peers);
  }

  private TestNetwork.Endpoint resolveEndpoint(int sourceId, int id, int portIndex) {
    int processId = movedAddressIds.contains(id) && !staleResolverIds.contains(sourceId) ? -id : id;
    String peer = peersByProcessId.getOrDefault(processId, peersById.get(id));
    return new TestNetwork.Endpoint(
        processId, Integer.parseInt(Splitter.on(':').splitToList(peer).get(portIndex)));
  }

  private Run startRun(Ensemble ensemble, Path dataDirectory, String clientAddress)
      throws IOException {
    var settings =
        new ServerSettings(
            "metadata-" + ensemble.localId(),
            config,
            dataDirectory,
            clientAddress,
            null,
            "127.0.0.1:0",
            false);
    var server = new MetadataServer(settings, ensemble);
    var task =
        new FutureTask<>(
            () -> {
              server.runServer();
              return true;
            });
    return new Run(server, Thread.ofPlatform().start(task), task);
  }

  /** Stops the servers without shutdown records. */
  void crashServers(int... ids) throws Exception {
    for (int id : ids) {
      Run run = runs.remove(id);
      run.thread().interrupt();
      run.task().get();
    }
  }

  void stopServer(int id) throws Exception {
    MetadataServer server = runs.get(id).server();
    crashServers(id);
    server.writeShutdownRecord();
  }

  void copyDisk(int id) throws IOException {
    PathUtils.copyDirectory(getDataDirectory(id), directory.resolve("copy-" + id));
  }

  void eraseDisk(int id) throws IOException {
    PathUtils.deleteDirectory(getDataDirectory(id));
  }

  void restoreDisk(int id) throws IOException {
    eraseDisk(id);
    PathUtils.copyDirectory(directory.resolve("copy-" + id), getDataDirectory(id));
  }

  GateStatus fetchStatus(int id) {
    return new ElectionPort(config).fetchStatus(getElectionAddress(id));
  }

  GateStatus overrideGate(int id) {
    return new ElectionPort(config).overrideGate(getElectionAddress(id));
  }

  void awaitState(State state, int... ids) {
    for (int id : ids) {
      await().atMost(TIMEOUT).until(() -> fetchStatus(id).state() == state);
    }
  }

  /** Waits for {@code state}, and requires it to last for longer than an election takes. */
  void awaitLastingState(State state, int id) {
    await()
        .during(Duration.ofMillis(1500))
        .atMost(TIMEOUT)
        .until(() -> fetchStatus(id).state() == state);
  }

  void writeValue(int id, String value) {
    var _ = runInSession(id, session -> openDocument(session).updateValue(_ -> value));
  }

  String readValue(int id) {
    return runInSession(id, session -> openDocument(session).readValue());
  }

  <T> T runInSession(int id, Function<ZooKeeperSession, T> operation) {
    awaitState(State.SERVING, id);
    try (var session = new ZooKeeperSession(List.of(clientAddresses.get(id)), null, TIMEOUT)) {
      return operation.apply(session);
    }
  }

  @Override
  public void close() throws Exception {
    for (Run clone : clones) {
      clone.thread().interrupt();
      clone.thread().join();
    }
    crashServers(runs.keySet().stream().mapToInt(id -> id).toArray());
    System.setProperties(systemProperties);
  }

  private static int findFreePort() throws IOException {
    while (true) {
      try (var socket =
          new ServerSocket(nextPort.getAndIncrement(), 1, InetAddress.getLoopbackAddress())) {
        return socket.getLocalPort();
      } catch (BindException _) {
        // Another process has this port.
      }
    }
  }

  private static Document<String> openDocument(ZooKeeperSession session) {
    return new Document<>(session, "/value", String.class, "");
  }

  private String getElectionAddress(int id) {
    return new Ensemble(id, peersById).getElectionAddress(id);
  }

  private Path getDataDirectory(int id) {
    return directory.resolve("server-" + id);
  }
}
