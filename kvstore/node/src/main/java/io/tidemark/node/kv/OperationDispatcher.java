package io.tidemark.node.kv;

import io.tidemark.api.InvalidInputException;
import io.tidemark.api.TidemarkException;
import io.tidemark.api.proto.KvError;
import io.tidemark.api.proto.KvOperation;
import io.tidemark.api.proto.KvResult;
import io.tidemark.engine.GroupStateMachine;
import io.tidemark.engine.proto.Command;
import io.tidemark.engine.proto.CommandResult;
import io.tidemark.node.batch.OverloadedException;
import io.tidemark.node.batch.ProposalPriority;
import io.tidemark.node.group.HostedGroup;
import io.tidemark.node.group.HostedGroups;
import io.tidemark.replication.Replica;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.function.LongSupplier;

/**
 * Executes client operations on the groups that this node leads. Thread-safe.
 *
 * <p>Writes become commands in the group's next Raft entry. Reads stay out of the log, and run once
 * that entry has been applied: it proves that the node still led the group after they arrived. An
 * urgent get takes that proof from a round of heartbeats.
 */
final class OperationDispatcher implements AutoCloseable {
  static final int MAX_OPERATION_BYTES = Replica.MAX_ENTRY_BYTES / 2;

  private final HostedGroups groups;
  private final LockGracePeriod gracePeriod;
  private final KeyReservations reservations = new KeyReservations();

  /** Keeps scans from delaying commits. The flow control of the sessions bounds its queue. */
  private final ExecutorService scanExecutor =
      Executors.newFixedThreadPool(
          Math.max(2, Runtime.getRuntime().availableProcessors() / 2),
          Thread.ofPlatform().name("kv-scan-", 0).daemon().factory());

  OperationDispatcher(HostedGroups groups, LongSupplier currentTsEstimator) {
    this.groups = groups;
    gracePeriod = new LockGracePeriod(currentTsEstimator);
  }

  /** Starts {@code operations} without blocking. Each one's result goes to {@code session}. */
  void dispatchOperations(List<KvOperation> operations, KvSession session) {
    for (GroupOperations partition : GroupOperations.partitionOperations(operations)) {
      try {
        submitPartition(partition, session);
      } catch (TidemarkException e) {
        session.addResults(KvErrors.createResults(partition.getOperations(), e));
        session.flushResults();
      }
    }
  }

  @Override
  public void close() {
    reservations.close();
    scanExecutor.shutdownNow();
  }

  private void submitPartition(GroupOperations partition, KvSession session) {
    if (partition.getByteCount() > MAX_OPERATION_BYTES) {
      throw new InvalidInputException(
          "operation has %d bytes; the limit is %d bytes"
              .formatted(partition.getByteCount(), MAX_OPERATION_BYTES));
    }
    HostedGroup group = groups.getLedGroup(partition.getGroup());
    long lockBudgetBytes = groups.getLockBudgetBytes();
    List<KvOperation> batched = new ArrayList<>();
    List<KvOperation> urgentGets = new ArrayList<>();
    for (KvOperation operation : partition.getOperations()) {
      if (operation.hasReserveKey() || operation.hasReleaseKey()) {
        updateReservation(group, operation, session);
        continue;
      }
      checkWritable(operation)
          .or(
              () ->
                  operation.hasPrewrite()
                      ? groups.checkPrewrite(operation.getPrewrite())
                      : Optional.empty())
          .or(() -> reservations.checkPrewrite(group, operation))
          .or(
              () ->
                  Admission.admitOperation(
                      operation,
                      group.getAppliedRegions(),
                      group.getLockUsage(),
                      lockBudgetBytes,
                      group.getConcurrencyLimit()))
          .ifPresentOrElse(
              error -> session.addResult(KvErrors.createResult(operation, error)),
              () ->
                  (operation.getIsUrgent() && operation.hasGet() ? urgentGets : batched)
                      .add(operation));
    }
    if (!urgentGets.isEmpty()) {
      answerOperations(group, urgentGets, group.startExpeditedBarrier(), session);
    }
    if (!batched.isEmpty()) {
      submitOperations(group, batched, session);
    }
    if (batched.size() + urgentGets.size() < partition.getOperations().size()) {
      session.flushResults();
    }
  }

  /** A read-only cluster locks and commits nothing, and still resolves the locks that it has. */
  private Optional<KvError> checkWritable(KvOperation operation) {
    return groups
        .findReadOnlyReason()
        .filter(_ -> operation.hasPrewrite() || operation.hasCommit())
        .map(
            reason ->
                KvError.newBuilder().setCode(KvError.Code.RESTORING).setMessage(reason).build());
  }

