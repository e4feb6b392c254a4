package io.tidemark.archive.checkpoint;

import io.tidemark.api.IncarnationId;
import io.tidemark.api.TaskName;
import java.time.Duration;
import java.util.Optional;

/**
 * The fields of a checkpoint that never change. The task's ranges are in the snapshot manifest
 * instead, because the checkpoint is not encrypted.
 *
 * @param clusterId the only cluster whose coordinators may claim the checkpoint
 * @param retention how much history truncation must keep; empty if the operator set none
 */
public record TaskDescriptor(
    TaskName name,
    IncarnationId incarnation,
    String clusterId,
    long startTs,
    Optional<Duration> retention,
    boolean encrypted) {
  public TaskDescriptor withRetention(Optional<Duration> newRetention) {
    return new TaskDescriptor(name, incarnation, clusterId, startTs, newRetention, encrypted);
  }
}
