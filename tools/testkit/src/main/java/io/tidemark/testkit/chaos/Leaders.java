package io.tidemark.testkit.chaos;

import io.tidemark.api.TidemarkException;
import io.tidemark.launcher.LocalCluster;
import io.tidemark.launcher.plan.ProcessRole;
import io.tidemark.launcher.plan.ProcessSpec;
import io.tidemark.metadata.MetadataClient;
import io.tidemark.metadata.topology.MemberRole;
import io.tidemark.testkit.fault.FaultCluster;
import java.io.IOException;
import java.net.Socket;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** Finds the elected processes of a running cluster. */
record Leaders(LocalCluster cluster) {
  private static final Pattern ALIAS =
      Pattern.compile("(metadata|placement|coordinator)-(leader|standby)");

  /** Returns the process that {@code target} names now, for example {@code placement-leader}. */
  String resolveTarget(String target) {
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
      return metadata
          .getElection(MemberRole.valueOf(process.role().name()))
          .readLeader()
          .filter(leader -> leader.name().equals(process.name()))
          .isPresent();
    }
  }
}
