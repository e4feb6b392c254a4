package io.tidemark.node.feed;

import com.google.common.cache.CacheBuilder;
import io.grpc.stub.StreamObserver;
import io.tidemark.api.GroupId;
import io.tidemark.engine.proto.FloorRequest;
import io.tidemark.node.group.HostedGroup;
import io.tidemark.node.group.HostedGroups;
import io.tidemark.node.proto.FloorSourceGrpc;
import io.tidemark.node.proto.ReadFloorsResponse;
import java.time.Duration;
import java.util.Collections;
import java.util.Set;

/** Answers floor requests from applied state, without admission and without a Raft entry. */
public final class FloorService extends FloorSourceGrpc.FloorSourceImplBase {
  /** Several flush intervals. */
  private static final Duration DEMAND_LIFETIME = Duration.ofSeconds(10);

  private final HostedGroups groups;
  private final Set<GroupId> requestedGroups =
      Collections.newSetFromMap(
          CacheBuilder.newBuilder()
              .expireAfterWrite(DEMAND_LIFETIME)
              .<GroupId, Boolean>build()
              .asMap());

  public FloorService(HostedGroups groups) {
    this.groups = groups;
  }

  @Override
  public void readFloors(FloorRequest request, StreamObserver<ReadFloorsResponse> observer) {
    observer.onNext(answerRequest(request));
    observer.onCompleted();
  }

  ReadFloorsResponse answerRequest(FloorRequest request) {
    HostedGroup group = groups.getGroup(new GroupId(request.getGroup()));
    requestedGroups.add(group.getId());
    return ReadFloorsResponse.newBuilder()
        .setFloors(group.getStore().readFloors(request))
        .setIsLeader(group.isLeader())
        .build();
  }

  boolean leadsGroup(GroupId group) {
    return groups.findGroup(group).filter(HostedGroup::isLeader).isPresent();
  }

  /** Returns whether another group's watermark has recently depended on {@code group}. */
  boolean isRequested(GroupId group) {
    return requestedGroups.contains(group);
  }
}
