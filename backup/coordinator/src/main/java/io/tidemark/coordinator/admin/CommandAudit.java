package io.tidemark.coordinator.admin;

import io.tidemark.api.IncarnationId;
import io.tidemark.api.TaskName;
import io.tidemark.api.TidemarkException;
import io.tidemark.api.UnavailableException;
import io.tidemark.archive.audit.AuditEntry;
import io.tidemark.coordinator.context.TaskStorage;
import io.tidemark.runtime.rpc.Caller;
import java.time.Instant;
import java.util.function.Supplier;

/**
 * Audits one lifecycle request. The process log gets every request that reaches the registry or is
 * refused, also while storage is down. Storage gets every acknowledged one.
 */
final class CommandAudit {
  private final String actor = Caller.getCurrent().name();
  private final String command;
  private final TaskName task;
  private final IncarnationId incarnation;

  /** Must be called on the thread that handles the RPC. */
  CommandAudit(String command, String task, String incarnation) {
    this.command = command;
    this.task = new TaskName(task);
    this.incarnation = new IncarnationId(incarnation);
  }

  /** Runs the step that changes the registry, and logs its outcome. */
  <T> T runRequest(Supplier<T> step) {
    try {
      T result = step.get();
      logOutcome("recorded in the registry");
      return result;
    } catch (TidemarkException e) {
      logOutcome((e instanceof UnavailableException ? "unknown: " : "refused: ") + e.getMessage());
      throw e;
    }
  }

  void recordAcknowledgement(TaskStorage storage, String outcome) {
    storage.openAuditLog().recordCommand(actor, command, outcome);
  }

  private void logOutcome(String outcome) {
    new AuditEntry(Instant.now(), actor, command, task.value(), incarnation.value(), outcome)
        .logEntry();
  }
}
