package io.tidemark.replication;

import static com.google.common.io.RecursiveDeleteOption.ALLOW_INSECURE;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import com.google.common.collect.Lists;
import com.google.common.io.MoreFiles;
import com.google.protobuf.ByteString;
import io.grpc.CallOptions;
import io.grpc.Channel;
import io.grpc.ClientCall;
import io.grpc.ClientInterceptor;
import io.grpc.ClientInterceptors;
import io.grpc.ForwardingClientCall.SimpleForwardingClientCall;
import io.grpc.MethodDescriptor;
import io.grpc.Status;
import io.tidemark.api.GroupId;
import io.tidemark.api.UnavailableException;
import io.tidemark.api.proto.FileTransferGrpc;
import io.tidemark.replication.proto.MemberState;
import io.tidemark.replication.proto.RaftMethod;
import io.tidemark.replication.proto.RaftRequest;
import io.tidemark.replication.rejoin.LossDeclaration;
import io.tidemark.replication.rejoin.RejoinRecords;
import io.tidemark.runtime.config.ClusterConfig;
import io.tidemark.runtime.rpc.ChannelPool;
import io.tidemark.runtime.rpc.ProcessIdentity;
import io.tidemark.runtime.rpc.Role;
import io.tidemark.runtime.rpc.RpcServer;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import org.apache.commons.io.FileUtils;
import org.awaitility.core.ConditionFactory;

/** One Raft group whose members run in this JVM, each with its own disk and loopback port. */
final class TestRaftGroup implements AutoCloseable {
  static final GroupId GROUP = new GroupId(7);
  static final List<String> MEMBERS = List.of("a", "b", "c");
  static final Duration ELECTION_TIMEOUT = Duration.ofMillis(500);

  private record RunningNode(
      RpcServer server, ReplicaHost host, Replica<Integer> replica, ListStateMachine state) {}

  private final Path directory;
  private final ClusterConfig config;
  private final ChannelPool channels;
  private final Map<String, RunningNode> nodes = new ConcurrentHashMap<>();
  private final Map<String, Long> recordedIndexes = new ConcurrentHashMap<>();
  private final Map<String, MemberState> shutdownStates = new ConcurrentHashMap<>();
  private final Set<String> isolatedNodes = ConcurrentHashMap.newKeySet();
  private final Set<List<String>> blockedLinks = ConcurrentHashMap.newKeySet();
  private final Set<RaftMethod> methodsToDrop = ConcurrentHashMap.newKeySet();
  private final Set<ClientCall<?, ?>> blockedStreams = ConcurrentHashMap.newKeySet();
  private final Set<String> nodesWithoutFileTransfers = ConcurrentHashMap.newKeySet();
  private final Set<String> senderThreadNames = ConcurrentHashMap.newKeySet();
  private volatile int maxRequestBytes = Integer.MAX_VALUE;

  TestRaftGroup(Path directory) {
    this(directory, Map.of());
  }

  TestRaftGroup(Path directory, Map<String, String> configOverrides) {
    this.directory = directory;
    config =
        ClusterConfig.create("test", List.of(), List.of(), List.of())
            .withOverrides(
                Map.of(
                    "store.election_timeout",
                    ELECTION_TIMEOUT.toMillis() + "ms",
                    "store.snapshot_log_bytes",
                    "65536"))
            .withOverrides(configOverrides);
    channels = new ChannelPool(config);
  }

  static ConditionFactory awaitCondition() {
    return await().atMost(Duration.ofSeconds(60)).pollInterval(Duration.ofMillis(10));
  }

  /** Starts the nodes on new ports, with whatever their disks hold. */
  void startNodes(String... names) {
    for (String name : names) {
      startNode(name, MEMBERS);
    }
  }

