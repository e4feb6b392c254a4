package io.tidemark.placement.fleet;

import static java.util.function.Predicate.not;

import io.tidemark.api.GroupId;
import io.tidemark.api.InvalidInputException;
import io.tidemark.api.KeyRange;
import io.tidemark.api.KeyRanges;
import io.tidemark.api.Names;
import io.tidemark.api.ProtocolVersion;
import io.tidemark.api.RegionSet;
import io.tidemark.api.proto.FleetStatus;
import io.tidemark.api.proto.PingNodeRequest;
import io.tidemark.api.proto.PingNodeResponse;
import io.tidemark.client.admin.ClusterAdmin;
import io.tidemark.metadata.MetadataClient;
import io.tidemark.metadata.topology.MemberRole;
import io.tidemark.metadata.zookeeper.Document;
import io.tidemark.placement.metadata.BootstrapState;
import io.tidemark.placement.metadata.GroupAssignment;
import io.tidemark.placement.metadata.GroupTable;
import io.tidemark.placement.metadata.LossEvidence;
import io.tidemark.placement.metadata.LossyOverrides;
import io.tidemark.placement.metadata.StoreMetadata;
import io.tidemark.placement.routing.RoutingTable;
import io.tidemark.runtime.ServerContext;
import io.tidemark.runtime.concurrent.PeriodicTask;
import io.tidemark.runtime.config.StoreConfig;
import java.time.Duration;
import java.util.Collection;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Keeps the group table in line with the nodes during one placement term. Thread-safe.
 *
 * <p>It only plans: each group's leader carries out its own change. Every update is a
 * compare-and-set of the table that is safe by itself, so a deposed controller does no harm.
 */
public final class FleetController implements AutoCloseable {
  private static final Logger logger = LoggerFactory.getLogger(FleetController.class);
  private static final Duration PLANNING_INTERVAL = Duration.ofSeconds(1);
  private static final Duration DISK_PROBE_INTERVAL = Duration.ofSeconds(5);
  private static final Duration STEP_DELAY = Duration.ofMillis(10);

  private final MetadataClient metadata;
  private final Document<GroupTable> groupTable;
  private final RoutingTable routingTable;
  private final Document<BootstrapState> bootstrapState;
  private final DrainList drainList;
  private final FleetObserver observer;
  private final NodeProbe probe;
  private final BooleanSupplier restoreCheck;
  private final int groupsPerNode;
  private final PeriodicTask planningTask;
  private final PeriodicTask distributionTask;
  private final PeriodicTask diskProbeTask;
  private final PeriodicTask balancingTask;

  public FleetController(
      MetadataClient metadata,
      RoutingTable routingTable,
      ClusterAdmin admin,
      ServerContext context,
      BooleanSupplier restoreCheck) {
    this.restoreCheck = restoreCheck;
    StoreConfig config = context.getConfig().store();
    this.metadata = metadata;
    this.routingTable = routingTable;
    groupTable = StoreMetadata.of(metadata).getGroupTable();
    bootstrapState = BootstrapState.openDocument(metadata);
    drainList = new DrainList(metadata);
    observer = new FleetObserver(metadata, drainList, routingTable, config.replacementDelay());
    probe = new NodeProbe(context.getChannelPool());
    groupsPerNode = config.groupsPerNode();
    var distributor = new RegionDistributor(groupTable, routingTable, admin);
    diskProbeTask =
        PeriodicTask.start("disk-probes", DISK_PROBE_INTERVAL, () -> observer.probeNodes(probe));
    planningTask = startTask("fleet-planning", this::applyNextStep);
    distributionTask =
        startTask("region-distribution", () -> !isRestoring() && distributor.distributeRegions());
    var balancer = new LoadBalancer(probe, routingTable, admin);
    balancingTask =
        PeriodicTask.start(
            "load-balancing",
            LoadBalancer.WINDOW_DURATION,
            () ->
                balancer.balanceLoad(
                    observer.readView(), config.loadBalancing() && !isRestoring()));
  }

