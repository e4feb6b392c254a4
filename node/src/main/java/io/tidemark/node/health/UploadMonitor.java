package io.tidemark.node.health;

import com.google.common.base.Stopwatch;
import com.google.common.base.Suppliers;
import com.google.common.collect.Comparators;
import com.google.common.collect.Maps;
import com.google.common.collect.Sets;
import io.tidemark.node.group.HostedGroup;
import io.tidemark.node.group.HostedGroups;
import io.tidemark.node.group.PeerProbe;
import java.time.Duration;
import java.util.Collections;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Supplier;

/**
 * Hands off this node's leaderships while it cannot upload and a follower can. Not thread-safe. See
 * journal/slow-nodes.md.
 */
public final class UploadMonitor {
  private static final Duration STALLED_UPLOAD_AGE = Duration.ofSeconds(2);
  private static final Duration MAX_BACKOFF = Duration.ofSeconds(30);

  private final HostedGroups groups;
  private final PeerProbe probe;
  private final Slowness slowness;
  private final Supplier<Map<String, Duration>> uploadAges;

  /** Runs from the last comparison that found no successor for a group. */
  private final Stopwatch backoffTime = Stopwatch.createUnstarted();

  /** {@code uploadAges} returns the age of the oldest pending upload of each task, by name. */
  public UploadMonitor(
      HostedGroups groups,
      PeerProbe probe,
      Slowness slowness,
      Supplier<Map<String, Duration>> uploadAges) {
    this.groups = groups;
    this.probe = probe;
    this.slowness = slowness;
    this.uploadAges = uploadAges;
  }

  /** Call periodically. It blocks for a few seconds if it probes storage. */
  public void checkUploads() {
    Map<String, Duration> stalledUploads = findUploadsOlderThan(STALLED_UPLOAD_AGE);
    if (!stalledUploads.isEmpty() && !isBackingOff(Collections.min(stalledUploads.values()))) {
      groups.listLedGroups().forEach(new Comparison()::handOffGroup);
    }
  }

  /** Makes probes rarer as a shared outage continues, because they add to the load on storage. */
  private boolean isBackingOff(Duration uploadAge) {
    Duration backoff = Comparators.min(uploadAge.dividedBy(3), MAX_BACKOFF);
    return backoffTime.isRunning() && backoffTime.elapsed().compareTo(backoff) < 0;
  }

  private Map<String, Duration> findUploadsOlderThan(Duration minimumAge) {
    return Maps.filterValues(uploadAges.get(), age -> age.compareTo(minimumAge) >= 0);
  }

  /** One round of probes. It tests this node last, so the end of an outage is no difference. */
  private final class Comparison {
    private final Stopwatch elapsedTime = Stopwatch.createStarted();
    private final Supplier<Map<String, String>> localErrors =
        Suppliers.memoize(() -> probe.probeStorage(probe.nodeName()).orElse(Map.of()));

    void handOffGroup(HostedGroup group) {
      for (String peer : group.getReplica().listCaughtUpMembers()) {
        Optional<String> cause =
            Optional.of(peer)
                .filter(_ -> probe.canTakeOver(peer, group.getId()))
                .flatMap(probe::probeStorage)
                .flatMap(peerErrors -> findLocalFailure(peerErrors.keySet()));
        if (cause.isPresent()) {
          var _ = group.getReplica().transferLeadership(peer);
          slowness.recordHandoff(group.getId(), peer, cause.get());
          return;
        }
      }
      backoffTime.reset().start();
    }

    /** Describes a stalled task that the peer can serve, unless it would stall another task. */
    private Optional<String> findLocalFailure(Set<String> tasksFailingOnPeer) {
      if (tasksFailingOnPeer.containsAll(listStalledTasks())
          || !localErrors.get().keySet().containsAll(tasksFailingOnPeer)) {
        return Optional.empty();
      }
      return Sets.difference(listStalledTasks(), tasksFailingOnPeer).stream()
          .filter(localErrors.get()::containsKey)
          .findFirst()
          .map(
              task ->
                  "it cannot upload for task %s: %s".formatted(task, localErrors.get().get(task)));
    }

    /** Omits an upload that has succeeded during the probes, as under random storage errors. */
    private Set<String> listStalledTasks() {
      return findUploadsOlderThan(STALLED_UPLOAD_AGE.plus(elapsedTime.elapsed())).keySet();
    }
  }
}
