package io.tidemark.testkit.bench.advancer;

import io.tidemark.api.feed.Watermark;
import io.tidemark.archive.BackupLayout;
import io.tidemark.metadata.MetadataClient;
import io.tidemark.metadata.topology.Member;
import io.tidemark.metadata.topology.MemberRole;
import io.tidemark.metadata.topology.Membership;
import io.tidemark.runtime.concurrent.ConcurrentCalls;
import io.tidemark.runtime.config.ClusterConfig;
import io.tidemark.runtime.rpc.ProcessIdentity;
import io.tidemark.runtime.rpc.Role;
import io.tidemark.runtime.rpc.RpcServer;
import io.tidemark.runtime.text.Addresses;
import io.tidemark.storage.ObjectStore;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;
import java.util.stream.Gatherers;
import java.util.stream.IntStream;

/** Synthetic nodes in this process, each a registered member with its own port. Not thread-safe. */
final class SyntheticFleet implements AutoCloseable {
  private static final int MAX_CONCURRENT_REGISTRATIONS = 64;

  /** The objects are reused in rotation. There are more than the owner remembers as found. */
  private static final int MAX_OBJECT_COUNT = 5000;

  private record Node(String name, SyntheticAgent agent, RpcServer server) {}

  private final List<Node> nodes = new ArrayList<>();
  private final List<Membership.Registration> registrations = new ArrayList<>();
  private final MetadataClient metadata;
  private final List<String> objectNames = new ArrayList<>();
  private int flushCount;

  SyntheticFleet(ClusterConfig config) {
    metadata = MetadataClient.connect(config);
  }

  void startNodes(int nodeCount, Function<String, SyntheticAgent> agentFactory) {
    for (int number = 1; number <= nodeCount; number++) {
      String name = "node-" + number;
      var node =
          new Node(
              name,
              agentFactory.apply(name),
              RpcServer.start(
                  Addresses.formatAddress(Addresses.LOOPBACK_HOST, 0),
                  ProcessIdentity.ofServer(metadata.getClusterId(), name)));
      nodes.add(node);
      node.server().addService(node.agent(), Role.NODE);
    }
    nodes.stream()
        .map(
            node ->
                new Member(
                    node.name(),
                    MemberRole.NODE,
                    Addresses.formatAddress(Addresses.LOOPBACK_HOST, node.server().getPort()),
                    Map.of()))
        .gather(
            Gatherers.mapConcurrent(
                MAX_CONCURRENT_REGISTRATIONS, metadata.getMembership()::registerMember))
        .forEach(registrations::add);
  }

  /** Stores the empty log objects that {@code flushCount} flushes refer to. */
  void storeObjects(ObjectStore storage, BackupLayout layout, long flushCount) {
    for (int index = 0;
        index < Math.min(MAX_OBJECT_COUNT, flushCount * countUploadGroups());
        index++) {
      // The name is as long as that of a real combined object.
      objectNames.add("log/synthetic/%060d".formatted(index));
    }
    ConcurrentCalls.runAll(
        objectNames,
        MAX_CONCURRENT_REGISTRATIONS,
        name -> storage.putImmutable(layout.getRootDirectory() + name, new byte[1]));
  }

  /**
   * Reports each watermark from the node with the same index. The nodes that share an object report
   * together, and the objects are stored evenly over {@code spread}.
   */
  void reportFlush(List<Watermark> watermarks, TransactionHistory transactions, Duration spread)
      throws InterruptedException {
    flushCount++;
    long startNanos = System.nanoTime();
    for (int firstIndex = 0; firstIndex < watermarks.size(); firstIndex += getNodesPerObject()) {
      long dueNanos = startNanos + spread.toNanos() * firstIndex / watermarks.size();
      TimeUnit.NANOSECONDS.sleep(dueNanos - System.nanoTime());
      IntStream.range(firstIndex, Math.min(watermarks.size(), firstIndex + getNodesPerObject()))
          .parallel()
          .forEach(index -> reportWatermark(index, watermarks.get(index), transactions));
    }
  }

  void reportWatermark(int nodeIndex, Watermark watermark, TransactionHistory transactions) {
    int objectIndex = flushCount * countUploadGroups() + nodeIndex / getNodesPerObject();
    nodes
        .get(nodeIndex)
        .agent()
        .reportFlush(watermark, transactions, objectNames.get(objectIndex % objectNames.size()));
  }

  private int countUploadGroups() {
    return Math.ceilDiv(nodes.size(), getNodesPerObject());
  }

  /** The size of the upload groups that real agents form. */
  private int getNodesPerObject() {
    return Math.clamp(Math.ceilDiv(nodes.size(), 16), 16, 32);
  }

  void sendHeartbeats() {
    nodes.forEach(node -> node.agent().sendHeartbeat());
  }

  @Override
  public void close() {
    try (metadata;
        ExecutorService executor = Executors.newVirtualThreadPerTaskExecutor()) {
      nodes.forEach(node -> executor.execute(node.server()::close));
      registrations.forEach(registration -> executor.execute(registration::close));
    }
  }
}
