package io.tidemark.node.health;

import com.google.common.base.Stopwatch;
import io.tidemark.node.group.HostedGroup;
import io.tidemark.node.group.HostedGroups;
import io.tidemark.node.group.PeerProbe;
import java.time.Duration;
import java.util.function.BooleanSupplier;

/**
 * Hands off the groups of a node that reaches no metadata server, to followers that do. Only a
 * leader with metadata discards history and changes members, so the disks of all replicas would
 * otherwise fill. Not thread-safe.
 */
public final class MetadataLinkMonitor {
  public static final Duration CHECK_INTERVAL = Duration.ofSeconds(2);

  /** Well above an election or a restart of the metadata servers. */
  private static final Duration OUTAGE_TIMEOUT = Duration.ofSeconds(20);

  private final HostedGroups groups;
  private final PeerProbe probe;
  private final LeaderEligibility eligibility;
  private final BooleanSupplier isConnected;
  private final Stopwatch sinceConnectionOrAttempt = Stopwatch.createStarted();

  public MetadataLinkMonitor(
      HostedGroups groups,
      PeerProbe probe,
      LeaderEligibility eligibility,
      BooleanSupplier isConnected) {
    this.groups = groups;
    this.probe = probe;
    this.eligibility = eligibility;
    this.isConnected = isConnected;
  }

  public void checkLink() {
    eligibility.setHasMetadata(isConnected.getAsBoolean());
    if (eligibility.hasMetadata()) {
      sinceConnectionOrAttempt.reset().start();
    } else if (sinceConnectionOrAttempt.elapsed().compareTo(OUTAGE_TIMEOUT) >= 0) {
      groups.forEachLedGroup(this::handOffGroup);
      sinceConnectionOrAttempt.reset().start();
    }
  }

  private void handOffGroup(HostedGroup group) {
    group.getReplica().listCaughtUpMembers().stream()
        .filter(peer -> probe.hasMetadata(peer) && probe.canTakeOver(peer, group.getId()))
        .filter(peer -> !probe.wouldStallBackup(peer))
        .findFirst()
        // The end of an outage of all metadata servers is no reason for a handoff.
        .filter(_ -> !isConnected.getAsBoolean())
        .ifPresent(
            peer -> {
              var _ = group.getReplica().transferLeadership(peer);
              eligibility.recordHandoff(group.getId(), peer, "it reaches no metadata server");
            });
  }
}