  public FleetStatus describeFleet() {
    FleetView view = observer.readView();
    GroupTable table = groupTable.readValue();
    var report = new FleetReport(table, view);
    FleetStatus.Builder status =
        report
            .createStatus(
                planStep(table, view),
                probe.pingNodes(view.listLiveNodes()),
                observer::describeFailingLinks)
            .toBuilder();
    if (status.containsUnsettledGroups(table.nextGroupId()) && hasKeysWithoutGroup()) {
      status.putUnsettledGroups(
          table.nextGroupId(),
          "not created while no group holds some keys; if the metadata is old, start every node and run 'metadata rebuild'");
    }
    LossyOverrides overrides = StoreMetadata.of(metadata).getLossyOverrides().readValue();
    for (GroupId group : overrides.listWriteBlockingGroups()) {
      status.putUnsettledGroups(
          group.value(),
          "given up, so the cluster is read-only; bring back its disks, or restore a backup into a new cluster");
    }
    for (GroupId group : overrides.listUnrepairedGroups()) {
      if (view.ledGroups().containsKey(group)) {
        status.putUnsettledGroups(
            group.value(), "repairing its regions after an override; every group needs a leader");
      }
    }
    if (!metadata.getClusterVersion().getActiveVersion().isAtLeast(ProtocolVersion.LATEST)) {
      for (GroupAssignment group : table.groups()) {
        int id = group.group().value();
        if (!group.getLostNodes().isEmpty() && !view.ledGroups().containsKey(group.group())) {
          status.putUnsettledGroups(
              id,
              status.getUnsettledGroupsOrDefault(id, "no leader")
                  + "; an override that may lose writes waits for the upgrade, see 'cluster version'");
        }
      }
    }
    return status.build();
  }

  /** Returns a status that holds only the groups that would have no quorum without {@code node}. */
  public FleetStatus checkStop(String node) {
    checkRegistered(node);
    var report = new FleetReport(groupTable.readValue(), observer.readView());
    return FleetStatus.newBuilder()
        .setStopCheck(report.checkStop(node, probe.pingNodes(report.listPeers(node))))
        .build();
  }

  /** Starts moving the replicas off {@code node}, unless the other nodes cannot hold them. */
  public synchronized void drainNode(String node) {
    checkRegistered(node);
    FleetView view = observer.readView();
    long otherNodeCount =
        view.listEligibleNodes().stream().filter(other -> !other.equals(node)).count();
    if (otherNodeCount < GroupAssignment.REPLICA_COUNT && !view.drainingNodes().contains(node)) {
      throw new InvalidInputException(
          "cannot drain node '%s': %d replicas need as many other live nodes, and there are %d; add a node first"
              .formatted(node, GroupAssignment.REPLICA_COUNT, otherNodeCount));
    }
    drainList.addNode(node);
    logger.info("Draining node {}", node);
    planningTask.requestRun();
  }

  public void cancelDrain(String node) {
    checkRegistered(node);
    drainList.removeNode(node);
    logger.info("Canceled the drain of node {}", node);
  }

  /**
   * Forgets a stopped node. Unless {@code isForced}, it must hold no replicas.
   *
   * @param hasIntactDisks see {@link LossEvidence#hasIntactDisks}
   */
  public void removeNode(String node, boolean isForced, boolean hasIntactDisks) {
    Names.checkName("node name", node);
    if (metadata.getMembership().readMember(node).isPresent()) {
      checkRegistered(node);
    }
    if (observer.readView().liveNodes().contains(node)) {
      throw new InvalidInputException(
          "node '%s' is running, or was killed in the last %d s; stop it first"
              .formatted(node, MetadataClient.DEFAULT_SESSION_TIMEOUT.toSeconds()));
    }

    groupTable.updateValue(table -> dropReplicas(table, node, isForced, hasIntactDisks));
    StoreMetadata.of(metadata).deleteReplicaProgress(node);
    metadata.getMembership().removeMember(node);
    drainList.removeNode(node);
    logger.info("Removed node {}: isForced={}", node, isForced);
  }