  void startNode(String name, List<String> members) {
    RpcServer server = RpcServer.start("127.0.0.1:0", ProcessIdentity.ofServer("test", name));
    var host =
        new RaftReplicaHost(
            name, getDisk(name), config.store(), (peer, _) -> findChannel(name, peer));
    server.addDirectService(host.getService(), Role.NODE);
    server.addDirectService(host.getFileTransfers().getService(), Role.NODE);
    var state = new ListStateMachine();
    var records =
        new RejoinRecords(
            recordedIndexes.getOrDefault(name, 0L),
            shutdownStates.remove(name),
            member -> Optional.ofNullable(shutdownStates.get(member)));
    Replica<Integer> replica = host.startReplica(GROUP, members, records, state, state);
    nodes.put(name, new RunningNode(server, host, replica, state));
  }

  /** Does what each node does periodically in ZooKeeper. */
  void recordDurableIndexes() {
    nodes.keySet().forEach(this::recordDurableIndex);
  }

  void recordDurableIndex(String name) {
    recordedIndexes.put(name, getReplica(name).getDurableIndex());
  }

  /** Stops the nodes without letting them hand off leadership. */
  void stopNodes(String... names) {
    isolatedNodes.addAll(List.of(names));
    for (String name : names) {
      RunningNode node = nodes.remove(name);
      node.host().close();
      node.server().close();
      isolatedNodes.remove(name);
    }
  }

  /** As {@link #stopNodes}, and keeps the shutdown record of each node that has one. */
  void stopNodesCleanly(String... names) {
    for (String name : names) {
      Replica<Integer> replica = getReplica(name);
      stopNodes(name);
      replica.findShutdownState().ifPresent(state -> shutdownStates.put(name, state));
    }
  }

  boolean hasShutdownRecord(String name) {
    return shutdownStates.containsKey(name);
  }

  /**
   * Declares every stopped node lost, and repeats the override until the group has a leader.
   * Returns the loss risks that the survivors reported.
   */
  Set<String> overrideLoss(boolean hasIntactDisks) {
    long recordedIndex = recordedIndexes.values().stream().reduce(0L, Math::max);
    var loss =
        new LossDeclaration(
            List.copyOf(nodes.keySet()), OptionalLong.of(recordedIndex), hasIntactDisks);
    Set<String> lossRisks = ConcurrentHashMap.newKeySet();
    awaitCondition().until(() -> findLeader().isEmpty());
    awaitCondition()
        .ignoreException(UnavailableException.class)
        .until(
            () -> {
              listReplicas().forEach(replica -> replica.continueAfterLoss(loss, lossRisks::add));
              return findLeader().isPresent();
            });
    return lossRisks;
  }

  /** Silently drops every request to and from the node, while its streams stay open. */
  void isolateNode(String name) {
    isolatedNodes.add(name);
  }

  /** Silently drops the requests in both directions between the two lists of nodes. */
  void blockLinks(List<String> firstNodes, List<String> secondNodes) {
    blockedLinks.addAll(Lists.cartesianProduct(firstNodes, secondNodes));
    blockedLinks.addAll(Lists.cartesianProduct(secondNodes, firstNodes));
  }

  void dropNextRequest(RaftMethod method) {
    methodsToDrop.add(method);
  }

  /** A stream delivers nothing from its first larger request on, as on a very slow link. */
  void blockRequestsLargerThan(int byteCount) {
    maxRequestBytes = byteCount;
  }

  int getBlockedStreamCount() {
    return blockedStreams.size();
  }

  /** Fails the file transfers to and from the nodes. Their Raft messages still arrive. */
  void blockFileTransfers(String... names) {
    nodesWithoutFileTransfers.addAll(List.of(names));
  }

  void healNetwork() {
    nodesWithoutFileTransfers.clear();
    isolatedNodes.clear();
    blockedLinks.clear();
  }

  Path getDisk(String name) {
    return directory.resolve(name);
  }

  void eraseDisk(String name) throws IOException {
    MoreFiles.deleteRecursively(getDisk(name), ALLOW_INSECURE);
  }

  void copyDisk(String sourceName, String targetName) throws IOException {
    FileUtils.deleteDirectory(getDisk(targetName).toFile());
    FileUtils.copyDirectory(getDisk(sourceName).toFile(), getDisk(targetName).toFile());
  }