  private void updateReservation(HostedGroup group, KvOperation operation, KvSession session) {
    if (operation.hasReleaseKey()) {
      reservations.releaseKey(group, operation);
      session.addResult(KvResult.newBuilder().setId(operation.getId()).build());
    } else {
      Admission.checkRoute(operation, group.getAppliedRegions())
          .ifPresentOrElse(
              error -> session.addResult(KvErrors.createResult(operation, error)),
              () -> reservations.reserveKey(group, operation, session));
    }
  }

  private void submitOperations(
      HostedGroup group, List<KvOperation> operations, KvSession session) {
    List<KvOperation> heartbeats =
        gracePeriod.createHeartbeats(
            group.getId(), group.getReplica().findLeaderTerm().orElse(0), operations);
    List<Command> commands = new ArrayList<>();
    heartbeats.forEach(heartbeat -> commands.add(Command.newBuilder().setKv(heartbeat).build()));
    boolean isAwaited = false;
    for (KvOperation operation : operations) {
      if (!GroupStateMachine.isRead(operation)) {
        commands.add(Command.newBuilder().setKv(operation).build());
      }
      isAwaited = isAwaited || operation.getIsUrgent() || reservations.isAwaited(group, operation);
    }
    answerOperations(
        group,
        operations,
        group
            .getBatcher()
            .submitCommands(
                commands, isAwaited ? ProposalPriority.EXPEDITED : ProposalPriority.PACED)
            .thenApply(results -> results.subList(heartbeats.size(), results.size())),
        session);
    operations.forEach(operation -> reservations.handleSubmitted(group, operation));
  }

  /** {@code writeResults} completes after the read barrier of {@code operations}. */
  private void answerOperations(
      HostedGroup group,
      List<KvOperation> operations,
      CompletableFuture<List<CommandResult>> writeResults,
      KvSession session) {
    long startNanos = System.nanoTime();
    Executor executor = group.getBatcher().getCompletionExecutor();
    var _ =
        writeResults.whenCompleteAsync(
            (results, failure) -> {
              group
                  .getConcurrencyLimit()
                  .finishOperations(operations.size(), startNanos, System.nanoTime());
              session.setSchedule(group.getBatcher().findSchedule());
              // The flush runs after the entry's other completions: one message per entry.
              executor.execute(session::flushResults);
              if (failure == null) {
                operations.forEach(operation -> reservations.handleApplied(group, operation));
                finishOperations(group, operations, results, session);
              } else {
                session.addResults(KvErrors.createResults(operations, failure));
              }
            },
            executor);
  }

  private void finishOperations(
      HostedGroup group,
      List<KvOperation> operations,
      List<CommandResult> writeResults,
      KvSession session) {
    Iterator<CommandResult> results = writeResults.iterator();
    for (KvOperation operation : operations) {
      if (!GroupStateMachine.isRead(operation)) {
        session.addResult(OperationValidator.addStatusChecksum(operation, results.next().getKv()));
      }
    }
    for (KvOperation operation : operations) {
      if (operation.hasGet()) {
        answerGet(group, operation, session);
      } else if (GroupStateMachine.isRead(operation)) {
        scanExecutor.execute(() -> answerRead(group.getStore(), operation, session));
      }
    }
  }

  /** A deferred read needs no second barrier, because the applied state only advances. */
  private void answerGet(HostedGroup group, KvOperation get, KvSession session) {
    KvResult result = executeRead(group.getStore(), get, session);
    boolean isDeferred =
        result.getError().getCode() == KvError.Code.LOCKED
            && reservations.tryDeferRead(
                group, get.getGet().getKey(), () -> answerRead(group.getStore(), get, session));
    if (!isDeferred) {
      session.addResult(result);
    }
  }

  private static void answerRead(GroupStateMachine store, KvOperation read, KvSession session) {
    session.addResult(executeRead(store, read, session));
    session.flushResults();
  }

  private static KvResult executeRead(
      GroupStateMachine store, KvOperation read, KvSession session) {
    try {
      if (!session.canAcceptReadResult()) {
        throw new OverloadedException("the stream has too many unsent results");
      }
      return store.executeRead(read);
    } catch (RuntimeException e) {
      return KvErrors.createResults(List.of(read), e).getFirst();
    }
  }
}
