package io.tidemark.restore.driver;

import com.google.errorprone.annotations.CanIgnoreReturnValue;
import io.tidemark.api.IncarnationId;
import io.tidemark.api.InvalidInputException;
import io.tidemark.api.KeyRanges;
import io.tidemark.api.TidemarkException;
import io.tidemark.metadata.MetadataClient;
import io.tidemark.metadata.zookeeper.Document;
import io.tidemark.registry.task.RestoreReservation;
import io.tidemark.registry.task.TaskDestinations;
import io.tidemark.registry.task.TaskRecord;
import io.tidemark.registry.task.TaskRegistry;
import io.tidemark.registry.task.TaskSpec;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.function.UnaryOperator;

/**
 * The restores of a target cluster, in its metadata. A restore has a reservation in the task
 * registry, which pins its time and excludes tasks, and a {@link RestoreState} in a document that
 * no server watches. The state is created first and deleted last. Thread-safe.
 */
final class RestoreRegistry {
  record States(Map<String, RestoreState> restores) {
    States withChange(Consumer<Map<String, RestoreState>> change) {
      Map<String, RestoreState> changed = new TreeMap<>(restores);
      change.accept(changed);
      return new States(changed);
    }

    RestoreState getState(String restoreId) {
      RestoreState state = restores.get(restoreId);
      if (state == null) {
        throw new TidemarkException(
            "another command has completed or aborted restore " + restoreId);
      }
      return state;
    }
  }

  private final TaskRegistry tasks;
  private final Document<States> states;

  RestoreRegistry(MetadataClient metadata) {
    tasks = TaskRegistry.of(metadata);
    states = metadata.openDocument("restores", States.class, new States(Map.of()));
  }

  List<UnfinishedRestore> listUnfinishedRestores() {
    List<RestoreReservation> reservations = tasks.readState().restores();
    // A restore that has ended between the two reads has no state.
    States current = states.readValue();
    return reservations.stream()
        .filter(restore -> restore.isActive() && current.restores().containsKey(restore.id()))
        .map(restore -> new UnfinishedRestore(restore, current.getState(restore.id())))
        .toList();
  }

  Optional<UnfinishedRestore> findRestore(String restoreId) {
    return listUnfinishedRestores().stream()
        .filter(restore -> restore.reservation().id().equals(restoreId))
        .findFirst();
  }

  /** Throws {@link InvalidInputException} if a task or another restore excludes {@code restore}. */
  void checkReservable(RestoreReservation restore) {
    var _ = tasks.readState().reserveRestore(restore);
  }

  /**
   * Throws {@link InvalidInputException} if the registry would refuse {@code children} at the end
   * of {@code restore}.
   */
  void checkContinuation(RestoreReservation restore, List<TaskSpec> children) {
    var _ =
        new TaskDestinations(tasks.readState().reserveRestore(restore))
            .registerChildren(restore.id(), children);
  }

  void registerContinuation(String restoreId, List<TaskSpec> children) {
    tasks.registerContinuation(restoreId, children);
  }

  /**
   * Refuses to load more data under a live child. A node registers one again if the metadata has
   * gone back to before the end of {@code restore}.
   */
  void checkChildUnregistered(RestoreReservation restore) {
    if (tasks.readState().listLiveIncarnations().contains(restore.deriveChildId())
        && findRestore(restore.id()).filter(stored -> !stored.isCommitting()).isPresent()) {
      throw new InvalidInputException(
          "incarnation %s already continues the backup of restore %s, so the metadata has lost its progress; run the restore with --abort, which finishes it if it has begun to serve its data"
              .formatted(restore.deriveChildId(), restore.id()));
    }
  }

  /** Fails the child of {@code restore}, if one is registered, because its base is erased. */
  void failChild(RestoreReservation restore) {
    tasks.updateDestinations(
        destinations ->
            destinations.failTask(
                restore.deriveChildId(), "the restore whose backup it continued was aborted"));
  }

  void addRestore(RestoreReservation restore, RestoreState initialState) {
    states.updateValue(
        value -> value.withChange(map -> map.putIfAbsent(restore.id(), initialState)));
    try {
      tasks.reserveRestore(restore);
    } catch (InvalidInputException e) {
      deleteState(restore.id());
      throw e;
    }
  }

  /**
   * Records the end of a restore that the metadata has lost, before its data is erased. The task
   * that continues its backup would still have that data, so no task may be live in {@code ranges},
   * and one that a node recovers later fails.
   */
  void addLostRestore(String restoreId, KeyRanges ranges, long endTs) {
    for (TaskRecord task : tasks.readState().listLiveTasks()) {
      if (task.spec().ranges().overlaps(ranges)) {
        throw new InvalidInputException(
            "task '%s' backs up ranges %s of an unfinished restore, and would miss that they are erased; remove the task first"
                .formatted(task.getName(), task.spec().ranges().intersect(ranges)));
      }
    }
    // The source and the time are unknown, and nothing reads those of an ended restore.
    tasks.reserveRestore(
        new RestoreReservation(
            restoreId, ranges, IncarnationId.generate(), /* restoredTs= */ 0, endTs));
  }

  RestoreState readState(String restoreId) {
    return states.readValue().getState(restoreId);
  }

  @CanIgnoreReturnValue
  RestoreState updateState(String restoreId, UnaryOperator<RestoreState> transition) {
    return states
        .updateValue(
            value ->
                value.withChange(
                    map -> map.put(restoreId, transition.apply(value.getState(restoreId)))))
        .getState(restoreId);
  }

  /** See {@link TaskDestinations#finishRestore}. */
  void finishRestore(String restoreId, long endTs, Map<IncarnationId, String> snapshotUrls) {
    tasks.updateDestinations(
        destinations -> destinations.finishRestore(restoreId, endTs, snapshotUrls));
    deleteState(restoreId);
  }

  private void deleteState(String restoreId) {
    states.updateValue(value -> value.withChange(map -> map.remove(restoreId)));
  }
}