  ReplicaHost getHost(String name) {
    return nodes.get(name).host();
  }

  Replica<Integer> getReplica(String name) {
    return nodes.get(name).replica();
  }

  ListStateMachine getState(String name) {
    return nodes.get(name).state();
  }

  List<String> listSenderThreadNames() {
    return List.copyOf(senderThreadNames);
  }

  List<Replica<Integer>> listReplicas() {
    return nodes.values().stream().map(RunningNode::replica).toList();
  }

  Optional<String> findLeader() {
    return nodes.keySet().stream()
        .filter(name -> !isolatedNodes.contains(name) && getReplica(name).isLeader())
        .findAny();
  }

  String awaitLeader() {
    return awaitCondition().until(this::findLeader, Optional::isPresent).orElseThrow();
  }

  void electLeader(String name) {
    awaitCondition()
        .ignoreExceptions()
        .until(
            () -> {
              getReplica(awaitLeader()).transferLeadership(name).get();
              return getReplica(name).isLeader();
            });
  }

  CompletableFuture<Integer> proposeValue(String name, String value) {
    return getReplica(name).proposeEntry(ByteString.copyFromUtf8(value));
  }

  /** Commits {@code value} at least once, through any leader change. */
  void commitValue(String value) {
    awaitCondition()
        .pollDelay(Duration.ZERO)
        .ignoreExceptions()
        .until(() -> proposeValue(findLeader().orElseThrow(), value).get() > 0);
  }

  /** Waits until every running node has rejoined with the same state, and returns that state. */
  List<String> awaitConvergence() {
    String marker = "marker-" + System.nanoTime();
    commitValue(marker);
    ListStateMachine reference = getState(awaitLeader());
    awaitCondition()
        .untilAsserted(
            () ->
                assertThat(nodes.values())
                    .allSatisfy(
                        node -> {
                          assertThat(node.replica().isCaughtUp()).isTrue();
                          assertThat(node.state().getValues())
                              .contains(marker)
                              .isEqualTo(reference.getValues());
                        }));
    return reference.getValues();
  }

  void assertNoLeaderIsElected() {
    awaitCondition().until(() -> findLeader().isEmpty());
    awaitCondition()
        .failFast(() -> findLeader().isPresent())
        .during(ELECTION_TIMEOUT.multipliedBy(4))
        .until(() -> findLeader().isEmpty());
  }

  @Override
  public void close() {
    channels.close();
    stopNodes(nodes.keySet().toArray(String[]::new));
  }

  private Optional<Channel> findChannel(String sender, String receiver) {
    ClientInterceptor partition =
        new ClientInterceptor() {
          @Override
          public <Q, R> ClientCall<Q, R> interceptCall(
              MethodDescriptor<Q, R> method, CallOptions options, Channel next) {
            if (FileTransferGrpc.SERVICE_NAME.equals(method.getServiceName())) {
              if (nodesWithoutFileTransfers.contains(sender)
                  || nodesWithoutFileTransfers.contains(receiver)) {
                throw Status.UNAVAILABLE.asRuntimeException();
              }
              return next.newCall(method, options);
            }
            return new SimpleForwardingClientCall<>(next.newCall(method, options)) {
              @Override
              public void sendMessage(Q message) {
                var request = (RaftRequest) message;
                senderThreadNames.add(Thread.currentThread().getName());
                if (request.getSerializedSize() > maxRequestBytes) {
                  blockedStreams.add(this);
                }
                if (!blockedStreams.contains(this)
                    && !blockedLinks.contains(List.of(sender, receiver))
                    && !isolatedNodes.contains(sender)
                    && !isolatedNodes.contains(receiver)
                    && !methodsToDrop.remove(request.getMethod())) {
                  super.sendMessage(message);
                }
              }
            };
          }
        };
    return Optional.ofNullable(nodes.get(receiver))
        .map(node -> channels.getChannel("127.0.0.1:" + node.server().getPort()))
        .map(channel -> ClientInterceptors.intercept(channel, partition));
  }
}
