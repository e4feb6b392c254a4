package io.tidemark.backupadapter.standby;

import static java.util.Objects.requireNonNullElse;

import com.google.common.base.Suppliers;
import com.google.common.collect.Lists;
import com.google.common.collect.Maps;
import com.google.errorprone.annotations.CanIgnoreReturnValue;
import io.grpc.Deadline;
import io.tidemark.api.Change;
import io.tidemark.api.FingerprintedRanges;
import io.tidemark.api.GroupId;
import io.tidemark.api.KeyRange;
import io.tidemark.api.KeyRanges;
import io.tidemark.api.TidemarkException;
import io.tidemark.api.proto.GroupRoleGrpc;
import io.tidemark.api.proto.LaterWritesRequest;
import io.tidemark.api.proto.LaterWritesResponse;
import io.tidemark.api.proto.RangeRole;
import io.tidemark.api.proto.RoleProgress;
import io.tidemark.api.proto.RoleStep;
import io.tidemark.api.proto.RoleStepRequest;
import io.tidemark.api.proto.RoleStepResponse;
import io.tidemark.backupadapter.standby.HolderTable.Holder;
import io.tidemark.client.TidemarkClient;
import io.tidemark.client.routing.LeaderCaller;
import io.tidemark.metadata.MetadataClient;
import io.tidemark.metadata.zookeeper.Document;
import io.tidemark.placement.metadata.GroupAssignment;
import io.tidemark.placement.metadata.GroupTable;
import io.tidemark.placement.metadata.StoreMetadata;
import io.tidemark.runtime.concurrent.ConcurrentCalls;
import io.tidemark.runtime.concurrent.Deadlines;
import io.tidemark.runtime.concurrent.RetryLoop;
import io.tidemark.runtime.concurrent.RetryPolicy;
import io.tidemark.runtime.config.ClusterConfig;
import io.tidemark.runtime.rpc.ChannelPool;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Queue;
import java.util.Set;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.function.BiPredicate;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.function.Supplier;

/** Sends the steps of a role to every group, or to those that hold some ranges. Thread-safe. */
final class RoleCaller {
  private static final int CONCURRENT_CALLS = 256;

  private final LeaderCaller caller;
  private final Document<GroupTable> groupTable;
  private final Duration timeout;
  private final Supplier<GroupId> decidingGroup = Suppliers.memoize(() -> listGroups().getFirst());

  private final HolderTable holders;

  RoleCaller(
      TidemarkClient client, ClusterConfig config, MetadataClient metadata, ChannelPool channels) {

    caller = new LeaderCaller(client.getRouteCache(), channels);
    groupTable = StoreMetadata.of(metadata).getGroupTable();
    timeout = config.client().operationTimeout();
    holders =
        new HolderTable(ranges -> client.getRouteCache().locateRanges(ranges, createDeadline()));
  }

  Deadline createDeadline() {
    return Deadlines.createDeadline(timeout);
  }

  /** Returns the lowest group, which decides between the ends of a role. */
  GroupId getDecidingGroup() {
    return decidingGroup.get();
  }

  List<GroupId> listGroups() {
    return groupTable.readValue().groups().stream().map(GroupAssignment::group).sorted().toList();
  }

  /** Merges {@code role} in {@code group}, and returns the result. */
  @CanIgnoreReturnValue
  RangeRole mergeRole(GroupId group, RangeRole role) {
    return tryRunStep(group, RoleStep.newBuilder().setRole(role)).orElseThrow().getRole();
  }

  /** Merges {@code role} in every group. One created afterward gets it with its first region. */
  @CanIgnoreReturnValue
  List<RangeRole> broadcastRole(RangeRole role) {
    return broadcastStep(RoleStep.newBuilder().setRole(role).build()).stream()
        .map(RoleProgress::getRole)
        .toList();
  }

  /** As {@link #broadcastRole}, but the failure of a group neither delays nor cancels a call. */
  void broadcastRoleIndependently(RangeRole role) {
    Queue<TidemarkException> failures = new ConcurrentLinkedQueue<>();
    visitGroups(
        groups ->
            ConcurrentCalls.runAll(
                groups,
                groups.size(),
                group -> {
                  try {
                    mergeRole(group, role);
                  } catch (TidemarkException e) {
                    failures.add(e);
                  }
                }));
    if (!failures.isEmpty()) {
      throw failures.remove();
    }
  }

  List<RoleProgress> broadcastStep(RoleStep step) {
    List<RoleProgress> results = new ArrayList<>();
    visitGroups(groups -> results.addAll(runGroupSteps(Maps.toMap(groups, _ -> step))));
    return results;
  }

  /** Runs one step without ranges in each group, and returns the results in any order. */
  List<RoleProgress> runGroupSteps(Map<GroupId, RoleStep> steps) {
    return ConcurrentCalls.mapAll(
        steps.entrySet(),
        CONCURRENT_CALLS,
        entry -> tryRunStep(entry.getKey(), entry.getValue().toBuilder()).orElseThrow());
  }

  /** Passes each group to {@code visitor} once, also one that is created meanwhile. */
  private void visitGroups(Consumer<List<GroupId>> visitor) {
    Set<GroupId> reachedGroups = new HashSet<>();
    while (true) {
      List<GroupId> groups =
          listGroups().stream().filter(group -> !reachedGroups.contains(group)).toList();
      if (groups.isEmpty()) {
        return;
      }
      visitor.accept(groups);
      reachedGroups.addAll(groups);
    }
  }

