package io.tidemark.compactor;

import com.google.common.collect.Comparators;
import com.google.common.collect.Lists;
import com.google.common.collect.Sets;
import com.google.errorprone.annotations.CanIgnoreReturnValue;
import io.tidemark.api.ProtocolVersion;
import io.tidemark.api.TidemarkException;
import io.tidemark.catalog.Backup;
import io.tidemark.metadata.MetadataClient;
import io.tidemark.metadata.election.Candidate;
import io.tidemark.metadata.election.ElectionListener;
import io.tidemark.metadata.election.Term;
import io.tidemark.metadata.topology.Member;
import io.tidemark.metadata.topology.MemberRole;
import io.tidemark.metadata.topology.Membership;
import io.tidemark.metadata.zookeeper.DocumentDirectory;
import io.tidemark.registry.task.RegistryState;
import io.tidemark.registry.task.TaskIntent;
import io.tidemark.registry.task.TaskRecord;
import io.tidemark.registry.task.TaskRegistry;
import io.tidemark.registry.task.TaskSpec;
import io.tidemark.restore.sort.SortResources;
import io.tidemark.runtime.ServerContext;
import io.tidemark.runtime.concurrent.PeriodicTask;
import io.tidemark.runtime.config.MaintenanceConfig;
import io.tidemark.storage.StorageUrl;
import java.time.Duration;
import java.time.InstantSource;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Maintains the backup of every registered task. All compactors share the work of snapshots and
 * recent logs, and the elected one compacts logs and deletes objects. The election only avoids
 * duplicate work: maintenance is safe with any number of concurrent writers.
 *
 * <p>Each {@link MaintenanceStep} has a thread, because one that reads or writes a whole snapshot
 * takes hours.
 */
public final class CompactorServer implements ElectionListener {
  private static final Logger logger = LoggerFactory.getLogger(CompactorServer.class);

  /** Each step's poll sends at least four requests for each task, even if nothing is due. */
  private static final int POLLS_PER_COMPACTION_INTERVAL = 4;

  private static final Duration MAX_POLL_INTERVAL = Duration.ofSeconds(30);

  private static final Duration RECENT_LOG_POLL_INTERVAL = Duration.ofSeconds(10);

  private static final Duration REMOVED_LOCK_POLL_INTERVAL = Duration.ofHours(1);

  private static final Duration MOUNT_PROBE_TIMEOUT = Duration.ofSeconds(15);

  private final StepRunner runner = new StepRunner(MOUNT_PROBE_TIMEOUT);
  private final ClusterLocks locks;
  private final TaskRegistry registry;
  private final DocumentDirectory<TaskSpec> maintainedTasks;
  private final MaintenanceSchedule schedule;
  private final ImageBuilder imageBuilder;
  private final Duration pollInterval;
  private final Duration inventoryInterval;

  /** Used only by the election thread. */
  private final List<PeriodicTask> termTasks = new ArrayList<>();

  private volatile boolean isElected;

  private CompactorServer(
      MetadataClient metadata,
      MaintenanceConfig config,
      SortResources resources,
      LockedStorageUrls lockedUrls) {
    locks = new ClusterLocks(metadata.getClusterId(), config.storageUrls(), lockedUrls);
    registry = TaskRegistry.of(metadata);
    maintainedTasks = TaskRegistry.of(metadata).getMaintainedTasks();
    schedule =
        new MaintenanceSchedule(
            new BackupMaintainer(config, resources), config, InstantSource.system());
    imageBuilder = new ImageBuilder(resources);
    pollInterval =
        Comparators.min(
            config.compactionInterval().dividedBy(POLLS_PER_COMPACTION_INTERVAL),
            MAX_POLL_INTERVAL);
    inventoryInterval = config.compactionInterval().dividedBy(2);
  }

