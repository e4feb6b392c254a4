package io.tidemark.engine.move;

import io.tidemark.api.Key;
import io.tidemark.api.KeyRange;
import io.tidemark.engine.error.CommandRejectedException;
import io.tidemark.engine.proto.GroupSnapshot;
import io.tidemark.engine.proto.IncomingMove;
import io.tidemark.engine.proto.InstalledMove;
import io.tidemark.engine.proto.MovePage;
import io.tidemark.engine.proto.MoveSection;
import io.tidemark.engine.proto.MoveStage;
import io.tidemark.engine.proto.OutgoingMove;
import io.tidemark.engine.proto.RegionClaims;
import io.tidemark.engine.proto.Rejection;
import io.tidemark.engine.region.Region;
import io.tidemark.engine.region.RegionTable;
import io.tidemark.engine.region.RestoreFences;
import io.tidemark.engine.storage.RowMessages;
import io.tidemark.engine.watermark.WatermarkTracker;
import java.nio.file.Path;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;

/**
 * The target's side of moves. Pages may be repeated, late, or from several leaders of the source.
 *
 * <p>Invariants: a move installs at most once; the ranges of held regions, released regions and
 * incomplete imports are disjoint; and the group has no rows outside those ranges. Imported rows
 * can therefore go straight into the tables, where nothing reads them before the install.
 */
public final class IncomingMoves {
  private record MoveId(int sourceGroup, long sequence) {}

  private final RegionTable regions;
  private final RestoreFences fences;
  private final WatermarkTracker watermarks;
  private final OutgoingMoves outgoingMoves;
  private final RegionData data;

  /** An installed move stays here until its source's first active sequence has passed it. */
  private final Map<MoveId, IncomingMove> movesById = new LinkedHashMap<>();

  private final Map<Integer, Long> firstActiveSequenceBySource = new TreeMap<>();

  public IncomingMoves(
      RegionTable regions,
      RestoreFences fences,
      WatermarkTracker watermarks,
      OutgoingMoves outgoingMoves,
      RegionData data,
      GroupSnapshot snapshot) {
    this.regions = regions;
    this.fences = fences;
    this.watermarks = watermarks;
    this.outgoingMoves = outgoingMoves;
    this.data = data;
    snapshot.getIncomingMovesList().forEach(move -> movesById.put(getId(move), move));
    firstActiveSequenceBySource.putAll(snapshot.getFirstActiveSequencesMap());
  }

  /**
   * Imports the rows of {@code page} that are new, and installs the region after the last one.
   *
   * @param existingFile holds the page's file already
   */
  public void importPage(MovePage page, Optional<Path> existingFile) {
    if (!page.hasRegion()) {
      dropEndedMoves(page);
      return;
    }
    var id = new MoveId(page.getSourceGroup(), page.getSequence());
    IncomingMove progress = movesById.getOrDefault(id, IncomingMove.getDefaultInstance());
    Position position = Position.fromMessage(progress.getPosition());
    if (hasEnded(id) || !position.isBefore(Position.fromMessage(page.getEnd()))) {
      return;
    }
    checkContinuation(progress, page);
    Region region = Region.fromMessage(page.getRegion());
    if (!movesById.containsKey(id)) {
      reserveRange(region);
    }
    if (!page.getFile().isEmpty() || page.hasAttachmentChecksum()) {
      importFile(page, position, existingFile);
    }
    for (MoveSection section : page.getSectionsList()) {
      for (int index = 0; index < section.getKeysCount(); index++) {
        Key key = Key.of(section.getKeys(index));
        if (!new Position(section.getStage(), key).isBefore(position)) {
          data.importRow(section.getStage(), key, section.getValues(index));
        }
      }
    }
    if (!Position.fromMessage(page.getEnd()).isInVersions()) {
      data.completeFiles(region.range()); // Usually before the release, while no client waits.
    }
    if (page.hasHandoff()) {
      watermarks.installRegion(region, page.getHandoff());
      fences.importRestoredRanges(page.getHandoff().getRestoredRangesList());
      fences
          .getRoles()
          .importState(region.range(), page.getHandoff().getRoles(), watermarks.getGcTs());
    }
    recordProgress(page);
  }

  public List<IncomingMove> listIncompleteImports() {
    return movesById.values().stream().filter(move -> !isInstalled(move)).toList();
  }

  void dropIncompleteImports(KeyRange range) {
    findIncompleteImports(range).forEach(this::dropMove);
  }

  /** Erases what has arrived of {@code move}, and ignores its further pages. */
  void markInstalled(InstalledMove move) {
    var id = new MoveId(move.getSourceGroup(), move.getSequence());
    Optional.ofNullable(movesById.get(id)).ifPresent(this::dropMove);
    IncomingMove.Builder installed =
        IncomingMove.newBuilder().setSourceGroup(id.sourceGroup()).setSequence(id.sequence());
    installed.getPositionBuilder().setStage(MoveStage.COMPLETE);
    movesById.put(id, installed.build());
  }

