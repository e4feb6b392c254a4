package io.tidemark.placement.fleet;

import static java.util.Comparator.comparing;
import static java.util.Comparator.comparingDouble;
import static java.util.Objects.requireNonNull;

import com.google.common.collect.Comparators;
import com.google.common.collect.HashMultiset;
import com.google.common.collect.Multiset;
import io.tidemark.api.GroupId;
import io.tidemark.api.KeyRange;
import io.tidemark.api.RegionSet;
import io.tidemark.placement.fleet.HotRanges.HotRange;
import io.tidemark.placement.fleet.LoadWindow.Group;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.BiPredicate;
import java.util.function.Function;
import java.util.stream.Stream;

/**
 * Chooses the actions that even out the load. It has no threads, clock or I/O. See
 * journal/load-balancing.md.
 *
 * <p>A hot group gives key ranges to the least written groups, and a slow leader gives its group to
 * a follower. Both are judged against the other groups, in every window, so a shared overload or a
 * short spike causes no action. A recipient stays below the thresholds, so it returns nothing.
 */
final class LoadPlanner {
  static final int WINDOW_COUNT = 3;
  static final int MAX_MOVES = 16;

  /** A group with fewer writes is no burden to a node, however idle the others are. */
  private static final double MIN_HOT_WRITES_PER_SECOND = 2000;

  /** A group with fewer writes is idle, and its latency is not compared. */
  private static final double MIN_ACTIVE_WRITES_PER_SECOND = 200;

  // Multiples of the mean write rate.
  private static final double HOT_FACTOR = 1.5;
  private static final double BALANCED_FACTOR = 1.25;
  private static final double RANGE_FACTOR = 0.4;

  /** A slow group's latency is over twice the median, and exceeds it by at least this. */
  private static final Duration MIN_EXCESS_LATENCY = Duration.ofMillis(5);

  /** If more than one of this many nodes is overloaded, the cluster lacks capacity. */
  private static final int NODES_PER_OVERLOADED_NODE = 4;

  sealed interface Action {}

  /** Makes {@code range} a region, and moves it. */
  record MoveRange(KeyRange range, GroupId source, GroupId target) implements Action {}

  /** The leader is not marked as overloaded by a transfer that only evens the leader counts. */
  record TransferLeader(GroupId group, String leader, String successor, boolean isOverloaded)
      implements Action {}

  private record Baseline(LoadWindow window, double meanRate, Duration medianLatency) {
    static Baseline fromWindow(LoadWindow window) {
      List<Duration> latencies =
          window.groups().values().stream()
              .filter(LoadPlanner::isActive)
              .map(Group::entryLatency)
              .sorted()
              .toList();
      return new Baseline(
          window,
          window.groups().values().stream().mapToDouble(Group::writesPerSecond).average().orElse(0),
          latencies.isEmpty() ? Duration.ZERO : latencies.get(latencies.size() / 2));
    }

    boolean isHot(Group group) {
      return group.writesPerSecond() >= Math.max(MIN_HOT_WRITES_PER_SECOND, HOT_FACTOR * meanRate);
    }

    boolean isSlow(Group group) {
      Duration excess = group.entryLatency().minus(medianLatency);
      return isActive(group)
          && excess.compareTo(Comparators.max(medianLatency, MIN_EXCESS_LATENCY)) > 0;
    }
  }

  private final List<Baseline> baselines;
  private final Baseline latest;
  private final Map<GroupId, Group> groups;
  private final Set<String> recipientNodes;
  private final Set<String> overloadedNodes;
  private final Multiset<String> leaderCounts = HashMultiset.create();

  /** The write rates after the actions that are planned so far. */
  private final Map<GroupId, Double> rates = new HashMap<>();

  private final List<Action> actions = new ArrayList<>();

  private LoadPlanner(List<LoadWindow> windows) {
    baselines = windows.stream().map(Baseline::fromWindow).toList();
    latest = baselines.getLast();
    groups = latest.window().groups();
    overloadedNodes = new HashSet<>(latest.window().overloadedNodes());
    recipientNodes = new HashSet<>(latest.window().availableNodes());
    recipientNodes.removeAll(overloadedNodes);
    for (LoadWindow window : windows) {
      // A new leader has measured only a part of a window, so the highest rate counts.
      window.groups().forEach((id, group) -> rates.merge(id, group.writesPerSecond(), Math::max));
    }
    groups.forEach(
        (id, group) -> {
          leaderCounts.add(group.leader());
          if (latest.isSlow(group) || latest.isHot(group)) {
            recipientNodes.remove(group.leader());
          }
        });
  }

