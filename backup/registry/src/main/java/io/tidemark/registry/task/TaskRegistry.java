package io.tidemark.registry.task;

import com.google.errorprone.annotations.CanIgnoreReturnValue;
import io.tidemark.api.IncarnationId;
import io.tidemark.api.InvalidInputException;
import io.tidemark.api.ProtocolVersion;
import io.tidemark.api.TaskName;
import io.tidemark.metadata.ClusterVersion;
import io.tidemark.metadata.MetadataClient;
import io.tidemark.metadata.zookeeper.Document;
import io.tidemark.metadata.zookeeper.DocumentDirectory;
import io.tidemark.metadata.zookeeper.ZooKeeperSession;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.UnaryOperator;

/**
 * Stores the {@link RegistryState} in one znode, which serializes all of its transitions. Each
 * write applies the transition of the same name and returns the resulting state. Thread-safe.
 */
public final class TaskRegistry {
  private final ZooKeeperSession session;
  private final Document<RegistryState> document;
  private final ClusterVersion clusterVersion;

  /** One record for each incarnation that has left the registry. Its value is the reason. */
  private final DocumentDirectory<String> endedTasks;

  private final DocumentDirectory<TaskSpec> maintainedTasks;

  /** Lost incarnations whose name another one had. An entry counts only while its task is lost. */
  private final DocumentDirectory<TaskRecord> waitingTasks;

  /** The highest registry version at which a removal may have left no record, or 0. */
  private final Document<Long> unrecordedEndsVersion;

  private TaskRegistry(MetadataClient metadata) {
    session = metadata.getSession();
    clusterVersion = metadata.getClusterVersion();
    document = new Document<>(session, "/registry", RegistryState.class, RegistryState.EMPTY);
    endedTasks = new DocumentDirectory<>(session, "/ended-tasks", String.class);
    maintainedTasks = new DocumentDirectory<>(session, "/maintained-tasks", TaskSpec.class);
    waitingTasks = new DocumentDirectory<>(session, "/waiting-tasks", TaskRecord.class);
    unrecordedEndsVersion = new Document<>(session, "/unrecorded-ends-version", Long.class, 0L);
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
    return clusterVersion.getActiveVersion();
  }

  public RegistryState readState() {
    return document.readValue();
  }

