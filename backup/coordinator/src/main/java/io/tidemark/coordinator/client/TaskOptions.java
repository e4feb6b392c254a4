package io.tidemark.coordinator.client;

import io.tidemark.api.IncarnationId;
import io.tidemark.api.KeyRanges;
import io.tidemark.api.TaskName;
import io.tidemark.api.proto.StartTaskRequest;
import io.tidemark.registry.task.TaskSpec;
import io.tidemark.storage.StorageUrl;
import java.nio.file.Path;
import java.time.Duration;

/** The settings of a new task. Immutable. */
public final class TaskOptions {
  public static final Duration DEFAULT_FLUSH_INTERVAL = TaskSpec.DEFAULT_FLUSH_INTERVAL;

  private final StartTaskRequest request;

  private TaskOptions(StartTaskRequest.Builder request) {
    this.request = request.build();
  }

  /**
   * Returns options that back up all keys from now on, unencrypted. The flush interval is 250 ms,
   * or 160 ms with more than 16 nodes, and 2 s while the cluster has no writes.
   */
  public static TaskOptions of(TaskName name, String storageUrl) {
    // A URL that holds a secret is refused here, before it leaves the process.
    StorageUrl.checkNewUrl(storageUrl);
    return new TaskOptions(
            StartTaskRequest.newBuilder()
                .setName(name.value())
                .setStorageUrl(storageUrl)
                .setFlushIntervalMillis(DEFAULT_FLUSH_INTERVAL.toMillis())
                .setHasDefaultInterval(true))
        .withRanges(KeyRanges.ALL);
  }

  /** Adds a destination: a whole backup in other storage, with its own incarnation. */
  public TaskOptions addDestination(String storageUrl) {
    StorageUrl.checkNewUrl(storageUrl);
    return new TaskOptions(
        request.toBuilder()
            .addOtherDestinations(
                StartTaskRequest.Destination.newBuilder().setStorageUrl(storageUrl)));
  }

  /** Returns a destination with a new incarnation. */
  static StartTaskRequest.Destination createDestination(String storageUrl) {
    StorageUrl.checkNewUrl(storageUrl);
    return StartTaskRequest.Destination.newBuilder()
        .setIncarnation(IncarnationId.generate().value())
        .setStorageUrl(storageUrl)
        .build();
  }

  /** Sets the time of the base snapshot, which must be within the store's retained history. */
  public TaskOptions withStartTs(long startTs) {
    return new TaskOptions(request.toBuilder().setStartTs(startTs));
  }

  public TaskOptions withRanges(KeyRanges ranges) {
    return new TaskOptions(request.toBuilder().clearRanges().addAllRanges(ranges.toMessages()));
  }

  /** Sets an interval that applies whether or not the cluster has writes. */
  public TaskOptions withFlushInterval(Duration flushInterval) {
    return new TaskOptions(
        request.toBuilder()
            .setFlushIntervalMillis(flushInterval.toMillis())
            .clearHasDefaultInterval());
  }

  /** Sets the length of the restorable window. Without it, nothing is truncated automatically. */
  public TaskOptions withRetention(Duration retention) {
    return new TaskOptions(request.toBuilder().setRetentionMillis(retention.toMillis()));
  }

  /** Encrypts the backup. Every server must be able to read the keyset at this absolute path. */
  public TaskOptions withEncryptionKeyset(Path keysetFile) {
    return new TaskOptions(
        request.toBuilder().setEncryptionKeysetPath(keysetFile.toAbsolutePath().toString()));
  }

  StartTaskRequest toRequest(IncarnationId incarnation) {
    return request.toBuilder()
        .setIncarnation(incarnation.value())
        .clearOtherDestinations()
        .addAllOtherDestinations(
            request.getOtherDestinationsList().stream()
                .map(other -> createDestination(other.getStorageUrl()))
                .toList())
        .build();
  }
}
