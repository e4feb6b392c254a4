package io.tidemark.archive.checkpoint;

import io.tidemark.api.IncarnationId;
import io.tidemark.api.TaskName;
import io.tidemark.archive.BackupLayout;
import java.time.Duration;
import java.util.List;
import java.util.Optional;

/**
 * The settings in a checkpoint. The task's ranges are in the snapshot manifest instead, because the
 * checkpoint is not encrypted.
 *
 * @param clusterId the only cluster whose coordinators may claim the checkpoint
 * @param startTs only a lower bound until the first claim, if a restore has created the object
 * @param retention how much history truncation must keep; empty if the operator set none
 * @param parent present if a restore has continued a backup
 * @param isRebuilt whether a repair has derived these settings from the data. The cluster and the
 *     retention are then unknown, and {@code startTs} may be later than the task's.
 * @param destinations all destinations of the task in order, or none if this is the only one
 */
public record TaskDescriptor(
    TaskName name,
    IncarnationId incarnation,
    String clusterId,
    long startTs,
    Optional<Duration> retention,
    boolean encrypted,
    Optional<ParentLink> parent,
    boolean isRebuilt,
    List<Destination> destinations) {
  /** What the required field {@code cluster_id} holds after a rebuild. */
  static final String REBUILT_CLUSTER_ID = "unknown";

  public TaskDescriptor {
    destinations = destinations.size() > 1 ? List.copyOf(destinations) : List.of();
  }

  public TaskDescriptor(
      TaskName name,
      IncarnationId incarnation,
      String clusterId,
      long startTs,
      Optional<Duration> retention,
      boolean encrypted,
      Optional<ParentLink> parent) {
    this(
        name,
        incarnation,
        clusterId,
        startTs,
        retention,
        encrypted,
        parent,
        /* isRebuilt= */ false,
        List.of());
  }

  /** Describes an incarnation that takes its own base snapshot. */
  public TaskDescriptor(
      TaskName name,
      IncarnationId incarnation,
      String clusterId,
      long startTs,
      Optional<Duration> retention,
      boolean encrypted) {
    this(name, incarnation, clusterId, startTs, retention, encrypted, Optional.empty());
  }

  public static TaskDescriptor createRebuilt(
      BackupLayout layout, long startTs, boolean encrypted, Optional<ParentLink> parent) {
    return new TaskDescriptor(
        layout.task(),
        layout.incarnation(),
        REBUILT_CLUSTER_ID,
        startTs,
        Optional.empty(),
        encrypted,
        parent,
        /* isRebuilt= */ true,
        List.of());
  }

  TaskDescriptor withStartTs(long newStartTs) {
    return new TaskDescriptor(
        name,
        incarnation,
        clusterId,
        newStartTs,
        retention,
        encrypted,
        parent,
        isRebuilt,
        destinations);
  }

  public TaskDescriptor withRetention(Optional<Duration> newRetention) {
    return new TaskDescriptor(
        name,
        incarnation,
        clusterId,
        startTs,
        newRetention,
        encrypted,
        parent,
        isRebuilt,
        destinations);
  }

  public TaskDescriptor withDestinations(List<Destination> newDestinations) {
    return new TaskDescriptor(
        name,
        incarnation,
        clusterId,
        startTs,
        retention,
        encrypted,
        parent,
        isRebuilt,
        newDestinations);
  }

  public boolean listsDestination(IncarnationId other) {
    return destinations.stream()
        .anyMatch(destination -> destination.parseIncarnation().equals(other));
  }
}
