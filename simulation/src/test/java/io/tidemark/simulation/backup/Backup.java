package io.tidemark.simulation.backup;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.tidemark.agent.flush.Segment;
import io.tidemark.api.KeyRanges;
import io.tidemark.api.feed.SnapshotPage;
import io.tidemark.archive.BackupLayout;
import io.tidemark.archive.checkpoint.Checkpoint;
import io.tidemark.archive.checkpoint.CheckpointCodec;
import io.tidemark.archive.checkpoint.Owner;
import io.tidemark.archive.checkpoint.TaskDescriptor;
import io.tidemark.archive.storage.StoredObject;
import io.tidemark.archive.storage.WriteResult;
import io.tidemark.metadata.task.TaskSpec;
import io.tidemark.simulation.check.BackupChecker;
import io.tidemark.simulation.check.CommitHistory;
import io.tidemark.simulation.environment.Environment;
import java.util.Optional;

/** The stored objects of one incarnation. Every write passes through its checker. */
public final class Backup {
  static final String CLUSTER_ID = "simulated";

  private final Environment environment;
  private final TaskSpec spec;
  private final BackupLayout layout;
  private final BackupChecker checker;
  private KeyRanges missingSnapshotRanges;
  private Checkpoint checkpoint;
  private byte[] checkpointContent;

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
    checkpointContent = CheckpointCodec.encodeCheckpoint(checkpoint);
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
  }

  void storeSnapshotPage(SnapshotPage page) {
    checker.recordSnapshotPage(page);
    missingSnapshotRanges = missingSnapshotRanges.subtract(page.coveredRanges());
  }

  /** Returns the checkpoint object. As in S3, equal contents have equal ETags. */
  StoredObject readCheckpointObject() {
    return new StoredObject(checkpointContent, new String(checkpointContent, UTF_8));
  }

  WriteResult replaceCheckpointObject(byte[] content, String expectedEtag, Owner writer) {
    if (!readCheckpointObject().etag().equals(expectedEtag)) {
      environment.incrementCounter("rejected checkpoint writes");
      return new WriteResult.Rejected();
    }
    Checkpoint next = CheckpointCodec.decodeCheckpoint(layout.getCheckpointName(), content);
    checker.checkCheckpointWrite(checkpoint, next, writer);
    environment.incrementCounter("checkpoint writes " + next.getState());
    checkpoint = next;
    checkpointContent = content;
    // The source cluster can be lost at any publish. The proof is slow, so only some are tried.
    if (environment.drawChance(0.05)) {
      checkRestorable();
    }
    return new WriteResult.Accepted(readCheckpointObject().etag());
  }

  public void checkRestorable() {
    checkpoint.publication().ifPresent(checker::checkRestorable);
  }
}
