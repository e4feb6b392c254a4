package io.tidemark.node.move;

import static java.util.Objects.requireNonNull;

import com.google.protobuf.InvalidProtocolBufferException;
import io.grpc.Channel;
import io.tidemark.api.GroupId;
import io.tidemark.api.KeyRanges;
import io.tidemark.api.ProtocolVersion;
import io.tidemark.api.TidemarkException;
import io.tidemark.api.UnavailableException;
import io.tidemark.api.proto.GroupAdminResponse;
import io.tidemark.engine.proto.Command;
import io.tidemark.engine.proto.RegionClaims;
import io.tidemark.engine.proto.RepairRegions;
import io.tidemark.metadata.ClusterVersion;
import io.tidemark.metadata.MetadataClient;
import io.tidemark.metadata.zookeeper.Document;
import io.tidemark.node.group.HostedGroup;
import io.tidemark.node.group.HostedGroups;
import io.tidemark.node.group.PeerProbe;
import io.tidemark.node.peer.PeerLeaderCaller;
import io.tidemark.node.proto.ListClaimsRequest;
import io.tidemark.node.proto.ListClaimsResponse;
import io.tidemark.node.proto.MoveTargetGrpc;
import io.tidemark.placement.metadata.BootstrapState;
import io.tidemark.placement.metadata.GroupAssignment;
import io.tidemark.placement.metadata.GroupTable;
import io.tidemark.placement.metadata.LossyOverride;
import io.tidemark.placement.metadata.LossyOverride.RepairState;
import io.tidemark.placement.metadata.LossyOverrides;
import io.tidemark.placement.metadata.StoreMetadata;
import java.time.Duration;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.LongSupplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Repairs the regions of a group after a {@link LossyOverride}, and then lets it serve. The groups
 * of a cluster are repaired one at a time, so that only one of them creates a missing range. Not
 * thread-safe.
 */
public final class RegionRepairer {
  private static final Logger logger = LoggerFactory.getLogger(RegionRepairer.class);
  private static final Duration CALL_TIMEOUT = Duration.ofSeconds(5);

  private final HostedGroups groups;
  private final StoreMetadata metadata;
  private final ClusterVersion version;
  private final PeerLeaderCaller caller;
  private final PeerProbe probe;
  private final LongSupplier timestampSource;
  private final Document<BootstrapState> bootstrapState;

  /** The groups that stay skipped, because other groups may have taken writes to their keys. */
  private final Set<GroupId> conflictingGroups = new HashSet<>();

  public RegionRepairer(
      HostedGroups groups,
      MetadataClient metadata,
      PeerLeaderCaller caller,
      PeerProbe probe,
      LongSupplier timestampSource) {
    this.groups = groups;
    this.metadata = StoreMetadata.of(metadata);
    this.caller = caller;
    this.probe = probe;
    this.timestampSource = timestampSource;
    version = metadata.getClusterVersion();
    bootstrapState = BootstrapState.openDocument(metadata);
  }

  /** Repairs the next group if this node leads it. Throws unless each group answers or is lost. */
  public void repairNextGroup() {
    LossyOverrides cached = metadata.getLossyOverrides().getCachedValue();
    for (GroupId id : cached.listSkippedGroups()) {
      if (findLedGroup(id).isPresent() && !conflictingGroups.contains(id)) {
        LossyOverride skipped = cached.findOverride(id).orElseThrow();
        metadata.getLossyOverrides().updateValue(current -> current.withReturnedGroup(skipped));
      }
    }
    if (cached.listUnrepairedGroups().isEmpty()) {
      return;
    }
    LossyOverrides overrides = metadata.getLossyOverrides().readValue();
    for (GroupId id : overrides.listUnrepairedGroups().stream().limit(1).toList()) {
      Optional<HostedGroup> group = findLedGroup(id);
      if (group.isPresent()) {
        repairGroup(group.get(), overrides);
      } else if (metadata
          .getGroupTable()
          .getCachedValue()
          .findGroup(id)
          .filter(this::hasLostAllReplicas)
          .isPresent()) {
        skipGroup(id);
      }
    }
  }

