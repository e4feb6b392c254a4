package io.tidemark.node;

import com.google.common.io.Closer;
import io.grpc.Channel;
import io.tidemark.api.GroupId;
import io.tidemark.api.UnavailableException;
import io.tidemark.client.TidemarkClient;
import io.tidemark.metadata.MetadataClient;
import io.tidemark.metadata.topology.Member;
import io.tidemark.metadata.topology.MemberRole;
import io.tidemark.node.admin.GroupAdministrator;
import io.tidemark.node.admin.GroupRollbackService;
import io.tidemark.node.admin.NodeAdminService;
import io.tidemark.node.admin.RegionAdministrator;
import io.tidemark.node.bootstrap.ClusterInitializer;
import io.tidemark.node.bootstrap.MetadataRebuildService;
import io.tidemark.node.bootstrap.MetadataRebuildService.LocalReplicas;
import io.tidemark.node.bootstrap.NodeInventories;
import io.tidemark.node.feed.FloorClient;
import io.tidemark.node.feed.FloorService;
import io.tidemark.node.feed.TimestampCloser;
import io.tidemark.node.group.AssignmentReconciler;
import io.tidemark.node.group.CommittedMembers;
import io.tidemark.node.group.DiskOrigin;
import io.tidemark.node.group.HostedGroup;
import io.tidemark.node.group.HostedGroups;
import io.tidemark.node.group.OverrideCopier;
import io.tidemark.node.group.OverrideFiles;
import io.tidemark.node.group.PeerProbe;
import io.tidemark.node.group.RemovalCheck;
import io.tidemark.node.group.ReplicaComparer;
import io.tidemark.node.group.ReplicaSupervisor;
import io.tidemark.node.health.LeaderEligibility;
import io.tidemark.node.health.MetadataLinkMonitor;
import io.tidemark.node.health.ProgressMonitor;
import io.tidemark.node.ingest.FileReplicator;
import io.tidemark.node.ingest.FileStager;
import io.tidemark.node.kv.KvService;
import io.tidemark.node.maintenance.NodeMaintenance;
import io.tidemark.node.move.MoveTargetClient;
import io.tidemark.node.move.MoveTargetService;
import io.tidemark.node.move.RegionMover;
import io.tidemark.node.peer.PeerLeaderCaller;
import io.tidemark.placement.HeartbeatSender;
import io.tidemark.placement.LedGroup;
import io.tidemark.placement.metadata.GroupAssignment;
import io.tidemark.placement.metadata.StoreMetadata;
import io.tidemark.replication.RaftReplicaHost;
import io.tidemark.replication.Replica;
import io.tidemark.replication.ReplicaHost;
import io.tidemark.replication.transport.StreamType;
import io.tidemark.runtime.ServerContext;
import io.tidemark.runtime.concurrent.PeriodicTask;
import io.tidemark.runtime.config.ClusterConfig;
import io.tidemark.runtime.config.ScrubSchedule;
import io.tidemark.runtime.rpc.ChannelPool;
import io.tidemark.runtime.rpc.Role;
import java.io.Closeable;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;

/** A storage server. This class starts its parts in dependency order, and stops them in reverse. */
public final class Node implements Closeable {
  private static final Duration MOVE_RESUME_INTERVAL = Duration.ofSeconds(1);

  private static final Duration OVERRIDE_COPY_INTERVAL = Duration.ofSeconds(1);

  private static final Duration HANDOFF_TIMEOUT = Duration.ofSeconds(3);

  private final ServerContext context;
  private final ClusterConfig config;
  private final MetadataClient metadata;
  private final Closer parts;
  private final TidemarkClient client;
  private final HostedGroups groups;
  private final TimestampCloser closer;
  private final FileReplicator fileReplicator = new FileReplicator(this::findChannel);
  private final FileStager fileStager;

