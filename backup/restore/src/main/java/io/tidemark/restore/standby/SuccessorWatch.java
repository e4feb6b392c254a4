package io.tidemark.restore.standby;

import com.google.common.base.Stopwatch;
import io.tidemark.api.IncarnationId;
import io.tidemark.api.KeyRanges;
import io.tidemark.api.TaskName;
import io.tidemark.api.restore.StandbyStore;
import io.tidemark.archive.BackupLayout;
import io.tidemark.archive.checkpoint.Checkpoint;
import io.tidemark.archive.checkpoint.Successor;
import io.tidemark.archive.encryption.Encryption;
import io.tidemark.archive.encryption.KeysetException;
import io.tidemark.catalog.BackupCatalog;
import io.tidemark.catalog.window.Succession;
import io.tidemark.metadata.MetadataClient;
import io.tidemark.registry.task.RegistryState;
import io.tidemark.registry.task.TaskIntent;
import io.tidemark.registry.task.TaskRecord;
import io.tidemark.registry.task.TaskRegistry;
import io.tidemark.registry.task.TaskSpec;
import io.tidemark.runtime.concurrent.PeriodicTask;
import io.tidemark.storage.ObjectStore;
import io.tidemark.storage.ObjectStores;
import java.time.Duration;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Queue;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Semaphore;
import java.util.concurrent.ThreadLocalRandom;
import java.util.function.IntSupplier;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Looks for a successor in the storage of each of a cluster's tasks, also a failed one, and fences
 * the task's ranges if it finds one. Every node looks once before it takes writes. Afterward a
 * sample of the nodes looks in each interval, and replicates the fence. Thread-safe.
 */
public final class SuccessorWatch implements AutoCloseable {
  private static final Logger logger = LoggerFactory.getLogger(SuccessorWatch.class);
  private static final Duration POLL_INTERVAL = Duration.ofSeconds(2);

  /** How many nodes read the storage in one interval, on average. A smaller cluster's all do. */
  private static final int SAMPLE_NODE_COUNT = 8;

  /** Storage that does not answer delays the first writes of a restarted node for this long. */
  private static final Duration FIRST_CHECK_TIMEOUT = Duration.ofSeconds(5);

  private final TaskRegistry registry;
  private final Supplier<StandbyStore> storeOpener;
  private final IntSupplier nodeCounter;
  private final Stopwatch sinceStart = Stopwatch.createStarted();
  private final ExecutorService executor = Executors.newVirtualThreadPerTaskExecutor();
  private final Map<IncarnationId, TaskCheck> checksByIncarnation = new ConcurrentHashMap<>();
  private final Queue<StandbyStore.Fence> fences = new ConcurrentLinkedQueue<>();
  private final PeriodicTask pollTask;

  /** The checks that have found a record of a successor, and need a key service to verify it. */
  private final Set<TaskCheck> checksAwaitingKey = ConcurrentHashMap.newKeySet();

  /** The checks of the tasks that the cluster had at this node's start. */
  private final List<TaskCheck> firstChecks;

  private volatile boolean hasStarted;

  public SuccessorWatch(
      MetadataClient metadata, Supplier<StandbyStore> storeOpener, IntSupplier nodeCounter) {
    this.registry = TaskRegistry.of(metadata);
    this.storeOpener = storeOpener;
    this.nodeCounter = nodeCounter;
    firstChecks = updateChecks(registry.readState());
    firstChecks.forEach(check -> check.startCheck(/* replicatesFence= */ drawPoll()));
    pollTask = PeriodicTask.start("successor-watch", POLL_INTERVAL, this::pollTasks);
  }

  /**
   * Returns whether this node has looked for successors, or has timed out. An outage of a key
   * service has no timeout. Does no I/O.
   */
  public boolean hasFinishedFirstCheck() {
    if (!hasStarted
        && (firstChecks.stream().allMatch(check -> check.hasRun)
            || sinceStart.elapsed().compareTo(FIRST_CHECK_TIMEOUT) > 0)) {
      hasStarted = true;
    }
    return hasStarted && checksAwaitingKey.isEmpty();
  }

  /**
   * Returns the fences that this node has found for its tasks, which the groups may lack. Does no
   * I/O.
   */
  public Collection<StandbyStore.Fence> getFences() {
    return fences;
  }

  static StandbyStore.Fence createFence(
      TaskName task, IncarnationId incarnation, KeyRanges ranges, String successorClusterId) {
    return new StandbyStore.Fence(
        "successor-of-" + incarnation,
        ranges,
        "the backup of task '%s' names cluster '%s' as this cluster's successor, after the promotion of a standby or a continued restore"
            .formatted(task, successorClusterId));
  }

