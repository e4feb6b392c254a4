package io.tidemark.coordinator.status;

import static java.util.stream.Collectors.joining;

import io.tidemark.api.IncarnationId;
import io.tidemark.api.InvalidInputException;
import io.tidemark.api.TaskName;
import io.tidemark.api.proto.TaskNameRequest;
import io.tidemark.api.proto.TaskReference;
import io.tidemark.registry.task.RegistryState;
import io.tidemark.registry.task.TaskDestinations;
import io.tidemark.registry.task.TaskIntent;
import io.tidemark.registry.task.TaskRecord;
import java.util.List;
import java.util.stream.Stream;

/** Resolves the task names and references of requests. */
public final class TaskLookup {
  private TaskLookup() {}

  /** Returns the task named {@code name} or, if there is none, its latest unfinished removal. */
  public static TaskRecord resolveName(RegistryState registry, TaskName name) {
    return registry
        .findTask(name)
        .or(() -> listIncarnations(registry, name).reversed().stream().findFirst())
        .orElseThrow(() -> new InvalidInputException("task '%s' does not exist".formatted(name)));
  }

  /** As {@link #resolveName}, with the selection and the ambiguity check of {@code request}. */
  public static TaskRecord resolveRequest(RegistryState registry, TaskNameRequest request) {
    var name = new TaskName(request.getName());
    List<TaskRecord> incarnations = listIncarnations(registry, name);
    if (request.hasIncarnation()) {
      return incarnations.stream()
          .filter(task -> task.getIncarnation().value().equals(request.getIncarnation()))
          .findFirst()
          .orElseThrow(
              () ->
                  new InvalidInputException(
                      "task '%s' has no registered incarnation %s"
                          .formatted(name, request.getIncarnation())));
    }
    if (request.getRequiresSingleMatch()
        && incarnations.stream().map(task -> task.spec().getTaskId()).distinct().count() > 1) {
      throw new InvalidInputException(
          "task '%s' has several incarnations; select one with --incarnation: %s"
              .formatted(
                  name,
                  incarnations.stream()
                      .map(TaskLookup::describeIncarnation)
                      .collect(joining(", "))));
    }
    return resolveName(registry, name);
  }

  /** Returns a reference to {@code task} and to the other destinations of its task. */
  public static TaskReference createTaskReference(RegistryState registry, TaskRecord task) {
    return createReference(task).toBuilder()
        .addAllOtherDestinations(
            new TaskDestinations(registry)
                .listRegistered(task.spec()).stream()
                    .filter(other -> !other.equals(task))
                    .map(TaskLookup::createReference)
                    .toList())
        .build();
  }

  /** Lists the incarnations that a command with {@code reference} is bound to. */
  public static List<TaskDestinations.Target> listTargets(TaskReference reference) {
    return Stream.concat(Stream.of(reference), reference.getOtherDestinationsList().stream())
        .map(
            task ->
                new TaskDestinations.Target(
                    new IncarnationId(task.getIncarnation()), task.getIntentVersion()))
        .toList();
  }

  public static TaskReference createReference(TaskRecord task) {
    return TaskReference.newBuilder()
        .setName(task.getName().value())
        .setIncarnation(task.getIncarnation().value())
        .setStartTs(task.spec().startTs())
        .setIntentVersion(task.intentVersion())
        .setStorageUrl(task.spec().storageUrl())
        .setHasFailed(task.hasFailed())
        .setIsRemoving(task.intent() == TaskIntent.REMOVE)
        .build();
  }

  private static List<TaskRecord> listIncarnations(RegistryState registry, TaskName name) {
    return registry.tasks().stream().filter(task -> task.getName().equals(name)).toList();
  }

  private static String describeIncarnation(TaskRecord task) {
    return "%s (%s, in %s)"
        .formatted(
            task.getIncarnation(),
            task.intent() == TaskIntent.REMOVE ? "an unfinished removal" : "the current task",
            task.spec().storageUrl());
  }
}
