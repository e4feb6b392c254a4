package io.tidemark.restore.driver;

import io.tidemark.api.GroupId;
import io.tidemark.api.InvalidInputException;
import io.tidemark.api.Key;
import io.tidemark.api.KeyRange;
import io.tidemark.api.KeyRanges;
import io.tidemark.api.Route;
import io.tidemark.api.TidemarkException;
import io.tidemark.api.Timestamps;
import io.tidemark.api.UnavailableException;
import io.tidemark.api.restore.RestoreTarget;
import io.tidemark.catalog.BackupLocation;
import io.tidemark.metadata.MetadataClient;
import io.tidemark.metadata.topology.MemberRole;
import io.tidemark.registry.task.RestoreReservation;
import io.tidemark.restore.sort.KeyDistribution;
import io.tidemark.restore.worker.LiveNodes;
import io.tidemark.runtime.concurrent.ConcurrentCalls;
import io.tidemark.runtime.concurrent.RetryPolicy;
import io.tidemark.runtime.rpc.ChannelPool;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.stream.Collectors;

/** The steps of a restore that involve all groups or nodes of the target. Each is idempotent. */
record TargetCluster(RestoreTarget target, MetadataClient metadata, ChannelPool channels) {
  private static final int CONCURRENT_CALLS = 64;
  private static final Duration MAX_CLOCK_WAIT = Duration.ofSeconds(30);

  WorkerPool openWorkers(BackupLocation location) {
    return WorkerPool.open(LiveNodes.listAddresses(metadata), channels, location);
  }

  /** Refuses a new restore early. The fence repeats the emptiness check atomically. */
  void checkRestorable(RestoreReservation restore) {
    Optional<Key> key = target.findFirstKey(restore.ranges());
    if (key.isPresent()) {
      throw new InvalidInputException(
          "the target is not empty: ranges %s contain key '%s'"
              .formatted(restore.ranges(), key.get()));
    }
    long targetTs = target.fetchTimestamp();
    if (Timestamps.plus(targetTs, MAX_CLOCK_WAIT) < restore.restoredTs()) {
      throw new InvalidInputException(
          "the target's clock, at %s, is behind the restored time %s"
              .formatted(Timestamps.format(targetTs), Timestamps.format(restore.restoredTs())));
    }
  }

  /** Checks that each node has room for its groups' equal shares of {@code storedBytes}. */
  static void checkDiskSpace(
      Map<GroupId, List<String>> replicas,
      long storedBytes,
      Map<String, Long> availableBytesByNode) {
    new TreeMap<>(availableBytesByNode)
        .forEach(
            (node, availableBytes) -> {
              long replicaCount =
                  replicas.values().stream().filter(nodes -> nodes.contains(node)).count();
              long requiredBytes = Math.ceilDiv(storedBytes, replicas.size()) * replicaCount;
              if (requiredBytes > Math.max(0, availableBytes)) {
                throw new TidemarkException(
                    "node %s: not enough disk space: its %d replicas would grow by %d bytes, and after sorting it has %d bytes beyond store.disk_reserve_bytes"
                        .formatted(node, replicaCount, requiredBytes, Math.max(0, availableBytes)));
              }
            });
  }

  void reserveRanges(RestoreReservation restore) {
    callGroups(listGroups(), group -> target.reserveRanges(restore.id(), group, restore.ranges()));
  }

  void balanceRanges(KeyRanges ranges, KeyDistribution distribution) {
    List<Route> moves =
        BalancePlanner.planMoves(listGroups(), target.locateRanges(ranges), distribution);
    ConcurrentCalls.runAll(
        moves, CONCURRENT_CALLS, move -> target.assignRange(move.range(), move.group()));
  }

  /** Fences {@code ranges}, and returns where they stay until the restore ends. */
  List<Route> fenceRanges(String restoreId, KeyRanges ranges) {
    List<Route> routes = new ArrayList<>();
    pollUntil(
        "the regions of the restored ranges keep moving",
        () -> {
          routes.clear();
          routes.addAll(target.locateRanges(ranges));
          Map<GroupId, List<KeyRange>> rangesByGroup = Route.groupRanges(routes);
          return !ConcurrentCalls.mapAll(
                  rangesByGroup.entrySet(),
                  CONCURRENT_CALLS,
                  entry ->
                      target.fenceRanges(
                          restoreId, entry.getKey(), new KeyRanges(entry.getValue())))
              .contains(false);
        });
    return routes;
  }

  int countNodes() {
    return metadata.getMembership().readMembers(MemberRole.NODE).size();
  }

  /** Otherwise a new write could get a lower timestamp than the version that it replaces. */
  long fetchTimestampAfter(long restoredTs) {
    pollUntil(
        "the target's clock is behind the restored time",
        () -> target.fetchTimestamp() > restoredTs);
    return target.fetchTimestamp();
  }

  /** Returns the ranges that the groups hold for unfinished restores, by restore ID. */
  Map<String, KeyRanges> listHeldRanges() {
    return listStoredRestores().stream()
        .flatMap(stored -> stored.rangesByUnfinishedId().entrySet().stream())
        .collect(Collectors.toMap(Map.Entry::getKey, Map.Entry::getValue, KeyRanges::union));
  }

  List<RestoreTarget.StoredRestores> listStoredRestores() {
    return ConcurrentCalls.mapAll(listGroups(), CONCURRENT_CALLS, target::listRestores);
  }

  /** Repeats a step that returned false. Routes and clocks catch up within the timeout. */
  private static void pollUntil(String failure, BooleanSupplier condition) {
    if (!RetryPolicy.forPolling(MAX_CLOCK_WAIT).waitUntil(condition)) {
      throw new UnavailableException(failure);
    }
  }

  static void callGroups(List<GroupId> groups, Consumer<GroupId> call) {
    ConcurrentCalls.runAll(groups, CONCURRENT_CALLS, call);
  }

  /** Returns all groups in ascending order. */
  List<GroupId> listGroups() {
    return target.listReplicas().keySet().stream().sorted().toList();
  }
}
