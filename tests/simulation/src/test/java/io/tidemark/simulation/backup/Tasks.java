package io.tidemark.simulation.backup;

import static io.tidemark.simulation.check.Violations.checkProperty;

import com.google.common.collect.Lists;
import com.google.common.collect.Maps;
import io.tidemark.api.IncarnationId;
import io.tidemark.api.KeyRange;
import io.tidemark.api.KeyRanges;
import io.tidemark.api.TaskName;
import io.tidemark.api.Timestamps;
import io.tidemark.coordinator.statemachine.TaskEffect;
import io.tidemark.registry.task.RegistryState;
import io.tidemark.registry.task.TaskDestinations;
import io.tidemark.registry.task.TaskIntent;
import io.tidemark.registry.task.TaskRecord;
import io.tidemark.registry.task.TaskSpec;
import io.tidemark.simulation.check.CommitHistory;
import io.tidemark.simulation.environment.Environment;
import java.time.Duration;
import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/**
 * The task registry, and an operator who keeps changing the tasks under two names, and their
 * destinations.
 */
public final class Tasks {
  private static final List<TaskName> NAMES =
      List.of(new TaskName("first"), new TaskName("second"));

  private final Environment environment;
  private final CommitHistory history;
  private final Map<IncarnationId, Backup> backups = new LinkedHashMap<>();
  private RegistryState registry = RegistryState.EMPTY;
  private boolean isOperatorActive = true;

  public Tasks(Environment environment, CommitHistory history) {
    this.environment = environment;
    this.history = history;
    Duration historyWindow =
        Duration.ofMillis(environment.drawElement(List.of(1000, 4000, 30_000)));
    environment.scheduleRepeatedly(1000, () -> raiseRetention(historyWindow));
    environment.scheduleRepeatedly(1500, () -> operateOn(environment.drawElement(NAMES)));
  }

  public RegistryState getRegistry() {
    return registry;
  }

  public Backup getBackup(TaskRecord task) {
    return backups.get(task.getIncarnation());
  }

  /** Returns the backups of all incarnations, ended ones included. */
  public Collection<Backup> listBackups() {
    return backups.values();
  }

  /** Returns the latest checkpoint of a task of all keys, or 0. */
  public long getPublishedTs() {
    return backups.values().stream()
        .filter(backup -> backup.getSpec().ranges().equals(KeyRanges.ALL))
        .mapToLong(backup -> backup.getCheckpoint().findCheckpointTs().orElse(0))
        .max()
        .orElse(0);
  }

  /** Leaves a running task under each name, and changes nothing afterward. */
  public void stopOperator() {
    NAMES.forEach(this::startTask);
    isOperatorActive = false;
  }

  void updateRegistry(IncarnationId incarnation, TaskEffect.RegistryUpdate update) {
    registry =
        switch (update) {
          case TaskEffect.FailTask(String reason) -> {
            checkProperty(
                registry.findTask(incarnation).filter(TaskRecord::isLive).isEmpty(),
                "an owner failed the live task %s: %s",
                incarnation,
                reason);
            yield registry;
          }
          case TaskEffect.RecoverIntent(TaskIntent intent, long intentVersion) ->
              registry.recoverIntent(incarnation, intent, intentVersion);
          case TaskEffect.FinishRemoval _ -> registry.finishRemoval(incarnation);
        };
  }

  private void operateOn(TaskName name) {
    if (!isOperatorActive) {
      return;
    }
    TaskSpec member = startTask(name);
    List<TaskRecord> destinations = new TaskDestinations(registry).listCurrent(member);
    TaskRecord drawn = environment.drawElement(destinations);
    switch (environment.drawInt(30)) {
      case 0, 1 -> setIntent(member, TaskIntent.PAUSE);
      case 2, 3 -> setIntent(member, TaskIntent.REMOVE);
      case 4 -> registry = registry.failTask(drawn.getIncarnation(), "the backlog is too large");
      case 5 -> {
        if (destinations.size() < TaskDestinations.MAX_COUNT) {
          addDestination(member, environment.issueTimestamp());
        }
      }
      case 6, 7, 8 -> {
        if (destinations.size() > 1) {
          registry = new TaskDestinations(registry).removeDestination(bindTarget(drawn));
          environment.incrementCounter("removed destinations");
        }
      }
      default -> {}
    }
  }

  /**
   * Registers, replaces or resumes the task, whichever makes it run. Failed destinations are
   * removed.
   */
  private TaskSpec startTask(TaskName name) {
    for (TaskRecord task : registry.tasks()) {
      if (task.getName().equals(name) && task.hasFailed()) {
        registry = registry.setIntent(task.getIncarnation(), TaskIntent.REMOVE);
      }
    }
    if (registry.findTask(name).isEmpty()) {
      TaskSpec spec = drawSpec(name);
      registerDestination(spec);
      if (environment.drawChance(0.2)) {
        addDestination(spec, spec.startTs());
      }
    }
    TaskSpec member = registry.findTask(name).orElseThrow().spec();
    if (registry.findTask(name).orElseThrow().intent() == TaskIntent.PAUSE) {
      setIntent(member, TaskIntent.RUN);
    }
    return member;
  }

  private void setIntent(TaskSpec member, TaskIntent intent) {
    var destinations = new TaskDestinations(registry);
    registry =
        destinations.setIntent(
            Lists.transform(destinations.listCurrent(member), Tasks::bindTarget),
            intent,
            /* isForTask= */ true);
  }

  private static TaskDestinations.Target bindTarget(TaskRecord task) {
    return new TaskDestinations.Target(task.getIncarnation(), task.intentVersion());
  }

  private void addDestination(TaskSpec member, long startTs) {
    var incarnation = new IncarnationId("incarnation-" + backups.size());
    registerDestination(member.createDestination(incarnation, "s3://" + incarnation, startTs));
    environment.incrementCounter("added destinations");
  }

  private void registerDestination(TaskSpec spec) {
    backups.put(spec.incarnation(), new Backup(environment, spec, history));
    registry = registry.registerTask(spec);
  }

  private TaskSpec drawSpec(TaskName name) {
    long startTs = Math.max(registry.getEarliestStartTs(), environment.drawPastTimestamp(10_000));
    KeyRanges ranges =
        environment.drawElement(
            List.of(
                KeyRanges.ALL,
                KeyRanges.of(KeyRange.ofUtf8("c", "e")),
                KeyRanges.of(KeyRange.ofUtf8("", "b"), KeyRange.ofUtf8("e", ""))));
    var incarnation = new IncarnationId("incarnation-" + backups.size());
    return new TaskSpec(
        name, incarnation, "s3://simulated", startTs, ranges, Duration.ofSeconds(2));
  }

  private void raiseRetention(Duration historyWindow) {
    Map<IncarnationId, Long> floors =
        Maps.transformValues(backups, backup -> backup.getCheckpoint().getBaselineTs());
    registry =
        registry.raiseRetention(
            Timestamps.minus(environment.issueTimestamp(), historyWindow), floors);
  }
}
