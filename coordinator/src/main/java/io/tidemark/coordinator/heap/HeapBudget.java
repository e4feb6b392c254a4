package io.tidemark.coordinator.heap;

import static java.util.Objects.requireNonNull;

import com.google.common.base.Functions;
import com.google.common.collect.ImmutableList;
import com.google.common.collect.Maps;
import io.tidemark.api.IncarnationId;
import io.tidemark.api.InvalidInputException;
import io.tidemark.api.KeyRange;
import io.tidemark.api.proto.RegionSample;
import io.tidemark.coordinator.context.CoordinatorContext;
import io.tidemark.metadata.task.RegistryState;
import io.tidemark.metadata.task.TaskIntent;
import io.tidemark.metadata.task.TaskRecord;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;

/**
 * Estimates the heap that tasks need on an owner. The constants are measured in
 * journal/task-memory.md.
 *
 * @param sampleWeight the number of regions that each of {@code sampledRegions} stands for
 */
public record HeapBudget(
    long maxHeapBytes, int nodeCount, List<KeyRange> sampledRegions, double sampleWeight) {
  private static final long BYTES_PER_SUBSCRIPTION = 16 << 10;
  private static final double BYTES_PER_REGION = 40;

  /** Reports hold both bounds of a region, and the coverage map one, in half-empty leaves. */
  private static final double BYTES_PER_BOUND_BYTE = 2.25;

  /** The rest of the heap is for garbage and rebuilds. */
  private static final double SUSPENSION_RATIO = 0.65;

  /** Lower, so that the error of a sample does not suspend and resume a task repeatedly. */
  private static final double RESUMPTION_RATIO = 0.6;

  public static HeapBudget create(CoordinatorContext context, RegionSample sample) {
    return new HeapBudget(
        Runtime.getRuntime().maxMemory(),
        context.getNodes().size(),
        sample.getRegionsList().stream().map(KeyRange::fromMessage).toList(),
        sample.getWeight());
  }

  /**
   * Throws {@link InvalidInputException} if the tasks of {@code registry} need over half of the
   * heap, which would leave too little for later splits.
   */
  public void checkTasks(RegistryState registry) {
    long requiredBytes = estimateBytes(registry);
    if (requiredBytes > maxHeapBytes / 2) {
      throw new InvalidInputException(
          "with this task, the cluster's %d tasks would need about %d MiB of coordinator heap; the limit is %d MiB, half of the heap. Remove a task, back up fewer keys, or raise -Xmx on every coordinator"
              .formatted(
                  registry.tasks().size(),
                  Math.ceilDiv(requiredBytes, 1 << 20),
                  (maxHeapBytes / 2) >> 20));
    }
  }

  long estimateBytes(RegistryState registry) {
    return registry.tasks().stream().mapToLong(this::estimateTaskBytes).sum();
  }

  /**
   * Returns the tasks whose coverage the owner must not keep. It prefers to keep running tasks to
   * paused ones and those to failed ones, then those outside {@code suspendedTasks}, then small
   * ones, then old ones. It keeps one live task of any size, because the estimate can be twice the
   * real use, and no running task would gain from that suspension.
   */
  public Set<IncarnationId> selectSuspendedTasks(
      RegistryState registry, Set<IncarnationId> suspendedTasks) {
    Map<TaskRecord, Long> bytesByTask = Maps.toMap(registry.tasks(), this::estimateTaskBytes);
    Comparator<TaskRecord> preference =
        Comparator.comparing((TaskRecord task) -> !task.isLive())
            .thenComparing(task -> task.intent() != TaskIntent.RUN)
            .thenComparing(task -> suspendedTasks.contains(task.getIncarnation()))
            .thenComparing(Functions.forMap(bytesByTask));
    Set<IncarnationId> selectedTasks = new HashSet<>();
    long usedBytes = 0;
    for (TaskRecord task : ImmutableList.sortedCopyOf(preference, registry.tasks())) {
      long requiredBytes = usedBytes + requireNonNull(bytesByTask.get(task));
      double maxRatio =
          suspendedTasks.contains(task.getIncarnation()) ? RESUMPTION_RATIO : SUSPENSION_RATIO;
      boolean isFirstLiveTask = usedBytes == 0 && task.isLive();
      if (isFirstLiveTask || requiredBytes <= maxRatio * maxHeapBytes) {
        usedBytes = requiredBytes;
      } else {
        selectedTasks.add(task.getIncarnation());
      }
    }
    return selectedTasks;
  }

  private long estimateTaskBytes(TaskRecord task) {
    double sampledBytes =
        sampledRegions.stream()
            .filter(task.spec().ranges()::overlaps)
            .mapToInt(region -> region.startKey().size() + region.endKey().size())
            .mapToDouble(boundBytes -> BYTES_PER_REGION + BYTES_PER_BOUND_BYTE * boundBytes)
            .sum();
    return nodeCount * BYTES_PER_SUBSCRIPTION + Math.round(sampleWeight * sampledBytes);
  }
}
