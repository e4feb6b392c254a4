package io.tidemark.metadata;

import com.google.common.collect.Sets;
import io.tidemark.api.InvalidInputException;
import io.tidemark.api.ProtocolVersion;
import io.tidemark.metadata.election.Election;
import io.tidemark.metadata.topology.Member;
import io.tidemark.metadata.topology.Membership;
import io.tidemark.metadata.zookeeper.Document;
import io.tidemark.metadata.zookeeper.WriteFence;
import io.tidemark.metadata.zookeeper.ZooKeeperSession;
import io.tidemark.runtime.concurrent.RetryPolicy;
import java.time.Duration;
import java.util.List;
import java.util.Set;
import java.util.SortedSet;
import java.util.TreeSet;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The version handshake of a cluster. Thread-safe.
 *
 * <p>Each server states the version that it supports in its member record. The active version rises
 * only when every member supports it, whether or not the member is live, and it never falls. A
 * process that does not support the active version cannot connect. The active version is never
 * below {@link ProtocolVersion#OLDEST_ACTIVE}.
 */
public final class ClusterVersion {
  private static final Logger logger = LoggerFactory.getLogger(ClusterVersion.class);

  private static final Duration SESSION_POLL_INTERVAL = Duration.ofMillis(500);

  /** The release that supports {@link ProtocolVersion#OLDEST_ACTIVE}. */
  private static final String OLDEST_RELEASE = "0.6.0";

  private final Document<ClusterIdentity> identity;
  private final Document<Boolean> needsVersion1Migration;
  private final Membership membership;
  private final Election compactorElection;
  private volatile ProtocolVersion activeVersion = ProtocolVersion.OLDEST_ACTIVE;

  /** {@code identity} must have been read. */
  ClusterVersion(
      ZooKeeperSession session,
      Document<ClusterIdentity> identity,
      Membership membership,
      Election compactorElection) {
    this.identity = identity;
    needsVersion1Migration =
        new Document<>(session, "/needs-version-1-migration", Boolean.class, false);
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
    return activateVersion(
        ProtocolVersion.LATEST, () -> readOutdatedMembers(ProtocolVersion.LATEST));
  }

  /**
   * Runs {@code migration} if the cluster was opened at version 1 and no run has completed since.
   */
  public void runVersion1Migration(Runnable migration) {
    if (needsVersion1Migration.readValue()) {
      migration.run();
      needsVersion1Migration.updateValue(_ -> false);
    }
  }

  /**
   * Raises a version below {@link ProtocolVersion#OLDEST_ACTIVE}, after which the releases of that
   * version cannot connect.
   *
   * @param isServer whether to disregard stopped processes. Only the start of a server shows that
   *     the operator upgrades the cluster.
   * @param timeout how long to wait for the sessions of killed processes to expire
   * @throws InvalidInputException that names the outdated processes and the upgrade step
   */
  void activateOldestVersion(boolean isServer, Duration timeout) {
    ProtocolVersion oldest = ProtocolVersion.OLDEST_ACTIVE;
    int storedNumber = identity.readValue().formatVersion();
    if (storedNumber >= oldest.getNumber()) {
      return;
    }
    Supplier<SortedSet<String>> outdatedReader =
        () -> {
          SortedSet<String> names = readUnsupportedRunningProcesses();
          if (!isServer) {
            names.addAll(readOutdatedMembers(oldest));
          }
          return names;
        };
    List<String> outdatedProcesses =
        RetryPolicy.forPolling(timeout, SESSION_POLL_INTERVAL)
            .pollUntil(() -> activateVersion(oldest, outdatedReader), List::isEmpty);
    if (!outdatedProcesses.isEmpty()) {
      throw new InvalidInputException(
          ("the cluster uses protocol version %d, and these processes are of a release before %s: %s;"
                  + " first do a rolling upgrade to %2$s, or stop every server and then start them"
                  + " with this release")
              .formatted(storedNumber, OLDEST_RELEASE, String.join(", ", outdatedProcesses)));
    }
  }

  /** Activates {@code version} unless {@code outdatedReader} names a process, and returns those. */
  private List<String> activateVersion(
      ProtocolVersion version, Supplier<SortedSet<String>> outdatedReader) {
    int number = version.getNumber();
    SortedSet<String> outdatedProcesses = outdatedReader.get();
    WriteFence fence = membership.getRegistrationFence();
    if (outdatedProcesses.isEmpty()) {
      // An outdated process may have checked the version, and not yet have registered.
      fence.enableFence(version);
      outdatedProcesses = outdatedReader.get();
    }
    if (outdatedProcesses.isEmpty()) {
      if (identity.readValue().formatVersion() == ProtocolVersion.V1.getNumber()) {
        needsVersion1Migration.updateValue(_ -> true);
      }
      identity.updateValue(
          current ->
              new ClusterIdentity(Math.max(current.formatVersion(), number), current.clusterId()));
      logger.info("Activated protocol version {}", number);
    } else if (identity.readValue().formatVersion() < number) {
      fence.disableFence();
    }
    return List.copyOf(outdatedProcesses);
  }

  private SortedSet<String> readOutdatedMembers(ProtocolVersion version) {
    return membership.readMembers().stream()
        .filter(member -> member.getProtocolNumber() < version.getNumber())
        .map(Member::name)
        .collect(Collectors.toCollection(TreeSet::new));
  }

  private SortedSet<String> readUnsupportedRunningProcesses() {
    // A compactor of version 1 does not register, so only its candidacy shows it.
    SortedSet<String> names = new TreeSet<>(compactorElection.readCandidateNames());
    Set<String> liveNames = membership.readLiveNames();
    names.removeAll(liveNames);
    names.addAll(Sets.intersection(liveNames, readOutdatedMembers(ProtocolVersion.OLDEST_ACTIVE)));
    return names;
  }
}
