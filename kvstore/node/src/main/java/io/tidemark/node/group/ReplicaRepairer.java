package io.tidemark.node.group;

import com.google.common.util.concurrent.RateLimiter;
import io.prometheus.metrics.core.metrics.Counter;
import io.tidemark.api.GroupId;
import io.tidemark.placement.metadata.GroupAssignment;
import io.tidemark.replication.Replica;
import io.tidemark.replication.ReplicaHost;
import java.util.Collection;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Consumer;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Sets aside damaged replicas, so that they start empty and Raft rebuilds them.
 *
 * <p>A replica gives up its files only while every other voter is intact, and they are deleted only
 * after the rebuild. Until then a damaged replica that can run keeps voting, because its log is
 * intact and the group may need it. Any thread may report damage; one thread makes the other calls.
 */
final class ReplicaRepairer {
  private static final Logger logger = LoggerFactory.getLogger(ReplicaRepairer.class);

  /** Limits the exchange of leadership between replicas that are all damaged. */
  private static final double TRANSFERS_PER_SECOND = 0.1;

  private static final Counter REBUILDS =
      Counter.builder()
          .name("tidemark_node_replica_rebuilds_total")
          .help("Damaged replicas that were set aside to be rebuilt from the others.")
          .register();

  private final String nodeName;
  private final ReplicaHost replicaHost;
  private final HostedGroups groups;
  private final Consumer<GroupId> replicaStopper;
  private final Set<GroupId> damagedGroups = ConcurrentHashMap.newKeySet();
  private final RateLimiter transferLimiter = RateLimiter.create(TRANSFERS_PER_SECOND);

  ReplicaRepairer(
      String nodeName,
      ReplicaHost replicaHost,
      HostedGroups groups,
      Consumer<GroupId> replicaStopper) {
    this.nodeName = nodeName;
    this.replicaHost = replicaHost;
    this.groups = groups;
    this.replicaStopper = replicaStopper;
  }

  /** Returns whether the damage is new. */
  boolean recordDamage(GroupId id) {
    return damagedGroups.add(id);
  }

  boolean isDamaged(GroupId id) {
    return damagedGroups.contains(id);
  }

  /** Forgets the damage of all groups but {@code ids}. */
  void retainGroups(Collection<GroupId> ids) {
    damagedGroups.retainAll(ids);
  }

  /** Takes the next step for a damaged replica. The caller starts it again if it is stopped. */
  void repairReplica(GroupAssignment assignment, long recordedIndex) {
    GroupId id = assignment.group();
    // With one other voter, the group cannot commit until the rebuild ends.
    int minVoterCount = groups.findGroup(id).isPresent() ? 2 : 1;
    if (!replicaHost.tryReserveRebuild(id, assignment.replicas(), recordedIndex, minVoterCount)) {
      groups.findGroup(id).ifPresent(group -> yieldLeadership(group.getReplica()));
      return;
    }
    // The replica stops only after the decision, because damaged files may not start again.
    replicaStopper.accept(id);
    replicaHost.quarantineReplica(id);
    damagedGroups.remove(id);
    REBUILDS.inc();
    logger.warn("Set aside the damaged replica of group {}, and will rebuild it", id);
  }

  private void yieldLeadership(Replica<?> replica) {
    replica.listCaughtUpMembers().stream()
        .filter(member -> !member.equals(nodeName))
        .findFirst()
        .filter(_ -> transferLimiter.tryAcquire())
        .ifPresent(
            successor -> {
              var _ = replica.transferLeadership(successor);
            });
  }
}