  private void pollTasks() {
    List<TaskCheck> checks = updateChecks(registry.getCachedState());
    if (!checks.isEmpty() && drawPoll()) {
      checks.forEach(check -> check.startCheck(/* replicatesFence= */ true));
    } else {
      checksAwaitingKey.forEach(check -> check.startCheck(/* replicatesFence= */ false));
    }
  }

  /** Any fixed set of nodes can be lost while others take writes, so each sample is random. */
  private boolean drawPoll() {
    return ThreadLocalRandom.current().nextDouble() * nodeCounter.getAsInt() < SAMPLE_NODE_COUNT;
  }

  private List<TaskCheck> updateChecks(RegistryState state) {
    checksByIncarnation
        .values()
        .removeIf(
            check ->
                state
                        .findTask(check.spec.incarnation())
                        .filter(task -> task.intent() != TaskIntent.REMOVE)
                        .isEmpty()
                    && check.tryClose());
    for (TaskRecord task : state.tasks()) {
      if (task.intent() != TaskIntent.REMOVE) {
        checksByIncarnation.computeIfAbsent(task.getIncarnation(), _ -> new TaskCheck(task.spec()));
      }
    }
    return List.copyOf(checksByIncarnation.values());
  }

  @Override
  public void close() {
    pollTask.close();
    executor.shutdownNow();
    checksByIncarnation.values().removeIf(TaskCheck::tryClose);
  }

  /** Each task has its own thread, so that one's storage does not delay another's. */
  private final class TaskCheck {
    final TaskSpec spec;
    final Semaphore idlePermit = new Semaphore(1);
    volatile boolean hasRun;
    volatile StandbyStore.@Nullable Fence fence;
    private @Nullable ObjectStore storage;
    private @Nullable Encryption encryption;
    private boolean isReplicated;

    TaskCheck(TaskSpec spec) {
      this.spec = spec;
    }

    void startCheck(boolean replicatesFence) {
      if (idlePermit.tryAcquire()) {
        executor.execute(
            () -> {
              try {
                runCheck(replicatesFence);
              } catch (RuntimeException e) {
                // The task's status already reports a fault of its storage.
                logger.debug("Cannot look for a successor of task {}", spec.name(), e);
                closeStorage();
              } finally {
                hasRun = true;
                idlePermit.release();
              }
            });
      }
    }

    private void runCheck(boolean replicatesFence) {
      if (fence == null) {
        readSuccessor().ifPresent(this::addFence);
        checksAwaitingKey.remove(this);
        hasRun = true;
      }
      StandbyStore.Fence found = fence;
      if (found != null && !isReplicated && replicatesFence) {
        try (StandbyStore store = storeOpener.get()) {
          store.setFinalFence(found);
        }
        // The successor has not ended a destination that it skipped.
        registry.updateDestinations(
            destinations -> destinations.failTask(spec.getTaskId(), found.reason()));
        isReplicated = true;
      }
    }

    /** Only a checkpoint that names a successor needs the keyset. */
    private Optional<Successor> readSuccessor() {
      if (storage == null) {
        storage = ObjectStores.open(spec.storageUrl());
      }
      var layout = new BackupLayout(spec.name(), spec.incarnation());
      Checkpoint checkpoint = new BackupCatalog(storage).readCheckpoint(layout);
      if (checkpoint.lifecycle().successor().isEmpty()) {
        return Optional.empty();
      }
      if (encryption == null) {
        checksAwaitingKey.add(this);
        try {
          encryption = Encryption.load(spec.findKeysetFile().orElse(null));
        } catch (KeysetException e) {
          checksAwaitingKey.remove(this);
          throw e;
        }
      }
      return new Succession(storage, layout, encryption).findSuccessor(checkpoint);
    }

    private void addFence(Successor successor) {
      StandbyStore.Fence found =
          createFence(spec.name(), spec.incarnation(), spec.ranges(), successor.clusterId());
      logger.warn("Ranges {} are read-only: {}", spec.ranges(), found.reason());
      fences.add(found);
      fence = found;
    }

    boolean tryClose() {
      boolean isIdle = idlePermit.tryAcquire();
      if (isIdle) {
        closeStorage();
        fences.remove(fence);
        checksAwaitingKey.remove(this);
      }
      return isIdle;
    }

    private void closeStorage() {
      if (storage != null) {
        storage.close();
        storage = null;
      }
    }
  }
}
