package io.tidemark.node.admin;

import com.google.protobuf.ByteString;
import io.tidemark.api.GroupId;
import io.tidemark.api.Key;
import io.tidemark.api.KeyRange;
import io.tidemark.api.Limits;
import io.tidemark.api.UnavailableException;
import io.tidemark.api.proto.GroupAdminResponse;
import io.tidemark.api.proto.InitializeGroupRequest;
import io.tidemark.api.proto.MergeRegionsRequest;
import io.tidemark.api.proto.MoveRegionRequest;
import io.tidemark.api.proto.SplitRegionRequest;
import io.tidemark.engine.proto.Command;
import io.tidemark.engine.proto.CreateRegions;
import io.tidemark.engine.proto.MergeRegions;
import io.tidemark.engine.proto.SplitRegions;
import io.tidemark.metadata.zookeeper.Document;
import io.tidemark.node.batch.ProposalPriority;
import io.tidemark.node.group.HostedGroup;
import io.tidemark.node.group.HostedGroups;
import io.tidemark.node.move.RegionMover;
import io.tidemark.placement.metadata.LossyOverrides;
import java.util.List;

/**
 * Creates, splits, merges and moves the regions of the groups that this node leads. The state
 * machine decides each change. The reads before and after it only describe it in the response.
 */
public final class RegionAdministrator {
  private final HostedGroups groups;
  private final Document<LossyOverrides> overrides;
  private final RegionMover mover;
  private final Runnable installListener;

  /** Creates the administrator. {@code installListener} runs after a group's initialization. */
  public RegionAdministrator(
      HostedGroups groups,
      Document<LossyOverrides> overrides,
      RegionMover mover,
      Runnable installListener) {
    this.groups = groups;
    this.overrides = overrides;
    this.mover = mover;
    this.installListener = installListener;
  }

  GroupAdminResponse initializeGroup(InitializeGroupRequest request) {
    var create = CreateRegions.newBuilder().addAllRanges(request.getRegionsList());
    getLedGroup(request.getGroup())
        .executeCommand(Command.newBuilder().setCreateRegions(create), ProposalPriority.IMMEDIATE);
    installListener.run();
    return GroupAdminResponse.getDefaultInstance();
  }

  GroupAdminResponse splitRegion(SplitRegionRequest request) {
    Key splitKey = parseKey(request.getSplitKey());
    HostedGroup group = getLedGroup(request.getGroup());
    KeyRange region = group.getRegionRange(splitKey);
    var split = SplitRegions.newBuilder().addSplitKeys(request.getSplitKey());
    group.executeCommand(Command.newBuilder().setSplitRegions(split), ProposalPriority.PACED);
    return createResponse(!region.startKey().equals(splitKey), findRegions(group, region));
  }

  GroupAdminResponse mergeRegions(MergeRegionsRequest request) {
    Key boundaryKey = parseKey(request.getBoundaryKey());
    HostedGroup group = getLedGroup(request.getGroup());
    KeyRange region = group.getRegionRange(boundaryKey);
    var merge = MergeRegions.newBuilder().setBoundaryKey(request.getBoundaryKey());
    group.executeCommand(Command.newBuilder().setMergeRegions(merge), ProposalPriority.PACED);
    return createResponse(region.startKey().equals(boundaryKey), findRegions(group, region));
  }

  GroupAdminResponse moveRegion(MoveRegionRequest request) {
    // The empty key, which starts the first region, is a valid way to name that region.
    Key key = request.getKey().isEmpty() ? Key.MINIMUM : parseKey(request.getKey());
    HostedGroup source = getLedGroup(request.getGroup());
    boolean isChange = request.getTargetGroup() != request.getGroup();
    if (isChange) {
      checkNoPendingRepair();
    } else {
      source.awaitReadBarrier();
    }
    KeyRange region =
        isChange
            ? mover.moveRegion(source, key, new GroupId(request.getTargetGroup()))
            : source.getRegionRange(key);
    return createResponse(isChange, List.of(region));
  }

  /** A repair must read all groups twice without a move that begins or ends in between. */
  private void checkNoPendingRepair() {
    List<GroupId> unrepairedGroups = overrides.getCachedValue().listUnrepairedGroups();
    if (!unrepairedGroups.isEmpty()) {
      throw new UnavailableException(
          "no move begins until the groups %s have repaired their regions after an override; see 'node list'"
              .formatted(unrepairedGroups));
    }
  }

  private HostedGroup getLedGroup(int id) {
    return groups.getLedGroup(new GroupId(id));
  }

  private static Key parseKey(ByteString bytes) {
    Limits.checkKeySize(bytes.size());
    return Key.of(bytes);
  }

  private static List<KeyRange> findRegions(HostedGroup group, KeyRange range) {
    return group.getStore().getRegions().findOverlapping(range);
  }

  private static GroupAdminResponse createResponse(boolean isChange, List<KeyRange> regions) {
    return GroupAdminResponse.newBuilder()
        .setChanged(isChange)
        .addAllRegions(regions.stream().map(KeyRange::toMessage).toList())
        .build();
  }
}
