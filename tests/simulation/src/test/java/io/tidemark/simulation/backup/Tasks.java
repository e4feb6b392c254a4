package io.tidemark.simulation.backup;

import static io.tidemark.simulation.check.Violations.checkProperty;

import com.google.common.collect.Maps;
import io.tidemark.api.IncarnationId;
import io.tidemark.api.KeyRange;
import io.tidemark.api.KeyRanges;
import io.tidemark.api.TaskName;
import io.tidemark.api.Timestamps;
import io.tidemark.coordinator.statemachine.TaskEffect;
import io.tidemark.registry.task.RegistryState;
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

/** The task registry, and an operator who keeps changing the tasks under two names. */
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
    IncarnationId incarnation = startTask(name);
    registry =
        switch (environment.drawInt(30)) {
          case 0, 1 -> registry.setIntent(incarnation, TaskIntent.PAUSE);
          case 2, 3 -> registry.setIntent(incarnation, TaskIntent.REMOVE);
          case 4 -> registry.failTask(incarnation, "the backlog is too large");
          default -> registry;
        };
  }

  /** Registers, replaces or resumes the task, whichever makes it run. */
  private IncarnationId startTask(TaskName name) {
    registry
        .findTask(name)
        .filter(TaskRecord::hasFailed)
        .ifPresent(task -> registry = registry.setIntent(task.getIncarnation(), TaskIntent.REMOVE));
    if (registry.findTask(name).isEmpty()) {
      TaskSpec spec = drawSpec(name);
      backups.put(spec.incarnation(), new Backup(environment, spec, history));
      registry = registry.registerTask(spec);
    }
    IncarnationId incarnation = registry.findTask(name).orElseThrow().getIncarnation();
    registry = registry.setIntent(incarnation, TaskIntent.RUN);
    return incarnation;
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
