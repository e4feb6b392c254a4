package io.tidemark.node.group;

import io.tidemark.api.GroupId;
import io.tidemark.metadata.zookeeper.Document;
import io.tidemark.placement.metadata.LossyOverride;
import io.tidemark.placement.metadata.LossyOverrides;
import io.tidemark.replication.ReplicaHost;
import java.nio.file.Path;
import java.util.Optional;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Applies each {@link LossyOverride} to the replicas of this node. Not thread-safe. */
final class OverrideGuard {
  private static final Logger logger = LoggerFactory.getLogger(OverrideGuard.class);

  private final String nodeName;
  private final Document<LossyOverrides> overrides;
  private final Path dataDirectory;
  private final ReplicaHost replicaHost;
  private final HostedGroups groups;
  private final ProgressRecorder progress;
  private boolean hasReadOverrides;

  OverrideGuard(
      String nodeName,
      Document<LossyOverrides> overrides,
      Path dataDirectory,
      ReplicaHost replicaHost,
      HostedGroups groups,
      ProgressRecorder progress) {
    this.nodeName = nodeName;
    this.overrides = overrides;
    this.dataDirectory = dataDirectory;
    this.replicaHost = replicaHost;
    this.groups = groups;
    this.progress = progress;
    overrides.addListener(this::updateFences);
  }

  /**
   * Sets aside the files of {@code group} if they predate an override that excluded this node. Raft
   * cannot repair them: it never truncates a snapshot, and the group may reuse their terms.
   */
  void prepareStart(GroupId group) {
    // Read once, so that a failed replica can restart while ZooKeeper is down.
    if (!hasReadOverrides) {
      overrides.readValue();
      updateFences();
      hasReadOverrides = true;
    }
    Optional<LossyOverride> override =
        overrides
            .getCachedValue()
            .findOverride(group)
            .filter(candidate -> !candidate.survivors().contains(nodeName));
    var numberFile = new NumberFile(dataDirectory.resolve("override-group-" + group));
    if (override.isEmpty() || numberFile.readNumber() >= override.get().number()) {
      return;
    }
    if (replicaHost.listStoredGroups().contains(group)) {
      replicaHost.setAsideReplica(group);
      logger.warn("Set aside the replica of group {}, which continued without this node", group);
    }
    progress.forgetGroup(group);
    numberFile.writeNumber(override.get().number());
  }

  /** The lock keeps a slow call from applying an older value than a later call. */
  private synchronized void updateFences() {
    groups.setFencedGroups(overrides.getCachedValue().listUnrepairedGroups());
  }
}
