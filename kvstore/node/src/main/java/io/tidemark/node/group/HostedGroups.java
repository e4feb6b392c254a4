package io.tidemark.node.group;

import com.google.common.base.Ticker;
import io.tidemark.api.GroupId;
import io.tidemark.api.UnavailableException;
import io.tidemark.api.proto.KvError;
import io.tidemark.api.proto.PrewriteRequest;
import io.tidemark.placement.metadata.LossyOverrides;
import io.tidemark.replication.NotLeaderException;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The running replicas of a node, which {@link ReplicaSupervisor} maintains. Thread-safe. */
public final class HostedGroups {
  private static final Logger logger = LoggerFactory.getLogger(HostedGroups.class);
  private static final long MAX_HEAP_BYTES = Runtime.getRuntime().maxMemory();

  private final Map<GroupId, HostedGroup> groups = new ConcurrentHashMap<>();
  private final Map<GroupId, String> failures = new ConcurrentHashMap<>();
  private final DiskHealth diskHealth = new DiskHealth(Ticker.systemTicker());
  private final List<Runnable> leadershipListeners = new CopyOnWriteArrayList<>();
  private volatile Function<PrewriteRequest, Optional<KvError>> prewriteCheck =
      _ -> Optional.empty();
  private volatile int maxUsedGroupId;
  private volatile List<GroupId> fencedGroups = List.of();
  private volatile Optional<String> readOnlyReason = Optional.empty();

  public Optional<HostedGroup> findGroup(GroupId id) {
    return Optional.ofNullable(groups.get(id));
  }

  /** Returns the replica of group {@code id}, or throws {@link NotLeaderException} without one. */
  public HostedGroup getGroup(GroupId id) {
    return findGroup(id).orElseThrow(() -> createAbsenceException(id));
  }

  /** Returns the replica of group {@code id} if it leads, or throws {@link NotLeaderException}. */
  public HostedGroup getLedGroup(GroupId id) {
    HostedGroup group = getGroup(id);
    group.checkLeader();
    return group;
  }

  /** Sets a check, which must not block, that precedes every prewrite on this node. */
  public void setPrewriteCheck(Function<PrewriteRequest, Optional<KvError>> check) {
    prewriteCheck = check;
  }

  public Optional<KvError> checkPrewrite(PrewriteRequest prewrite) {
    return prewriteCheck.apply(prewrite);
  }

  public List<HostedGroup> listGroups() {
    return List.copyOf(groups.values());
  }

  /** Describes the last failure of a replica that has not caught up since, if there is one. */
  public Optional<String> findReplicaFailure() {
    return failures.values().stream().findFirst();
  }

  /** Returns the groups whose replica has failed and does not run. */
  public List<GroupId> listStoppedGroups() {
    return failures.keySet().stream().filter(id -> !groups.containsKey(id)).toList();
  }

  /** Describes why this node's disk cannot hold replicas at present, if it cannot. */
  public Optional<String> findDiskFailure() {
    return diskHealth.findFailure();
  }

  /** Returns the heap that the locks of one replica may take: all replicas share half of it. */
  public long getLockBudgetBytes() {
    return MAX_HEAP_BYTES / 2 / Math.max(1, groups.size());
  }

  public List<HostedGroup> listLedGroups() {
    return groups.values().stream().filter(HostedGroup::isLeader).toList();
  }

  /** Runs periodic work on each led group. An unavailable group does not affect the others. */
  public void forEachLedGroup(Consumer<HostedGroup> action) {
    for (HostedGroup group : listLedGroups()) {
      try {
        action.accept(group);
      } catch (UnavailableException e) {
        logger.debug("Skipped group {}: {}", group.getId(), e.getMessage());
      }
    }
  }

  /** Runs {@code listener}, which must not block, whenever this node starts to lead a group. */
  public void addLeadershipListener(Runnable listener) {
    leadershipListeners.add(listener);
  }

  DiskHealth getDiskHealth() {
    return diskHealth;
  }

  void notifyLeadershipGained() {
    leadershipListeners.forEach(Runnable::run);
  }

  /** Returns the highest group ID that the node has stored or seen in the table, without I/O. */
  public int getMaxUsedGroupId() {
    return maxUsedGroupId;
  }

  void setMaxUsedGroupId(int id) {
    maxUsedGroupId = id;
  }

  /** Returns the groups of the cluster, hosted or not, that wait for a repair of their regions. */
  public List<GroupId> listFencedGroups() {
    return fencedGroups;
  }

  /** Describes why the cluster takes no writes, if it takes none. Never blocks. */
  public Optional<String> findReadOnlyReason() {
    return readOnlyReason;
  }

  /** Keeps exactly the unrepaired and the skipped groups from serving. */
  synchronized void applyOverrides(LossyOverrides overrides) {
    Optional<String> newReason = overrides.findReadOnlyReason();
    // A group with older rows must not be both unfenced and writable between the two steps.
    if (newReason.isPresent()) {
      setReadOnlyReason(newReason);
    }
    fencedGroups =
        Stream.concat(
                overrides.listUnrepairedGroups().stream(), overrides.listSkippedGroups().stream())
            .toList();
    groups.values().forEach(group -> group.setFenced(fencedGroups.contains(group.getId())));
    setReadOnlyReason(newReason);
    if (!listLedGroups().isEmpty()) {
      notifyLeadershipGained();
    }
  }

  private void setReadOnlyReason(Optional<String> reason) {
    readOnlyReason = reason;
    groups.values().forEach(group -> group.setReadOnlyReason(reason));
  }

  synchronized void addGroup(HostedGroup group) {
    group.setReadOnlyReason(readOnlyReason);
    group.setFenced(fencedGroups.contains(group.getId()));
    groups.put(group.getId(), group);
    // A replica can win an election before it is listed here.
    if (group.isLeader()) {
      notifyLeadershipGained();
    }
  }

  Optional<HostedGroup> removeGroup(GroupId id) {
    return Optional.ofNullable(groups.remove(id));
  }

  void recordFailure(GroupId id, String description) {
    failures.put(id, description);
  }

  /** Forgets the failures of all groups but {@code ids}. */
  void retainFailures(List<GroupId> ids) {
    failures.keySet().retainAll(ids);
  }

  private NotLeaderException createAbsenceException(GroupId id) {
    String failure = failures.get(id);
    return failure == null ? new NotLeaderException(id, null) : new NotLeaderException(failure);
  }
}