  /** Adds the moves whose pages {@link #importPage} ignores to {@code claims}. */
  void describeEndedMoves(RegionClaims.Builder claims) {
    claims.putAllFirstActiveSequences(firstActiveSequenceBySource);
    for (IncomingMove move : movesById.values()) {
      if (isInstalled(move)) {
        claims
            .addInstalledMovesBuilder()
            .setSourceGroup(move.getSourceGroup())
            .setSequence(move.getSequence());
      }
    }
  }

  public void saveState(GroupSnapshot.Builder snapshot) {
    snapshot
        .addAllIncomingMoves(movesById.values())
        .putAllFirstActiveSequences(firstActiveSequenceBySource);
  }

  /**
   * A file cannot be imported in part. If it starts before {@code position}, it replaces rows with
   * ones that were read no earlier, as if the import had only reached the start of the page.
   */
  private void importFile(MovePage page, Position position, Optional<Path> existingFile) {
    MoveStage stage = page.getStart().getStage();
    if (position.stage().getNumber() <= stage.getNumber()) {
      data.importFile(page, existingFile);
    }
  }

  private static void checkContinuation(IncomingMove progress, MovePage page) {
    Position position = Position.fromMessage(progress.getPosition());
    Position start = Position.fromMessage(page.getStart());
    if (position.isBefore(start)) {
      throw new CommandRejectedException(
          Rejection.Reason.CONFLICT,
          "the page starts at %s, but the import is at %s",
          start,
          position);
    }
    // A deposed leader's history can lack a version that was superseded before an earlier page.
    if (page.getReadOffset() < progress.getReadOffset()) {
      throw new CommandRejectedException(
          Rejection.Reason.CONFLICT,
          "the page has read_offset %d, but the previous one had %d",
          page.getReadOffset(),
          progress.getReadOffset());
    }
  }

  /**
   * Clears the range of a new import. Of two moves that share a key, the one with the higher epoch
   * began after the other was installed or aborted, so the other's rows are obsolete.
   */
  private void reserveRange(Region region) {
    List<OutgoingMove> exports = outgoingMoves.findOverlapping(region.range());
    List<IncomingMove> imports = findIncompleteImports(region.range());
    if (!regions.findOverlapping(region.range()).isEmpty()
        || exports.stream().anyMatch(move -> move.getRegion().getEpoch() >= region.epoch())
        || imports.stream().anyMatch(move -> move.getRegion().getEpoch() >= region.epoch())) {
      throw new CommandRejectedException(
          Rejection.Reason.CONFLICT,
          "the move of region %s at epoch %d has been superseded",
          region.range(),
          region.epoch());
    }
    exports.forEach(move -> outgoingMoves.finishMove(move.getSequence()));
    imports.forEach(this::dropMove);
  }

  private List<IncomingMove> findIncompleteImports(KeyRange range) {
    return listIncompleteImports().stream().filter(move -> getRange(move).overlaps(range)).toList();
  }

  private void recordProgress(MovePage page) {
    IncomingMove progress =
        IncomingMove.newBuilder()
            .setSourceGroup(page.getSourceGroup())
            .setSequence(page.getSequence())
            .setRegion(page.getRegion())
            .setPosition(page.getEnd())
            .setReadOffset(page.getReadOffset())
            .build();
    // The copy shares no memory with the page, which it would otherwise keep on the heap.
    movesById.put(
        getId(progress), RowMessages.parseRow(IncomingMove.parser(), progress.toByteString()));
    dropEndedMoves(page);
  }

  private void dropEndedMoves(MovePage page) {
    firstActiveSequenceBySource.merge(
        page.getSourceGroup(), page.getFirstActiveSequence(), Math::max);
    movesById.values().stream()
        .filter(move -> hasEnded(getId(move)))
        .toList()
        .forEach(this::dropMove);
  }

  private void dropMove(IncomingMove move) {
    movesById.remove(getId(move));
    if (!isInstalled(move)) {
      data.eraseRange(getRange(move));
    }
  }

  private boolean hasEnded(MoveId id) {
    return id.sequence() < firstActiveSequenceBySource.getOrDefault(id.sourceGroup(), 0L);
  }

  private static boolean isInstalled(IncomingMove move) {
    return move.getPosition().getStage() == MoveStage.COMPLETE;
  }

  private static MoveId getId(IncomingMove move) {
    return new MoveId(move.getSourceGroup(), move.getSequence());
  }

  private static KeyRange getRange(IncomingMove move) {
    return KeyRange.fromMessage(move.getRegion().getRange());
  }
}
