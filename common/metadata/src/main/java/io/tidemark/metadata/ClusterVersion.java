package io.tidemark.metadata;

import io.tidemark.api.InvalidInputException;
import io.tidemark.api.ProtocolVersion;
import io.tidemark.metadata.election.Election;
import io.tidemark.metadata.topology.Member;
import io.tidemark.metadata.topology.Membership;
import io.tidemark.metadata.zookeeper.Document;
import io.tidemark.metadata.zookeeper.WriteFence;
import java.util.List;
import java.util.SortedSet;
import java.util.TreeSet;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The version handshake of a cluster. Thread-safe.
 *
 * <p>Each server states the version that it supports in its member record. The active version rises
 * only when every member supports it, whether or not the member is live, and it never falls. A
 * process that does not support the active version cannot connect.
 */
public final class ClusterVersion {
  private static final Logger logger = LoggerFactory.getLogger(ClusterVersion.class);

  private final Document<ClusterIdentity> identity;
  private final Membership membership;
  private final Election compactorElection;
  private volatile ProtocolVersion activeVersion = ProtocolVersion.V1;

  /** {@code identity} must have been read. */
  ClusterVersion(
      Document<ClusterIdentity> identity, Membership membership, Election compactorElection) {
    this.identity = identity;
    this.membership = membership;
    this.compactorElection = compactorElection;
  }

  /**
   * Returns the active version without I/O. It may be stale, so a lower version may only withhold a
   * feature, and must never skip a check.
   */
  public ProtocolVersion getActiveVersion() {
    int number = identity.getCachedValue().formatVersion();
    if (number > activeVersion.getNumber()) {
      raiseVersion(number);
    }
    return activeVersion;
  }

  private synchronized void raiseVersion(int number) {
    activeVersion = ProtocolVersion.fromNumber(Math.max(number, activeVersion.getNumber()));
  }

  /**
   * Refuses {@code operation} until an upgrade to {@code requiredVersion} is complete.
   *
   * @throws InvalidInputException that names the processes that the upgrade waits for
   */
  public void requireVersion(ProtocolVersion requiredVersion, String operation) {
    if (getActiveVersion().isAtLeast(requiredVersion)) {
      return;
    }
    List<String> outdatedProcesses = activateLatestVersion();
    if (!outdatedProcesses.isEmpty()) {
      throw new InvalidInputException(
          "%s needs protocol version %d, and the cluster uses version %d; first upgrade %s"
              .formatted(
                  operation,
                  requiredVersion.getNumber(),
                  getActiveVersion().getNumber(),
                  String.join(", ", outdatedProcesses)));
    }
  }

  /**
   * Activates this program's version if every process supports it. Does no I/O if it is active.
   *
   * @return the names of the processes that do not support it, in order
   */
  public List<String> activateLatestVersion() {
    if (getActiveVersion().isAtLeast(ProtocolVersion.LATEST)) {
      return List.of();
    }
    List<String> outdatedProcesses = readOutdatedProcesses();
    WriteFence fence = membership.getRegistrationFence();
    if (outdatedProcesses.isEmpty()) {
      // An outdated process may have checked the version, and not yet have registered.
      fence.enableFence();
      outdatedProcesses = readOutdatedProcesses();
    }
    if (outdatedProcesses.isEmpty()) {
      int number = ProtocolVersion.LATEST.getNumber();
      identity.updateValue(
          current ->
              new ClusterIdentity(Math.max(current.formatVersion(), number), current.clusterId()));
      logger.info("Activated protocol version {}", number);
    } else if (identity.readValue().formatVersion() < ProtocolVersion.LATEST.getNumber()) {
      fence.disableFence();
    }
    return outdatedProcesses;
  }

  private List<String> readOutdatedProcesses() {
    // A compactor of the first version has no member record, so only its candidacy shows it.
    // A record without a liveness znode may be that of a later release which it has replaced.
    SortedSet<String> names = new TreeSet<>(compactorElection.readCandidateNames());
    names.removeAll(membership.readLiveNames());
    for (Member member : membership.readMembers()) {
      if (member.getProtocolNumber() < ProtocolVersion.LATEST.getNumber()) {
        names.add(member.name());
      }
    }
    return List.copyOf(names);
  }
}
