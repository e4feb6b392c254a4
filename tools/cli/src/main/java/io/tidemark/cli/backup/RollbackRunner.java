package io.tidemark.cli.backup;

import io.tidemark.api.IncarnationId;
import io.tidemark.api.TaskName;
import io.tidemark.api.TidemarkException;
import io.tidemark.api.Timestamps;
import io.tidemark.archive.BackupLayout;
import io.tidemark.coordinator.client.TaskAdminClient;
import io.tidemark.restore.operation.OperationRequest;
import io.tidemark.restore.read.RecoveryPoint;
import io.tidemark.restore.read.RecoveryTarget;
import io.tidemark.restore.rollback.PendingRollback;
import io.tidemark.restore.rollback.RollbackDriver;
import io.tidemark.restore.rollback.RollbackScope;
import io.tidemark.restore.rollback.RollbackSummary;
import io.tidemark.restore.rollback.StateDifference;
import io.tidemark.restore.sort.SortResources;
import io.tidemark.runtime.config.ClusterConfig;
import io.tidemark.storage.ObjectStore;
import io.tidemark.storage.StorageUrl;
import java.time.Duration;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Connects a {@link RollbackDriver} to the options, the progress output and the audit log. */
final class RollbackRunner implements AutoCloseable {
  private static final Logger logger = LoggerFactory.getLogger(RollbackRunner.class);

  /** Twice the lag that a healthy task may have. */
  private static final Duration CHECKPOINT_TIMEOUT = Duration.ofSeconds(60);

  private final String command;
  private final BackupOptions backupOptions;
  private final RollbackScope scope;
  private final Consumer<String> progress;
  private final RollbackDriver driver;

  /** {@code command} is the name in the audit log. */
  RollbackRunner(
      String command,
      BackupOptions backupOptions,
      RollbackScope scope,
      ClusterConfig config,
      SortResources resources,
      Consumer<String> progress) {
    this.command = command;
    this.backupOptions = backupOptions;
    this.scope = scope;
    this.progress = progress;
    driver =
        new RollbackDriver(
            config,
            resources,
            (task, timestamp) -> waitForCheckpoint(config, task, timestamp),
            this::reportEvent);
  }

  RollbackSummary previewRollback(RecoveryPoint point) {
    return previewRollback(point, (_, _, _) -> {});
  }

  RollbackSummary previewRollback(RecoveryPoint point, StateDifference.WriteSink sink) {
    return driver.previewRollback(scope, point, sink);
  }

  OptionalLong countCrossingCommits(RecoveryPoint point) {
    return backupOptions.hasAsOfTime()
        ? OptionalLong.empty()
        : driver.countCrossingCommits(point, StorageUrl.parse(backupOptions.getStorageUrl()));
  }

  int abortRollbacks() {
    return driver.abortRollbacks(scope);
  }

  PendingRollback runRollback(RecoveryTarget target) {
    OperationRequest request =
        OperationRequest.of(
                scope.task(),
                scope.ranges(),
                backupOptions.getIncarnation(),
                target,
                backupOptions.getStorageUrl())
            .withAddedPrefix(scope.addedPrefixHex());
    return driver.runRollback(request, target, this::readTarget);
  }

  <T> T readTarget(RecoveryTarget target, Function<RecoveryPoint, T> read) {
    try (ObjectStore store = backupOptions.openStore()) {
      return RecoveryPoint.readTarget(
          store,
          backupOptions.selectLocation(store, target.findTimestamp()),
          target,
          scope.ranges(),
          read);
    }
  }

  @Override
  public void close() {
    driver.close();
  }

  private static void waitForCheckpoint(ClusterConfig config, TaskName task, long timestamp) {
    try (var client = TaskAdminClient.connect(config)) {
      client.waitForCheckpoint(task, OptionalLong.of(timestamp), CHECKPOINT_TIMEOUT);
    }
  }

  private void reportEvent(RollbackDriver.Event event, PendingRollback rollback) {
    String restoredTime = Timestamps.format(rollback.restoredTs());
    String outcome =
        switch (event) {
          case FENCED -> "made the ranges read-only, to write the state at " + restoredTime;
          case COMMITTING ->
              "committing %d puts and %d deletes; undo_ts=%d"
                  .formatted(
                      rollback.requireStaged().summary().putCount(),
                      rollback.requireStaged().summary().deleteCount(),
                      rollback.requireStaged().undoTs());
          case FINISHED ->
              "committed the state at %s; commit_ts=%d"
                  .formatted(restoredTime, rollback.commitTs());
          case DAMAGED -> "ended after a group may have lost a part of its writes";
          case ABORTED -> "aborted, with nothing written";
        };
    String entry = rollback.id() + ": " + outcome;
    String checksum =
        event == RollbackDriver.Event.FINISHED
            ? ", checksum " + rollback.requireStaged().summary().checksum()
            : "";
    // Without --incarnation, 'backup audit' lists the live incarnation, not the one that was read.
    Stream.concat(Stream.of(rollback.source()), findOtherIncarnation(rollback.source()).stream())
        // A command also reports the ended rollback of another task, whose storage it lacks.
        .filter(_ -> rollback.scope().task().equals(scope.task()))
        .forEach(
            incarnation ->
                backupOptions.recordCommand(
                    incarnation, command, entry, "ranges " + rollback.ranges() + checksum));
    progress.accept(entry);
  }

  /** Returns the task's live incarnation if it is not {@code source}, and is in this storage. */
  private Optional<IncarnationId> findOtherIncarnation(IncarnationId source) {
    try (ObjectStore store = backupOptions.openStore()) {
      return driver
          .findLiveIncarnation(scope.task())
          .filter(incarnation -> !incarnation.equals(source))
          .filter(
              incarnation ->
                  store.containsObject(
                      new BackupLayout(scope.task(), incarnation).getCheckpointName()));
    } catch (TidemarkException e) {
      logger.warn("Cannot find the audit log of the live incarnation: {}", e.getMessage());
      return Optional.empty();
    }
  }
}
