package io.tidemark.node.group;

import com.google.common.base.Throwables;
import com.google.common.collect.Lists;
import io.prometheus.metrics.core.metrics.Counter;
import io.tidemark.api.GroupId;
import io.tidemark.api.UnavailableException;
import io.tidemark.metadata.MetadataClient;
import io.tidemark.metadata.zookeeper.Document;
import io.tidemark.placement.metadata.GroupAssignment;
import io.tidemark.placement.metadata.GroupTable;
import io.tidemark.placement.metadata.RejoinMarker;
import io.tidemark.placement.metadata.StoreMetadata;
import io.tidemark.protocol.DamagedFileException;
import io.tidemark.replication.ReplicaHost;
import io.tidemark.replication.ReplicaListener;
import io.tidemark.replication.StoredLog;
import io.tidemark.replication.rejoin.RejoinRecords;
import io.tidemark.runtime.concurrent.PeriodicTask;
import io.tidemark.runtime.config.StoreConfig;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Keeps the node's replicas in line with the group table: starts the assigned ones, restarts failed
 * ones, rebuilds damaged ones, and deletes those that have been assigned elsewhere.
 */
public final class ReplicaSupervisor implements AutoCloseable {
  private static final Logger logger = LoggerFactory.getLogger(ReplicaSupervisor.class);

  /** Also the delay between attempts to start a replica that fails, as on a full disk. */
  private static final Duration RECONCILE_INTERVAL = Duration.ofSeconds(2);

  /** An old copy of a disk is recognized if it is older than about this long. */
  private static final Duration PROGRESS_INTERVAL = Duration.ofSeconds(10);

  /** The same for the leader of a group that has a member down or behind. */
  private static final Duration DEGRADED_PROGRESS_INTERVAL = Duration.ofSeconds(1);

  private static final Counter FAILURES =
      Counter.builder()
          .name("tidemark_node_replica_failures_total")
          .help("Replicas that failed to start, or stopped after a disk or state machine error.")
          .register();

  private final String nodeName;
  private final Document<GroupTable> groupTable;
  private final ReplicaHost replicaHost;
  private final Path storeDirectory;
  private final DiskOrigin origin;
  private final RemovalCheck removalCheck;
  private final ReplicaFactory factory;
  private final HostedGroups groups = new HostedGroups();
  private final Set<GroupId> failedGroups = ConcurrentHashMap.newKeySet();
  private final RejoinMarker rejoinMarker;
  private final ProgressRecorder progress;
  private final UsedGroupIds usedGroupIds;
  private final OverrideGuard overrideGuard;
  private final ShutdownRecorder shutdownRecorder;
  private final PeriodicTask reconcileTask;
  private final PeriodicTask progressTask;
  private final PeriodicTask diskProbeTask;
  private final ReplicaRepairer repairer;
  private volatile boolean hasRecovered;
  private boolean isClosed;

  /** Starts supervising. {@code storeDirectory} holds only state that Raft can rebuild. */
  public ReplicaSupervisor(
      String nodeName,
      MetadataClient metadata,
      ReplicaHost replicaHost,
      Path storeDirectory,
      StoreConfig config,
      DiskOrigin origin,
      RemovalCheck removalCheck) {
    this.origin = origin;
    this.removalCheck = removalCheck;
    this.nodeName = nodeName;
    this.groupTable = StoreMetadata.of(metadata).getGroupTable();
    this.replicaHost = replicaHost;
    this.storeDirectory = storeDirectory;
    factory =
        new ReplicaFactory(
            replicaHost, storeDirectory, config, metadata.getClusterVersion()::getActiveVersion);
    usedGroupIds = new UsedGroupIds(origin.getDataDirectory(), replicaHost.listStoredGroups());
    groups.setMaxUsedGroupId(usedGroupIds.getMaxId());
    rejoinMarker = StoreMetadata.of(metadata).getRejoinMarker();
    progress = new ProgressRecorder(nodeName, StoreMetadata.of(metadata), PROGRESS_INTERVAL);
    overrideGuard =
        new OverrideGuard(
            nodeName, metadata, origin.getDataDirectory(), replicaHost, groups, progress);
    shutdownRecorder = new ShutdownRecorder(nodeName, metadata);
    repairer = new ReplicaRepairer(nodeName, replicaHost, groups, this::stopReplica);
    // A virtual thread that waits for a stalled disk would occupy its carrier.
    diskProbeTask =
        PeriodicTask.start(
            Thread.ofPlatform().name("disk-probe").daemon(),
            DiskHealth.PROBE_INTERVAL,
            () -> groups.getDiskHealth().probeDisk(storeDirectory));
    progressTask =
        PeriodicTask.start(
            "replica-progress",
            DEGRADED_PROGRESS_INTERVAL,
            () -> progress.recordProgressIfDue(groups.listGroups()));
    reconcileTask =
        PeriodicTask.start("replica-supervisor", RECONCILE_INTERVAL, this::reconcileReplicas);
    groupTable.addListener(reconcileTask::requestRun);
    reconcileTask.requestRun();
  }

