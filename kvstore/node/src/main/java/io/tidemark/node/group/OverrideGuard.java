package io.tidemark.node.group;

import io.tidemark.api.GroupId;
import io.tidemark.metadata.MetadataClient;
import io.tidemark.metadata.zookeeper.Document;
import io.tidemark.placement.metadata.GroupAssignment;
import io.tidemark.placement.metadata.LossyOverride;
import io.tidemark.placement.metadata.LossyOverrides;
import io.tidemark.placement.metadata.StoreMetadata;
import io.tidemark.replication.ReplicaHost;
import java.nio.file.Path;
import java.util.HashSet;
import java.util.Optional;
import java.util.Set;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Applies each {@link LossyOverride} to the replicas of this node. Not thread-safe. */
final class OverrideGuard {
  private static final Logger logger = LoggerFactory.getLogger(OverrideGuard.class);

  private final String nodeName;
  private final Document<LossyOverrides> overrides;
  private final OverrideFiles files;
  private final ReplicaHost replicaHost;
  private final HostedGroups groups;
  private final ProgressRecorder progress;
  private final Set<GroupId> checkedGroups = new HashSet<>();

  OverrideGuard(
      String nodeName,
      MetadataClient metadata,
      Path dataDirectory,
      ReplicaHost replicaHost,
      HostedGroups groups,
      ProgressRecorder progress) {
    this.nodeName = nodeName;
    overrides = StoreMetadata.of(metadata).getLossyOverrides();
    files = new OverrideFiles(dataDirectory);
    this.replicaHost = replicaHost;
    this.groups = groups;
    this.progress = progress;
    overrides.addListener(this::updateFences);
  }

  /**
   * Sets aside the files of a group if they may predate an override that excluded this node. Raft
   * cannot repair them: it never truncates a snapshot, and the group may reuse their terms.
   *
   * @return false if such files stay, because no other member could rebuild the replica
   */
  boolean prepareStart(GroupAssignment assignment) {
    GroupId group = assignment.group();
    // Only a failed replica relies on the cache, so that it can restart while ZooKeeper is down.
    if (!checkedGroups.contains(group) || !groups.listStoppedGroups().contains(group)) {
      checkedGroups.remove(group);
      OverrideCopier.restoreRecord(overrides, files.readCopy());
      updateFences();
      checkedGroups.add(group);
    }
    Optional<LossyOverride> override = overrides.getCachedValue().findOverride(group);
    if (override.isPresent()
        && override.get().excludesReplica(nodeName, files.findNumber(group).orElse(0))) {
      if (!hasOtherMember(assignment)) {
        return false;
      }
      quarantineReplica(group);
      progress.forgetGroup(group);
      files.writeNumber(group, override.get().number());
    } else if (assignment.change() != null
        && nodeName.equals(assignment.change().joiningNode())
        && files.findNumber(group).isEmpty()) {
      // An override before protocol version 3 left no record. The number spares a restarted join.
      quarantineReplica(group);
      files.writeNumber(group, 0);
    }
    return true;
  }

  /** A joining node may have no entry yet. */
  private boolean hasOtherMember(GroupAssignment assignment) {
    return assignment.listReplicasWithout(nodeName).stream()
        .anyMatch(
            node -> assignment.change() == null || !node.equals(assignment.change().joiningNode()));
  }

  private void quarantineReplica(GroupId group) {
    if (replicaHost.listStoredGroups().contains(group)) {
      replicaHost.quarantineReplica(group);
      logger.warn("Set aside the replica of group {}, which continued without this node", group);
    }
  }

  /** The lock keeps a slow call from applying an older value than a later call. */
  private synchronized void updateFences() {
    groups.applyOverrides(overrides.getCachedValue());
  }
}