  private Optional<HostedGroup> findLedGroup(GroupId id) {
    return groups.findGroup(id).filter(group -> group.getReplica().isLeader());
  }

  /**
   * Makes the cluster read-only, and fences {@code id} until its disks return and it is repaired.
   */
  private void skipGroup(GroupId id) {
    // A node of release 0.6.0 would go on taking writes.
    if (!version.getActiveVersion().isAtLeast(ProtocolVersion.V4)) {
      throw new UnavailableException(
          "group %s has lost all replicas, and is given up only once the upgrade is complete; see 'cluster version'"
              .formatted(id));
    }
    metadata.getLossyOverrides().updateValue(current -> current.withSkippedGroup(id));
    logger.warn(
        "Group {} has lost all replicas, so it is given up and the cluster is read-only", id);
  }

  private void repairGroup(HostedGroup group, LossyOverrides overrides) {
    LossyOverride override = overrides.findOverride(group.getId()).orElseThrow();
    // Read before the claims, which lack the regions that the initialization assigns later.
    boolean isInitializing = bootstrapState.readValue().isInProgress();
    Map<GroupId, RegionClaims> earlierClaims =
        fetchAllClaims(metadata.getGroupTable().readValue(), overrides);
    // Another leader may have repaired the group since the caller's read, and let it serve.
    if (!metadata
        .getLossyOverrides()
        .readValue()
        .findOverride(group.getId())
        .equals(Optional.of(override))) {
      return;
    }
    GroupTable table = metadata.getGroupTable().readValue();
    Map<GroupId, RegionClaims> claims = fetchAllClaims(table, overrides);
    if (!RegionRepairPlan.haveSameMoves(earlierClaims, claims)) {
      throw new UnavailableException(
          "regions moved during the repair of group %s".formatted(group.getId()));
    }
    List<GroupId> skippedGroups =
        table.groups().stream()
            .map(GroupAssignment::group)
            .filter(id -> !claims.containsKey(id))
            .toList();
    skippedGroups.forEach(this::skipGroup);
    RegionRepairPlan plan =
        RegionRepairPlan.createPlan(
            group.getId(), override.wasSkipped() || override.blocksWrites(), claims);
    if (override.wasSkipped() && !plan.staleRanges().isEmpty()) {
      keepGroupSkipped(override, plan.staleRanges());
      return;
    }
    if (!plan.missingRanges().isEmpty() && isInitializing) {
      logger.warn("No group holds {} yet; repeat 'cluster initialize'", plan.missingRanges());
      plan = plan.withoutMissingRanges();
    }
    if (!plan.missingRanges().isEmpty() && !skippedGroups.isEmpty()) {
      logger.error(
          "No group holds {}, but a group that has lost all replicas may have; restore a backup into a new cluster",
          plan.missingRanges());
      plan = plan.withoutMissingRanges();
    }
    if (!plan.missingRanges().isEmpty()
        && (table.withUsedId(groups.getMaxUsedGroupId()).hasMissingGroup()
            || RegionRepairPlan.hasUnknownTarget(claims))) {
      logger.error(
          "No group holds {}, but the group table lacks a group that may; run 'metadata rebuild'",
          plan.missingRanges());
      plan = plan.withoutMissingRanges();
    }
    long moveSequence = requireNonNull(claims.get(group.getId())).getNextMoveSequence();
    var repair =
        RepairRegions.newBuilder()
            .setExpectedNextMoveSequence(moveSequence)
            .setTimestamp(timestampSource.getAsLong())
            .addAllInstalledSequences(
                RegionRepairPlan.listInstalledSequences(group.getId(), claims))
            .addAllSupersededMoves(plan.supersededMoves())
            .addAllStaleRanges(plan.staleRanges().toMessages())
            .addAllMissingRanges(plan.missingRanges().toMessages());
    group.executeRepairCommand(Command.newBuilder().setRepairRegions(repair));
    if (!plan.staleRanges().isEmpty()) {
      logger.warn(
          "Group {} erased its copy of {}, which other groups hold",
          group.getId(),
          plan.staleRanges());
    }
    if (!plan.revertedRanges().isEmpty()) {
      logger.error(
          "Only the removed nodes held the latest rows of {}. Group {} serves older rows of these ranges; delete them and restore them from a backup",
          plan.revertedRanges(),
          group.getId());
    }
    if (!plan.missingRanges().isEmpty()) {
      logger.error(
          "Only the removed nodes held the keys of {}. Group {} created these ranges empty; restore them from a backup",
          plan.missingRanges(),
          group.getId());
    }
    finishRepair(override, plan.sourcesToRepair());
  }

