package io.tidemark.registry.task;

import com.google.common.base.Ascii;
import com.google.common.collect.ImmutableSet;
import com.google.common.collect.Iterables;
import io.tidemark.api.IncarnationId;
import io.tidemark.api.InvalidInputException;
import io.tidemark.api.KeyRanges;
import io.tidemark.api.TaskName;
import io.tidemark.api.Timestamps;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;

/**
 * One version of the task registry, and the pure functions that decide the next.
 *
 * <p>Invariants: {@code retentionTs} is at most the published checkpoint of every live task. Until
 * a live task first publishes, both {@code retentionTs} and {@code gcTs} are at most its start
 * time. Neither decreases. No live task overlaps an active restore, except the one that continues
 * its backup, once all data is loaded.
 *
 * <p>Every transition is idempotent, returns an equal state if it changes nothing, and otherwise
 * increments {@code version}. A refusal throws {@link InvalidInputException}.
 *
 * @param retentionTs changelog records at or below it may be truncated
 * @param gcTs reads below it may fail, because old versions may be collected
 * @param tasks in registration order, including failed tasks and unfinished removals
 */
public record RegistryState(
    long version,
    long retentionTs,
    long gcTs,
    List<TaskRecord> tasks,
    List<RestoreReservation> restores) {
  public static final RegistryState EMPTY = new RegistryState(0, 0, 0, List.of(), List.of());

  // These limits keep the document small enough that a failure or a removal can always be recorded.
  static final int MAX_ENTRY_COUNT = 256;
  static final int MAX_RANGE_BYTES = 128 << 10;
  static final int MAX_FAILURE_REASON_LENGTH = 500;
  private static final int RANGE_OVERHEAD_BYTES = 3;

  public RegistryState {
    tasks = List.copyOf(tasks);
    restores = List.copyOf(restores);
  }

  /**
   * Returns the first destination of the task {@code name}. One that is being removed has no name.
   */
  public Optional<TaskRecord> findTask(TaskName name) {
    return tasks.stream()
        .filter(task -> task.getName().equals(name) && task.intent() != TaskIntent.REMOVE)
        .findFirst();
  }

  public Optional<TaskRecord> findTask(IncarnationId incarnation) {
    return tasks.stream().filter(task -> task.getIncarnation().equals(incarnation)).findFirst();
  }

  public List<TaskRecord> listLiveTasks() {
    return tasks.stream().filter(TaskRecord::isLive).toList();
  }

  public Set<IncarnationId> listLiveIncarnations() {
    return listLiveTasks().stream()
        .map(TaskRecord::getIncarnation)
        .collect(ImmutableSet.toImmutableSet());
  }

  public Optional<RestoreReservation> findRestore(String id) {
    return restores.stream().filter(restore -> restore.id().equals(id)).findFirst();
  }

  /** Returns the reservation of the cluster's standby, until that is promoted or stopped. */
  public Optional<RestoreReservation> findStandby() {
    return restores.stream()
        .filter(restore -> restore.isStandby() && restore.isActive())
        .findFirst();
  }

  /** Returns the lowest start time for which both the changelog and a snapshot are available. */
  public long getEarliestStartTs() {
    return Math.max(retentionTs, gcTs);
  }

  /** Adds all {@code specs}, as {@link #registerTask} does, or none. */
  public RegistryState registerTasks(List<TaskSpec> specs) {
    RegistryState next = this;
    for (TaskSpec spec : specs) {
      next = next.registerTask(spec);
    }
    return next;
  }

  /**
   * Adds a running task, or a destination of a task. The caller has checked that its start time is
   * not in the future.
   */
  public RegistryState registerTask(TaskSpec spec) {
    if (findTask(spec.incarnation()).isPresent()) {
      return this;
    }
    TaskIntent intent = TaskIntent.RUN;
    if (spec.joinedTaskId() == null) {
      checkNoTask(spec.name());
    } else {
      intent = new TaskDestinations(this).admitDestination(spec);
    }
    if (spec.startTs() < getEarliestStartTs()) {
      throw new InvalidInputException(
          "start_ts %s is below the retained history, which begins at %s"
              .formatted(
                  Timestamps.format(spec.startTs()), Timestamps.format(getEarliestStartTs())));
    }
    checkNoRestoreAfter(spec.ranges(), spec.startTs());
    checkNameIsUnreserved(spec.name());
    checkCapacity(spec.ranges());
    var task = new TaskRecord(spec, version + 1, intent, version + 1, null, spec.startTs());
    return withEntries(Stream.concat(tasks.stream(), Stream.of(task)).toList(), restores);
  }

  /** Removes a {@linkplain HistoryGap#isRestartable restartable} task, and adds its successor. */
  public RegistryState replaceTask(IncarnationId failed, TaskSpec successor) {
    if (findTask(successor.incarnation()).isPresent()) {
      return this;
    }
    if (findTask(failed).filter(HistoryGap::isRestartable).isEmpty()) {
      throw new InvalidInputException(
          "incarnation %s does not wait for a restart".formatted(failed));
    }
    return setIntent(failed, TaskIntent.REMOVE).registerTask(successor);
  }

  /**
   * Adds the task that continues the backup of an active restore. The caller has checked that all
   * data is loaded, and lets the ranges serve only afterward.
   */
  public RegistryState registerContinuation(String restoreId, TaskSpec spec) {
    if (findRestore(restoreId).filter(RestoreReservation::isActive).isEmpty()) {
      return this;
    }
    List<RestoreReservation> others =
        restores.stream().filter(restore -> !restore.id().equals(restoreId)).toList();
    return withEntries(
        new RegistryState(version, retentionTs, gcTs, tasks, others).registerTask(spec).tasks,
        restores);
  }

  /**
   * Changes the settings of a live task. It raises the intent version even if they stay the same,
   * so that a delayed earlier command is refused.
   *
   * @param observedIntentVersion the task's intent version when the command was issued
   */
  public RegistryState updateSpec(
      IncarnationId incarnation, UnaryOperator<TaskSpec> update, long observedIntentVersion) {
    if (!listLiveIncarnations().contains(incarnation)) {
      throw new InvalidInputException(
          "incarnation %s has failed or been removed".formatted(incarnation));
    }
    return updateTask(
        incarnation,
        task -> {
          TaskRecord updated = task.withSpec(update.apply(task.spec()));
          if (task.intentVersion() == observedIntentVersion) {
            return updated.withLifecycle(task.intent(), task.failureReason(), version + 1);
          }
          if (!updated.equals(task)) {
            throw createSupersededException(incarnation, observedIntentVersion);
          }
          return task;
        });
  }

  /** Records an intent. Removal is always accepted; pausing and resuming need a live task. */
  public RegistryState setIntent(IncarnationId incarnation, TaskIntent intent) {
    if (intent != TaskIntent.REMOVE) {
      TaskRecord task =
          findTask(incarnation)
              .filter(found -> found.intent() != TaskIntent.REMOVE)
              .orElseThrow(
                  () ->
                      new InvalidInputException(
                          "incarnation %s has been removed".formatted(incarnation)));
      if (task.hasFailed()) {
        throw new InvalidInputException(
            "task '%s' has failed and can only be removed: %s"
                .formatted(task.getName(), task.failureReason()));
      }
    }
    return updateTask(
        incarnation,
        task ->
            task.intent() == intent
                ? task
                : task.withLifecycle(intent, task.failureReason(), version + 1));
  }

  /**
   * Records a command's intent unless that would undo a later command. As {@link #updateSpec} does,
   * it raises the intent version even if the intent stays the same.
   *
   * @param observedIntentVersion the task's intent version when the command was issued
   */
  public RegistryState setIntent(
      IncarnationId incarnation, TaskIntent intent, long observedIntentVersion) {
    RegistryState next = setIntent(incarnation, intent);
    Optional<TaskRecord> task = findTask(incarnation).filter(TaskRecord::isLive);
    if (task.isEmpty()) {
      return next;
    }
    if (task.get().intentVersion() == observedIntentVersion) {
      return updateTask(incarnation, live -> live.withLifecycle(intent, null, version + 1));
    }
    if (!next.equals(this)) {
      throw createSupersededException(incarnation, observedIntentVersion);
    }
    return this;
  }

  /**
   * Makes a live task follow a pause or resume that its checkpoint object holds, unless this
   * registry knows that command or a later one. It forgets commands if ZooKeeper restarts from an
   * old disk.
   */
  public RegistryState recoverIntent(
      IncarnationId incarnation, TaskIntent storedIntent, long storedVersion) {
    RegistryState next =
        updateTask(
            incarnation,
            task ->
                task.isLive() && task.intentVersion() <= storedVersion
                    ? task.withLifecycle(storedIntent, task.failureReason(), storedVersion)
                    : task);
    return next.equals(this)
        ? this
        : new RegistryState(
            Math.max(next.version, storedVersion), retentionTs, gcTs, next.tasks, restores);
  }

  /**
   * Adds a task that the metadata has lost, unless another task has its name: only storage or an
   * operator can say which of the two has ended. It fails at once if a restore has since bypassed
   * its changelog. The restore that registered it has not, although old metadata shows it as
   * active.
   */
  public RegistryState recoverTask(TaskRecord task) {
    if (findTask(task.getIncarnation()).isPresent()
        || (task.intent() != TaskIntent.REMOVE
            && !new TaskDestinations(this).isNameAvailable(task.spec()))) {
      return this;
    }
    long nextVersion = Math.max(version, task.intentVersion()) + 1;
    TaskRecord recovered = task;
    if (restores.stream()
        .filter(
            restore ->
                !restore.isActive() || !restore.deriveChildId().equals(task.spec().getTaskId()))
        .anyMatch(
            restore ->
                restore.endsAfter(task.holdTs())
                    && restore.ranges().overlaps(task.spec().ranges()))) {
      recovered =
          task.withLifecycle(
              task.intent(),
              "a restore into its ranges began while the metadata lacked the task",
              nextVersion);
    }
    return new RegistryState(
        nextVersion,
        retentionTs,
        gcTs,
        Stream.concat(tasks.stream(), Stream.of(recovered)).toList(),
        restores);
  }

  /** Marks a live task as failed, which ends its holds. The first reason is kept. */
  public RegistryState failTask(IncarnationId incarnation, String reason) {
    String truncatedReason = Ascii.truncate(reason, MAX_FAILURE_REASON_LENGTH, "...");
    return updateTask(
        incarnation,
        task ->
            task.isLive() ? task.withLifecycle(task.intent(), truncatedReason, version + 1) : task);
  }

  /**
   * Deletes a task with the intent {@code REMOVE}, once its checkpoint object records the removal.
   */
  public RegistryState finishRemoval(IncarnationId incarnation) {
    return withEntries(
        tasks.stream()
            .filter(
                task ->
                    !task.getIncarnation().equals(incarnation)
                        || task.intent() != TaskIntent.REMOVE)
            .toList(),
        restores);
  }

  /**
   * Raises {@code retentionTs} and {@code gcTs} toward {@code limitTs}, as far as live tasks allow.
   *
   * @param publishedCheckpoints checkpoints that are known to be in backup storage. A task without
   *     an entry keeps its hold, so an incomplete or stale map is safe.
   */
  public RegistryState raiseRetention(long limitTs, Map<IncarnationId, Long> publishedCheckpoints) {
    return raiseRetention(limitTs, limitTs, publishedCheckpoints);
  }

  /** As {@link #raiseRetention(long, Map)}, with a separate limit for each timestamp. */
  public RegistryState raiseRetention(
      long retentionLimitTs, long gcLimitTs, Map<IncarnationId, Long> publishedCheckpoints) {
    List<TaskRecord> newTasks =
        tasks.stream()
            .map(
                task ->
                    task.withHoldAtLeast(
                        publishedCheckpoints.getOrDefault(task.getIncarnation(), task.holdTs())))
            .toList();
    long retentionLimit = retentionLimitTs;
    long gcLimit = gcLimitTs;
    for (TaskRecord task : Iterables.filter(newTasks, TaskRecord::isLive)) {
      retentionLimit = Math.min(retentionLimit, task.holdTs());
      if (task.holdsOldVersions()) {
        gcLimit = Math.min(gcLimit, task.holdTs());
      }
    }
    if (retentionLimit <= retentionTs && gcLimit <= gcTs && newTasks.equals(tasks)) {
      return this;
    }
    long newRetentionTs = Math.max(retentionTs, retentionLimit);
    long newGcTs = Math.max(gcTs, gcLimit);
    long earliestStartTs = Math.max(newRetentionTs, newGcTs);
    return new RegistryState(
        version + 1,
        newRetentionTs,
        newGcTs,
        newTasks,
        restores.stream().filter(restore -> restore.endsAfter(earliestStartTs)).toList());
  }

  /** Adds {@code reservation}, unless one with its ID exists. */
  public RegistryState reserveRestore(RestoreReservation reservation) {
    if (findRestore(reservation.id()).isPresent()) {
      return this;
    }
    for (TaskRecord task : listLiveTasks()) {
      if (task.spec().ranges().overlaps(reservation.ranges())) {
        throw new InvalidInputException(
            "task '%s' backs up %s in the target cluster and would miss the restored data; restore into another cluster, or remove the task if those ranges are empty"
                .formatted(task.getName(), task.spec().ranges().intersect(reservation.ranges())));
      }
    }
    if (restores.stream()
        .noneMatch(
            other ->
                other.isActive()
                    && other.isSeededBy(reservation)
                    && countActiveRestores(other.ranges()) == 1)) {
      checkNoRestoreAfter(reservation.ranges(), Long.MAX_VALUE);
    }
    TaskName childName = reservation.childName();
    if (childName != null) {
      checkNoTask(childName);
      checkNameIsUnreserved(childName);
    }
    checkCapacity(reservation.ranges());
    return withEntries(tasks, Stream.concat(restores.stream(), Stream.of(reservation)).toList());
  }

  private long countActiveRestores(KeyRanges ranges) {
    return restores.stream()
        .filter(restore -> restore.isActive() && restore.ranges().overlaps(ranges))
        .count();
  }

  /** Replaces the active reservation with the ID of {@code reservation}, if there is one. */
  public RegistryState updateRestore(RestoreReservation reservation) {
    if (findRestore(reservation.id())
        .filter(stored -> stored.isActive() && !stored.equals(reservation))
        .isEmpty()) {
      return this;
    }
    List<RestoreReservation> others =
        restores.stream().filter(restore -> !restore.id().equals(reservation.id())).toList();
    return new RegistryState(version, retentionTs, gcTs, tasks, others).reserveRestore(reservation);
  }

  /** Ends an active restore, completed or aborted, at the cluster timestamp {@code endTs}. */
  public RegistryState finishRestore(String id, long endTs) {
    return withEntries(
        tasks,
        restores.stream()
            .map(
                restore ->
                    restore.id().equals(id) && restore.isActive()
                        ? restore.finishAt(endTs)
                        : restore)
            .toList());
  }

  private static InvalidInputException createSupersededException(
      IncarnationId incarnation, long observedIntentVersion) {
    return new InvalidInputException(
        "a later command has changed incarnation %s since intent version %d"
            .formatted(incarnation, observedIntentVersion));
  }

  private void checkNoTask(TaskName name) {
    Optional<TaskRecord> duplicate = findTask(name);
    if (duplicate.isPresent()) {
      throw new InvalidInputException(
          "task '%s' already exists, with incarnation %s"
              .formatted(name, duplicate.get().getIncarnation()));
    }
  }

  private void checkNameIsUnreserved(TaskName name) {
    for (RestoreReservation restore : restores) {
      if (name.equals(restore.childName())) {
        throw new InvalidInputException(
            "a restore of incarnation %s is in progress, and will continue its backup as task '%s'; choose another name, or finish or abort that restore"
                .formatted(restore.source(), name));
      }
    }
  }

  private void checkNoRestoreAfter(KeyRanges ranges, long startTs) {
    for (RestoreReservation restore : restores) {
      if (restore.endsAfter(startTs) && restore.ranges().overlaps(ranges)) {
        Long endTs = restore.endTs();
        if (endTs == null && restore.isStandby()) {
          throw new InvalidInputException(
              "ranges %s are a standby of incarnation %s; promote or stop it first"
                  .formatted(restore.ranges(), restore.source()));
        }
        throw new InvalidInputException(
            endTs == null
                ? "a restore of incarnation %s to %s is in progress in %s; finish or abort it first"
                    .formatted(
                        restore.source(), Timestamps.format(restore.restoredTs()), restore.ranges())
                : "start_ts %s is before the end of a restore into %s, at %s"
                    .formatted(
                        Timestamps.format(startTs), restore.ranges(), Timestamps.format(endTs)));
      }
    }
  }

  private void checkCapacity(KeyRanges addedRanges) {
    if (tasks.size() + restores.size() >= MAX_ENTRY_COUNT) {
      throw new InvalidInputException(
          "the cluster has %d tasks and %d restores; the limit is %d in total"
              .formatted(tasks.size(), restores.size(), MAX_ENTRY_COUNT));
    }
    long rangeBytes =
        countBytes(addedRanges)
            + tasks.stream().mapToLong(task -> countBytes(task.spec().ranges())).sum()
            + restores.stream().mapToLong(restore -> countBytes(restore.ranges())).sum();
    if (rangeBytes > MAX_RANGE_BYTES) {
      throw new InvalidInputException(
          "the ranges of all tasks and restores would have %d bytes; the limit is %d bytes"
              .formatted(rangeBytes, MAX_RANGE_BYTES));
    }
  }

  private static long countBytes(KeyRanges ranges) {
    return ranges.ranges().stream()
        .mapToLong(
            range -> (long) range.startKey().size() + range.endKey().size() + RANGE_OVERHEAD_BYTES)
        .sum();
  }

  private RegistryState updateTask(IncarnationId incarnation, UnaryOperator<TaskRecord> update) {
    return withEntries(
        tasks.stream()
            .map(task -> task.getIncarnation().equals(incarnation) ? update.apply(task) : task)
            .toList(),
        restores);
  }

  private RegistryState withEntries(
      List<TaskRecord> newTasks, List<RestoreReservation> newRestores) {
    return newTasks.equals(tasks) && newRestores.equals(restores)
        ? this
        : new RegistryState(version + 1, retentionTs, gcTs, newTasks, newRestores);
  }
}
