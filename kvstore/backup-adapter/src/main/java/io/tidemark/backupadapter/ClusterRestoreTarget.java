package io.tidemark.backupadapter;

import static com.google.common.collect.ImmutableMap.toImmutableMap;

import com.google.errorprone.annotations.CanIgnoreReturnValue;
import io.grpc.Deadline;
import io.tidemark.api.GroupId;
import io.tidemark.api.Key;
import io.tidemark.api.KeyRange;
import io.tidemark.api.KeyRanges;
import io.tidemark.api.Route;
import io.tidemark.api.TidemarkException;
import io.tidemark.api.proto.BeginRestoreRequest;
import io.tidemark.api.proto.EndRestoreRequest;
import io.tidemark.api.proto.GroupAdminResponse;
import io.tidemark.api.proto.GroupRestoreGrpc;
import io.tidemark.api.proto.IngestFileRequest;
import io.tidemark.api.proto.ListRestoresRequest;
import io.tidemark.api.proto.ListRestoresResponse;
import io.tidemark.api.proto.RestoreInfo;
import io.tidemark.api.restore.RestoreTarget;
import io.tidemark.client.KeyValue;
import io.tidemark.client.StandbyReadException;
import io.tidemark.client.TidemarkClient;
import io.tidemark.client.admin.ClusterAdmin;
import io.tidemark.client.routing.LeaderCaller;
import io.tidemark.metadata.MetadataClient;
import io.tidemark.metadata.zookeeper.Document;
import io.tidemark.placement.metadata.GroupAssignment;
import io.tidemark.placement.metadata.GroupTable;
import io.tidemark.placement.metadata.LossyOverrides;
import io.tidemark.placement.metadata.StoreMetadata;
import io.tidemark.runtime.concurrent.Deadlines;
import io.tidemark.runtime.config.ClusterConfig;
import io.tidemark.runtime.rpc.ChannelPool;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Function;
import java.util.stream.Stream;

/**
 * A Tidemark cluster as the target of a restore. Calls retry until {@code
 * client.operation_timeout}.
 */
public final class ClusterRestoreTarget implements RestoreTarget {
  private final TidemarkClient client;
  private final LeaderCaller caller;
  private final Duration timeout;
  private final Document<GroupTable> groupTable;
  private final Document<LossyOverrides> overrides;

  /** {@link #close} closes {@code client}. */
  public ClusterRestoreTarget(
      TidemarkClient client, ClusterConfig config, MetadataClient metadata, ChannelPool channels) {
    this.client = client;
    caller = new LeaderCaller(client.getRouteCache(), channels);
    timeout = config.client().operationTimeout();
    groupTable = StoreMetadata.of(metadata).getGroupTable();
    overrides = StoreMetadata.of(metadata).getLossyOverrides();
  }

  @Override
  public void checkWritable() {
    Optional<String> reason = overrides.readValue().findReadOnlyReason();
    if (reason.isPresent()) {
      throw new TidemarkException(reason.get());
    }
  }

  @Override
  public long fetchTimestamp() {
    return client.fetchTimestamp();
  }

  @Override
  public Optional<Key> findFirstKey(KeyRanges ranges) {
    try {
      return client.openSnapshot().scan(ranges).findFirst().map(KeyValue::key);
    } catch (StandbyReadException _) {
      return Optional.empty(); // The standby is seeding. The fence checks its ranges.
    }
  }

  @Override
  public String findLeader(GroupId group) {
    return client.getRouteCache().findLeader(group, createDeadline()).getName();
  }

  @Override
  public Map<GroupId, List<String>> listReplicas() {
    return groupTable.readValue().groups().stream()
        .collect(toImmutableMap(GroupAssignment::group, GroupAssignment::replicas));
  }

  @Override
  public List<Route> locateRanges(KeyRanges ranges) {
    return client.getRouteCache().locateRanges(ranges, createDeadline());
  }

  @Override
  public void assignRange(KeyRange range, GroupId group) {
    ClusterAdmin admin = client.getAdmin();
    Stream.of(range.startKey(), range.endKey())
        .filter(bound -> bound.size() > 0)
        .forEach(admin::splitRegion);
    admin.listRegions(KeyRanges.of(range)).stream()
        .filter(region -> range.encloses(region.range()))
        .forEach(region -> admin.moveRegion(region.range().startKey(), group));
  }

  @Override
  public void reserveRanges(String restoreId, GroupId group, KeyRanges ranges) {
    beginRestore(
        restoreId,
        group,
        BeginRestoreRequest.newBuilder().addAllReservedRanges(ranges.toMessages()));
  }

  @Override
  public boolean fenceRanges(String restoreId, GroupId group, KeyRanges ranges) {
    return !beginRestore(
            restoreId,
            group,
            BeginRestoreRequest.newBuilder().addAllFencedRanges(ranges.toMessages()))
        .hasRedirect();
  }

  @CanIgnoreReturnValue
  private GroupAdminResponse beginRestore(
      String restoreId, GroupId group, BeginRestoreRequest.Builder request) {
    request.setGroup(group.value()).setRestoreId(restoreId);
    return changeGroup(group, stub -> stub.beginRestore(request.build()));
  }

  /** Sends {@code request} to its group's leader, and returns once the file has been ingested. */
  public void ingestFile(IngestFileRequest request) {
    changeGroup(new GroupId(request.getGroup()), stub -> stub.ingestFile(request));
  }

  @Override
  public void commitRestore(String restoreId, GroupId group, long endTs) {
    endRestore(restoreId, group, EndRestoreRequest.newBuilder().setEndTs(endTs));
  }

  @Override
  public void abortRestore(String restoreId, GroupId group) {
    endRestore(restoreId, group, EndRestoreRequest.newBuilder());
  }

  @Override
  public StoredRestores listRestores(GroupId group) {
    var request = ListRestoresRequest.newBuilder().setGroup(group.value()).build();
    ListRestoresResponse response =
        caller
            .callLeader(
                group,
                createDeadline(),
                GroupRestoreGrpc::newBlockingStub,
                stub -> stub.listRestores(request),
                ListRestoresResponse::getRedirect)
            .response();
    return new StoredRestores(
        response.getRestoresList().stream()
            .collect(
                toImmutableMap(
                    RestoreInfo::getRestoreId,
                    restore -> KeyRanges.fromMessages(restore.getRangesList()))),
        response.getCommittedRestoreIdsList());
  }

  @Override
  public void close() {
    client.close();
  }

  private void endRestore(String restoreId, GroupId group, EndRestoreRequest.Builder request) {
    request.setGroup(group.value()).setRestoreId(restoreId);
    changeGroup(group, stub -> stub.endRestore(request.build()));
  }

  @CanIgnoreReturnValue
  private GroupAdminResponse changeGroup(
      GroupId group, Function<GroupRestoreGrpc.GroupRestoreBlockingStub, GroupAdminResponse> rpc) {
    return caller.changeGroup(group, createDeadline(), GroupRestoreGrpc::newBlockingStub, rpc);
  }

  private Deadline createDeadline() {
    return Deadlines.createDeadline(timeout);
  }
}
