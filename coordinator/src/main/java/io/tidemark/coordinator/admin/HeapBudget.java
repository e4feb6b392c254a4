package io.tidemark.coordinator.admin;

import io.tidemark.api.InvalidInputException;
import io.tidemark.api.KeyRange;
import io.tidemark.api.KeyRanges;
import io.tidemark.api.proto.RegionSample;
import io.tidemark.metadata.task.RegistryState;
import java.util.List;

/**
 * Limits the tasks to those whose coverage fits in half of an owner's heap. The other half is for
 * garbage, rebuilds and later splits. The constants are measured in journal/task-memory.md.
 */
record HeapBudget(long maxHeapBytes, int nodeCount, RegionSample sample) {
  private static final long BYTES_PER_SUBSCRIPTION = 16 << 10;
  private static final double BYTES_PER_REGION = 40;

  /** Reports hold both bounds of a region, and the coverage map one, in half-empty leaves. */
  private static final double BYTES_PER_BOUND_BYTE = 2.25;

  /** Throws {@link InvalidInputException} if the tasks of {@code registry} exceed the budget. */
  void checkTasks(RegistryState registry) {
    List<KeyRange> regions = sample.getRegionsList().stream().map(KeyRange::fromMessage).toList();
    long requiredBytes =
        registry.tasks().stream()
            .mapToLong(task -> estimateTaskBytes(task.spec().ranges(), regions))
            .sum();
    if (requiredBytes > maxHeapBytes / 2) {
      throw new InvalidInputException(
          "with this task, the cluster's %d tasks would need about %d MiB of coordinator heap; the limit is %d MiB, half of the heap. Remove a task, back up fewer keys, or raise -Xmx on every coordinator"
              .formatted(
                  registry.tasks().size(),
                  Math.ceilDiv(requiredBytes, 1 << 20),
                  (maxHeapBytes / 2) >> 20));
    }
  }

  private long estimateTaskBytes(KeyRanges taskRanges, List<KeyRange> sampledRegions) {
    double sampledBytes =
        sampledRegions.stream()
            .filter(taskRanges::overlaps)
            .mapToInt(region -> region.startKey().size() + region.endKey().size())
            .mapToDouble(boundBytes -> BYTES_PER_REGION + BYTES_PER_BOUND_BYTE * boundBytes)
            .sum();
    return nodeCount * BYTES_PER_SUBSCRIPTION + Math.round(sample.getWeight() * sampledBytes);
  }
}