  /**
   * Declares the intact disk of a group's only replica lost, which {@link #removeNode} cannot do.
   * The group continues from an old disk. With an empty one, the repairs of other groups skip it.
   */
  public void overrideGroup(GroupId group) {
    metadata.getClusterVersion().requireVersion(ProtocolVersion.LATEST, "'group override'");
    boolean hasLeader = observer.readView().ledGroups().containsKey(group);
    groupTable.updateValue(
        table -> {
          GroupAssignment assignment =
              table
                  .findGroup(group)
                  .orElseThrow(
                      () -> new InvalidInputException("the cluster has no group " + group));
          if (assignment.replicas().size() > 1) {
            throw new InvalidInputException(
                "group %s has the replicas %s; use 'node remove --force' for the lost ones"
                    .formatted(group, assignment.replicas()));
          }
          if (hasLeader) {
            throw new InvalidInputException("group %s has a leader".formatted(group));
          }
          return table.withAssignment(
              assignment.markDiskLost(readLossEvidence(assignment, /* hasIntactDisks= */ false)));
        });
    logger.warn("Declared the disk of the only replica of group {} lost", group);
  }

  @Override
  public void close() {
    diskProbeTask.close();
    planningTask.close();
    distributionTask.close();
    balancingTask.close();
  }

  /** Starts a task that repeats {@code step} until it returns false, once per interval. */
  private static PeriodicTask startTask(String name, BooleanSupplier step) {
    return PeriodicTask.start(
        name,
        PLANNING_INTERVAL,
        () -> {
          while (step.getAsBoolean()) {
            Thread.sleep(STEP_DELAY);
          }
        });
  }

  private boolean applyNextStep() {
    GroupTable table = groupTable.readValue();
    FleetView view = observer.readView();
    GroupTable planned =
        dropMemberOfUnusedGroup(table, view).orElseGet(() -> planStepWithUnusedId(table, view));
    if (planned.equals(table)) {
      return false;
    }
    if (groupTable
        .updateValue(current -> current.equals(table) ? planned : current)
        .equals(planned)) {
      planned.groups().stream()
          .filter(not(Set.copyOf(table.groups())::contains))
          .forEach(group -> logger.info("Planned {}", group));
    }
    return true;
  }

  /**
   * The table forgets its newest groups if metadata is lost. A second group with such an ID could
   * confirm the deletion of the first one's replicas. The generation covers an override even while
   * those replicas are down, and the nodes' answers cover a single metadata server's old disk.
   *
   * <p>A forgotten group got its regions from a known one, whose log records its ID. So no group is
   * created unless every group has a leader and every live node answers. A move before protocol
   * version 3 left no record, but the keys that it moved are in no known group.
   */
  private GroupTable planStepWithUnusedId(GroupTable table, FleetView view) {
    GroupTable step = planStep(table, view);
    if (step.nextGroupId() == table.nextGroupId()) {
      return step;
    }
    var request = PingNodeRequest.newBuilder().setIncludesMoveTargets(true).build();
    Collection<Optional<PingNodeResponse>> answers =
        probe.pingNodes(view.listLiveNodes(), request).values();
    if (answers.stream().anyMatch(Optional::isEmpty)
        || !table.groups().stream().allMatch(group -> view.ledGroups().containsKey(group.group()))
        || hasKeysWithoutGroup()) {
      return table;
    }
    int maxUsedId =
        answers.stream()
            .flatMap(Optional::stream)
            .map(PingNodeResponse::getMaxStoredGroup)
            .reduce(
                StoreMetadata.of(metadata)
                    .getShutdownRecords()
                    .readGeneration()
                    .getMaxEarlierGroupId(),
                Math::max);
    return planStep(table.withUsedId(maxUsedId), view);
  }

  private boolean hasKeysWithoutGroup() {
    return !new KeyRanges(
            routingTable.listRegionSets().stream().flatMap(RegionSet::stream).toList())
        .encloses(KeyRange.ALL);
  }

