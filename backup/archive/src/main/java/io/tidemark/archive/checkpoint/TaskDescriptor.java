package io.tidemark.archive.checkpoint;

import io.tidemark.api.IncarnationId;
import io.tidemark.api.TaskName;
import java.time.Duration;
import java.util.Optional;

/**
 * The settings in a checkpoint. The task's ranges are in the snapshot manifest instead, because the
 * checkpoint is not encrypted.
 *
 * @param clusterId the only cluster whose coordinators may claim the checkpoint
 * @param retention how much history truncation must keep; empty if the operator set none
 * @param parent present if a restore has continued a backup. Until the first claim, {@code startTs}
 *     is then only a lower bound.
 */
public record TaskDescriptor(
    TaskName name,
    IncarnationId incarnation,
    String clusterId,
    long startTs,
    Optional<Duration> retention,
    boolean encrypted,
    Optional<ParentLink> parent) {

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

  TaskDescriptor withStartTs(long newStartTs) {
    return new TaskDescriptor(
        name, incarnation, clusterId, newStartTs, retention, encrypted, parent);
  }

  public TaskDescriptor withRetention(Optional<Duration> newRetention) {
    return new TaskDescriptor(
        name, incarnation, clusterId, startTs, newRetention, encrypted, parent);
  }
}