  private Node(
      ServerContext context,
      MetadataClient metadata,
      Map<String, String> labels,
      BackupHooks hooks,
      Closer parts)
      throws IOException {
    this.context = context;
    this.config = context.getConfig();
    this.metadata = metadata;
    this.parts = parts;
    String name = context.getName();
    NodeDirectory directory =
        parts.register(
            NodeDirectory.lockDirectory(context.getDataDirectory(), config.clusterId(), name));
    parts.register(
        metadata.registerServer(context, MemberRole.NODE, labels, directory.loadDiskId())::close);
    client = TidemarkClient.connect(config, context.getChannelPool());
    parts.register(client::close);

    ReplicaHost replicaHost = startReplicaHost(directory);
    fileStager =
        new FileStager(
            name,
            replicaHost.getFileTransfers(),
            fileReplicator,
            this::listReplicas,
            metadata.getClusterVersion()::getActiveVersion);
    var origin = new DiskOrigin(context.getDataDirectory(), replicaHost, metadata);
    if (!StoreMetadata.of(metadata).getGroupTable().readValue().groups().isEmpty()) {
      origin.verifyDisk();
    }
    var overrideCopier = new OverrideCopier(metadata, origin, replicaHost);
    var removalCheck = new RemovalCheck(name, new CommittedMembers(this::getChannel));
    var supervisor =
        new ReplicaSupervisor(
            name,
            metadata,
            replicaHost,
            directory.getStoreDirectory(),
            config.store(),
            origin,
            removalCheck);
    parts.register(supervisor::close);
    groups = supervisor.getGroups();
    context.getHttpEndpoint().addHealthCheck("replicas", supervisor::hasRecovered);
    startOverrideCopier(overrideCopier);
    var probe = new PeerProbe(name, this::findChannel);
    startComparer(supervisor, probe);
    parts.register(
        new AssignmentReconciler(
                name, groups, metadata, config.store(), probe, overrideCopier, hooks::failLiveTasks)
            ::close);

    closer = startCloser();
    var maintenance = new NodeMaintenance(context, metadata, groups, closer, client, probe);
    parts.register(maintenance::close);
    var rollbackService = new GroupRollbackService(groups, client, fileReplicator);
    parts.register(rollbackService::close);
    context.getRpcServer().addService(rollbackService, Role.ADMIN);
    startKvService();
    startAdminServices(
        startHeartbeats(),
        startMonitor(probe, hooks),
        new LocalReplicas(
            name, origin, replicaHost, groups, new OverrideFiles(context.getDataDirectory())));

    parts.register(() -> replicaHost.transferAllLeaderships(HANDOFF_TIMEOUT));
  }

  /**
   * Starts a node and registers it. Its replicas recover in the background.
   *
   * @param labels the node's failure domains; see {@link Member#labels}
   */
  public static Node start(
      ServerContext context, MetadataClient metadata, Map<String, String> labels, BackupHooks hooks)
      throws IOException {
    Closer parts = Closer.create();
    try {
      return new Node(context, metadata, labels, hooks, parts);
    } catch (IOException | RuntimeException e) {
      parts.close();
      throw e;
    }
  }

  public TidemarkClient getClient() {
    return client;
  }

  public TimestampCloser getTimestampCloser() {
    return closer;
  }

  public FileReplicator getFileReplicator() {
    return fileReplicator;
  }

  public FileStager getFileStager() {
    return fileStager;
  }

  public HostedGroups getGroups() {
    return groups;
  }

  /** Hands the led groups to other replicas, and stops. */
  @Override
  public void close() throws IOException {
    parts.close();
  }

  private ReplicaHost startReplicaHost(NodeDirectory directory) {
    var controlChannels = context.createChannelPool();
    parts.register(controlChannels::close);
    var replicaHost =
        new RaftReplicaHost(
            context.getName(),
            directory.getRaftDirectory(),
            config.store(),
            (node, type) ->
                type == StreamType.CONTROL
                    ? findChannel(node, controlChannels)
                    : findChannel(node));
    parts.register(replicaHost::close);
    context.getRpcServer().addDirectService(replicaHost.getService(), Role.NODE);
    context.getRpcServer().addDirectService(replicaHost.getFileTransfers().getService(), Role.NODE);
    return replicaHost;
  }

  private void startComparer(ReplicaSupervisor supervisor, PeerProbe probe) {
    var schedule = new ScrubSchedule(config.store().scrubPeriod());
    var comparer = new ReplicaComparer(supervisor, probe, schedule);
    parts.register(comparer::close);
    context.getRpcServer().addService(comparer.getService(), Role.NODE);
  }

  private TimestampCloser startCloser() {
    var service = new FloorService(groups);
    context.getRpcServer().addService(service, Role.NODE);
    return new TimestampCloser(
        client,
        config.store(),
        service,
        new FloorClient(
            service,
            StoreMetadata.of(metadata).getGroupTable(),
            this::getChannel,
            config.store().lockPushTimeout()));
  }

  private void startKvService() {
    var service = new KvService(groups, client, StoreMetadata.of(metadata).getRejoinMarker());
    parts.register(service::close);
    context.getRpcServer().addDirectService(service, Role.CLIENT);
  }

  private HeartbeatSender startHeartbeats() {
    var heartbeats =
        new HeartbeatSender(context, metadata.getMembership(), this::describeLedGroups);
    parts.register(heartbeats::close);
    groups.addLeadershipListener(heartbeats::requestHeartbeat);
    return heartbeats;
  }