  /**
   * A new group needs every member for its first election, and only a leader can replace one. So a
   * member that is down and due for replacement is dropped as by an override, which loses nothing.
   * A running member is not, because it could complete that election meanwhile.
   */
  private Optional<GroupTable> dropMemberOfUnusedGroup(GroupTable table, FleetView view) {
    for (GroupAssignment group : table.groups()) {
      if (!group.needsRegions()
          || group.change() != null
          || view.ledGroups().containsKey(group.group())) {
        continue;
      }
      for (String node : group.replicas()) {
        boolean canVote = view.liveNodes().contains(node) && !view.faultyDiskNodes().contains(node);
        if (!canVote && view.needsEvacuation(node) && hasMajorityWithoutTerm(group, node, view)) {
          LossEvidence evidence = readLossEvidence(group, /* hasIntactDisks= */ false);
          if (evidence != null && evidence.recordedIndex() == 0) {
            return Optional.of(table.withAssignment(group.markLost(node, evidence)));
          }
        }
      }
    }
    return Optional.empty();
  }

  private boolean hasMajorityWithoutTerm(GroupAssignment group, String failedNode, FleetView view) {
    List<String> otherNodes = group.listReplicasWithout(failedNode);
    long count =
        probe
            .pingNodes(
                view.listLiveNodes().stream()
                    .filter(node -> otherNodes.contains(node.name()))
                    .toList())
            .values()
            .stream()
            .flatMap(Optional::stream)
            .map(answer -> answer.getWaitingReplicasMap().get(group.group().value()))
            .filter(replica -> replica != null && replica.getHasNoTerm())
            .count();
    return 2 * count > group.replicas().size();
  }

  private GroupTable planStep(GroupTable table, FleetView view) {
    // A restore fences its ranges in the groups that exist when it starts, so none is added now.
    return FleetPlanner.planStep(table, view, isRestoring() ? 0 : groupsPerNode);
  }

  private boolean isRestoring() {
    return restoreCheck.getAsBoolean();
  }

  private void checkRegistered(String node) {
    Names.checkName("node name", node);
    if (metadata
        .getMembership()
        .readMember(node)
        .filter(member -> member.role() == MemberRole.NODE)
        .isEmpty()) {
      throw new InvalidInputException("the cluster has no node named '%s'".formatted(node));
    }
  }

  private GroupTable dropReplicas(
      GroupTable table, String node, boolean isForced, boolean hasIntactDisks) {
    List<GroupAssignment> hostedGroups = table.listGroupsOn(node);
    if (!hostedGroups.isEmpty() && !isForced) {
      throw new InvalidInputException(
          "node '%s' holds %d replicas; drain it first, which also works while it is down"
              .formatted(node, hostedGroups.size()));
    }
    GroupTable result = table;
    for (GroupAssignment group : hostedGroups) {
      if (group.replicas().size() == 1) {
        throw new InvalidInputException(
            "node '%s' holds the last replica of group %s; if it is lost, restore a backup into a new cluster"
                .formatted(node, group.group()));
      }
      result = result.withAssignment(group.markLost(node, readLossEvidence(group, hasIntactDisks)));
    }
    return result;
  }

  /** The removal deletes the node's progress record, so the group table keeps its index. */
  private @Nullable LossEvidence readLossEvidence(GroupAssignment group, boolean hasIntactDisks) {
    boolean lacksEarlierEvidence =
        !group.getLostNodes().isEmpty() && group.findLossEvidence().isEmpty();
    if (lacksEarlierEvidence) {
      return null;
    }
    // A group that has had regions has committed an entry, even if no progress record is left.
    long knownIndex =
        Math.max(
            group.needsRegions() || bootstrapState.readValue().isInProgress() ? 0 : 1,
            group.findLossEvidence().map(LossEvidence::recordedIndex).orElse(0L));
    long recordedIndex =
        group.replicas().stream()
            .map(StoreMetadata.of(metadata)::readReplicaProgress)
            .map(progress -> progress.durableIndexes().getOrDefault(group.group().value(), 0L))
            .reduce(knownIndex, Math::max);
    return new LossEvidence(recordedIndex, hasIntactDisks);
  }
}