  /** Starts a compactor that sorts in the data directory of {@code context}, which it can lose. */
  public static AutoCloseable start(ServerContext context) {
    context.getConfig().maintenance().storageUrls().forEach(StorageUrl::parse);
    MetadataClient metadata =
        MetadataClient.connectServer(context.getConfig(), MetadataClient.DEFAULT_SESSION_TIMEOUT);
    Membership.Registration registration = metadata.registerServer(context, MemberRole.COMPACTOR);
    var lockedUrls = new LockedStorageUrls(metadata, context.getDataDirectory());
    var server =
        new CompactorServer(
            metadata,
            context.getConfig().maintenance(),
            SortResources.forProcess(context.getDataDirectory()),
            lockedUrls);
    Candidate candidate =
        metadata.getElection(MemberRole.COMPACTOR).joinElection(context.getName(), server);
    PeriodicTask snapshotTask =
        PeriodicTask.start("build-snapshots", server.pollInterval, server::buildSnapshots);
    PeriodicTask recentLogTask =
        PeriodicTask.start(
            "add-recent-logs",
            Comparators.min(server.pollInterval, RECENT_LOG_POLL_INTERVAL),
            () -> server.addRecentLogs(context.getName(), metadata.getMembership()));
    PeriodicTask copyTask =
        PeriodicTask.start("copy-locked-urls", MAX_POLL_INTERVAL, lockedUrls::synchronizeCopies);
    return () -> {
      copyTask.close();
      recentLogTask.close();
      snapshotTask.close();
      candidate.close();
      registration.close();
      metadata.close();
    };
  }

  @Override
  public void startTerm(Term term) {
    termTasks.add(PeriodicTask.start("compact-logs", pollInterval, this::compactLogs));
    isElected = true;
    termTasks.add(
        PeriodicTask.start(
            "delete-segments", pollInterval, () -> maintainBackups(MaintenanceStep.DELETION)));
    termTasks.add(
        PeriodicTask.start(
            "delete-snapshots",
            pollInterval,
            () -> maintainBackups(MaintenanceStep.DIRECTORY_DELETION)));
    termTasks.add(
        PeriodicTask.start(
            "thin-snapshots", pollInterval, () -> maintainBackups(MaintenanceStep.THINNING)));
    termTasks.add(
        PeriodicTask.start(
            "verify-backups", pollInterval, () -> maintainBackups(MaintenanceStep.VERIFICATION)));
    termTasks.add(
        PeriodicTask.start(
            "check-inventories",
            inventoryInterval,
            () -> maintainBackups(MaintenanceStep.INVENTORY)));
    termTasks.add(
        PeriodicTask.start(
            "extend-locks",
            MAX_POLL_INTERVAL,
            () -> maintainTasks(spec -> Optional.of(locks.extendLocksOfTask(spec)))));
    termTasks.add(
        PeriodicTask.start(
            "extend-removed-locks",
            REMOVED_LOCK_POLL_INTERVAL,
            () -> locks.extendLocksOfRemovedTasks(readTasks(registry::readState))));
    var cleaner = new RemovedTaskCleaner(schedule);
    termTasks.add(
        PeriodicTask.start(
            "clean-up-removed-tasks", pollInterval, () -> cleanUpRemovedTasks(cleaner)));
  }

  @Override
  public void endTerm(Term term) {
    isElected = false;
    termTasks.forEach(PeriodicTask::close);
    termTasks.clear();
    CompactorMetrics.removeTasks(_ -> true);
  }

  /** The two builds take turns, because each may use a quarter of the heap. */
  private void buildSnapshots() {
    maintainBackups(MaintenanceStep.SNAPSHOT);
    if (schedule.config().snapshotImages()) {
      maintainTasks(
          spec ->
              TaskBackups.applyIfPublished(
                  spec,
                  backup -> {
                    imageBuilder.buildImages(backup);
                    return backup;
                  }));
    }
  }

