package io.tidemark.node;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import com.google.common.collect.Lists;
import com.google.common.io.Closer;
import com.google.protobuf.ByteString;
import io.grpc.Channel;
import io.tidemark.api.GroupId;
import io.tidemark.api.IncarnationId;
import io.tidemark.api.Key;
import io.tidemark.api.KeyRange;
import io.tidemark.api.KeyRanges;
import io.tidemark.api.TaskName;
import io.tidemark.api.proto.InitializeClusterRequest;
import io.tidemark.api.proto.NodeAdminGrpc;
import io.tidemark.api.restore.RestoreTarget;
import io.tidemark.backupadapter.ClusterRestoreTarget;
import io.tidemark.backupadapter.NodeAdapter;
import io.tidemark.backupadapter.RegistryHooks;
import io.tidemark.client.CommitResult;
import io.tidemark.client.KeyValue;
import io.tidemark.client.TidemarkClient;
import io.tidemark.client.admin.ClusterAdmin;
import io.tidemark.metadata.MetadataClient;
import io.tidemark.metadata.TestZooKeeper;
import io.tidemark.node.group.HostedGroup;
import io.tidemark.placement.PlacementServer;
import io.tidemark.registry.task.TaskRecord;
import io.tidemark.registry.task.TaskRegistry;
import io.tidemark.registry.task.TaskSpec;
import io.tidemark.runtime.ServerContext;
import io.tidemark.runtime.ServerSettings;
import io.tidemark.runtime.config.ClusterConfig;
import io.tidemark.runtime.rpc.ChannelPool;
import io.tidemark.runtime.rpc.RpcErrors;
import io.tidemark.runtime.text.Addresses;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Random;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.apache.commons.io.FileUtils;
import org.apache.curator.test.InstanceSpec;
import org.awaitility.core.ConditionFactory;
import org.junit.jupiter.api.extension.AfterAllCallback;
import org.junit.jupiter.api.extension.BeforeAllCallback;
import org.junit.jupiter.api.extension.ExtensionContext;

/**
 * ZooKeeper, a placement server and three nodes in this JVM, shared by all tests of a class. The
 * initial regions start at "", "h" and "p", in groups 1, 2 and 3.
 */
public final class InProcessCluster implements BeforeAllCallback, AfterAllCallback {
  public static final Duration TIMEOUT = Duration.ofSeconds(90);
  public static final List<String> NODE_NAMES = List.of("node-1", "node-2", "node-3");
  public static final List<GroupId> GROUPS =
      List.of(new GroupId(1), new GroupId(2), new GroupId(3));

  private record RunningNode(ServerContext context, MetadataClient metadata, NodeAdapter adapter) {}

  private final Map<String, String> configOverrides;
  private final Closer resources = Closer.create();
  private final Map<String, RunningNode> nodes = new ConcurrentHashMap<>();
  private Path directory;
  private ClusterConfig config;
  private MetadataClient metadata;
  private ChannelPool channels;
  private TidemarkClient client;

  public InProcessCluster(Map<String, String> configOverrides) {
    this.configOverrides = configOverrides;
  }

  @Override
  public void beforeAll(ExtensionContext context) throws Exception {
    directory = Files.createTempDirectory("tidemark-");
    resources.register(() -> FileUtils.deleteDirectory(directory.toFile()));
    List<String> metadataAddresses = List.of(startZooKeeper());
    String placementAddress =
        Addresses.formatAddress(Addresses.LOOPBACK_HOST, InstanceSpec.getRandomPort());
    config =
        ClusterConfig.create("test", metadataAddresses, List.of(placementAddress), List.of())
            .withOverrides(configOverrides);
    startPlacement(
        ClusterConfig.create("test", metadataAddresses, List.of(placementAddress), List.of()));
    metadata = MetadataClient.connect(config);
    resources.register(metadata::close);
    channels = new ChannelPool(config);
    resources.register(channels::close);
    for (String name : NODE_NAMES) {
      startNode(name);
      resources.register(() -> stopNode(name));
    }
    client = TidemarkClient.connect(config, channels);
    resources.register(client::close);
    initializeCluster("p", "h");
  }

  public TidemarkClient getClient() {
    return client;
  }

  public ClusterConfig getConfig() {
    return config;
  }

  public Path getDataDirectory(String name) {
    return directory.resolve(name);
  }

  public ClusterAdmin getAdmin() {
    return client.getAdmin();
  }

  public MetadataClient getMetadata() {
    return metadata;
  }

  public List<Node> listNodes() {
    return Lists.transform(listAdapters(), NodeAdapter::getNode);
  }

  public List<NodeAdapter> listAdapters() {
    return nodes.values().stream().map(RunningNode::adapter).toList();
  }

  public Node getNode(String name) {
    return getAdapter(name).getNode();
  }

  public NodeAdapter getAdapter(String name) {
    return nodes.get(name).adapter();
  }

