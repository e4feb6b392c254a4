package io.tidemark.coordinator.heap;

import static java.util.Objects.requireNonNull;
import static java.util.Objects.requireNonNullElse;

import com.google.common.collect.ImmutableList;
import com.google.common.collect.Maps;
import com.google.common.collect.Streams;
import io.tidemark.api.IncarnationId;
import io.tidemark.api.InvalidInputException;
import io.tidemark.api.Key;
import io.tidemark.api.KeyRange;
import io.tidemark.api.KeyRanges;
import io.tidemark.api.store.KeyRangeSample;
import io.tidemark.coordinator.context.CoordinatorContext;
import io.tidemark.coverage.Advancer;
import io.tidemark.registry.task.RegistryState;
import io.tidemark.registry.task.TaskIntent;
import io.tidemark.registry.task.TaskRecord;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.Stream;

/**
 * Decides which tasks fit in an owner's heap, from the bytes that their coverage has allocated. A
 * task without coverage is counted on a sample of its regions. Thread-safe. See
 * journal/task-memory.md.
 */
public final class HeapBudget {
  /** Measured, because these bytes are mostly gRPC's. */
  private static final long BYTES_PER_SUBSCRIPTION = 16 << 10;

  /** Leaves room for later splits. */
  private static final int ADMISSION_PERCENT = 45;

  /** The rest of the heap is for garbage and rebuilds. */
  private static final double SUSPENSION_RATIO = 0.55;

  /** Lower, so that the error of a sample does not suspend and resume a task repeatedly. */
  private static final double RESUMPTION_RATIO = 0.5;

  /** The only running task may use this much more, less {@link #SINGLE_TASK_RESERVE_BYTES}. */
  private static final double SINGLE_TASK_EXTRA_RATIO = 0.25;

  /** For what a coordinator needs without any task, which matters only in a small heap. */
  private static final long SINGLE_TASK_RESERVE_BYTES = 64 << 20;

  private final long maxHeapBytes;
  private final int nodeCount;
  private final KeyRangeSample sample;
  private final Map<KeyRanges, Long> projectedBytes = new ConcurrentHashMap<>();

  HeapBudget(long maxHeapBytes, int nodeCount, KeyRangeSample sample) {
    this.maxHeapBytes = maxHeapBytes;
    this.nodeCount = nodeCount;
    this.sample = sample;
  }

  public static HeapBudget create(CoordinatorContext context, KeyRangeSample sample) {
    return new HeapBudget(Runtime.getRuntime().maxMemory(), context.getNodes().size(), sample);
  }

  /** Throws {@link InvalidInputException} if the tasks of {@code registry} need too much heap. */
  public void checkTasks(RegistryState registry) {
    long requiredBytes =
        countBytes(registry, Map.of(), Set.of())
            + registry.tasks().size() * projectDependencyBytes();
    long limitBytes = maxHeapBytes / 100 * ADMISSION_PERCENT;
    if (requiredBytes > limitBytes) {
      throw new InvalidInputException(
          "with this task, the cluster's %d tasks would need about %d MiB of coordinator heap; the limit is %d MiB, %d%% of the heap. Remove a task, back up fewer keys, or raise -Xmx on every coordinator"
              .formatted(
                  registry.tasks().size(),
                  Math.ceilDiv(requiredBytes, 1 << 20),
                  limitBytes >> 20,
                  ADMISSION_PERCENT));
    }
  }

