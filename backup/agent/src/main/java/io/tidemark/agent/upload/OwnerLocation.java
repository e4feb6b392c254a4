package io.tidemark.agent.upload;

import io.tidemark.api.UnavailableException;
import io.tidemark.api.proto.UploadFeedback;
import io.tidemark.archive.BackupLayout;
import io.tidemark.archive.checkpoint.Checkpoint;
import io.tidemark.archive.checkpoint.CheckpointStore;
import io.tidemark.archive.checkpoint.Owner;
import io.tidemark.registry.task.TaskSpec;
import io.tidemark.storage.ObjectStore;
import org.jspecify.annotations.Nullable;

/**
 * Tests whether a storage handle leads to the location of the task's owner. A location that is
 * empty or an older copy fails. The result decides only which node uploads: the owner's own check
 * of each object protects the checkpoint. Thread-safe.
 */
public final class OwnerLocation {
  private final TaskSpec spec;
  private volatile @Nullable UploadFeedback latestFeedback;

  OwnerLocation(TaskSpec spec) {
    this.spec = spec;
  }

  public void recordFeedback(UploadFeedback feedback) {
    latestFeedback = feedback;
  }

  /** Throws if {@code store} lacks the version of the checkpoint object that the owner reported. */
  void checkStore(ObjectStore store, BackupLayout layout) {
    UploadFeedback feedback = latestFeedback;
    if (feedback == null) {
      return;
    }
    if (!store.containsObject(layout.getCheckpointName())) {
      throw createFailure("has no " + layout.getCheckpointName());
    }
    Checkpoint checkpoint = new CheckpointStore(store, layout).readCheckpoint();
    long epoch = checkpoint.owner().map(Owner::epoch).orElse(0L);
    if (epoch < feedback.getOwnerEpoch()
        || (epoch == feedback.getOwnerEpoch()
            && checkpoint.revision() < feedback.getCheckpointRevision())) {
      throw createFailure(
          "has an outdated copy of %s, with owner_epoch %d and revision %d"
              .formatted(layout.getCheckpointName(), epoch, checkpoint.revision()));
    }
  }

  private UnavailableException createFailure(String finding) {
    return new UnavailableException(
        "%s leads to another location on this node than on the owner: it %s; check the mount or the S3 endpoint"
            .formatted(spec.storageUrl(), finding));
  }
}
