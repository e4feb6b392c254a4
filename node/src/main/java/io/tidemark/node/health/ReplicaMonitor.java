package io.tidemark.node.health;

import com.google.common.base.Stopwatch;
import io.tidemark.api.GroupId;
import io.tidemark.node.batch.CommandBatcher.EntriesInFlight;
import io.tidemark.node.group.HostedGroup;
import io.tidemark.node.group.HostedGroups;
import io.tidemark.node.group.PeerProbe;
import io.tidemark.node.health.StallDetector.Sample;
import io.tidemark.replication.Replica;
import java.time.Duration;
import java.util.List;

/**
 * Hands off this node's leaderships while one of its replicas is stalled or it lacks CPU time. It
 * takes no lock of a store or of Raft, because a stalled thread may hold it. Not thread-safe. See
 * journal/slow-nodes.md.
 */
public final class ReplicaMonitor {
  /** A successor stays below each limit by this factor, so that similar nodes trade no groups. */
  private static final int SUCCESSOR_MARGIN_FACTOR = 4;

  private static final int SCHEDULING_DELAYS_PER_ELECTION_TIMEOUT = 8;

  private final HostedGroups groups;
  private final PeerProbe probe;
  private final Slowness slowness;
  private final Duration electionTimeout;
  private final Duration maxSchedulingDelay;
  private final StallDetector detector;
  private final SchedulingDelay schedulingDelay = new SchedulingDelay();

  public ReplicaMonitor(
      HostedGroups groups, PeerProbe probe, Slowness slowness, Duration electionTimeout) {
    this.groups = groups;
    this.probe = probe;
    this.slowness = slowness;
    this.electionTimeout = electionTimeout;
    maxSchedulingDelay = electionTimeout.dividedBy(SCHEDULING_DELAYS_PER_ELECTION_TIMEOUT);
    detector = new StallDetector(electionTimeout);
  }

  /** Sleeps for an election timeout and checks the node. The next call repeats a failed handoff. */
  public void sleepAndCheckNode() throws InterruptedException {
    var sleepTime = Stopwatch.createStarted();
    Thread.sleep(electionTimeout);
    checkNode(sleepTime.elapsed().minus(electionTimeout));
  }

  void checkNode(Duration wakeUpDelay) {
    Duration delay = schedulingDelay.recordDelay(wakeUpDelay);
    String delayDescription = "its threads wait %d ms for a CPU".formatted(delay.toMillis());
    if (isNearLimit(delay, maxSchedulingDelay)) {
      slowness.recordSymptom(delayDescription);
    }
    List<GroupId> stalledGroups =
        detector.findStalledGroups(groups.listGroups().stream().map(this::sampleGroup).toList());
    if (!stalledGroups.isEmpty()) {
      handOffGroups(
          stalledGroups, "its replica of group %s stalled".formatted(stalledGroups.getFirst()));
    } else if (delay.compareTo(maxSchedulingDelay) >= 0) {
      handOffGroups(List.of(), delayDescription);
    }
  }

  private Sample sampleGroup(HostedGroup group) {
    EntriesInFlight entries = group.getBatcher().describeEntriesInFlight();
    if (isNearLimit(entries.oldestAge(), electionTimeout)) {
      slowness.recordSymptom(
          "an entry of group %s took over %d ms"
              .formatted(group.getId(), entries.oldestAge().toMillis()));
    }
    Replica<?> replica = group.getReplica();
    // A follower with a slow disk would not even complete its election, which syncs its vote.
    Duration appendLatency = replica.pollAppendLatency();
    if (isNearLimit(appendLatency, electionTimeout)) {
      slowness.recordSymptom(
          "a log append of group %s took over %d ms"
              .formatted(group.getId(), appendLatency.toMillis()));
    }
    return new Sample(
        group.getId(),
        entries,
        replica.isLeader(),
        !replica.listSuccessors().isEmpty(),
        replica.getDurableIndex());
  }

  /** Includes the groups that are not stalled, because a flush waits for all groups of a node. */
  private void handOffGroups(List<GroupId> stalledGroups, String cause) {
    for (HostedGroup group : groups.listGroups()) {
      Replica<?> replica = group.getReplica();
      boolean isStalled = stalledGroups.contains(group.getId());
      for (String peer : isStalled ? replica.listSuccessors() : replica.listCaughtUpMembers()) {
        if (probe.canTakeOver(peer, group.getId())) {
          var _ = isStalled ? replica.forceElection(peer) : replica.transferLeadership(peer);
          slowness.recordHandoff(group.getId(), peer, cause);
          break;
        }
      }
    }
  }

  private static boolean isNearLimit(Duration delay, Duration limit) {
    return delay.multipliedBy(SUCCESSOR_MARGIN_FACTOR).compareTo(limit) >= 0;
  }
}
