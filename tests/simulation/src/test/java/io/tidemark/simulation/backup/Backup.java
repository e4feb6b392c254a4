package io.tidemark.simulation.backup;

import io.tidemark.agent.flush.Segment;
import io.tidemark.api.KeyRanges;
import io.tidemark.api.feed.SnapshotPage;
import io.tidemark.archive.BackupLayout;
import io.tidemark.archive.checkpoint.Checkpoint;
import io.tidemark.archive.checkpoint.Owner;
import io.tidemark.archive.checkpoint.TaskDescriptor;
import io.tidemark.registry.task.TaskSpec;
import io.tidemark.simulation.check.BackupChecker;
import io.tidemark.simulation.check.CommitHistory;
import io.tidemark.simulation.environment.Environment;
import java.util.List;
import java.util.Optional;

/** The stored objects of one incarnation. Every write passes through its checker. */
public final class Backup {
  static final String CLUSTER_ID = "simulated";

  private static final int MAX_RESTORE_AGE_MILLIS = 30_000;

  private final Environment environment;
  private final TaskSpec spec;
  private final BackupLayout layout;
  private final BackupChecker checker;
  private final StorageLocation location;
  private KeyRanges missingSnapshotRanges;
  private Checkpoint checkpoint;

  Backup(Environment environment, TaskSpec spec, CommitHistory history) {
    this.environment = environment;
    this.spec = spec;
    layout = new BackupLayout(spec.name(), spec.incarnation());
    checker = new BackupChecker(spec, history);
    missingSnapshotRanges = spec.ranges();
    checkpoint =
        Checkpoint.createInitial(
            new TaskDescriptor(
                spec.name(),
                spec.incarnation(),
                CLUSTER_ID,
                spec.startTs(),
                Optional.empty(),
                /* encrypted= */ false));
    location = new StorageLocation(checkpoint, this::recordWrite);
  }

  TaskSpec getSpec() {
    return spec;
  }

  BackupLayout getLayout() {
    return layout;
  }

  BackupChecker getChecker() {
    return checker;
  }

  KeyRanges getMissingSnapshotRanges() {
    return missingSnapshotRanges;
  }

  public Checkpoint getCheckpoint() {
    return checkpoint;
  }

  void storeSegment(Segment segment) {
    checker.recordSegment(segment.getObjectName(layout), segment);
    location.addObject(layout.toRelativeName(segment.getObjectName(layout)), segment.footer());
  }

  void storeSnapshotPage(SnapshotPage page) {
    checker.recordSnapshotPage(page);
    missingSnapshotRanges = missingSnapshotRanges.subtract(page.coveredRanges());
  }

  /** Returns the original location, whose objects the checker sees. */
  StorageLocation getLocation() {
    return location;
  }

  /** Returns another location that has a copy of the current checkpoint object, and no log. */
  StorageLocation copyCheckpoint() {
    return new StorageLocation(checkpoint, (_, _) -> {});
  }

  private void recordWrite(Checkpoint next, Owner writer) {
    checker.checkCheckpointWrite(checkpoint, next, writer);
    environment.incrementCounter("checkpoint writes " + next.getState());
    checkpoint = next;
    // The source cluster can be lost at any publish. The proof is slow, so only some are tried.
    if (environment.drawChance(0.05)) {
      checkRestorable();
    }
  }

  public void checkRestorable() {
    checkpoint
        .publication()
        .ifPresent(
            publication -> {
              checker.checkRestorable(publication);
              long earlierTs =
                  Math.clamp(
                      environment.drawPastTimestamp(MAX_RESTORE_AGE_MILLIS),
                      spec.startTs(),
                      publication.checkpointTs());
              for (long timestamp : List.of(earlierTs, publication.checkpointTs())) {
                if (checker.checkRestoredWrites(publication, timestamp) > 0) {
                  environment.incrementCounter("restores that needed a join");
                }
              }
            });
  }
}