  public HostedGroups getGroups() {
    return groups;
  }

  /**
   * Returns whether every assigned replica has caught up since the node started and since its last
   * failure. Until then, stopping another node can leave a group without a quorum. May read from
   * ZooKeeper.
   */
  public boolean hasRecovered() {
    try {
      if (!hasRecovered
          && groupTable.readValue().listGroupsOn(nodeName).stream().allMatch(this::isCaughtUp)) {
        hasRecovered = true;
      }
      return hasRecovered && groups.findReplicaFailure().isEmpty();
    } catch (UnavailableException _) {
      return false;
    }
  }

  @Override
  public void close() {
    diskProbeTask.close();
    progressTask.close();
    synchronized (this) {
      isClosed = true;
      List<HostedGroup> runningGroups = groups.listGroups();
      runningGroups.forEach(group -> stopReplica(group.getId()));
      shutdownRecorder.writeRecords(runningGroups);
    }
    reconcileTask.close();
    factory.close();
  }

  private synchronized void reconcileReplicas() throws IOException {
    if (isClosed) {
      return;
    }
    for (HostedGroup group : groups.listGroups()) {
      group.getStore().findDamage().ifPresent(cause -> reportDamage(group.getId(), cause));
    }
    for (GroupId id : Set.copyOf(failedGroups)) {
      stopReplica(id);
      failedGroups.remove(id);
    }
    GroupTable table = groupTable.getCachedValue();
    if (!table.groups().isEmpty()) {
      origin.verifyDisk();
      usedGroupIds.recordTable(table);
      groups.setMaxUsedGroupId(usedGroupIds.getMaxId());
    }
    for (GroupAssignment assignment : table.listGroupsOn(nodeName)) {
      maintainReplica(assignment);
    }
    repairer.retainGroups(Lists.transform(table.listGroupsOn(nodeName), GroupAssignment::group));
    groups.retainFailures(
        table.listGroupsOn(nodeName).stream()
            .filter(assignment -> !isHealthy(assignment))
            .map(GroupAssignment::group)
            .toList());
    for (GroupId id : replicaHost.listStoredGroups()) {
      if (findForeignAssignment(table, id).isPresent()) {
        removeReplica(id);
      }
    }
  }

  private void removeReplica(GroupId id) throws IOException {
    Optional<GroupAssignment> assignment = findForeignAssignment(groupTable.readValue(), id);
    if (assignment.isEmpty()) {
      return;
    }
    groups.findGroup(id).ifPresent(removalCheck::recordMembers);
    stopReplica(id);
    if (removalCheck.confirmRemoval(assignment.get())) {
      progress.forgetGroup(id);
      factory.deleteReplica(id);
      logger.info("Deleted the replica of group {}, which is assigned to other nodes", id);
    }
  }

  private boolean isHealthy(GroupAssignment assignment) {
    return isCaughtUp(assignment) && !repairer.isDamaged(assignment.group());
  }

  private boolean isCaughtUp(GroupAssignment assignment) {
    return groups
        .findGroup(assignment.group())
        .filter(group -> group.getReplica().isCaughtUp())
        .isPresent();
  }

