package io.tidemark.restore.operation;

import io.tidemark.api.TidemarkException;
import io.tidemark.api.UnavailableException;
import io.tidemark.metadata.MetadataClient;
import io.tidemark.metadata.zookeeper.EphemeralNames;
import io.tidemark.registry.task.TaskRegistry;
import io.tidemark.registry.task.WriteLosses;
import io.tidemark.restore.operation.OperationMachine.Action;
import io.tidemark.restore.operation.OperationMachine.Intent;
import io.tidemark.restore.operation.OperationMachine.Outcome;
import io.tidemark.restore.operation.OperationMachine.Phase;
import io.tidemark.restore.operation.OperationMachine.Step;
import io.tidemark.restore.read.RecoveryPoint;
import io.tidemark.restore.read.RecoveryTarget;
import io.tidemark.runtime.concurrent.Deadlines;
import io.tidemark.runtime.concurrent.RetryPolicy;
import java.io.UncheckedIOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.Function;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Runs the steps that an {@link OperationMachine} chooses. Thread-safe. */
public final class OperationRunner {
  private static final Logger logger = LoggerFactory.getLogger(OperationRunner.class);

  private static final int MAX_ATTEMPTS = 10;
  public static final RetryPolicy RETRY_POLICY =
      RetryPolicy.ofBackoff(Duration.ofMillis(500), Duration.ofSeconds(10))
          .withCondition(
              (failure, attemptCount) -> {
                if (!(failure instanceof UnavailableException) || attemptCount >= MAX_ATTEMPTS) {
                  return false;
                }
                logger.warn("Resuming after a failure: {}", failure.getMessage());
                return true;
              });

  /** Opens the backup, and reads it as {@link RecoveryPoint#readTarget} does. */
  @FunctionalInterface
  public interface BackupSource<T> {
    T readTarget(RecoveryTarget target, Function<RecoveryPoint, T> read);
  }

  private final MetadataClient metadata;

  public OperationRunner(MetadataClient metadata) {
    this.metadata = metadata;
  }

  /** Returns the IDs of the operations that a process with a metadata session is running. */
  public static EphemeralNames openRunningIds(MetadataClient metadata) {
    return new EphemeralNames(metadata.getSession(), "/running-operations");
  }

  /**
   * Commits the one of {@code unfinished} that {@code request} resumes, or else a new operation.
   *
   * @param backup is not read if the resumed operation has staged its writes
   * @param begin records a new operation, or throws if another one holds its ranges
   */
  public <T extends Operation> T runRequest(
      OperationRequest request,
      RecoveryTarget target,
      List<T> unfinished,
      BackupSource<T> backup,
      Function<RecoveryPoint, T> begin) {
    Optional<T> resumed = findResumed(request, unfinished);
    if (resumed.isPresent() && resumed.get().readProgress().phase() != Phase.STAGING) {
      commitOperation(logResumption(resumed.get()));
      return resumed.get();
    }
    // If another process ends a candidate meanwhile, the command fails: a new operation would
    // replace the writes that clients have committed since.
    List<T> candidates = new ArrayList<>(unfinished);
    return backup.readTarget(
        resumed
            .map(operation -> target.pinTimestamp(operation.getRequest().timestamp().orElseThrow()))
            .orElse(target),
        point -> {
          var source = point.backup().layout().incarnation();
          T operation =
              resumed
                  .filter(candidates::contains)
                  .filter(it -> it.getRequest().incarnation().equals(Optional.of(source)))
                  .or(() -> findResumed(request.resolve(source, point.timestamp()), candidates))
                  .map(OperationRunner::logResumption)
                  .orElseGet(() -> begin.apply(point));
          commitOperation(
              operation, () -> stageWrites(operation, point, () -> candidates.remove(operation)));
          return operation;
        });
  }

  public static <T extends Operation> Optional<T> findResumed(
      OperationRequest request, List<T> unfinished) {
    return unfinished.stream().filter(it -> request.resumes(it.getRequest())).findFirst();
  }

  /** Commits an operation that has staged its writes. */
  public void commitOperation(Operation operation) {
    commitOperation(operation, () -> refuseStaging(operation));
  }

  private void commitOperation(Operation operation, Runnable staging) {
    Outcome outcome = runSteps(operation, Intent.COMMIT, staging);
    if (outcome != Outcome.COMMITTED) {
      throw operation.createFailure(outcome);
    }
  }