  /** Each copy of {@code ranges} can hold writes that the other lacks, so neither is erased. */
  private void keepGroupSkipped(LossyOverride override, KeyRanges ranges) {
    conflictingGroups.add(override.group());
    metadata
        .getLossyOverrides()
        .updateValue(current -> current.withState(override, RepairState.SKIPPED));
    logger.error(
        "Group {} stays given up and keeps its rows, because other groups have taken writes to {} since release 0.6.0 gave it up; restore a backup into a new cluster",
        override.group(),
        ranges);
  }

  /** While the group is fenced, no source can finish a move toward it and erase the region. */
  private void finishRepair(LossyOverride override, Set<GroupId> sourcesToRepair) {
    Document<LossyOverrides> record = metadata.getLossyOverrides();
    if (sourcesToRepair.isEmpty()) {
      record.updateValue(current -> current.withState(override, RepairState.REPAIRED));
      logger.info("Group {} has repaired its regions", override.group());
    } else {
      record.updateValue(current -> current.withEarlierRepairs(override, sourcesToRepair));
      logger.warn(
          "Group {} waits until the groups {} hold their released regions again",
          override.group(),
          sourcesToRepair);
    }
  }

  /** Returns the claims of every group in {@code table} that has not lost all replicas. */
  private Map<GroupId, RegionClaims> fetchAllClaims(GroupTable table, LossyOverrides overrides) {
    Map<GroupId, RegionClaims> claimsByGroup = new HashMap<>();
    for (GroupAssignment assignment : table.groups()) {
      GroupId group = assignment.group();
      try {
        caller.callLeader(
            group, CALL_TIMEOUT, channel -> fetchClaims(channel, group, claimsByGroup));
      } catch (UnavailableException e) {
        if (!overrides.listSkippedGroups().contains(group) && !hasLostAllReplicas(assignment)) {
          throw e;
        }
      }
    }
    return claimsByGroup;
  }

  /**
   * Returns whether an operator has declared a node or disk of the group lost, and every remaining
   * node reports an empty replica. A node that does not answer may still hold regions, and so may
   * an unmounted disk. Other groups can serve older rows of a skipped group, so that needs the
   * operator.
   */
  private boolean hasLostAllReplicas(GroupAssignment assignment) {
    return !assignment.getLostNodes().isEmpty()
        && assignment.replicas().stream()
            .allMatch(node -> probe.hasEmptyReplica(node, assignment.group()));
  }

  /** Adds the claims to {@code claimsByGroup}, unless it returns a redirect. */
  private static GroupAdminResponse fetchClaims(
      Channel channel, GroupId group, Map<GroupId, RegionClaims> claimsByGroup) {
    ListClaimsResponse response =
        MoveTargetGrpc.newBlockingStub(channel)
            .withDeadlineAfter(CALL_TIMEOUT)
            .listClaims(ListClaimsRequest.newBuilder().setGroup(group.value()).build());
    if (response.hasRedirect()) {
      return GroupAdminResponse.newBuilder().setRedirect(response.getRedirect()).build();
    }
    try {
      claimsByGroup.put(group, RegionClaims.parseFrom(response.getClaims()));
    } catch (InvalidProtocolBufferException e) {
      throw new TidemarkException("the claims of group %s are malformed".formatted(group), e);
    }
    return GroupAdminResponse.getDefaultInstance();
  }
}
