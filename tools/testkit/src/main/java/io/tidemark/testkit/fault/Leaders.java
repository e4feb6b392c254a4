package io.tidemark.testkit.fault;

import io.tidemark.api.TidemarkException;
import io.tidemark.api.UnavailableException;
import io.tidemark.launcher.LocalCluster;
import io.tidemark.launcher.plan.ProcessRole;
import io.tidemark.launcher.plan.ProcessSpec;
import io.tidemark.metadata.MetadataClient;
import io.tidemark.metadata.election.Election;
import io.tidemark.metadata.topology.MemberRole;
import io.tidemark.runtime.concurrent.RetryPolicy;
import java.io.IOException;
import java.net.Socket;
import java.time.Duration;
import java.time.Instant;
import java.util.Optional;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Finds and changes the elected processes of a running cluster. */
public record Leaders(LocalCluster cluster) {
  private static final Logger logger = LoggerFactory.getLogger(Leaders.class);
  private static final Pattern ALIAS =
      Pattern.compile("(metadata|placement|coordinator)-(leader|standby)");

  /** Returns the process that {@code target} names now, for example {@code placement-leader}. */
  public String resolveTarget(String target) {
    Matcher alias = ALIAS.matcher(target);
    if (!alias.matches()) {
      return cluster.getProcess(target).name();
    }
    return cluster.listProcesses(ProcessRole.parseRole(alias.group(1))).stream()
        .filter(process -> isLeader(process) == alias.group(2).equals("leader"))
        .findFirst()
        .orElseThrow(() -> new TidemarkException("the cluster has no " + target))
        .name();
  }

  /**
   * Waits for {@code duration}. Meanwhile a placement server or coordinator becomes the leader
   * once, if it joins its election: a fault that begins with a restart would otherwise meet a
   * standby.
   */
  void promoteAndWait(ProcessSpec process, Duration duration) throws InterruptedException {
    Instant endTime = Instant.now().plus(duration);
    if (process.role() == ProcessRole.PLACEMENT || process.role() == ProcessRole.COORDINATOR) {
      try (var metadata =
          MetadataClient.connect(
              cluster.loadConfig(), MetadataClient.DEFAULT_SESSION_TIMEOUT, duration)) {
        Election election = getElection(metadata, process);
        var _ =
            RetryPolicy.forPolling(duration).waitUntil(() -> advanceCandidate(election, process));
      } catch (UnavailableException e) {
        logger.info("Cannot promote {}: {}", process, e.getMessage());
      }
    }
    Thread.sleep(Duration.between(Instant.now(), endTime));
  }

  /** Deposes one predecessor of {@code process}, and returns true if it has none. */
  private static boolean advanceCandidate(Election election, ProcessSpec process) {
    Optional<Election.Leader> leader = election.readLeader();
    if (leader.isEmpty() || !election.readCandidateNames().contains(process.name())) {
      return false;
    }
    boolean isLeader = leader.get().name().equals(process.name());
    if (!isLeader) {
      var _ = election.deposeLeader(leader.get().epoch());
    }
    return isLeader;
  }

  private static Election getElection(MetadataClient metadata, ProcessSpec process) {
    return metadata.getElection(MemberRole.valueOf(process.role().name()));
  }

  private boolean isLeader(ProcessSpec process) {
    if (process.role() == ProcessRole.METADATA) {
      // Only ZooKeeper's leader listens on its quorum port.
      try (var _ = new Socket(process.host(), FaultCluster.getQuorumPort(process))) {
        return true;
      } catch (IOException _) {
        return false;
      }
    }
    try (var metadata = MetadataClient.connect(cluster.loadConfig())) {
      return getElection(metadata, process)
          .readLeader()
          .filter(leader -> leader.name().equals(process.name()))
          .isPresent();
    }
  }
}
