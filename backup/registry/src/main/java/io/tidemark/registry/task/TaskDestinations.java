package io.tidemark.registry.task;

import com.google.common.collect.Lists;
import io.tidemark.api.IncarnationId;
import io.tidemark.api.InvalidInputException;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Predicate;
import java.util.function.UnaryOperator;

/**
 * The rules for the destinations of a task in one registry state. Each destination is an
 * incarnation with a {@link TaskRecord} of its own, so it has its own owner state, cursors and
 * hold, and fails alone. Destinations share a name, a {@linkplain TaskSpec#getTaskId task ID},
 * their settings, and the commands for the task. See journal/destinations.md.
 */
public record TaskDestinations(RegistryState state) {
  public static final int MAX_COUNT = 3;

  /**
   * An incarnation that a command is bound to.
   *
   * @param intentVersion its intent version when the command was issued
   */
  public record Target(IncarnationId incarnation, long intentVersion) {}

  /** Lists the destinations of the task of {@code member} in order, and its unfinished removals. */
  public List<TaskRecord> listRegistered(TaskSpec member) {
    return state.tasks().stream()
        .filter(task -> task.spec().getTaskId().equals(member.getTaskId()))
        .toList();
  }

  /** Lists the destinations of the task of {@code member} in order, also those that have failed. */
  public List<TaskRecord> listCurrent(TaskSpec member) {
    return listRegistered(member).stream()
        .filter(task -> task.intent() != TaskIntent.REMOVE)
        .toList();
  }

  /** Returns whether no other task has the name of {@code spec}. */
  public boolean isNameAvailable(TaskSpec spec) {
    return state
        .findTask(spec.name())
        .map(task -> task.spec().getTaskId().equals(spec.getTaskId()))
        .orElse(true);
  }

  /**
   * Returns the destination whose settings and intent a new one takes. A failed one misses later
   * commands, so a live one is preferred.
   */
  public TaskRecord getTemplate(TaskSpec member) {
    List<TaskRecord> current = listCurrent(member);
    return current.stream()
        .filter(TaskRecord::isLive)
        .findFirst()
        .or(() -> current.stream().findFirst())
        .orElseThrow(
            () -> new InvalidInputException("task '%s' has been removed".formatted(member.name())));
  }

  /** Throws unless {@code added} may join its task, and returns the intent that it begins with. */
  TaskIntent admitDestination(TaskSpec added) {
    TaskRecord template = getTemplate(added);
    List<TaskRecord> current = listCurrent(added);
    if (current.stream().anyMatch(task -> task.spec().storageUrl().equals(added.storageUrl()))) {
      throw new InvalidInputException(
          "task '%s' already has the destination %s".formatted(added.name(), added.storageUrl()));
    }
    if (current.size() >= MAX_COUNT) {
      throw new InvalidInputException(
          "task '%s' would have %d destinations; the limit is %d"
              .formatted(added.name(), current.size() + 1, MAX_COUNT));
    }
    if (!added.equals(
        template
            .spec()
            .createDestination(added.incarnation(), added.storageUrl(), added.startTs()))) {
      throw new InvalidInputException(
          "another command has changed the settings of task '%s'; repeat this one"
              .formatted(added.name()));
    }
    return template.intent();
  }

  /**
   * Records {@code intent} for all {@code targets} in one transition.
   *
   * @param isForTask whether {@code targets} must include each destination that can take the
   *     command
   */
  public RegistryState setIntent(List<Target> targets, TaskIntent intent, boolean isForTask) {
    RegistryState next = state;
    for (Target target : targets) {
      next = next.setIntent(target.incarnation(), intent, target.intentVersion());
    }
    if (isForTask && !next.equals(state)) {
      checkNoOtherDestination(targets, task -> intent == TaskIntent.REMOVE || task.isLive());
    }
    return next;
  }

  /** Changes the settings of all {@code targets} in one transition. */
  public RegistryState updateSpecs(List<Target> targets, UnaryOperator<TaskSpec> update) {
    RegistryState next = state;
    for (Target target : targets) {
      next = next.updateSpec(target.incarnation(), update, target.intentVersion());
    }
    if (!next.equals(state)) {
      checkNoOtherDestination(targets, TaskRecord::isLive);
    }
    return next;
  }

  /** Records the removal of one destination, unless that would end its task. */
  public RegistryState removeDestination(Target target) {
    Optional<TaskRecord> removed = state.findTask(target.incarnation());
    if (removed.isPresent() && listCurrent(removed.get().spec()).equals(List.of(removed.get()))) {
      throw new InvalidInputException(
          "%s is the only destination of task '%s'; first add another with --add-storage, or end the task with 'task remove'"
              .formatted(removed.get().spec().storageUrl(), removed.get().getName()));
    }
    return state.setIntent(target.incarnation(), TaskIntent.REMOVE, target.intentVersion());
  }

  /** Fails every live destination of the task with {@code taskId}. */
  public RegistryState failTask(IncarnationId taskId, String reason) {
    RegistryState next = state;
    for (TaskRecord task : state.tasks()) {
      if (task.spec().getTaskId().equals(taskId)) {
        next = next.failTask(task.getIncarnation(), reason);
      }
    }
    return next;
  }

  /** Registers the children of an active restore that need no base snapshot, all or none. */
  public RegistryState registerChildren(String restoreId, List<TaskSpec> children) {
    if (state.findTask(children.getFirst().incarnation()).isPresent()) {
      return state;
    }
    RegistryState next = state;
    for (TaskSpec child : children) {
      next = next.registerContinuation(restoreId, child);
    }
    return next;
  }

  /**
   * Ends a restore, and adds the destinations of its child that take a base snapshot. They start
   * only now, because the store has no snapshot of a time before the end of a restore.
   *
   * @param urlsByChild the storage of each of those destinations
   */
  public RegistryState finishRestore(
      String restoreId, long endTs, Map<IncarnationId, String> urlsByChild) {
    RegistryState next = state.finishRestore(restoreId, endTs);
    Optional<TaskRecord> child =
        state
            .findRestore(restoreId)
            .filter(RestoreReservation::isActive)
            .flatMap(
                restore ->
                    state.listLiveTasks().stream()
                        .filter(task -> task.spec().getTaskId().equals(restore.deriveChildId()))
                        .findFirst());
    if (child.isEmpty()) {
      return next;
    }
    TaskSpec template = child.get().spec();
    return next.registerTasks(
        urlsByChild.entrySet().stream()
            .map(added -> template.createDestination(added.getKey(), added.getValue(), endTs))
            .toList());
  }

  private void checkNoOtherDestination(List<Target> targets, Predicate<TaskRecord> takesCommand) {
    List<IncarnationId> bound = Lists.transform(targets, Target::incarnation);
    bound.stream()
        .flatMap(incarnation -> state.findTask(incarnation).stream())
        .flatMap(task -> listCurrent(task.spec()).stream())
        .filter(task -> takesCommand.test(task) && !bound.contains(task.getIncarnation()))
        .findFirst()
        .ifPresent(
            added -> {
              throw new InvalidInputException(
                  "a later command has added the destination %s to task '%s'; repeat this command"
                      .formatted(added.spec().storageUrl(), added.getName()));
            });
  }
}
