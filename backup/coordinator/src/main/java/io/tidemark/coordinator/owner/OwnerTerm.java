package io.tidemark.coordinator.owner;

import com.google.common.collect.Comparators;
import com.google.common.collect.Maps;
import com.google.common.collect.Multimaps;
import com.google.common.collect.Sets;
import io.tidemark.api.IncarnationId;
import io.tidemark.api.Timestamps;
import io.tidemark.api.proto.ProbeDutiesRequest;
import io.tidemark.coordinator.context.CoordinatorContext;
import io.tidemark.coordinator.heap.HeapMonitor;
import io.tidemark.metadata.election.Term;
import io.tidemark.metadata.topology.Member;
import io.tidemark.metadata.topology.MemberRole;
import io.tidemark.metadata.watchdog.TermWatchdog;
import io.tidemark.registry.task.RegistryState;
import io.tidemark.registry.task.TaskRecord;
import io.tidemark.runtime.concurrent.PeriodicTask;
import java.time.Duration;
import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;

/**
 * One term of the elected coordinator. It keeps a {@link TaskDriver} for each registered
 * incarnation, and lets the store discard the history that no task needs.
 */
final class OwnerTerm implements AutoCloseable {
  /**
   * Watches only make a change take effect sooner; these intervals bound the cost of a lost one.
   */
  private static final Duration TASK_RECONCILE_INTERVAL = Duration.ofSeconds(1);

  private static final Duration NODE_RECONCILE_INTERVAL = Duration.ofSeconds(30);

  /** Each raise costs a notification to every node and a Raft entry in every group. */
  private static final Duration MAX_RETENTION_INTERVAL = Duration.ofSeconds(5);

  private static final Duration HEAP_COUNT_INTERVAL = Duration.ofSeconds(2);
  private static final Duration WATCHDOG_INTERVAL = Duration.ofMillis(500);

  private final CoordinatorContext context;
  private final Term term;
  private final TermWatchdog watchdog;
  private final HeapMonitor heapMonitor;
  private final Map<IncarnationId, TaskDriver> drivers = new ConcurrentHashMap<>();
  private final PeriodicTask taskReconciler;
  private final PeriodicTask nodeReconciler;
  private final PeriodicTask heapCounter;
  private final PeriodicTask retentionTask;
  private final PeriodicTask progressChecker;
  private final Runnable changeListener;
  private volatile Set<Member> listedNodes = Set.of();

  OwnerTerm(CoordinatorContext context, Term term, TermWatchdog watchdog, HeapMonitor heapMonitor) {
    this.context = context;
    this.term = term;
    this.watchdog = watchdog;
    this.heapMonitor = heapMonitor;

    taskReconciler =
        PeriodicTask.start("reconcile-tasks", TASK_RECONCILE_INTERVAL, this::reconcileTasks);
    nodeReconciler =
        PeriodicTask.start("reconcile-nodes", NODE_RECONCILE_INTERVAL, this::reconcileNodes);
    heapCounter = PeriodicTask.start("count-heap", HEAP_COUNT_INTERVAL, this::countHeapBytes);
    Duration historyWindow = context.sourceStore().getHistoryWindow();
    retentionTask =
        PeriodicTask.start(
            "raise-retention",
            Comparators.min(historyWindow, MAX_RETENTION_INTERVAL),
            () -> raiseRetention(historyWindow));
    progressChecker = PeriodicTask.start("check-progress", WATCHDOG_INTERVAL, this::checkProgress);
    changeListener = taskReconciler::requestRun;
    context.getRegistry().addListener(changeListener);
    context.metadata().getMembership().addListener(changeListener);
  }

  Optional<TaskDriver> findDriver(IncarnationId incarnation) {
    return Optional.ofNullable(drivers.get(incarnation));
  }

  @Override
  public void close() {
    context.getRegistry().removeListener(changeListener);
    context.metadata().getMembership().removeListener(changeListener);
    progressChecker.close();
    retentionTask.close();
    heapCounter.close();
    nodeReconciler.close();
    taskReconciler.close();
    drivers.values().forEach(TaskDriver::close);
    heapMonitor.clearTasks();
  }

  private void reconcileTasks() {
    RegistryState registry = context.getRegistry().readState();
    Set<Member> nodes = Sets.union(Set.copyOf(context.getNodes()), listedNodes).immutableCopy();
    Set<IncarnationId> suspendedTasks = heapMonitor.selectSuspendedTasks(registry);
    drivers.forEach(
        (incarnation, driver) -> {
          if (registry.findTask(incarnation).filter(driver::canRunTask).isEmpty()
              || driver.hasStaleHandle()
              || driver.isSuspended() != suspendedTasks.contains(incarnation)) {
            drivers.remove(incarnation);
            driver.close();
          }
        });
    for (TaskRecord task : registry.tasks()) {
      drivers
          .computeIfAbsent(
              task.getIncarnation(),
              incarnation ->
                  new TaskDriver(context, term, task, suspendedTasks.contains(incarnation)))
          .updateTask(task, nodes);
    }
  }

  private void reconcileNodes() {
    listedNodes = Set.copyOf(context.metadata().getMembership().readMembers(MemberRole.NODE));
  }

  private void countHeapBytes() {
    drivers.forEach(
        (incarnation, driver) ->
            driver
                .countHeapBytes()
                .ifPresent(bytes -> heapMonitor.recordBytes(incarnation, bytes)));
  }

  private void checkProgress() {
    var request = ProbeDutiesRequest.newBuilder();
    drivers
        .values()
        .forEach(driver -> driver.findMissingUploads().ifPresent(request::addMissingUploads));
    Maps.filterValues(drivers, TaskDriver::hasUnconfirmedLifecycle)
        .keySet()
        .forEach(incarnation -> request.addUnconfirmedIncarnations(incarnation.value()));
    watchdog.checkProgress(term, this::listStalledChecks, request.build());
  }

  /**
   * A task has stalled only if each of its live destinations has, so that the fault of one never
   * deposes the owner of the others.
   */
  private Set<String> listStalledChecks() {
    Set<String> checks = new HashSet<>();
    for (Collection<TaskDriver> destinations :
        Multimaps.index(drivers.values(), driver -> driver.getTask().spec().getTaskId())
            .asMap()
            .values()) {
      Map<TaskDriver, List<String>> stalledChecks =
          Maps.toMap(destinations, driver -> driver.streamStalledChecks().toList());
      if (!Maps.filterKeys(stalledChecks, driver -> driver.getTask().isLive())
          .containsValue(List.of())) {
        stalledChecks.values().forEach(checks::addAll);
      }
    }
    return checks;
  }

  /** Uses the store's time, because a fast local clock must not discard history that is in use. */
  private void raiseRetention(Duration historyWindow) {
    long limitTs = Timestamps.minus(context.sourceStore().fetchTimestamp(), historyWindow);
    Map<IncarnationId, Long> publishedCheckpoints = new HashMap<>();
    drivers.forEach(
        (incarnation, driver) ->
            driver
                .findPublishedTs()
                .ifPresent(timestamp -> publishedCheckpoints.put(incarnation, timestamp)));
    context.getRegistry().raiseRetention(limitTs, publishedCheckpoints);
  }
}
