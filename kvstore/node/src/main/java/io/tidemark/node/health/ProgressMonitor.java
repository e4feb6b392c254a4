package io.tidemark.node.health;

import static java.util.stream.Collectors.toMap;
import static java.util.stream.Collectors.toSet;

import com.google.common.base.Stopwatch;
import com.google.common.collect.Comparators;
import io.tidemark.api.GroupId;
import io.tidemark.node.batch.CommandBatcher.EntriesInFlight;
import io.tidemark.node.group.HostedGroup;
import io.tidemark.node.group.HostedGroups;
import io.tidemark.node.group.PeerProbe;
import io.tidemark.node.health.StallDetector.Sample;
import io.tidemark.replication.Replica;
import io.tidemark.runtime.leadership.ProgressRule;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Supplier;

/**
 * Applies {@link ProgressRule} to the groups that this node leads. Its duties are to complete Raft
 * entries and each task's uploads. It takes no lock of a store or of Raft, because a stalled thread
 * may hold it. Not thread-safe. See journal/slow-nodes.md.
 */
public final class ProgressMonitor {
  private static final String REPLICATION_CHECK = "complete Raft entries";

  /** A successor stays below the limit by this factor, so that similar nodes trade no groups. */
  private static final int SUCCESSOR_MARGIN_FACTOR = 4;

  private static final Duration STALLED_UPLOAD_AGE = Duration.ofSeconds(2);
  private static final Duration MAX_BACKOFF = Duration.ofSeconds(30);

  private final HostedGroups groups;
  private final PeerProbe probe;
  private final LeaderEligibility eligibility;
  private final Duration electionTimeout;
  private final Supplier<Map<String, Duration>> uploadAges;
  private final StallDetector detector;

  /** Runs from the last probe of storage that found no successor for a group. */
  private final Stopwatch backoffTime = Stopwatch.createUnstarted();

  /** {@code uploadAges} returns the age of the oldest pending upload of each task, by name. */
  public ProgressMonitor(
      HostedGroups groups,
      PeerProbe probe,
      LeaderEligibility eligibility,
      Duration electionTimeout,
      Supplier<Map<String, Duration>> uploadAges) {
    this.groups = groups;
    this.probe = probe;
    this.eligibility = eligibility;
    this.electionTimeout = electionTimeout;
    this.uploadAges = uploadAges;
    detector = new StallDetector(electionTimeout);
  }

  /**
   * Sleeps for an election timeout, so that one pause cannot cause two overdue samples. A stall
   * hands off every group, because a flush waits for all groups of a node. It blocks for a few
   * seconds if it probes storage.
   */
  public void sleepAndCheckProgress() throws InterruptedException {
    eligibility.getWakeupDelayMeter().sleepAndMeasure(electionTimeout);
    List<GroupId> stalledGroups =
        detector.findStalledGroups(groups.listGroups().stream().map(this::sampleGroup).toList());
    if (stalledGroups.isEmpty() && isBackingOff()) {
      return;
    }
    for (HostedGroup group : groups.listGroups()) {
      Replica<?> replica = group.getReplica();
      boolean isStalled = stalledGroups.contains(group.getId());
      List<String> followers = isStalled ? replica.listSuccessors() : replica.listCaughtUpMembers();
      ProgressRule.findHandoff(new GroupHealthChecks(group.getId(), stalledGroups), followers)
          .ifPresent(
              handoff -> {
                String peer = handoff.successor();
                var _ = isStalled ? replica.forceElection(peer) : replica.transferLeadership(peer);
                eligibility.recordHandoff(group.getId(), peer, handoff.cause());
                backoffTime.reset();
              });
    }
  }

  /** Makes probes rarer as a shared outage continues, because they add to the load on storage. */
  private boolean isBackingOff() {
    Duration uploadAge =
        uploadAges.get().values().stream()
            .filter(age -> age.compareTo(STALLED_UPLOAD_AGE) >= 0)
            .reduce(Comparators::min)
            .orElse(Duration.ZERO);
    Duration backoff = Comparators.min(uploadAge.dividedBy(3), MAX_BACKOFF);
    return backoffTime.isRunning() && backoffTime.elapsed().compareTo(backoff) < 0;
  }

  /** A leader commits without its own log for a while, so a pending append counts as an entry. */
  private Sample sampleGroup(HostedGroup group) {
    Replica<?> replica = group.getReplica();
    EntriesInFlight entries = group.getBatcher().describeEntriesInFlight();
    Duration delay = Comparators.max(entries.oldestAge(), replica.pollAppendLatency());
    if (delay.multipliedBy(SUCCESSOR_MARGIN_FACTOR).compareTo(electionTimeout) >= 0) {
      eligibility.recordDegradation(
          "an entry of group %s took over %d ms".formatted(group.getId(), delay.toMillis()));
    }
    boolean isServing = replica.isLeader();
    return new Sample(
        group.getId(),
        isServing ? new EntriesInFlight(delay, entries.byteCount()) : entries,
        isServing,
        !replica.listSuccessors().isEmpty(),
        replica.getDurableIndex());
  }

  /** While a replica is stalled, storage is not probed, because commits come first. */
  private final class GroupHealthChecks implements ProgressRule.HealthChecks {
    private final GroupId group;
    private final List<GroupId> stalledGroups;
    private final Stopwatch elapsedTime = Stopwatch.createStarted();

    GroupHealthChecks(GroupId group, List<GroupId> stalledGroups) {
      this.group = group;
      this.stalledGroups = stalledGroups;
    }

    @Override
    public Set<String> listStalledChecks() {
      if (!stalledGroups.isEmpty()) {
        return Set.of(REPLICATION_CHECK);
      }
      Duration minimumAge = STALLED_UPLOAD_AGE.plus(elapsedTime.elapsed());
      return uploadAges.get().entrySet().stream()
          .filter(task -> task.getValue().compareTo(minimumAge) >= 0)
          .map(task -> nameUploadCheck(task.getKey()))
          .collect(toSet());
    }

    @Override
    public Map<String, String> probeLeader() {
      return stalledGroups.isEmpty()
          ? probeUploads(probe.nodeName()).orElse(Map.of())
          : Map.of(
              REPLICATION_CHECK, "its replica of group " + stalledGroups.getFirst() + " stalled");
    }

    @Override
    public Optional<Set<String>> probeCandidate(String peer) {
      if (!probe.canTakeOver(peer, group)) {
        return Optional.empty();
      }
      return stalledGroups.isEmpty() ? probeUploads(peer).map(Map::keySet) : Optional.of(Set.of());
    }

    private Optional<Map<String, String>> probeUploads(String node) {
      Optional<Map<String, String>> errorsByTask = probe.probeStorage(node);
      backoffTime.reset().start();
      return errorsByTask.map(
          errors ->
              errors.entrySet().stream()
                  .collect(toMap(error -> nameUploadCheck(error.getKey()), Map.Entry::getValue)));
    }

    private static String nameUploadCheck(String task) {
      return "upload for task " + task;
    }
  }
}