  /**
   * Returns a consistent, possibly stale state without I/O. Only a loss of metadata lowers its
   * version.
   */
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
    return registerTask(List.of(spec), Long.MAX_VALUE, _ -> {});
  }

  /**
   * Registers destinations of one task unless {@code admissionCheck}, which must be pure, throws
   * for the resulting state.
   *
   * @param observedVersion the registry's version when the command was issued
   */
  public RegistryState registerTask(
      List<TaskSpec> specs, long observedVersion, Consumer<RegistryState> admissionCheck) {
    return document.updateValue(
        state -> {
          RegistryState next = state.registerTasks(specs);
          if (!next.equals(state)) {
            specs.forEach(spec -> checkNoLaterRemoval(state, spec, observedVersion));
            admissionCheck.accept(next);
          }
          return next;
        });
  }

  @CanIgnoreReturnValue
  public RegistryState setIntent(IncarnationId incarnation, TaskIntent intent) {
    return document.updateValue(state -> state.setIntent(incarnation, intent));
  }

  @CanIgnoreReturnValue
  public RegistryState setIntent(
      IncarnationId incarnation, TaskIntent intent, long observedIntentVersion) {
    return document.updateValue(
        state -> state.setIntent(incarnation, intent, observedIntentVersion));
  }

  /** Applies {@code transition}, which must be pure, to the destinations of a task. */
  @CanIgnoreReturnValue
  public RegistryState updateDestinations(Function<TaskDestinations, RegistryState> transition) {
    return document.updateValue(state -> transition.apply(new TaskDestinations(state)));
  }

  @CanIgnoreReturnValue
  public RegistryState recoverIntent(
      IncarnationId incarnation, TaskIntent storedIntent, long storedVersion) {
    return document.updateValue(
        state -> state.recoverIntent(incarnation, storedIntent, storedVersion));
  }

  public void replaceTask(IncarnationId failed, TaskSpec successor) {
    document.updateValue(state -> state.replaceTask(failed, successor));
  }

  @CanIgnoreReturnValue
  public RegistryState failTask(IncarnationId incarnation, String reason) {
    return document.updateValue(state -> state.failTask(incarnation, reason));
  }

  @CanIgnoreReturnValue
  public RegistryState finishRemoval(IncarnationId incarnation) {
    RegistryState current = readState();
    Optional<TaskRecord> task =
        current.findTask(incarnation).filter(found -> found.intent() == TaskIntent.REMOVE);
    if (task.isEmpty()) {
      return current;
    }
    openRemovalVersion(task.get().getName())
        .updateValue(version -> Math.max(version, task.get().intentVersion()));
    recordEnd(incarnation, "removed");
    waitingTasks.deleteValue(incarnation.value());
    return document.updateValue(state -> state.finishRemoval(incarnation));
  }

  /** Ends the holds of {@code incarnation} once the registry lacks it. Absence alone ends none. */
  public void recordEnd(IncarnationId incarnation, String reason) {
    endedTasks.putValue(incarnation.value(), reason);
  }

  /**
   * Stores the registry's version once, in a cluster that was stopped at protocol version 1, under
   * which a removal left no record. A coordinator calls this before it changes the registry.
   */
  public void saveUnrecordedEndsVersion() {
    clusterVersion.runVersion1Migration(
        () -> {
          long version = readState().version();
          unrecordedEndsVersion.updateValue(saved -> Math.max(saved, version));
        });
  }

  /**
   * Records the end of an absent task that was registered, at {@code registryVersion}, before the
   * saved version. Metadata that had lost this task would also have lost that version.
   */
  public void recordEarlyEnd(IncarnationId incarnation, long registryVersion) {
    if (registryVersion < unrecordedEndsVersion.readValue() && isLost(readState(), incarnation)) {
      recordEnd(incarnation, "removed under protocol version 1");
    }
  }

  public boolean hasRecordedEnd(IncarnationId incarnation) {
    return endedTasks.readValue(incarnation.value()).isPresent();
  }

  /** Returns whether {@code state} lacks {@code incarnation} without a record of its end. */
  public boolean isLost(RegistryState state, IncarnationId incarnation) {
    return state.findTask(incarnation).isEmpty() && !hasRecordedEnd(incarnation);
  }

  /** Changes nothing unless {@code task} {@linkplain #isLost is lost}. */
  public RegistryState recoverTask(TaskRecord task) {
    return document.updateValue(
        state -> isLost(state, task.getIncarnation()) ? state.recoverTask(task) : state);
  }

  /** Shows a lost task that cannot be registered to operators, who can then remove it. */
  public void addWaitingTask(TaskRecord task) {
    waitingTasks.putValue(task.getIncarnation().value(), task);
  }

  public Optional<TaskRecord> findWaitingTask(RegistryState state, IncarnationId incarnation) {
    return waitingTasks.readValue(incarnation.value()).filter(_ -> isLost(state, incarnation));
  }

  public List<TaskRecord> listWaitingTasks(RegistryState state) {
    return waitingTasks.readValues().stream()
        .filter(task -> isLost(state, task.getIncarnation()))
        .toList();
  }

  /** Registers {@code incarnation} as an unfinished removal, if it is a waiting task. */
  public void removeWaitingTask(IncarnationId incarnation) {
    findWaitingTask(readState(), incarnation)
        .ifPresent(
            task -> {
              var _ =
                  recoverTask(task.withLifecycle(TaskIntent.REMOVE, null, task.intentVersion()));
            });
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

  public void updateRestore(RestoreReservation reservation) {
    document.updateValue(state -> state.updateRestore(reservation));
  }

  @CanIgnoreReturnValue
  public RegistryState finishRestore(String id, long endTs) {
    return document.updateValue(state -> state.finishRestore(id, endTs));
  }

  /**
   * Registers nothing if the task has been registered and has ended: the ranges may have served.
   */
  @CanIgnoreReturnValue
  public RegistryState registerContinuation(String restoreId, List<TaskSpec> children) {
    return document.updateValue(
        state ->
            hasRecordedEnd(children.getFirst().incarnation())
                ? state
                : new TaskDestinations(state).registerChildren(restoreId, children));
  }

  @CanIgnoreReturnValue
  public RegistryState updateSpec(
      IncarnationId incarnation, UnaryOperator<TaskSpec> update, long observedIntentVersion) {
    return document.updateValue(
        state -> state.updateSpec(incarnation, update, observedIntentVersion));
  }

  /** Refuses a delayed start request that would undo a removal of its incarnation or its name. */
  public void checkNoLaterRemoval(RegistryState state, TaskSpec spec, long observedVersion) {
    if (hasRecordedEnd(spec.incarnation())) {
      throw new InvalidInputException(
          "incarnation %s has been removed".formatted(spec.incarnation()));
    }
    long removalVersion =
        state.tasks().stream()
            .filter(
                task -> task.getName().equals(spec.name()) && task.intent() == TaskIntent.REMOVE)
            .mapToLong(TaskRecord::intentVersion)
            .reduce(openRemovalVersion(spec.name()).readValue(), Math::max);
    // A removal that finished across a loss of metadata can have a version above the registry's.
    if (Math.min(removalVersion, state.version()) > observedVersion) {
      throw new InvalidInputException(
          "a later command has removed task '%s' since registry version %d; repeat 'task start' to start it again"
              .formatted(spec.name(), observedVersion));
    }
  }

  /** Opens the highest intent version of the finished removals of {@code name}. */
  private Document<Long> openRemovalVersion(TaskName name) {
    return new Document<>(session, "/removed-task-names/" + name.value(), Long.class, 0L);
  }
}