  private LeaderEligibility startMonitor(PeerProbe probe, BackupHooks hooks) {
    var eligibility = new LeaderEligibility(config.store().leaderReturnDelay());
    hooks.monitorOverload(eligibility::isOverloaded);
    var monitor =
        new ProgressMonitor(
            groups, probe, eligibility, config.store().electionTimeout(), hooks::getUploadAges);
    // Virtual threads that wait for a stalled disk inside RocksDB can occupy every carrier.
    Thread.Builder platformThread = Thread.ofPlatform().name("progress-monitor").daemon();
    parts.register(
        PeriodicTask.start(platformThread, Duration.ZERO, monitor::sleepAndCheckProgress)::close);
    var link =
        new MetadataLinkMonitor(groups, probe, eligibility, metadata.getSession()::isConnected);
    parts.register(
        PeriodicTask.start("metadata-link", MetadataLinkMonitor.CHECK_INTERVAL, link::checkLink)
            ::close);
    return eligibility;
  }

  private void startOverrideCopier(OverrideCopier copier) {
    // A virtual thread that waits for a stalled disk would occupy its carrier.
    PeriodicTask task =
        PeriodicTask.start(
            Thread.ofPlatform().name("override-copier").daemon(),
            OVERRIDE_COPY_INTERVAL,
            () -> copier.updateFiles(groups));
    parts.register(task::close);
    StoreMetadata.of(metadata).getLossyOverrides().addListener(task::requestRun);
  }

  private void startAdminServices(
      HeartbeatSender heartbeats, LeaderEligibility eligibility, LocalReplicas localReplicas) {
    var caller = new PeerLeaderCaller(StoreMetadata.of(metadata).getGroupTable(), this::getChannel);
    var inventories = new NodeInventories(this::getChannel);
    var initializer =
        new ClusterInitializer(metadata, caller, inventories, config.store().groupsPerNode());
    context
        .getRpcServer()
        .addService(
            new MetadataRebuildService(
                localReplicas, StoreMetadata.of(metadata), initializer, inventories),
            Role.ADMIN);
    var service =
        new NodeAdminService(
            initializer,
            new RegionAdministrator(
                groups,
                StoreMetadata.of(metadata).getLossyOverrides(),
                startMover(caller),
                heartbeats::requestHeartbeat),
            new GroupAdministrator(
                context.getName(),
                groups,
                StoreMetadata.of(metadata).getGroupTable(),
                eligibility,
                new PeerProbe(context.getName(), this::findChannel),
                context.getChannelPool()));
    context.getRpcServer().addService(service, Role.ADMIN, NodeAdminService.METHOD_ROLES);
    context
        .getRpcServer()
        .addService(
            new MoveTargetService(groups, fileReplicator, heartbeats::requestHeartbeat), Role.NODE);
  }

  private RegionMover startMover(PeerLeaderCaller caller) {
    var targetClient = new MoveTargetClient(caller, config.store().electionTimeout());
    var mover =
        new RegionMover(
            targetClient, fileStager, client::fetchTimestamp, config.store().fileMoveBytes());
    parts.register(mover::close);
    PeriodicTask resumeTask =
        PeriodicTask.start(
            "resume-moves", MOVE_RESUME_INTERVAL, () -> groups.forEachLedGroup(mover::resumeMoves));
    parts.register(resumeTask::close);
    groups.addLeadershipListener(resumeTask::requestRun);
    return mover;
  }

  private List<LedGroup> describeLedGroups() {
    List<LedGroup> ledGroups = new ArrayList<>();
    for (HostedGroup group : groups.listGroups()) {
      Replica<?> replica = group.getReplica();
      replica
          .findLeaderTerm()
          .ifPresent(
              term ->
                  ledGroups.add(
                      new LedGroup(
                          group.getId(),
                          term,
                          replica.getMembers(),
                          replica.listCaughtUpMembers(),
                          group.getStore().getRegions())));
    }
    return ledGroups;
  }

  private List<String> listReplicas(GroupId group) {
    return StoreMetadata.of(metadata)
        .getGroupTable()
        .getCachedValue()
        .findGroup(group)
        .map(GroupAssignment::replicas)
        .orElse(List.of());
  }

  private Channel getChannel(String node) {
    return findChannel(node)
        .orElseThrow(() -> new UnavailableException(node + " has no registered address"));
  }

  private Optional<Channel> findChannel(String node) {
    return findChannel(node, context.getChannelPool());
  }

  private Optional<Channel> findChannel(String node, ChannelPool channels) {
    return metadata.getMembership().findChannel(node, channels);
  }
}
