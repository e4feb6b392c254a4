package io.tidemark.client.admin;

import com.google.errorprone.annotations.CanIgnoreReturnValue;
import io.grpc.Deadline;
import io.tidemark.api.GroupId;
import io.tidemark.api.Key;
import io.tidemark.api.KeyRange;
import io.tidemark.api.KeyRanges;
import io.tidemark.api.Limits;
import io.tidemark.api.Route;
import io.tidemark.api.proto.DescribeGroupRequest;
import io.tidemark.api.proto.DescribeGroupResponse;
import io.tidemark.api.proto.GroupAdminResponse;
import io.tidemark.api.proto.GroupRollbackGrpc;
import io.tidemark.api.proto.GroupRoute;
import io.tidemark.api.proto.KeyRangeMessage;
import io.tidemark.api.proto.ListRollbacksRequest;
import io.tidemark.api.proto.ListRollbacksResponse;
import io.tidemark.api.proto.MergeRegionsRequest;
import io.tidemark.api.proto.MoveRegionRequest;
import io.tidemark.api.proto.NodeAdminGrpc;
import io.tidemark.api.proto.RegionSample;
import io.tidemark.api.proto.RollbackInfo;
import io.tidemark.api.proto.SplitRegionRequest;
import io.tidemark.api.proto.TransferLeaderRequest;
import io.tidemark.client.routing.LeaderCaller;
import io.tidemark.client.routing.RouteCache;
import io.tidemark.runtime.concurrent.Deadlines;
import io.tidemark.runtime.concurrent.RetryPolicy;
import io.tidemark.runtime.rpc.ChannelPool;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.function.BiFunction;

/**
 * Splits, merges and moves regions, and changes the leaders of groups. Thread-safe.
 *
 * <p>Every method is idempotent and retries until {@code client.operation_timeout}. A method that
 * changes the cluster returns false if its last attempt found the change already made.
 */
public final class ClusterAdmin {
  private final RouteCache routes;
  private final LeaderCaller caller;
  private final Duration timeout;

  /** Applications use {@code TidemarkClient.getAdmin} instead. */
  public ClusterAdmin(RouteCache routes, ChannelPool channels, Duration timeout) {
    this.routes = routes;
    this.caller = new LeaderCaller(routes, channels);
    this.timeout = timeout;
  }

  /** Returns the groups as their leaders last reported them to placement. */
  public List<GroupRoute> listGroups() {
    return routes.fetchGroups(createDeadline());
  }

  /** Returns the state of {@code group} as its leader sees it, without the list of regions. */
  public DescribeGroupResponse describeGroup(GroupId group) {
    return describeGroup(group, createDeadline());
  }

  /** As {@link #describeGroup(GroupId)}. A quorum confirms the leader during the call. */
  public DescribeGroupResponse describeGroup(GroupId group, Deadline deadline) {
    var request = DescribeGroupRequest.newBuilder().setGroup(group.value()).build();
    return caller.describeGroup(request, deadline).response();
  }

  /** Returns the unfinished rollbacks of key ranges in {@code group}. */
  public List<RollbackInfo> listRollbacks(GroupId group) {
    var request = ListRollbacksRequest.newBuilder().setGroup(group.value()).build();
    return caller
        .callLeader(
            group,
            createDeadline(),
            GroupRollbackGrpc::newBlockingStub,
            stub -> stub.listRollbacks(request),
            ListRollbacksResponse::getRedirect)
        .response()
        .getRollbacksList();
  }

  /** Returns the region that contains {@code key}. */
  public RegionLocation findRegion(Key key) {
    return listRegions(KeyRanges.of(KeyRange.ofKey(key))).getFirst();
  }

  /**
   * Returns regions that together cover {@code ranges}, in key order. The groups are read at
   * different times, so regions that change meanwhile can overlap in the result.
   */
  public List<RegionLocation> listRegions(KeyRanges ranges) {
    return new RegionLister(routes, caller, createDeadline()).listRegions(ranges);
  }

  /** Returns a uniform random sample of the regions that placement knows. */
  public RegionSample sampleRegions() {
    return routes.sampleRegions(createDeadline());
  }