  /**
   * Gives each task one compacted log in turn, so that one task's backlog does not starve another.
   */
  private void compactLogs() {
    List<Backup> backups;
    do {
      backups = maintainBackups(MaintenanceStep.LOG);
      RegistryState state = registry.getCachedState();
      CompactorMetrics.removeTasks(
          incarnation ->
              state
                  .findTask(incarnation)
                  .filter(task -> task.intent() != TaskIntent.REMOVE)
                  .isEmpty());
    } while (backups.stream().anyMatch(schedule::isCompactionDue));
  }

  /** Damage that stops this step also stops the compaction, which reports it. */
  private void addRecentLogs(String name, Membership membership) {
    // An elected compactor of release 0.6.0 would not delete them.
    for (boolean wasDue = isElected || registry.getActiveVersion().isAtLeast(ProtocolVersion.V4);
        wasDue; ) {
      Set<String> peerNames = readPeerNames(name, membership);
      Function<Backup, Boolean> step =
          backup -> schedule.maintainer().tryAddRecentLog(backup, name, peerNames);
      wasDue = maintainTasks(spec -> TaskBackups.applyIfPublished(spec, step)).contains(true);
    }
  }

  private static Set<String> readPeerNames(String name, Membership membership) {
    Set<String> peerNames =
        membership.getCachedMembers(MemberRole.COMPACTOR).stream()
            .map(Member::name)
            .filter(peerName -> !peerName.equals(name))
            .collect(Collectors.toSet());
    return peerNames.isEmpty()
        ? peerNames
        : Sets.intersection(peerNames, membership.readLiveNames());
  }

  /** Keeps a copy of each task's settings, because the registry forgets a removed task at once. */
  private void cleanUpRemovedTasks(RemovedTaskCleaner cleaner) {
    Set<TaskSpec> maintained = Set.copyOf(maintainedTasks.readValues());
    Set<TaskSpec> registered =
        Set.copyOf(Lists.transform(registry.readState().tasks(), TaskRecord::spec));
    for (TaskSpec added : Sets.difference(registered, maintained)) {
      maintainedTasks.putValue(added.incarnation().value(), added);
    }
    for (TaskSpec removed : Sets.difference(maintained, registered)) {
      if (maintainTask(removed, spec -> Optional.of(cleaner.cleanUpTask(spec))).orElse(false)) {
        maintainedTasks.deleteValue(removed.incarnation().value());
      }
    }
  }

  /**
   * Applies {@code step} to every published backup, and returns the results of those that succeed.
   */
  @CanIgnoreReturnValue
  private List<Backup> maintainBackups(MaintenanceStep step) {
    return maintainTasks(spec -> TaskBackups.runStep(spec, schedule, step));
  }

  @CanIgnoreReturnValue
  private <T> List<T> maintainTasks(Function<TaskSpec, Optional<T>> step) {
    return readTasks(registry::readState).stream()
        .flatMap(spec -> maintainTask(spec, step).stream())
        .toList();
  }

  /** Without the registry nothing is maintained, so a failed read counts as a failed step. */
  static List<TaskSpec> readTasks(Supplier<RegistryState> registryReader) {
    try {
      return registryReader.get().tasks().stream()
          .filter(task -> task.intent() != TaskIntent.REMOVE)
          .map(TaskRecord::spec)
          .toList();
    } catch (RuntimeException e) {
      CompactorMetrics.FAILURES.inc();
      throw e;
    }
  }

  private <T> Optional<T> maintainTask(TaskSpec spec, Function<TaskSpec, Optional<T>> step) {
    try {
      return runner.runStep(spec, () -> step.apply(spec));
    } catch (RuntimeException e) {
      if (Thread.currentThread().isInterrupted()) {
        throw e;
      }
      CompactorMetrics.FAILURES.inc();
      logger
          .atWarn()
          .setCause(e instanceof TidemarkException ? null : e)
          .log(
              "Maintenance of task {} failed and will be retried: {}", spec.name(), e.getMessage());
      return Optional.empty();
    }
  }
}
