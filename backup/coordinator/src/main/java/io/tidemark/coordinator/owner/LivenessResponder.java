package io.tidemark.coordinator.owner;

import io.tidemark.api.IncarnationId;
import io.tidemark.api.TidemarkException;
import io.tidemark.archive.LivenessProbe;
import io.tidemark.coordinator.context.CoordinatorContext;
import io.tidemark.coordinator.context.TaskStorage;
import io.tidemark.registry.task.TaskRecord;
import io.tidemark.registry.task.TaskSpec;
import java.util.HashMap;
import java.util.Map;
import java.util.OptionalLong;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Function;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Answers the {@link LivenessProbe} of each live task that is paused or stalled, so that {@code
 * backup close} does not end it. A task that publishes needs no answer. Not thread-safe.
 */
final class LivenessResponder {
  private static final Logger logger = LoggerFactory.getLogger(LivenessResponder.class);

  private final CoordinatorContext context;
  private final Function<IncarnationId, OptionalLong> findPublishedTs;

  /** Each task has its own thread, because a hung mount blocks it. */
  private final Set<IncarnationId> pendingAnswers = ConcurrentHashMap.newKeySet();

  private Map<IncarnationId, OptionalLong> previousTimes = Map.of();

  LivenessResponder(
      CoordinatorContext context, Function<IncarnationId, OptionalLong> findPublishedTs) {
    this.context = context;
    this.findPublishedTs = findPublishedTs;
  }

  /** Starts an answer for each task that has not published since the last call. Never blocks. */
  void answerProbes() {
    Map<IncarnationId, OptionalLong> times = new HashMap<>();
    for (TaskRecord task : context.getRegistry().getCachedState().listLiveTasks()) {
      IncarnationId incarnation = task.getIncarnation();
      OptionalLong publishedTs = findPublishedTs.apply(incarnation);
      times.put(incarnation, publishedTs);
      if (publishedTs.equals(previousTimes.get(incarnation)) && pendingAnswers.add(incarnation)) {
        Thread.startVirtualThread(() -> answerProbe(task.spec()));
      }
    }
    previousTimes = times;
  }

  private void answerProbe(TaskSpec spec) {
    try {
      TaskStorage storage = context.storages().getStorage(spec);
      new LivenessProbe(storage.store(), storage.getLayout()).answerProbe();
    } catch (TidemarkException e) {
      // The task's status reports a storage failure.
      logger.debug("Cannot answer a liveness probe of task {}: {}", spec.name(), e.getMessage());
    } finally {
      pendingAnswers.remove(spec.incarnation());
    }
  }
}