  /** Returns false if the operation has ended before, or had begun to commit and was finished. */
  public boolean abortOperation(Operation operation) {
    Outcome outcome = runSteps(operation, Intent.ABORT);
    if (outcome == Outcome.COMMITTED) {
      logger.warn(
          "Operation {} had begun to commit, so it was finished instead", operation.getId());
    } else if (outcome != Outcome.ABORTED && outcome != Outcome.UNKNOWN) {
      throw operation.createFailure(outcome);
    }
    return outcome == Outcome.ABORTED;
  }

  /** Ends an operation without its backup. With {@code RELEASE}, its record remains. */
  public Outcome runSteps(Operation operation, Intent intent) {
    return runSteps(operation, intent, () -> refuseStaging(operation));
  }

  private Outcome runSteps(Operation operation, Intent intent, Runnable staging) {
    var machine = new OperationMachine(intent);
    RetryPolicy retries = intent == Intent.COMMIT ? RETRY_POLICY : RETRY_POLICY.withMaxAttempts(1);
    try (var _ = openRunningIds(metadata).addName(operation.getId())) {
      while (true) {
        Step step = machine.selectStep(retries.callWithRetries(operation::readProgress));
        logger.debug("Operation {}: {}", operation.getId(), step);
        switch (step) {
          case Action.STAGE -> runAction(machine, Action.STAGE, operation, staging);
          case Action action ->
              retries.runWithRetries(() -> runAction(machine, action, operation, staging));
          case Outcome outcome -> {
            if (outcome.hasEnded() && intent != Intent.RELEASE) {
              retries.runWithRetries(() -> operation.removeRecord(outcome));
            }
            return outcome;
          }
        }
      }
    }
  }

  private void runAction(
      OperationMachine machine, Action action, Operation operation, Runnable staging) {
    boolean isAccepted = true;
    switch (action) {
      case READ_GROUPS -> {
        machine.recordGroups(operation.readGroups());
        return;
      }
      case STAGE -> staging.run();
      case RECORD_ABORT -> operation.recordAbort();
      case PROPOSE_COMMIT -> operation.proposeCommit();
      case PROPOSE_ABORT -> operation.proposeAbort();
      case APPLY_WRITES -> isAccepted = operation.tryApplyWrites();
      case FINISH_GROUPS -> isAccepted = operation.tryFinishGroups();
      case ABORT_GROUPS -> operation.abortGroups();
      case RECORD_LOSS -> recordLoss(operation);
      case END_EACH_GROUP -> operation.endEachGroup();
    }
    machine.recordAction(action, isAccepted);
  }

  /** After an outage or an interrupt, the operation stays resumable. */
  private void stageWrites(Operation operation, RecoveryPoint point, Runnable abortListener) {
    try {
      operation.stageWrites(point);
    } catch (UnavailableException e) {
      throw new UnavailableException(
          e.getMessage() + "; run the command again to resume it, or with --abort to clear it", e);
    } catch (TidemarkException | UncheckedIOException e) {
      boolean isAbortedByAnother = false;
      try {
        if (!Deadlines.isInterrupt(e) && operation.shouldAbortAfter(e)) {
          Phase phase = operation.readProgress().phase();
          boolean isAborted = abortOperation(operation);
          isAbortedByAnother = isAborted && phase == Phase.ABORTING;
          if (isAborted && phase == Phase.STAGING) {
            abortListener.run();
          }
        }
      } catch (TidemarkException abortFailure) {
        logger.warn("Cannot abort operation {}: {}", operation.getId(), abortFailure.getMessage());
      }
      if (isAbortedByAnother) {
        throw operation.createFailure(Outcome.ABORTED);
      }
      throw e;
    }
  }

  private void recordLoss(Operation operation) {
    WriteLosses.of(metadata).recordLoss();
    TaskRegistry registry = TaskRegistry.of(metadata);
    String reason = "a group has lost a part of restore or rollback " + operation.getId();
    registry.readState().listLiveTasks().stream()
        .filter(task -> task.spec().ranges().overlaps(operation.getRanges()))
        .forEach(task -> registry.failTask(task.getIncarnation(), reason));
  }

  private static void refuseStaging(Operation operation) {
    throw new TidemarkException(
        "the metadata has lost the progress of operation %s; run the command again"
            .formatted(operation.getId()));
  }

  private static <T extends Operation> T logResumption(T operation) {
    logger.warn("Resuming the operation with {}", operation.getRequest().formatResumeOptions());
    return operation;
  }
}
