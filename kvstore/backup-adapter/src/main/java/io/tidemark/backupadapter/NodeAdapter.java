package io.tidemark.backupadapter;

import com.google.common.io.Closer;
import io.tidemark.agent.BackupAgent;
import io.tidemark.api.restore.RestoreSink;
import io.tidemark.api.restore.StandbyStore;
import io.tidemark.backupadapter.retention.ClusterBacklogLimit;
import io.tidemark.backupadapter.retention.TaskRetention;
import io.tidemark.backupadapter.standby.ClusterStandbyStore;
import io.tidemark.backupadapter.standby.GroupRoleService;
import io.tidemark.backupadapter.standby.SuccessorGate;
import io.tidemark.metadata.MetadataClient;
import io.tidemark.node.Node;
import io.tidemark.placement.metadata.GroupAssignment;
import io.tidemark.placement.metadata.StoreMetadata;
import io.tidemark.restore.rollback.RollbackReleaser;
import io.tidemark.restore.standby.StandbyService;
import io.tidemark.restore.standby.SuccessorWatch;
import io.tidemark.restore.worker.RestoreWorkerService;
import io.tidemark.runtime.ServerContext;
import io.tidemark.runtime.concurrent.PeriodicTask;
import io.tidemark.runtime.rpc.Role;
import java.io.Closeable;
import java.io.IOException;
import java.util.Comparator;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;

/** A node with its change feed, its restore sink and the jobs that retain history for tasks. */
public final class NodeAdapter implements Closeable {
  private final ServerContext context;
  private final MetadataClient metadata;
  private final Closer parts = Closer.create();
  private final Node node;
  private final StoreFeed feed;
  private final StoreRestoreSink restoreSink;

  /** Starts the node; see {@link Node#start}. */
  public NodeAdapter(ServerContext context, MetadataClient metadata, Map<String, String> labels)
      throws IOException {
    this.context = context;
    this.metadata = metadata;
    var hooks = new RegistryHooks(metadata);
    node =
        parts.register(
            Node.start(context, metadata, ClusterBacklogLimit.addLabels(labels, context), hooks));
    TaskRetention retention;
    try {
      var successorWatch = new SuccessorWatch(metadata, this::openStandbyStore, this::countNodes);
      parts.register(successorWatch::close);
      node.getGroups().setPrewriteCheck(new SuccessorGate(successorWatch)::checkPrewrite);
      retention =
          new TaskRetention(context, metadata, node.getGroups(), node.getClient()::fetchTimestamp);
    } catch (RuntimeException e) {
      parts.close();
      throw e;
    }
    parts.register(retention::close);
    feed =
        new StoreFeed(
            node.getGroups(),
            node.getTimestampCloser(),
            context.getConfig().store().historyWindow(),
            retention::getProjectedBacklogLimitBytes,
            hooks,
            metadata.getClusterVersion()::getActiveVersion);
    var target =
        new ClusterRestoreTarget(
            node.getClient(), context.getConfig(), metadata, context.getChannelPool());
    context
        .getRpcServer()
        .addService(
            new GroupRoleService(node.getGroups(), metadata.getClusterVersion()), Role.ADMIN);
    restoreSink = new StoreRestoreSink(node.getGroups(), target, node.getFileStager());
    context
        .getRpcServer()
        .addService(
            new GroupRestoreService(node.getGroups(), restoreSink, context.getDiskReserve()),
            Role.ADMIN);
  }

  /**
   * Starts the backup agent, the restore worker, the standby and the release of abandoned
   * rollbacks.
   */
  public void startBackupServices() {
    parts.register(BackupAgent.start(context, metadata, feed, feed));
    RestoreWorkerService.registerService(context, restoreSink);
    parts.register(
        new StandbyService(context, metadata, this::openStandbyStore, this::hostsLowestGroup)
            ::close);
    var releaser =
        new RollbackReleaser(
            metadata,
            this::listLedRollbackIds,
            () -> new ClusterRollbackTarget(context.getConfig(), metadata),
            Thread::startVirtualThread);
    parts.register(
        PeriodicTask.start("release-rollbacks", RollbackReleaser.POLL_INTERVAL, releaser)::close);
  }

  private StandbyStore openStandbyStore() {
    return new ClusterStandbyStore(context.getConfig(), metadata, context.getChannelPool());
  }

  /** Counts the nodes that have a replica, without I/O. */
  private int countNodes() {
    Set<String> nodes = new HashSet<>();
    StoreMetadata.of(metadata)
        .getGroupTable()
        .getCachedValue()
        .groups()
        .forEach(group -> nodes.addAll(group.replicas()));
    return nodes.size();
  }

  /** Selects a few nodes in different zones, whatever the size of the cluster. */
  private boolean hostsLowestGroup() {
    return StoreMetadata.of(metadata).getGroupTable().getCachedValue().groups().stream()
        .min(Comparator.comparing(GroupAssignment::group))
        .filter(lowest -> lowest.replicas().contains(context.getName()))
        .isPresent();
  }

  private Set<String> listLedRollbackIds() {
    Set<String> ids = new HashSet<>();
    node.getGroups()
        .forEachLedGroup(
            group ->
                group.getStore().listRollbacks().forEach(state -> ids.add(state.getRollbackId())));
    return ids;
  }

  public Node getNode() {
    return node;
  }

  public StoreFeed getFeed() {
    return feed;
  }

  public RestoreSink getRestoreSink() {
    return restoreSink;
  }

  @Override
  public void close() throws IOException {
    parts.close();
  }
}
