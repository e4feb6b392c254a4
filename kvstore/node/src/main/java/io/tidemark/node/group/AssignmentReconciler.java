package io.tidemark.node.group;

import com.google.common.base.Stopwatch;
import io.tidemark.api.GroupId;
import io.tidemark.api.ProtocolVersion;
import io.tidemark.api.TidemarkException;
import io.tidemark.metadata.MetadataClient;
import io.tidemark.metadata.zookeeper.Document;
import io.tidemark.placement.metadata.GroupAssignment;
import io.tidemark.placement.metadata.GroupTable;
import io.tidemark.placement.metadata.LossEvidence;
import io.tidemark.placement.metadata.LossyOverrides;
import io.tidemark.placement.metadata.StoreMetadata;
import io.tidemark.replication.Replica;
import io.tidemark.replication.rejoin.LossDeclaration;
import io.tidemark.runtime.concurrent.PeriodicTask;
import io.tidemark.runtime.config.StoreConfig;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletionException;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Consumer;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Makes the Raft membership and the leader of each hosted group follow the group table. A group's
 * step runs on a thread of its own, because catching up a new member can take long. A step that
 * fails is repeated, by this node or by the next leader.
 */
public final class AssignmentReconciler implements AutoCloseable {
  private static final Logger logger = LoggerFactory.getLogger(AssignmentReconciler.class);
  private static final Duration INTERVAL = Duration.ofSeconds(1);

  private final String nodeName;
  private final HostedGroups groups;
  private final MetadataClient metadata;
  private final Document<GroupTable> groupTable;
  private final Consumer<String> taskFailureHandler;
  private final Duration leaderReturnDelay;
  private final PeerProbe probe;
  private final OverrideCopier overrideCopier;
  private final VoterReconciler voters;
  private final Set<GroupId> busyGroups = ConcurrentHashMap.newKeySet();

  /** How long the preferred leader of a group that this node leads has been caught up. */
  private final Map<GroupId, Stopwatch> caughtUpTimes = new ConcurrentHashMap<>();

  private final PeriodicTask task;

  public AssignmentReconciler(
      String nodeName,
      HostedGroups groups,
      MetadataClient metadata,
      StoreConfig config,
      PeerProbe probe,
      OverrideCopier overrideCopier,
      Consumer<String> taskFailureHandler) {
    this.nodeName = nodeName;
    this.groups = groups;
    this.metadata = metadata;
    this.groupTable = StoreMetadata.of(metadata).getGroupTable();
    this.taskFailureHandler = taskFailureHandler;
    this.leaderReturnDelay = config.leaderReturnDelay();
    this.probe = probe;
    this.overrideCopier = overrideCopier;
    voters = new VoterReconciler(metadata, config.electionTimeout());
    task = PeriodicTask.start("assignment-reconciler", INTERVAL, this::startSteps);
  }

  /** Starts no further step. A running one ends when its replica is closed. */
  @Override
  public void close() {
    task.close();
  }

  private void startSteps() {
    for (HostedGroup group : groups.listGroups()) {
      if (busyGroups.add(group.getId())) {
        Thread.startVirtualThread(() -> runStep(group.getReplica()));
      }
    }
  }

  private void runStep(Replica<?> replica) {
    try {
      GroupAssignment assignment =
          groupTable.getCachedValue().findGroup(replica.getGroup()).orElseThrow();
      voters.reconcileVoters(replica, assignment);
      returnLeadership(replica, assignment.preferredLeader());
      if (assignment.change() != null && replica.isLeader()) {
        completeChange(replica);
      } else if (!assignment.getLostNodes().isEmpty()) {
        recoverFromLoss(replica);
      }
    } catch (TidemarkException | CompletionException e) {
      logger.info("Group {} will retry its change: {}", replica.getGroup(), e.getMessage());
    } finally {
      busyGroups.remove(replica.getGroup());
    }
  }

