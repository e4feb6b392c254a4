package io.tidemark.engine;

import io.tidemark.api.InvalidInputException;
import io.tidemark.api.ProtocolVersion;
import io.tidemark.api.proto.CommitRequest;
import io.tidemark.api.proto.ForgetTransactionRequest;
import io.tidemark.api.proto.KvError;
import io.tidemark.api.proto.KvOperation;
import io.tidemark.api.proto.KvResult;
import io.tidemark.api.proto.ScanResponse;
import io.tidemark.api.proto.TransactionStatus;
import io.tidemark.engine.error.OperationFailedException;
import io.tidemark.engine.storage.PreparedRead;
import io.tidemark.engine.transaction.TransactionResolver;
import io.tidemark.engine.watermark.DependencyTracker;

/**
 * Passes each key-value operation to its component, and turns a refusal into a result. Operations
 * come from clients unchecked: whatever they contain, they must not stop a replica.
 */
final class OperationEvaluator {
  private OperationEvaluator() {}

  static KvResult applyWrite(GroupState state, KvOperation operation, ProtocolVersion version) {
    var result = KvResult.newBuilder().setId(operation.getId());
    TransactionResolver resolver = state.resolver;
    try {
      switch (operation.getRequestCase()) {
        case PREWRITE ->
            result.setStatus(state.prewriter.prewriteKeys(operation.getPrewrite(), version));
        case COMMIT -> result.setStatus(resolver.commitTransaction(operation.getCommit(), version));
        case ROLLBACK ->
            result.setStatus(resolver.rollBackTransaction(operation.getRollback(), version));
        case CHECK_TRANSACTION ->
            result.setStatus(resolver.checkTransaction(operation.getCheckTransaction(), version));
        case RESOLVE_LOCKS -> resolver.resolveLocks(operation.getResolveLocks());
        case HEARTBEAT ->
            result.setStatus(resolver.extendExpiry(operation.getHeartbeat(), version));
        case FORGET_TRANSACTION -> resolver.forgetTransaction(operation.getForgetTransaction());
        case RECORD_DEPENDENCY -> resolver.checkRoute(operation.getRecordDependency());
        case GET, SCAN, CHECKSUM, RESERVE_KEY, RELEASE_KEY, REQUEST_NOT_SET ->
            throw new InvalidInputException(
                "request " + operation.getRequestCase() + " is not a write");
      }
      if (version.isAtLeast(ProtocolVersion.V3)) {
        recordDependencies(state.dependencies, operation);
        if (!operation.hasForgetTransaction()) {
          result.setPosition(state.lineage.getPosition());
        }
      }
    } catch (OperationFailedException | InvalidInputException exception) {
      result.setError(toError(exception));
    }
    return result.build();
  }

  private static void recordDependencies(DependencyTracker tracker, KvOperation operation) {
    if (operation.hasCommit()) {
      CommitRequest commit = operation.getCommit();
      commit
          .getDependenciesList()
          .forEach(position -> tracker.recordDependency(position, commit.getCommitTs()));
    } else if (operation.hasResolveLocks()) {
      TransactionStatus status = operation.getResolveLocks().getStatus();
      tracker.recordDependency(status.getPosition(), status.getCommitTs());
    } else if (operation.hasForgetTransaction()) {
      ForgetTransactionRequest forget = operation.getForgetTransaction();
      forget
          .getDependenciesList()
          .forEach(position -> tracker.recordDependency(position, forget.getStartTs()));
    } else if (operation.hasRecordDependency()) {
      tracker.recordDependency(operation.getRecordDependency().getPosition(), /* timestamp= */ 0);
    }
  }

  static KvResult executeGet(GroupState state, KvOperation operation) {
    var result = KvResult.newBuilder().setId(operation.getId());
    try {
      result.setGet(state.reader.readValue(operation.getGet()));
    } catch (OperationFailedException | InvalidInputException exception) {
      result.setError(toError(exception));
    }
    return result.build();
  }

  static KvResult previewResolution(GroupState state, KvOperation operation) {
    var result = KvResult.newBuilder().setId(operation.getId());
    try {
      state.resolver.listTargetLocks(operation.getResolveLocks()).stream()
          .findFirst()
          .ifPresent(
              lock ->
                  result.getErrorBuilder().setCode(KvError.Code.LOCKED).addLocks(lock.toInfo()));
    } catch (OperationFailedException | InvalidInputException exception) {
      result.setError(toError(exception));
    }
    return result.build();
  }

  static PreparedRead<KvResult> prepareScan(GroupState state, KvOperation operation) {
    var result = KvResult.newBuilder().setId(operation.getId());
    try {
      PreparedRead<ScanResponse> scan =
          operation.hasChecksum()
              ? state.reader.prepareChecksum(operation.getChecksum())
              : state.reader.prepareScan(operation.getScan());
      long standbyTs = state.fences.getRoles().getStandbyRole().getAppliedTs();
      return snapshot -> {
        ScanResponse response = scan.readFrom(snapshot);
        return result
            .setScan(
                standbyTs == 0
                    ? response
                    : response.toBuilder().setStandbyAppliedTs(standbyTs).build())
            .build();
      };
    } catch (OperationFailedException | InvalidInputException exception) {
      return _ -> result.setError(toError(exception)).build();
    }
  }

  private static KvError toError(RuntimeException exception) {
    return exception instanceof OperationFailedException failure
        ? failure.getError()
        : KvError.newBuilder()
            .setCode(KvError.Code.INVALID_ARGUMENT)
            .setMessage(exception.getMessage())
            .build();
  }
}
