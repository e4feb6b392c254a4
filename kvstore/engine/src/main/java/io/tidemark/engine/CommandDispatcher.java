package io.tidemark.engine;

import com.google.common.collect.Lists;
import io.tidemark.api.InvalidInputException;
import io.tidemark.api.KeyRange;
import io.tidemark.api.ProtocolVersion;
import io.tidemark.engine.error.CommandRejectedException;
import io.tidemark.engine.proto.Command;
import io.tidemark.engine.proto.CommandResult;
import io.tidemark.engine.proto.MovePage;
import io.tidemark.engine.proto.Rejection;
import java.nio.file.Path;
import java.util.Optional;

/** Passes each command to its component, and turns a refusal into a result. */
final class CommandDispatcher {
  private CommandDispatcher() {}

  static CommandResult applyCommand(
      GroupState state, Command command, ProtocolVersion version, Optional<Path> sstFile) {
    var result = CommandResult.newBuilder();
    try {
      switch (command.getKindCase()) {
        case KV -> result.setKv(OperationEvaluator.applyWrite(state, command.getKv(), version));
        case CLOSE_TIMESTAMP -> state.watermarks.closeTimestamp(command.getCloseTimestamp());
        case RECORD_REJOIN -> state.lineage.recordRejoin(command.getRecordRejoin());
        case OPEN_STREAM ->
            result.setStream(state.streams.openStream(command.getOpenStream(), version));
        case COMMIT_CURSOR -> state.streams.commitCursor(command.getCommitCursor());
        case ADVANCE_RETENTION -> state.advanceRetention(command.getAdvanceRetention());
        case CREATE_REGIONS ->
            state.regions.createRegions(
                Lists.transform(command.getCreateRegions().getRangesList(), KeyRange::fromMessage));
        case SPLIT_REGIONS -> state.regionEditor.splitRegions(command.getSplitRegions());
        case MERGE_REGIONS -> state.regionEditor.mergeRegions(command.getMergeRegions());
        case BEGIN_MOVE -> result.setMove(state.outgoingMoves.beginMove(command.getBeginMove()));
        case RELEASE_REGION ->
            result.setMove(state.outgoingMoves.releaseRegion(command.getReleaseRegion()));
        case IMPORT_MOVE_PAGE -> {
          MovePage page = command.getImportMovePage();
          state.incomingMoves.importPage(page, sstFile);
          if (version.isAtLeast(ProtocolVersion.V3)) {
            state.dependencies.recordDependency(
                page.getSourcePosition(), page.getHandoff().getClosedTs());
          }
        }
        case FINISH_MOVE -> state.outgoingMoves.finishMove(command.getFinishMove());
        case ABORT_MOVE -> state.outgoingMoves.abortMove(command.getAbortMove());
        case LIST_REGION_CLAIMS -> result.setRegionClaims(state.regionRepairs.listClaims());
        case REPAIR_REGIONS -> {
          state.regionRepairs.repairRegions(command.getRepairRegions());
          state.standbyWriter.forgetRepairedRanges(command.getRepairRegions());
        }
        case BEGIN_RESTORE -> {
          state.standbyWriter.checkRestore(command.getBeginRestore());
          state.restoreIngester.beginRestore(command.getBeginRestore());
        }
        case INGEST_FILE -> state.restoreIngester.ingestFile(command.getIngestFile(), sstFile);
        case END_RESTORE ->
            state.restoreIngester.endRestore(
                state.standbyWriter.finishSeed(command.getEndRestore()));
        case ROLE_STEP -> result.setRole(state.standbyWriter.runStep(command.getRoleStep()));
        case ROLLBACK_STEP -> {
          state.standbyWriter.checkRollback(command.getRollbackStep());
          result.setRollback(state.rollbackWriter.runStep(command.getRollbackStep()));
          if (version.isAtLeast(ProtocolVersion.V3)) {
            result.getRollbackBuilder().setPosition(state.lineage.getPosition());
          }
        }
        case COMPUTE_DIGEST -> {} // The caller of applyBatch starts it, after the whole entry.
        // Skipping a command of a newer release would make this replica diverge, so it stops.
        case KIND_NOT_SET ->
            throw new IllegalArgumentException(
                "unknown command with fields " + command.getUnknownFields().asMap().keySet());
      }
    } catch (CommandRejectedException exception) {
      result.setRejection(exception.toRejection());
    } catch (InvalidInputException exception) {
      result
          .getRejectionBuilder()
          .setReason(Rejection.Reason.INVALID_ARGUMENT)
          .setMessage(exception.getMessage());
    }
    return result.build();
  }
}
