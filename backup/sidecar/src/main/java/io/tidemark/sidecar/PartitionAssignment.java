package io.tidemark.sidecar;

import com.google.common.base.Stopwatch;
import com.google.common.collect.Sets;
import io.tidemark.api.GroupId;
import io.tidemark.metadata.MetadataClient;
import io.tidemark.metadata.election.Candidate;
import io.tidemark.metadata.election.ElectionListener;
import io.tidemark.metadata.election.Term;
import java.time.Duration;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.function.Supplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Elects one sidecar for each partition or shard. That only avoids duplicate uploads, so no write
 * is fenced. Thread-safe.
 */
final class PartitionAssignment implements AutoCloseable {
  private static final Logger logger = LoggerFactory.getLogger(PartitionAssignment.class);

  /** A sidecar gives way after it has been unable to read the source or to upload for this long. */
  private static final Duration STALL_TIMEOUT = Duration.ofSeconds(10);

  /** Lets the other sidecars join an election before its winner resigns. */
  private static final Duration JOIN_DELAY = Duration.ofSeconds(2);

  private record Lease(Term term, Stopwatch age) {}

  private final Map<GroupId, Lease> leases = new ConcurrentHashMap<>();
  private final List<Runnable> listeners = new CopyOnWriteArrayList<>();
  private final MetadataClient metadata;
  private final String processName;
  private final Map<GroupId, Candidate> candidates = new HashMap<>();
  private final Set<GroupId> sharedGroups = new HashSet<>();
  private final Stopwatch sharingAge = Stopwatch.createStarted();
  private Set<String> sharingSidecars = Set.of();
  private boolean isClosed;
  private volatile Supplier<Map<String, Duration>> uploadAges = Map::of;

  PartitionAssignment(MetadataClient metadata, String processName) {
    this.metadata = metadata;
    this.processName = processName;
  }

  /** Joins the elections of {@code groups}, and leaves all others. */
  synchronized void updateElections(Set<GroupId> groups) {
    for (GroupId group : Sets.difference(candidates.keySet(), groups).immutableCopy()) {
      Objects.requireNonNull(candidates.remove(group)).close();
      leases.remove(group);
    }
    for (GroupId group : isClosed ? Set.<GroupId>of() : groups) {
      candidates.computeIfAbsent(
          group,
          _ ->
              metadata
                  .getElection("partition-" + toPartition(group))
                  .joinElection(processName, createListener(group)));
    }
  }

  static GroupId toGroup(int partition) {
    return new GroupId(partition + 1);
  }

  static int toPartition(GroupId group) {
    return group.value() - 1;
  }

  Set<GroupId> listGroups() {
    return Set.copyOf(leases.keySet());
  }

  void addListener(Runnable listener) {
    listeners.add(listener);
  }

  void monitorUploads(Supplier<Map<String, Duration>> ages) {
    uploadAges = ages;
  }

  /**
   * Gives up the groups above an even share. It gives up each group once for each set of sidecars,
   * so a sidecar that is live but cannot read does not get its share again and again.
   */
  synchronized void shareGroups(Set<String> liveSidecars) {
    if (!liveSidecars.equals(sharingSidecars)) {
      sharingSidecars = liveSidecars;
      sharedGroups.clear();
      sharingAge.reset().start();
    }
    if (liveSidecars.isEmpty() || sharingAge.elapsed().compareTo(JOIN_DELAY) < 0) {
      return;
    }
    Map<GroupId, Lease> held = new TreeMap<>(leases);

    if (held.size() > Math.ceilDiv(candidates.size(), liveSidecars.size())) {
      held.entrySet().stream()
          .filter(
              entry ->
                  !sharedGroups.contains(entry.getKey())
                      && entry.getValue().age().elapsed().compareTo(JOIN_DELAY) > 0)
          .findFirst()
          .ifPresent(
              entry -> {
                sharedGroups.add(entry.getKey());
                leases.remove(entry.getKey());
                entry.getValue().term().resignLeadership();
              });
    }
  }

  /** Rejoins the elections behind the other sidecars if this one has stalled for every task. */
  void resignIfStalled(Duration sourceOutage) {
    Duration uploadAge =
        uploadAges.get().values().stream().min(Duration::compareTo).orElse(Duration.ZERO);
    if (sourceOutage.compareTo(STALL_TIMEOUT) > 0 || uploadAge.compareTo(STALL_TIMEOUT) > 0) {
      leases.values().stream()
          .filter(lease -> lease.age().elapsed().compareTo(STALL_TIMEOUT) > 0)
          .forEach(lease -> lease.term().resignLeadership());
    }
  }

  @Override
  public synchronized void close() {
    isClosed = true;
    updateElections(Set.of());
  }

  private ElectionListener createListener(GroupId group) {
    return new ElectionListener() {
      @Override
      public void startTerm(Term term) {
        logger.info("This sidecar reads partition {}", toPartition(group));
        leases.put(group, new Lease(term, Stopwatch.createStarted()));
        listeners.forEach(Runnable::run);
      }

      @Override
      public void endTerm(Term term) {
        logger.info("This sidecar stands by for partition {}", toPartition(group));
        leases.remove(group);
      }
    };
  }
}
