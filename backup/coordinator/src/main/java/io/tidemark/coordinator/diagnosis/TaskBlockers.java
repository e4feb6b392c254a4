package io.tidemark.coordinator.diagnosis;

import io.tidemark.api.KeyRange;
import io.tidemark.api.proto.TaskBlocker;
import io.tidemark.registry.task.TaskSpec;
import org.jspecify.annotations.Nullable;

/** Creates {@link TaskBlocker} messages. */
public final class TaskBlockers {
  private TaskBlockers() {}

  /** Returns a blocker that holds all of the task's ranges, and that no node causes. */
  public static TaskBlocker createTaskBlocker(
      TaskSpec spec, TaskBlocker.Reason reason, String detail) {
    return createRangeBlocker(spec.ranges().getSpan(), null, reason, detail);
  }

  static TaskBlocker createRangeBlocker(
      KeyRange range, @Nullable String node, TaskBlocker.Reason reason, String detail) {
    var blocker =
        TaskBlocker.newBuilder().setRange(range.toMessage()).setReason(reason).setDetail(detail);
    if (node != null) {
      blocker.setNode(node);
    }
    return blocker.build();
  }
}
