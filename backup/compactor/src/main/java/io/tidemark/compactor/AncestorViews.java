package io.tidemark.compactor;

import com.google.common.collect.Maps;
import io.tidemark.api.feed.OffsetRange;
import io.tidemark.archive.checkpoint.Checkpoint;
import io.tidemark.archive.checkpoint.Publication;
import io.tidemark.archive.proto.Window;
import io.tidemark.catalog.Backup;
import io.tidemark.catalog.window.WindowTransitions;

/**
 * The pure functions that shorten a parent's window around a child's restored time. Each result is
 * a complete backup of fewer times.
 */
final class AncestorViews {
  private AncestorViews() {}

  /**
   * Ends {@code parent} at {@code restoredTs}, or at the end of the compacted log that holds it.
   */
  static Backup omitLaterTimes(Backup parent, long restoredTs) {
    Window window =
        Window.newBuilder()
            .setEarliestTs(parent.getEarliestTs())
            .addAllSnapshots(
                parent.window().getSnapshotsList().stream()
                    .filter(snapshot -> snapshot.getSnapshotTs() <= restoredTs)
                    .toList())
            .addAllCompactedLogs(
                parent.window().getCompactedLogsList().stream()
                    // After the start time, a window needs a log for its replay state.
                    .filter(
                        log ->
                            log.getAfterTs() < restoredTs
                                || (restoredTs > parent.checkpoint().task().startTs()
                                    && log.equals(parent.window().getCompactedLogs(0))))
                    .toList())
            .build();
    Publication published = parent.getPublication();
    var publication =
        new Publication(
            Math.clamp(
                CopyTransitions.getCompactedTs(window), restoredTs, published.checkpointTs()),
            published.snapshot(),
            // The proof needs the first offsets. The last ones belong to the omitted times.
            Maps.transformValues(
                published.streams(), offsets -> new OffsetRange(offsets.first(), offsets.first())),
            published.lineages());
    // It is not closed and has the lowest revision, so the parent's checkpoint can replace it.
    Checkpoint checkpoint = Checkpoint.createSynthetic(parent.checkpoint().task(), publication);
    return new Backup(parent.store(), parent.layout(), parent.encryption(), checkpoint, window);
  }

  /**
   * As {@link #omitLaterTimes}, and starts at the snapshot that {@code restoredTs} is read from.
   */
  static Backup omitEarlierAndLaterTimes(Backup parent, long restoredTs) {
    Backup view = omitLaterTimes(parent, restoredTs);
    return view.withWindow(
        WindowTransitions.raiseEarliestTs(
            view.window(), WindowTransitions.getNewestSnapshotTs(view.window())));
  }
}