  /**
   * As {@link #runStep}, for a step that changes nothing. It needs no routes if the parts that all
   * groups have inspected add up to {@code ranges}, which fails only while a region moves.
   */
  List<RoleProgress> runInspection(KeyRanges ranges, RoleStep step) {
    List<RoleProgress> results =
        broadcastStep(
            step.toBuilder()
                .addAllRanges(ranges.toMessages())
                .setAcceptsAnyHeldParts(true)
                .build());
    return results.stream().mapToLong(RoleProgress::getHeldFingerprint).sum()
            == new FingerprintedRanges(ranges).computeFingerprint(ranges)
        ? results
        : runStep(ranges, step);
  }

  /**
   * Runs {@code step} until each key of {@code ranges} has had it in one group that held it, and
   * returns the progress of each group.
   */
  @CanIgnoreReturnValue
  List<RoleProgress> runStep(KeyRanges ranges, RoleStep step) {
    return runSteps(ranges, List.of(), _ -> List.of(step));
  }

  /**
   * As {@link #runStep}, with the progress after the last step.
   *
   * @param createSteps returns the steps for one group's part of {@code changes}, which run in
   *     order
   */
  @CanIgnoreReturnValue
  List<RoleProgress> runSteps(
      KeyRanges ranges, List<Change> changes, Function<List<Change>, List<RoleStep>> createSteps) {
    Queue<RoleProgress> results = new ConcurrentLinkedQueue<>();
    visitHolders(
        ranges,
        changes,
        holder -> {
          List<RoleStep> steps = createSteps.apply(holder.changes());
          // The bounds of a retry are as many as the regions, so a fingerprint would save nothing.
          Optional<RoleProgress> progress =
              (holder.bounds().equals(ranges)
                      ? tryRunStepsByFingerprint(holder, steps)
                      : Optional.<RoleProgress>empty())
                  .or(() -> tryRunSteps(holder.group(), holder.listRanges(), steps));
          progress.ifPresent(results::add);
          return progress.isPresent();
        });
    return List.copyOf(results);
  }

  /** Returns empty if the group has gained or lost a part of the bounds. */
  private Optional<RoleProgress> tryRunStepsByFingerprint(Holder holder, List<RoleStep> steps) {
    long fingerprint = holder.allRanges().computeFingerprint(holder.bounds());
    return tryRunSteps(
        holder.group(),
        holder.bounds(),
        Lists.transform(steps, step -> step.toBuilder().setHeldFingerprint(fingerprint).build()));
  }

  /**
   * Passes each key of {@code ranges} to {@code call}, until a group that holds it has returned
   * true.
   */
  void callHolders(KeyRanges ranges, BiPredicate<GroupId, KeyRanges> call) {
    visitHolders(ranges, List.of(), holder -> call.test(holder.group(), holder.listRanges()));
  }

  private void visitHolders(KeyRanges ranges, List<Change> changes, Predicate<Holder> call) {
    RetryLoop backoff = null;
    for (KeyRanges remaining = ranges; ; ) {
      Queue<KeyRange> refusedRanges = new ConcurrentLinkedQueue<>();
      ConcurrentCalls.runAll(
          holders.listHolders(remaining, changes),
          CONCURRENT_CALLS,
          holder -> {
            if (!call.test(holder)) {
              refusedRanges.addAll(holder.listRanges().ranges());
            }
          });
      if (refusedRanges.isEmpty()) {
        return;
      }
      remaining = new KeyRanges(List.copyOf(refusedRanges));
      holders.forgetRanges(remaining);
      backoff = requireNonNullElse(backoff, RetryPolicy.ROUTING.startLoop(createDeadline()));
      backoff.awaitRetry("no group holds range " + remaining.ranges().getFirst());
    }
  }

  LaterWritesResponse listLaterWrites(LaterWritesRequest request) {
    return caller
        .callLeader(
            new GroupId(request.getGroup()),
            createDeadline(),
            GroupRoleGrpc::newBlockingStub,
            stub -> stub.listLaterWrites(request),
            LaterWritesResponse::getRedirect)
        .response();
  }

  /** Returns the progress after the last of {@code steps}, or empty if the group lacks a range. */
  Optional<RoleProgress> tryRunSteps(GroupId group, KeyRanges ranges, List<RoleStep> steps) {
    Optional<RoleProgress> progress = Optional.empty();
    for (RoleStep step : steps) {
      progress = tryRunStep(group, step.toBuilder().addAllRanges(ranges.toMessages()));
      if (progress.isEmpty()) {
        break;
      }
    }
    return progress;
  }

  private Optional<RoleProgress> tryRunStep(GroupId group, RoleStep.Builder step) {
    var request = RoleStepRequest.newBuilder().setGroup(group.value()).setStep(step).build();
    RoleStepResponse response =
        caller
            .callLeader(
                group,
                createDeadline(),
                GroupRoleGrpc::newBlockingStub,
                stub -> stub.runStep(request),
                RoleStepResponse::getRedirect)
            .response();
    return response.hasRedirect() ? Optional.empty() : Optional.of(response.getProgress());
  }
}