  /** Makes {@code splitKey} a region boundary. */
  @CanIgnoreReturnValue
  public boolean splitRegion(Key splitKey) {
    Limits.checkKeySize(splitKey.size());
    var request = SplitRegionRequest.newBuilder().setSplitKey(splitKey.toByteString());
    return changeRegion(
            splitKey,
            createDeadline(),
            (stub, group) -> stub.splitRegion(request.setGroup(group.value()).build()))
        .getChanged();
  }

  /**
   * Removes the region boundary at {@code boundaryKey}. If the two regions are in different groups,
   * the right one first moves to the group of the left one.
   */
  @CanIgnoreReturnValue
  public boolean mergeRegions(Key boundaryKey) {
    Limits.checkKeySize(boundaryKey.size());
    Deadline deadline = createDeadline();
    var backoff = RetryPolicy.ROUTING.startLoop(deadline);
    while (true) {
      GroupId leftGroup = routes.fetchGroup(findPrecedingKey(boundaryKey), deadline);
      var request =
          MergeRegionsRequest.newBuilder()
              .setGroup(leftGroup.value())
              .setBoundaryKey(boundaryKey.toByteString())
              .build();
      GroupAdminResponse response =
          caller.changeGroup(leftGroup, deadline, stub -> stub.mergeRegions(request));
      if (!response.hasRedirect()) {
        return response.getChanged();
      }
      backoff.awaitRetry("no group holds both sides of boundaryKey '" + boundaryKey + "'");
      RegionLocation rightRegion = findRegion(boundaryKey);
      if (!rightRegion.range().startKey().equals(boundaryKey)) {
        return false;
      }
      moveRegion(boundaryKey, leftGroup, deadline);
    }
  }

  /** Moves the region that contains {@code key}, and returns once {@code targetGroup} serves it. */
  @CanIgnoreReturnValue
  public boolean moveRegion(Key key, GroupId targetGroup) {
    return moveRegion(key, targetGroup, createDeadline());
  }

  private boolean moveRegion(Key key, GroupId targetGroup, Deadline deadline) {
    var request =
        MoveRegionRequest.newBuilder()
            .setKey(key.toByteString())
            .setTargetGroup(targetGroup.value());
    GroupAdminResponse response =
        changeRegion(
            key,
            deadline,
            (stub, group) -> stub.moveRegion(request.setGroup(group.value()).build()));
    for (KeyRangeMessage region : response.getRegionsList()) {
      routes.putRoute(new Route(KeyRange.fromMessage(region), targetGroup));
    }
    return response.getChanged();
  }

  /**
   * Makes {@code targetNode} the leader of {@code group}.
   *
   * @param targetNode if empty, the preferred leader, or another replica if that one already leads
   * @return the name of the new leader
   */
  @CanIgnoreReturnValue
  public String transferLeader(GroupId group, Optional<String> targetNode) {
    var request = TransferLeaderRequest.newBuilder().setGroup(group.value());
    targetNode.ifPresent(request::setTargetNode);
    return caller
        .changeGroup(group, createDeadline(), stub -> stub.transferLeader(request.build()))
        .getLeader();
  }

  private GroupAdminResponse changeRegion(
      Key key,
      Deadline deadline,
      BiFunction<NodeAdminGrpc.NodeAdminBlockingStub, GroupId, GroupAdminResponse> rpc) {
    var backoff = RetryPolicy.ROUTING.startLoop(deadline);
    while (true) {
      GroupId group = routes.findGroup(key, deadline);
      GroupAdminResponse response =
          caller.changeGroup(group, deadline, stub -> rpc.apply(stub, group));
      if (!response.hasRedirect()) {
        return response;
      }
      backoff.awaitRetry("group %s does not hold key '%s'".formatted(group, key));
      routes.fetchGroup(key, deadline);
    }
  }

  /** Returns the greatest key within the size limit that is less than the non-empty {@code key}. */
  static Key findPrecedingKey(Key key) {
    int lastIndex = key.size() - 1;
    if (key.getBytes()[lastIndex] == 0) {
      return Key.wrap(Arrays.copyOf(key.getBytes(), lastIndex));
    }
    byte[] bytes = Arrays.copyOf(key.getBytes(), Limits.MAX_KEY_BYTES);
    bytes[lastIndex]--;
    Arrays.fill(bytes, key.size(), bytes.length, (byte) 0xff);
    return Key.wrap(bytes);
  }

  private Deadline createDeadline() {
    return Deadlines.createDeadline(timeout);
  }
}