  private void completeChange(Replica<?> replica) {
    GroupAssignment assignment = groupTable.readValue().findGroup(replica.getGroup()).orElseThrow();
    List<String> targetMembers = assignment.listTargetMembers();
    Optional<String> successor =
        replica.listCaughtUpMembers().stream().filter(targetMembers::contains).findFirst();
    if (!targetMembers.contains(nodeName) && successor.isPresent()) {
      replica.transferLeadership(successor.get()).join();
      return;
    }
    voters.changeVoters(replica, voters.listTargetVoters(replica, assignment));
    // A deposed leader also reports success if its stale configuration equals the target.
    replica.awaitReadBarrier().join();
    groupTable.updateValue(
        table ->
            table.groups().contains(assignment)
                ? table.withAssignment(assignment.finishChange())
                : table);
    logger.info("Group {} now has the members {}", replica.getGroup(), targetMembers);
  }

  /**
   * The delay keeps a node that restarts repeatedly from taking its group down each time. A new
   * leader has other files, so the return also waits for a follower's download.
   */
  private void returnLeadership(Replica<?> replica, String preferredLeader) {
    GroupId group = replica.getGroup();
    if (preferredLeader.equals(nodeName)
        || replica.isSendingSnapshot()
        || !replica.listCaughtUpMembers().contains(preferredLeader)) {
      caughtUpTimes.remove(group);
      return;
    }
    Stopwatch caughtUpTime = caughtUpTimes.computeIfAbsent(group, _ -> Stopwatch.createStarted());
    if (caughtUpTime.elapsed().compareTo(leaderReturnDelay) >= 0) {
      caughtUpTimes.remove(group);
      if (probe.canTakeBack(preferredLeader, group) && !probe.wouldStallBackup(preferredLeader)) {
        replica.transferLeadership(preferredLeader).join();
      }
    }
  }

  /** Applies the operator's override, but only to a group that cannot go on without it. */
  private void recoverFromLoss(Replica<?> replica) {
    // A cached table can still hold a finished override, and lack the members that joined since.
    GroupAssignment assignment = groupTable.readValue().findGroup(replica.getGroup()).orElseThrow();
    if (assignment.getLostNodes().isEmpty()) {
      return;
    }
    Optional<LossEvidence> evidence = assignment.findLossEvidence();
    replica.continueAfterLoss(
        new LossDeclaration(
            assignment.replicas(),
            evidence.stream().mapToLong(LossEvidence::recordedIndex).findFirst(),
            evidence.filter(LossEvidence::hasIntactDisks).isPresent()),
        lossRisk -> {
          // The nodes of two releases need not agree on the record and the repair.
          metadata
              .getClusterVersion()
              .requireVersion(ProtocolVersion.LATEST, "an override that may lose writes");
          failTasks(assignment, lossRisk);
          recordLossyOverride(assignment);
        });
  }

  private void recordLossyOverride(GroupAssignment assignment) {
    long nowMillis = System.currentTimeMillis();
    // An only replica whose other disk is lost has its name in common with that disk. So it is
    // recorded as no survivor, and the number identifies the disk that continues the group.
    boolean hasLostDisk = assignment.getLostNodes().contains(nodeName);
    List<String> survivors = hasLostDisk ? List.of() : assignment.replicas();
    LossyOverrides recorded =
        StoreMetadata.of(metadata)
            .getLossyOverrides()
            .updateValue(
                overrides -> overrides.withOverride(assignment.group(), survivors, nowMillis));
    overrideCopier.copyRecord();
    if (hasLostDisk) {
      overrideCopier.writeNumber(recorded.findOverride(assignment.group()).orElseThrow());
    }
  }

  /**
   * The group may reuse changelog offsets that are already in backup storage, with other writes.
   * The tasks must end before that can happen.
   */
  private void failTasks(GroupAssignment assignment, String lossRisk) {
    String reason =
        "group %s was forced to continue without %s and may have lost writes, because %s; start a new task"
            .formatted(assignment.group(), assignment.getLostNodes(), lossRisk);
    taskFailureHandler.accept(reason);
  }
}
