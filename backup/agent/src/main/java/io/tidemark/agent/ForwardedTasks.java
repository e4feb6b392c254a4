package io.tidemark.agent;

import com.google.common.cache.Cache;
import com.google.common.cache.CacheBuilder;
import io.tidemark.api.IncarnationId;
import io.tidemark.registry.task.RegistryState;
import io.tidemark.registry.task.TaskRecord;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;

/**
 * The task records that owners have sent. They keep a node current that cannot reach the metadata
 * servers, which would otherwise hold back every task that is started or resumed. Thread-safe.
 */
final class ForwardedTasks {
  /** An owner sends the record of a live task about every second, and nothing after its end. */
  private static final Duration RECORD_LIFETIME = Duration.ofMinutes(1);

  private final Cache<IncarnationId, TaskRecord> records =
      CacheBuilder.newBuilder().expireAfterWrite(RECORD_LIFETIME).build();

  void recordTask(TaskRecord task) {
    records.put(task.getIncarnation(), task);
  }

  /** Returns the live tasks of {@code registry}, with each forwarded change that it lacks. */
  List<TaskRecord> listLiveTasks(RegistryState registry) {
    List<TaskRecord> tasks = new ArrayList<>(registry.listLiveTasks());
    records.asMap().values().stream()
        .filter(forwarded -> forwarded.intentVersion() > registry.version())
        .filter(
            forwarded ->
                registry
                    .findTask(forwarded.getIncarnation())
                    .map(TaskRecord::isLive)
                    .orElse(forwarded.registryVersion() > registry.version()))
        .sorted(Comparator.comparingLong(TaskRecord::intentVersion))
        .forEach(
            forwarded -> {
              // A name has one live task, so an earlier one has ended.
              tasks.removeIf(
                  task ->
                      task.getIncarnation().equals(forwarded.getIncarnation())
                          || (task.getName().equals(forwarded.getName())
                              && !task.spec().getTaskId().equals(forwarded.spec().getTaskId())));
              tasks.add(forwarded);
            });
    return tasks.stream().filter(TaskRecord::isLive).toList();
  }
}