  /**
   * Returns actions that can run concurrently.
   *
   * @param windows consecutive measurements since the last action, oldest first
   */
  static List<Action> planActions(
      List<LoadWindow> windows, FleetView view, Function<GroupId, RegionSet> regionSource) {
    if (windows.size() < WINDOW_COUNT) {
      return List.of();
    }
    var planner = new LoadPlanner(windows);
    List<GroupId> slowGroups =
        new ArrayList<>(
            planner.listGroups(
                (baseline, id) ->
                    planner
                        .findGroup(baseline, id)
                        .filter(baseline::isSlow)
                        .map(Group::leader)
                        .equals(Optional.of(planner.getGroup(id).leader()))));
    for (GroupId id :
        planner.listGroups(
            (baseline, id) ->
                planner.findGroup(baseline, id).filter(baseline::isHot).isPresent())) {
      if (planner.planMoves(id, regionSource.apply(id))) {
        slowGroups.remove(id); // Its writes may be the cause, and would slow any leader down.
      }
    }
    slowGroups.sort(comparing((GroupId id) -> planner.getGroup(id).entryLatency()).reversed());
    slowGroups.stream()
        .map(id -> planner.getGroup(id).leader())
        .distinct()
        .forEach(leader -> planner.planTransfer(leader, slowGroups, view));
    return List.copyOf(planner.actions);
  }

  /** Returns whether it has planned any move. */
  private boolean planMoves(GroupId source, RegionSet regions) {
    int previousCount = actions.size();
    double sourceRate = getRate(source);
    double balancedRate = BALANCED_FACTOR * latest.meanRate();
    List<HotRange> ranges =
        HotRanges.findRanges(
            baselines.stream()
                .map(baseline -> findGroup(baseline, source).orElseThrow().sampledKeys())
                .toList(),
            regions,
            RANGE_FACTOR * latest.meanRate() / sourceRate);
    for (HotRange hot : ranges) {
      if (getRate(source) <= balancedRate || actions.size() >= MAX_MOVES) {
        break;
      }
      double rangeRate = hot.share() * sourceRate;
      groups.keySet().stream()
          .filter(id -> recipientNodes.contains(getGroup(id).leader()))
          .min(comparingDouble(this::getRate).thenComparingInt(GroupId::value))
          .filter(target -> getRate(target) + rangeRate <= balancedRate)
          .ifPresent(
              target -> {
                actions.add(new MoveRange(hot.range(), source, target));
                rates.merge(source, -rangeRate, Double::sum);
                rates.merge(target, rangeRate, Double::sum);
              });
    }
    return actions.size() > previousCount;
  }

  /** Takes one group at most, because the node may be slow only from leading several. */
  private void planTransfer(String leader, List<GroupId> slowGroups, FleetView view) {
    boolean allowsOverload =
        overloadedNodes.contains(leader)
            || overloadedNodes.size() < computeMaxOverloadedCount(view);
    slowGroups.stream()
        .filter(id -> getGroup(id).leader().equals(leader))
        .flatMap(id -> listTransfers(id, view))
        .filter(transfer -> allowsOverload || !transfer.isOverloaded())
        .min(comparingDouble(transfer -> sumLedRates(transfer.successor())))
        .ifPresent(
            transfer -> {
              actions.add(transfer);
              recipientNodes.remove(transfer.successor());
              if (transfer.isOverloaded()) {
                overloadedNodes.add(leader);
              }
            });
  }

  private Stream<TransferLeader> listTransfers(GroupId id, FleetView view) {
    String leader = getGroup(id).leader();
    int leaderCount = leaderCounts.count(leader);
    return recipientNodes.stream()
        .filter(node -> view.isCaughtUp(id, node) && leaderCounts.count(node) <= leaderCount)
        .sorted()
        .map(
            node ->
                new TransferLeader(id, leader, node, leaderCount - leaderCounts.count(node) < 2));
  }

  /** Returns the groups that meet {@code condition} in every window, the most written first. */
  private List<GroupId> listGroups(BiPredicate<Baseline, GroupId> condition) {
    return groups.keySet().stream()
        .filter(id -> baselines.stream().allMatch(baseline -> condition.test(baseline, id)))
        .sorted(comparingDouble(this::getRate).reversed().thenComparingInt(GroupId::value))
        .toList();
  }

  private double sumLedRates(String node) {
    return groups.keySet().stream()
        .filter(id -> getGroup(id).leader().equals(node))
        .mapToDouble(this::getRate)
        .sum();
  }

  private Optional<Group> findGroup(Baseline baseline, GroupId id) {
    return Optional.ofNullable(baseline.window().groups().get(id));
  }

  private Group getGroup(GroupId id) {
    return requireNonNull(groups.get(id));
  }

  private double getRate(GroupId id) {
    return requireNonNull(rates.get(id));
  }

  static int computeMaxOverloadedCount(FleetView view) {
    return Math.max(1, view.liveNodes().size() / NODES_PER_OVERLOADED_NODE);
  }

  static boolean isActive(Group group) {
    return group.writesPerSecond() >= MIN_ACTIVE_WRITES_PER_SECOND;
  }
}