  public RestoreTarget getRestoreTarget() {
    return new ClusterRestoreTarget(client, config, metadata, channels);
  }

  public Channel getChannel(String name) {
    return channels.getChannel(nodes.get(name).context().getAdvertisedAddress());
  }

  public void initializeCluster(String... splitKeys) {
    var request = InitializeClusterRequest.newBuilder().setNodeCount(NODE_NAMES.size());
    Stream.of(splitKeys).map(ByteString::copyFromUtf8).forEach(request::addSplitKeys);
    RpcErrors.call(
        () ->
            NodeAdminGrpc.newBlockingStub(getChannel(NODE_NAMES.getFirst()))
                .withWaitForReady()
                .withDeadlineAfter(TIMEOUT)
                .initializeCluster(request.build()));
  }

  public void startNode(String name) throws IOException {
    startNode(name, Map.of());
  }

  /** Starts a node whose configuration differs from the cluster's by {@code nodeOverrides}. */
  public void startNode(String name, Map<String, String> nodeOverrides) throws IOException {
    ServerContext context = openContext(name, config.withOverrides(nodeOverrides));
    MetadataClient nodeMetadata = MetadataClient.connect(config);
    nodes.put(
        name,
        new RunningNode(context, nodeMetadata, new NodeAdapter(context, nodeMetadata, Map.of())));
  }

  public void stopNode(String name) throws IOException {
    RunningNode running = nodes.remove(name);
    if (running != null) {
      running.adapter().close();
      running.metadata().close();
      running.context().close();
    }
  }

  /** Returns the name of the node that leads {@code group}, once there is one. */
  public String awaitLeader(GroupId group) {
    return waitUpToTimeout()
        .until(
            () ->
                nodes.keySet().stream()
                    .filter(name -> getAdapter(name).getFeed().listLedGroups().contains(group))
                    .findAny(),
            Optional::isPresent)
        .orElseThrow();
  }

  public HostedGroup awaitLeaderReplica(GroupId group) {
    return getNode(awaitLeader(group)).getGroups().getGroup(group);
  }

  /** Commits {@code values} in one transaction. */
  public void putValues(Map<Key, ByteString> values) {
    assertThat(client.runTransaction(transaction -> values.forEach(transaction::put)))
        .isInstanceOf(CommitResult.Committed.class);
  }

  public Map<Key, ByteString> scanPrefix(String prefix) {
    return client
        .openSnapshot()
        .scan(KeyRanges.of(KeyRange.ofPrefix(Key.ofUtf8(prefix))))
        .collect(Collectors.toMap(KeyValue::key, KeyValue::value));
  }

  /** Registers a task for all keys that starts now. No agent or coordinator serves it. */
  public TaskRecord registerTask() {
    IncarnationId incarnation = IncarnationId.generate();
    var spec =
        new TaskSpec(
            new TaskName(incarnation.value()),
            incarnation,
            directory.toUri().toString(),
            client.fetchTimestamp(),
            KeyRanges.ALL,
            Duration.ofSeconds(2));
    return TaskRegistry.of(metadata).registerTask(spec).findTask(incarnation).orElseThrow();
  }

  /** Returns {@code count} keys under {@code prefix}, with incompressible values. */
  public static Map<Key, ByteString> createValues(String prefix, int count, int valueBytes) {
    var random = new Random(prefix.hashCode());
    Map<Key, ByteString> values = new HashMap<>();
    for (int index = 0; index < count; index++) {
      byte[] value = new byte[valueBytes];
      random.nextBytes(value);
      values.put(Key.ofUtf8("%s%05d".formatted(prefix, index)), ByteString.copyFrom(value));
    }
    return values;
  }

  public static ConditionFactory waitUpToTimeout() {
    return await().atMost(TIMEOUT).pollDelay(Duration.ZERO).pollInterval(Duration.ofMillis(50));
  }

  @Override
  public void afterAll(ExtensionContext context) throws IOException {
    resources.close();
  }

  private String startZooKeeper() throws Exception {
    return resources
        .register(TestZooKeeper.startServer(directory.resolve("metadata")))
        .getConnectString();
  }

  /** Placement moves regions as a client of itself, so its configuration has its own address. */
  private void startPlacement(ClusterConfig placementConfig) {
    String name = "placement-1";
    var context =
        ServerContext.open(
            new ServerSettings(
                name,
                placementConfig,
                getDataDirectory(name),
                placementConfig.placementAddresses().getFirst(),
                /* advertisedAddress= */ null,
                Addresses.formatAddress(Addresses.LOOPBACK_HOST, 0),
                /* insecure= */ false));
    resources.register(context::close);
    resources.register(new PlacementServer(context, RegistryHooks::isRestoring)::close);
  }

  private ServerContext openContext(String name, ClusterConfig serverConfig) {
    return ServerContext.open(
        ServerSettings.onLoopback(name, serverConfig, getDataDirectory(name)));
  }
}
