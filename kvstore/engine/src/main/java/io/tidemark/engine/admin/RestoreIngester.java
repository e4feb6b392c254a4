package io.tidemark.engine.admin;

import io.tidemark.api.KeyRange;
import io.tidemark.api.KeyRanges;
import io.tidemark.engine.error.CommandRejectedException;
import io.tidemark.engine.move.OutgoingMoves;
import io.tidemark.engine.mvcc.Version;
import io.tidemark.engine.mvcc.VersionStore;
import io.tidemark.engine.proto.BeginRestore;
import io.tidemark.engine.proto.EndRestore;
import io.tidemark.engine.proto.IngestFile;
import io.tidemark.engine.proto.Rejection;
import io.tidemark.engine.region.RegionTable;
import io.tidemark.engine.region.RestoreFences;
import io.tidemark.engine.storage.RowIterator;
import io.tidemark.engine.storage.Storage;
import io.tidemark.engine.storage.Table;
import io.tidemark.engine.transaction.LockTable;
import java.nio.file.Path;
import java.util.Optional;
import java.util.OptionalLong;

/** Fills fenced, empty ranges with the files of a restore. Ingestion bypasses the changelog. */
public final class RestoreIngester {
  private final Storage storage;
  private final RegionTable regions;
  private final RestoreFences fences;
  private final VersionStore versions;
  private final LockTable locks;
  private final OutgoingMoves moves;

  /** What aborted restores have erased since the last compaction. Not replicated state. */
  private KeyRanges erasedRanges = KeyRanges.of();

  public RestoreIngester(
      Storage storage,
      RegionTable regions,
      RestoreFences fences,
      VersionStore versions,
      LockTable locks,
      OutgoingMoves moves) {
    this.storage = storage;
    this.regions = regions;
    this.fences = fences;
    this.versions = versions;
    this.locks = locks;
    this.moves = moves;
  }

  public void beginRestore(BeginRestore command) {
    String restoreId = command.getRestoreId();
    if (fences.hasEnded(restoreId)) {
      throw new CommandRejectedException(
          Rejection.Reason.INVALID_ARGUMENT, "restore %s has ended", restoreId);
    }
    KeyRanges ranges =
        KeyRanges.fromMessages(command.getRangesList())
            .subtract(fences.findFence(restoreId).orElse(KeyRanges.of()));
    KeyRanges reservedRanges = KeyRanges.fromMessages(command.getReservedRangesList());
    ranges.forEach(this::checkAvailable);
    findLastDeleteTs(ranges).ifPresent(deleteTs -> fences.raiseMinReadTs(ranges, deleteTs));
    versions.eraseRanges(ranges.ranges());
    fences.addFence(restoreId, ranges, reservedRanges);
  }

  /** Ingests the command's contents, by linking {@code existingFile} if that holds them already. */
  public void ingestFile(IngestFile command, Optional<Path> existingFile) {
    KeyRanges fence =
        fences
            .findFence(command.getRestoreId())
            .orElseThrow(
                () ->
                    new CommandRejectedException(
                        Rejection.Reason.CONFLICT,
                        "restore %s is not in progress",
                        command.getRestoreId()));
    if (command.hasAttachmentChecksum()) {
      storage.ingestAttachment(
          Table.LATEST,
          fence,
          existingFile.orElseThrow(),
          command.getAttachmentChecksum(),
          command.getOverlayList());
    } else {
      storage.ingestFile(Table.LATEST, fence, command.getContents(), existingFile);
    }
  }

  public void endRestore(EndRestore command) {
    storage.completeIngestion(); // Until now, the fence has refused bulk reads.
    Optional<KeyRanges> fence = fences.findFence(command.getRestoreId());
    if (command.hasEndTs()) {
      fence.ifPresent(ranges -> fences.raiseMinReadTs(ranges, command.getEndTs()));
    } else {
      fence.ifPresent(ranges -> versions.eraseRanges(ranges.ranges()));
      erasedRanges = erasedRanges.union(fence.orElse(KeyRanges.of()));
    }
    fences.removeFence(command.getRestoreId(), command.hasEndTs());
  }

  public KeyRanges getErasedRanges() {
    return erasedRanges;
  }

  public void forgetErasedRanges(KeyRanges compactedRanges) {
    erasedRanges = erasedRanges.subtract(compactedRanges);
  }

  private void checkAvailable(KeyRange range) {
    regions.checkHeld(range);
    moves.checkNotMoving(range);
    if (fences.isFenced(range) || fences.getRollbacks().isFenced(range)) {
      throw new CommandRejectedException(
          Rejection.Reason.CONFLICT, "another restore has fenced range %s", range);
    }
    if (!locks.findLocks(range).isEmpty()) {
      throw new CommandRejectedException(
          Rejection.Reason.NOT_EMPTY, "range %s contains a lock", range);
    }
  }

  /** Returns when {@code ranges} became empty, or rejects the command if they have a live key. */
  private OptionalLong findLastDeleteTs(KeyRanges ranges) {
    OptionalLong lastDeleteTs = OptionalLong.empty();
    try (RowIterator rows = storage.openIterator(Table.LATEST, ranges.ranges())) {
      while (rows.advanceRow()) {
        Version version = VersionStore.decodeLatest(rows.getValue());
        if (version.value() != null) {
          throw new CommandRejectedException(
              Rejection.Reason.NOT_EMPTY, "the target ranges contain key '%s'", rows.getKey());
        }
        lastDeleteTs = OptionalLong.of(Math.max(lastDeleteTs.orElse(0), version.commitTs()));
      }
    }
    return lastDeleteTs;
  }
}
