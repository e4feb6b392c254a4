package io.tidemark.archive.checkpoint;

import io.tidemark.api.GroupId;
import io.tidemark.api.IncarnationId;
import io.tidemark.api.feed.OffsetRange;
import java.util.Map;
import java.util.OptionalLong;

/** A change that an owner asks to make to one incarnation's checkpoint. */
public sealed interface Transition {
  IncarnationId incarnation();

  Owner owner();

  /**
   * Raises the epoch, which deposes every earlier owner, and keeps everything else.
   *
   * @param startTs the registered start time. The first claim of a continued incarnation stores it,
   *     because the restore has created the object before that time was known.
   */
  record Claim(IncarnationId incarnation, Owner owner, String clusterId, OptionalLong startTs)
      implements Transition {
    public Claim(IncarnationId incarnation, Owner owner, String clusterId) {
      this(incarnation, owner, clusterId, OptionalLong.empty());
    }
  }

  /** Raises the checkpoint and extends the stream list. */
  record Publish(IncarnationId incarnation, Owner owner, Publication publication)
      implements Transition {}

  /**
   * Extends the stream list to offsets that the owner has found, and keeps the checkpoint, also an
   * empty one. It raises the revision even if it extends nothing.
   */
  record RecordOffsets(IncarnationId incarnation, Owner owner, Map<GroupId, OffsetRange> streams)
      implements Transition {}

  /** Pauses, resumes, fails or removes the incarnation. */
  record ChangeLifecycle(IncarnationId incarnation, Owner owner, Lifecycle lifecycle)
      implements Transition {}
}