  /** Returns empty for a group that the table lacks: lost metadata must not destroy data. */
  private Optional<GroupAssignment> findForeignAssignment(GroupTable table, GroupId id) {
    return table.findGroup(id).filter(group -> !group.replicas().contains(nodeName));
  }

  /** Repairs and starts a replica as needed. Its failure does not affect the other replicas. */
  private void maintainReplica(GroupAssignment assignment) {
    try {
      GroupId id = assignment.group();
      if (repairer.isDamaged(id)) {
        repairer.repairReplica(assignment, progress.readRecordedIndex(id));
      }
      if (groups.findGroup(id).isEmpty()) {
        boolean isCurrentDisk = overrideGuard.prepareStart(assignment);
        RejoinRecords records = shutdownRecorder.takeRecords(id, readExpectedIndex(assignment));
        groups.addGroup(
            factory.startReplica(
                assignment,
                isCurrentDisk ? records : markEntriesLost(id, records),
                new Listener(id)));
      } else if (isHealthy(assignment)) {
        replicaHost.deleteDamagedFiles(id);
      }
    } catch (IOException | RuntimeException e) {
      reportFailure(assignment.group(), e);
    }
  }

  /**
   * Survivors that start empty after a forced removal wait for no lost node. Without a progress
   * record, only the removal's evidence keeps them from electing a leader as in a new group.
   */
  private long readExpectedIndex(GroupAssignment assignment) {
    boolean hasEntries =
        assignment.findLossEvidence().filter(evidence -> evidence.recordedIndex() > 0).isPresent();
    return Math.max(progress.readRecordedIndex(assignment.group()), hasEntries ? 1 : 0);
  }

  /**
   * Makes a replica from before an override wait like one on an old disk. Its discarded log can
   * exceed both the recorded index and the shutdown record.
   */
  private RejoinRecords markEntriesLost(GroupId id, RejoinRecords records) {
    logger.error(
        "The only replica of group {} is from before an override, and waits for the disk that continued the group",
        id);
    long lastIndex = replicaHost.findStoredLog(id).map(StoredLog::lastIndex).orElse(0L);
    return new RejoinRecords(
        Math.max(records.recordedIndex(), lastIndex + 1),
        /* shutdownState= */ null,
        records.shutdownStateReader());
  }

  /** Adds the free space, because SOFAJRaft reports a failed write without its cause. */
  private void reportFailure(GroupId id, Throwable cause) {
    String description =
        "the replica of group %s on %s failed with %d bytes of free disk space: %s"
            .formatted(
                id,
                nodeName,
                storeDirectory.toFile().getUsableSpace(),
                Throwables.getRootCause(cause));
    FAILURES.inc();
    groups.recordFailure(id, description);
    logger.error("Restarting a replica: {}", description, cause);
    // A start also fails while ZooKeeper is unreachable, which says nothing about the disk.
    if (!(cause instanceof UnavailableException)) {
      groups.getDiskHealth().recordReplicaFailure(id, description);
    }
    if (DamagedFileException.isCauseOf(cause)) {
      reportDamage(id, cause);
    }
  }

  /** Schedules the rebuild of a replica. Any thread may call it. */
  void reportDamage(GroupId id, Throwable cause) {
    String description =
        "the replica of group %s on %s is damaged: %s"
            .formatted(id, nodeName, Throwables.getRootCause(cause).getMessage());
    if (repairer.recordDamage(id)) {
      logger.error("A replica will be rebuilt once the others are intact: {}", description);
    }
    groups.recordFailure(id, description);
  }

  private void stopReplica(GroupId id) {
    groups.removeGroup(id).ifPresent(HostedGroup::stopReplica);
  }

  private final class Listener implements ReplicaListener {
    private final GroupId id;

    Listener(GroupId id) {
      this.id = id;
    }

    @Override
    public void prepareLeaderlessRejoin() {
      rejoinMarker.writeMarker();
    }

    @Override
    public void onLeadershipGained(long term) {
      groups.notifyLeadershipGained();
    }

    @Override
    public void onDamage(Throwable cause) {
      reportDamage(id, cause);
    }

    @Override
    public void onFailure(Throwable cause) {
      reportFailure(id, cause);
      failedGroups.add(id);
    }
  }
}