  /**
   * Returns the tasks whose coverage the owner must not keep. It prefers to keep running tasks to
   * paused ones and those to failed ones, then those outside {@code suspendedTasks}, then small
   * ones, then old ones. The first live task has a higher limit, because no running task would gain
   * from its suspension, which only keeps the owner from exhausting its heap.
   *
   * @param countedBytes the last count of each task that has had complete coverage in this term
   */
  public Set<IncarnationId> selectSuspendedTasks(
      RegistryState registry,
      Map<IncarnationId, Long> countedBytes,
      Set<IncarnationId> suspendedTasks) {
    Map<TaskRecord, Long> bytesByTask =
        Maps.toMap(registry.tasks(), task -> countTaskBytes(task, countedBytes, suspendedTasks));
    // Tasks with the same ranges are equally large. Their counts differ only while one of them has
    // not yet received the reports of recent splits.
    Map<KeyRanges, Long> bytesByRanges = new HashMap<>();
    bytesByTask.forEach(
        (task, bytes) -> bytesByRanges.merge(task.spec().ranges(), bytes, Math::max));
    Comparator<TaskRecord> preference =
        Comparator.comparing((TaskRecord task) -> !task.isLive())
            .thenComparing(task -> task.intent() != TaskIntent.RUN)
            .thenComparing(task -> suspendedTasks.contains(task.getIncarnation()))
            .thenComparing(task -> requireNonNull(bytesByRanges.get(task.spec().ranges())));
    Set<IncarnationId> selectedTasks = new HashSet<>();
    long usedBytes = 0;
    for (TaskRecord task : ImmutableList.sortedCopyOf(preference, registry.tasks())) {
      long requiredBytes = usedBytes + requireNonNull(bytesByTask.get(task));
      double maxRatio =
          suspendedTasks.contains(task.getIncarnation()) ? RESUMPTION_RATIO : SUSPENSION_RATIO;
      boolean isFirstLiveTask = usedBytes == 0 && task.isLive();
      double extraBytes =
          isFirstLiveTask
              ? Math.max(0, SINGLE_TASK_EXTRA_RATIO * maxHeapBytes - SINGLE_TASK_RESERVE_BYTES)
              : 0;
      if (requiredBytes <= maxRatio * maxHeapBytes + extraBytes) {
        usedBytes = requiredBytes;
      } else {
        selectedTasks.add(task.getIncarnation());
      }
    }
    return selectedTasks;
  }

  long countBytes(
      RegistryState registry,
      Map<IncarnationId, Long> countedBytes,
      Set<IncarnationId> suspendedTasks) {
    return registry.tasks().stream()
        .mapToLong(task -> countTaskBytes(task, countedBytes, suspendedTasks))
        .sum();
  }

  /** The count of a suspended task is old, so the sample reveals whether it has shrunk. */
  private long countTaskBytes(
      TaskRecord task, Map<IncarnationId, Long> countedBytes, Set<IncarnationId> suspendedTasks) {
    Long bytes = countedBytes.get(task.getIncarnation());
    if (bytes == null || suspendedTasks.contains(task.getIncarnation())) {
      long projected = projectedBytes.computeIfAbsent(task.spec().ranges(), this::projectBytes);
      bytes = Math.min(projected, requireNonNullElse(bytes, projected));
    }
    return nodeCount * BYTES_PER_SUBSCRIPTION + bytes;
  }

  /**
   * Assumes that every group shares transactions with every other. Only admission does, so that no
   * task is suspended for dependencies that its workload never creates.
   */
  private long projectDependencyBytes() {
    long groupCount = sample.dependentGroupCount();
    return groupCount * (groupCount - 1) * Advancer.DEPENDENCY_HEAP_BYTES;
  }

  /** Extends each sampled region to the next one, because real regions leave no gaps either. */
  private long projectBytes(KeyRanges ranges) {
    List<Key> bounds =
        sample.regions().stream()
            .filter(ranges::overlaps)
            .map(KeyRange::startKey)
            .sorted()
            .distinct()
            .toList();
    List<KeyRange> regions =
        Streams.zip(
                bounds.stream(),
                Stream.concat(bounds.stream().skip(1), Stream.of(Key.MAXIMUM)),
                KeyRange::new)
            .toList();
    Advancer advancer = SyntheticCoverage.createAdvancer();
    long emptyBytes = advancer.countHeapBytes();
    advancer.mergeReports(SyntheticCoverage.createReports(regions, /* groupCount= */ 2));
    return Math.round(sample.weight() * (advancer.countHeapBytes() - emptyBytes));
  }
}
