package io.tidemark.placement.fleet;

import static java.util.Comparator.comparingInt;

import com.google.common.collect.Comparators;
import com.google.common.collect.HashMultiset;
import com.google.common.collect.Multiset;
import com.google.common.collect.Sets;
import io.tidemark.placement.fleet.LoadPlanner.TransferLeader;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;

/**
 * Finds the nodes that lack CPU time while the others have enough, and takes all their groups. One
 * group on such a node holds the checkpoint of the whole cluster. It has no threads, clock or I/O,
 * and is not thread-safe. See journal/starved-nodes.md.
 */
final class StarvationPlanner {
  /**
   * A starved node's wake-up delay is at least this, and {@link #DELAY_FACTOR} times the median.
   */
  private static final Duration MIN_STARVED_DELAY = Duration.ofMillis(6);

  private static final int DELAY_FACTOR = 4;

  /** Above this median the whole cluster lacks CPU time, and its nodes differ by chance. */
  private static final Duration MAX_MEDIAN_DELAY = Duration.ofMillis(4);

  /** The nodes to mark as overloaded, and the transfers of their groups. */
  record Plan(Set<String> starvedNodes, List<TransferLeader> transfers) {}

  private Set<String> previousOutliers = Set.of();

  /** Takes each consecutive window once. A node is starved if it is an outlier in two. */
  Plan planRelief(LoadWindow window, FleetView view) {
    List<String> outliers = listOutliers(window);
    Set<String> overloadedNodes = new HashSet<>(window.overloadedNodes());
    Set<String> starvedNodes = new HashSet<>();
    for (String node : outliers) {
      if (previousOutliers.contains(node)
          && (overloadedNodes.contains(node)
              || overloadedNodes.size() < LoadPlanner.computeMaxOverloadedCount(view))) {
        overloadedNodes.add(node);
        starvedNodes.add(node);
      }
    }
    previousOutliers = Set.copyOf(outliers);
    Set<String> recipients =
        Sets.difference(window.availableNodes(), Sets.union(overloadedNodes, previousOutliers));
    return new Plan(starvedNodes, planTransfers(window, view, starvedNodes, recipients));
  }

  /** Returns the slowest first. */
  private static List<String> listOutliers(LoadWindow window) {
    List<Duration> delays = window.wakeupDelays().values().stream().sorted().toList();
    if (delays.isEmpty() || window.groups().values().stream().noneMatch(LoadPlanner::isActive)) {
      return List.of();
    }
    Duration median = delays.get(delays.size() / 2);
    if (median.compareTo(MAX_MEDIAN_DELAY) > 0) {
      return List.of();
    }
    Duration threshold = Comparators.max(MIN_STARVED_DELAY, median.multipliedBy(DELAY_FACTOR));
    return window.wakeupDelays().entrySet().stream()
        .filter(entry -> entry.getValue().compareTo(threshold) >= 0)
        .sorted(Map.Entry.<String, Duration>comparingByValue().reversed())
        .map(Map.Entry::getKey)
        .toList();
  }

  private static List<TransferLeader> planTransfers(
      LoadWindow window, FleetView view, Set<String> starvedNodes, Set<String> recipients) {
    Multiset<String> leaderCounts = HashMultiset.create();
    window.groups().values().forEach(group -> leaderCounts.add(group.leader()));
    List<TransferLeader> transfers = new ArrayList<>();
    new TreeMap<>(window.groups())
        .forEach(
            (id, group) -> {
              if (starvedNodes.contains(group.leader())) {
                recipients.stream()
                    .filter(node -> view.isCaughtUp(id, node))
                    .sorted()
                    .min(comparingInt(leaderCounts::count))
                    .ifPresent(
                        successor -> {
                          leaderCounts.add(successor);
                          transfers.add(
                              new TransferLeader(
                                  id, group.leader(), successor, /* isOverloaded= */ true));
                        });
              }
            });
    return transfers;
  }
}
