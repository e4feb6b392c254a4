package io.tidemark.metadata.task;

import com.google.errorprone.annotations.CanIgnoreReturnValue;
import io.tidemark.api.IncarnationId;
import io.tidemark.api.InvalidInputException;
import io.tidemark.api.ProtocolVersion;
import io.tidemark.metadata.MetadataClient;
import io.tidemark.metadata.zookeeper.Document;
import io.tidemark.metadata.zookeeper.DocumentDirectory;
import io.tidemark.metadata.zookeeper.ZooKeeperSession;
import java.util.Map;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.function.UnaryOperator;

/**
 * Stores the {@link RegistryState} in one znode, which serializes all of its transitions. Each
 * write applies the transition of the same name and returns the resulting state. Thread-safe.
 */
public final class TaskRegistry {
  private final Document<RegistryState> document;
  private final Supplier<ProtocolVersion> activeVersion;

  /** One record for each incarnation that has left the registry. Its value is the reason. */
  private final DocumentDirectory<String> endedTasks;

  private final DocumentDirectory<TaskSpec> maintainedTasks;

  private TaskRegistry(MetadataClient metadata) {
    ZooKeeperSession session = metadata.getSession();
    activeVersion = metadata.getClusterVersion()::getActiveVersion;
    document = new Document<>(session, "/registry", RegistryState.class, RegistryState.EMPTY);
    endedTasks = new DocumentDirectory<>(session, "/ended-tasks", String.class);
    maintainedTasks = new DocumentDirectory<>(session, "/maintained-tasks", TaskSpec.class);
  }

  public static TaskRegistry of(MetadataClient metadata) {
    return metadata.getHandle(TaskRegistry.class, TaskRegistry::new);
  }

  /**
   * Returns the tasks that compactors have seen, by incarnation. An entry outlives the task's
   * removal until its retired objects are deleted.
   */
  public DocumentDirectory<TaskSpec> getMaintainedTasks() {
    return maintainedTasks;
  }

  /** Returns the protocol version with which the tasks must run. Does no I/O. */
  public ProtocolVersion getActiveVersion() {
    return activeVersion.get();
  }

  public RegistryState readState() {
    return document.readValue();
  }

  /** Returns a consistent, possibly stale state without I/O. Its version never decreases. */
  public RegistryState getCachedState() {
    return document.getCachedValue();
  }

  /** Runs {@code listener}, which must not block, after the cached state changes. */
  public void addListener(Runnable listener) {
    document.addListener(listener);
  }

  public void removeListener(Runnable listener) {
    document.removeListener(listener);
  }

  @CanIgnoreReturnValue
  public RegistryState registerTask(TaskSpec spec) {
    return registerTask(spec, _ -> {});
  }

  /**
   * Registers a task unless {@code admissionCheck}, which must be pure, throws for the resulting
   * state.
   */
  public RegistryState registerTask(TaskSpec spec, Consumer<RegistryState> admissionCheck) {
    return document.updateValue(
        state -> {
          RegistryState next = state.registerTask(spec);
          if (!next.equals(state)) {
            admissionCheck.accept(next);
          }
          return next;
        });
  }

  @CanIgnoreReturnValue
  public RegistryState setIntent(IncarnationId incarnation, TaskIntent intent) {
    return document.updateValue(state -> state.setIntent(incarnation, intent));
  }

  /**
   * Records an intent unless it would undo a later command, as a delayed pause or resume could.
   *
   * @param observedIntentVersion the task's intent version when the command was issued
   */
  public RegistryState setIntent(
      IncarnationId incarnation, TaskIntent intent, long observedIntentVersion) {
    return document.updateValue(
        state -> {
          RegistryState next = state.setIntent(incarnation, intent);
          boolean isSuperseded =
              state
                  .findTask(incarnation)
                  .filter(task -> task.intentVersion() != observedIntentVersion)
                  .isPresent();
          if (isSuperseded && intent != TaskIntent.REMOVE && !next.equals(state)) {
            throw new InvalidInputException(
                "a later command has changed incarnation %s since intent version %d"
                    .formatted(incarnation, observedIntentVersion));
          }
          return next;
        });
  }

  @CanIgnoreReturnValue
  public RegistryState recoverIntent(
      IncarnationId incarnation, TaskIntent storedIntent, long storedVersion) {
    return document.updateValue(
        state -> state.recoverIntent(incarnation, storedIntent, storedVersion));
  }

  @CanIgnoreReturnValue
  public RegistryState failTask(IncarnationId incarnation, String reason) {
    return document.updateValue(state -> state.failTask(incarnation, reason));
  }

  @CanIgnoreReturnValue
  public RegistryState finishRemoval(IncarnationId incarnation) {
    RegistryState current = readState();
    if (current.finishRemoval(incarnation).equals(current)) {
      return current;
    }
    recordEnd(incarnation, "removed");
    return document.updateValue(state -> state.finishRemoval(incarnation));
  }

  /** Ends the holds of {@code incarnation} once the registry lacks it. Absence alone ends none. */
  public void recordEnd(IncarnationId incarnation, String reason) {
    endedTasks.putValue(incarnation.value(), reason);
  }

  public boolean hasRecordedEnd(IncarnationId incarnation) {
    return endedTasks.readValue(incarnation.value()).isPresent();
  }

  /** Returns true if {@code task} was absent without a recorded end, and has been added again. */
  public boolean recoverTask(TaskRecord task) {
    IncarnationId incarnation = task.getIncarnation();
    Predicate<RegistryState> isLost =
        state -> state.findTask(incarnation).isEmpty() && !hasRecordedEnd(incarnation);
    if (!isLost.test(readState())) {
      return false;
    }
    document.updateValue(state -> isLost.test(state) ? state.recoverTask(task) : state);
    return true;
  }

  @CanIgnoreReturnValue
  public RegistryState raiseRetention(long limitTs, Map<IncarnationId, Long> publishedCheckpoints) {
    return document.updateValue(state -> state.raiseRetention(limitTs, publishedCheckpoints));
  }

  @CanIgnoreReturnValue
  public RegistryState raiseRetention(long retentionLimitTs, long gcLimitTs) {
    return document.updateValue(
        state -> state.raiseRetention(retentionLimitTs, gcLimitTs, Map.of()));
  }

  @CanIgnoreReturnValue
  public RegistryState reserveRestore(RestoreReservation reservation) {
    return document.updateValue(state -> state.reserveRestore(reservation));
  }

  @CanIgnoreReturnValue
  public RegistryState finishRestore(String id, long endTs) {
    return document.updateValue(state -> state.finishRestore(id, endTs));
  }

  /**
   * Registers nothing if the task has been registered and has ended: the ranges may have served.
   */
  @CanIgnoreReturnValue
  public RegistryState registerContinuation(String restoreId, TaskSpec spec) {
    return document.updateValue(
        state ->
            hasRecordedEnd(spec.incarnation())
                ? state
                : state.registerContinuation(restoreId, spec));
  }

  @CanIgnoreReturnValue
  public RegistryState updateSpec(
      IncarnationId incarnation, UnaryOperator<TaskSpec> update, long observedIntentVersion) {
    return document.updateValue(
        state -> state.updateSpec(incarnation, update, observedIntentVersion));
  }
}
