package io.tidemark.coordinator.status;

import com.google.common.collect.Lists;
import com.google.common.collect.Ordering;
import io.tidemark.api.proto.TaskBlocker;
import io.tidemark.api.proto.TaskStatus;
import io.tidemark.api.proto.TaskStatus.State;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;

/** Combines the statuses of a task's destinations into the status of the task. */
public final class TaskSummary {
  /** The task has the first of these states that a destination has. */
  private static final List<State> STATE_PRECEDENCE =
      List.of(
          State.PAUSED,
          State.SNAPSHOTTING,
          State.RUNNING,
          State.FAILED,
          State.REMOVING,
          State.WAITING);

  /** An absent checkpoint reads as 0, and is therefore the lowest. */
  private static final Comparator<TaskStatus> CHECKPOINT_ORDER =
      Comparator.comparingLong(TaskStatus::getCheckpointTs);

  private TaskSummary() {}

  /**
   * Returns the status of the destination with the lowest checkpoint, with the identity of the
   * first, and with the blockers and the damage of all.
   */
  static TaskStatus combineStatuses(List<TaskStatus> destinations) {
    TaskStatus first = destinations.getFirst();
    if (destinations.size() == 1) {
      return first.toBuilder().addDestinations(first).build();
    }
    TaskStatus.Builder task =
        Collections.min(destinations, CHECKPOINT_ORDER).toBuilder()
            .setIncarnation(first.getIncarnation())
            .setStorageUrl(first.getStorageUrl())
            .setState(
                Collections.min(
                    Lists.transform(destinations, TaskStatus::getState),
                    Ordering.explicit(STATE_PRECEDENCE)))
            .clearBlockers()
            .addAllDestinations(destinations);
    for (TaskStatus destination : destinations) {
      for (TaskBlocker blocker : destination.getBlockersList()) {
        task.addBlockers(blocker.toBuilder().setDetail(addUrl(destination, blocker.getDetail())));
      }
      if (destination.hasDamage()) {
        task.setDamage(addUrl(destination, destination.getDamage()));
      }
      if (destination.hasStorageWarning()) {
        task.setStorageWarning(addUrl(destination, destination.getStorageWarning()));
      }
      // An owner may be unable to claim the destination with the lowest checkpoint.
      if (destination.getOwnerEpoch() > task.getOwnerEpoch()) {
        task.setOwner(destination.getOwner()).setOwnerEpoch(destination.getOwnerEpoch());
      }
    }
    if (destinations.stream().allMatch(TaskStatus::hasVerifiedTs)) {
      task.setVerifiedTs(Collections.min(Lists.transform(destinations, TaskStatus::getVerifiedTs)));
    } else {
      task.clearVerifiedTs();
    }
    return task.build();
  }

  /** Lists the destinations of {@code task}. A coordinator of release 0.6.0 sends no list. */
  public static List<TaskStatus> listDestinations(TaskStatus task) {
    return task.getDestinationsCount() == 0 ? List.of(task) : task.getDestinationsList();
  }

  /**
   * Returns whether {@code destination} has a checkpoint, and no other of {@code task} a later one.
   */
  public static boolean isNewest(TaskStatus destination, TaskStatus task) {
    return destination.hasCheckpointTs()
        && CHECKPOINT_ORDER.compare(
                destination, Collections.max(listDestinations(task), CHECKPOINT_ORDER))
            == 0;
  }

  private static String addUrl(TaskStatus destination, String text) {
    return "destination %s: %s".formatted(destination.getStorageUrl(), text);
  }
}
