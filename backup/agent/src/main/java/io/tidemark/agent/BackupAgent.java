package io.tidemark.agent;

import static java.util.Objects.requireNonNull;
import static java.util.concurrent.TimeUnit.NANOSECONDS;
import static java.util.stream.Collectors.toMap;

import com.google.common.collect.Comparators;
import com.google.common.collect.Lists;
import com.google.common.collect.Multimaps;
import com.google.common.collect.Sets;
import com.google.common.io.Closer;
import io.grpc.BindableService;
import io.grpc.Deadline;
import io.tidemark.agent.upload.RelayPeers;
import io.tidemark.api.IncarnationId;
import io.tidemark.api.TidemarkException;
import io.tidemark.api.UnavailableException;
import io.tidemark.api.feed.ChangeFeed;
import io.tidemark.api.feed.SnapshotSource;
import io.tidemark.metadata.MetadataClient;
import io.tidemark.metadata.topology.Member;
import io.tidemark.metadata.topology.MemberRole;
import io.tidemark.registry.task.RegistryState;
import io.tidemark.registry.task.TaskRecord;
import io.tidemark.registry.task.TaskRegistry;
import io.tidemark.runtime.ServerContext;
import io.tidemark.runtime.concurrent.Deadlines;
import io.tidemark.runtime.concurrent.Futures;
import io.tidemark.runtime.concurrent.PeriodicTask;
import io.tidemark.runtime.rpc.Role;
import io.tidemark.storage.ObjectStores;
import java.io.Closeable;
import java.time.Duration;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.FutureTask;
import java.util.function.Supplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The backup agent of one node. It runs every live task of the registry, and follows the records
 * that the owner forwards while the registry is unreachable. Thread-safe.
 */
public final class BackupAgent implements AutoCloseable {
  private static final Logger logger = LoggerFactory.getLogger(BackupAgent.class);
  private static final Duration RECONCILE_INTERVAL = Duration.ofSeconds(10);
  private static final Duration PROBE_TIMEOUT = Duration.ofSeconds(2);
  private static final int MAX_OBJECT_BYTES = 32 << 20;
  private static final int HEAP_TO_OBJECT_SIZE_RATIO = 32;

  private final AgentEnvironment environment;
  private final Supplier<RegistryState> cachedRegistry;
  private final SnapshotScanner snapshotScanner;
  private final ForwardedTasks forwardedTasks = new ForwardedTasks();

  /** Changed only while holding this object's monitor, which also guards {@code closed}. */
  private final Map<IncarnationId, TaskAgent> agents = new ConcurrentHashMap<>();

  private boolean closed;
  private volatile int liveTaskCount;

  /** {@code cachedRegistry} must not block, and the versions that it returns must not decrease. */
  BackupAgent(AgentEnvironment environment, Supplier<RegistryState> cachedRegistry) {
    this.environment = environment;
    this.cachedRegistry = cachedRegistry;
    snapshotScanner =
        new SnapshotScanner(
            environment.snapshotSource(),
            environment.config().snapshotBytesPerSecond(),
            Math.min(environment.maxObjectBytes(), environment.totalObjectBytes() / 2));
    environment
        .feed()
        .addLeadershipListener(
            () -> agents.values().forEach(agent -> agent.getFlushLoop().handleNewLeadership()));
  }

  /**
   * Starts an agent for a store, and makes it known to the coordinators: it registers the process
   * as a node, unless the store has already done so with {@code metadata}.
   */
  public static Closeable start(
      ServerContext context,
      MetadataClient metadata,
      ChangeFeed feed,
      SnapshotSource snapshotSource) {
    Closer parts = Closer.create();
    if (!metadata.hasRegisteredServer()) {
      parts.register(metadata.registerServer(context, MemberRole.NODE)::close);
    }
    parts.register(
        start(
            context,
            TaskRegistry.of(metadata),
            feed,
            snapshotSource,
            () -> metadata.getMembership().getCachedMembers(MemberRole.NODE)));
    return parts;
  }

  /**
   * Starts an agent without registering it, and serves its API on the RPC port of {@code context}.
   *
   * @param nodes returns, without I/O, the nodes whose agents may combine their uploads
   */
  public static Closeable start(
      ServerContext context,
      TaskRegistry registry,
      ChangeFeed feed,
      SnapshotSource snapshotSource,
      Supplier<List<Member>> nodes) {
    var environment =
        new AgentEnvironment(
            context.getName(),
            context.getConfig().backup(),
            feed,
            snapshotSource,
            ObjectStores::open,
            MAX_OBJECT_BYTES,
            Runtime.getRuntime().maxMemory() / HEAP_TO_OBJECT_SIZE_RATIO,
            registry::failTask,
            new RelayPeers(
                nodes, node -> context.getChannelPool().getChannel(node.name(), node.address())));
    var agent = new BackupAgent(environment, registry::getCachedState);
    context.getRpcServer().addService(agent.createService(), Role.NODE);
    feed.monitorUploads(agent::getUploadAges);

    PeriodicTask reconciler =
        PeriodicTask.start("reconcile-tasks", RECONCILE_INTERVAL, agent::reconcileTasks);
    Runnable listener = reconciler::requestRun;
    registry.addListener(listener);
    listener.run();
    // A read refreshes the cache, and so notifies the listener, if a watch event was lost.
    PeriodicTask poller = PeriodicTask.start("read-tasks", RECONCILE_INTERVAL, registry::readState);
    return () -> {
      registry.removeListener(listener);
      poller.close();
      reconciler.close();
      agent.close();
    };
  }

  BindableService createService() {
    return new AgentService(
        this::getTaskAgent,
        forwardedTasks::recordTask,
        this::probeStorage,
        environment.storeFactory());
  }

  /** Starts, updates and stops task agents to match the cached registry. Does not block. */
  synchronized void reconcileTasks() {
    if (closed) {
      return;
    }
    List<TaskRecord> liveTasks = forwardedTasks.listLiveTasks(cachedRegistry.get());
    liveTaskCount = liveTasks.size();
    snapshotScanner.updateTasks(Lists.transform(liveTasks, TaskRecord::spec));
    for (TaskRecord task : liveTasks) {
      TaskAgent agent = agents.get(task.getIncarnation());
      if (agent != null && !agent.canRunTask(task)) {
        // The new agent starts a new run from the groups' cursors, as after a restart.
        Thread.startVirtualThread(requireNonNull(agents.remove(task.getIncarnation()))::close);
      }
      agents.computeIfAbsent(task.getIncarnation(), _ -> startTask(task)).updateTask(task);
    }
    Set<IncarnationId> liveIncarnations =
        Set.copyOf(Lists.transform(liveTasks, TaskRecord::getIncarnation));
    for (IncarnationId ended : Sets.difference(agents.keySet(), liveIncarnations).immutableCopy()) {
      logger.info("Stopping incarnation {}", ended);
      Thread.startVirtualThread(requireNonNull(agents.remove(ended))::close);
    }
  }

  @Override
  public synchronized void close() {
    closed = true;
    agents.values().forEach(TaskAgent::close);
    agents.clear();
  }

  private TaskAgent startTask(TaskRecord task) {
    logger.info("Starting task {}, incarnation {}", task.getName(), task.getIncarnation());
    return new TaskAgent(
        environment, task, snapshotScanner, new TaskBufferShare(environment, () -> liveTaskCount));
  }

  /** A task has stalled only if all its destinations have, so one's fault moves no group. */
  private Map<String, Duration> getUploadAges() {
    return agents.values().stream()
        .collect(toMap(TaskAgent::getTaskName, TaskAgent::getUploadAge, Comparators::min));
  }

  /** Returns the error of each task for which this node can upload to no destination, by name. */
  private Map<String, String> probeStorage() {
    Map<String, String> errors = new HashMap<>();
    Deadline deadline = Deadlines.createDeadline(PROBE_TIMEOUT);
    startStorageProbes()
        .forEach(
            (task, probe) -> {
              try {
                Futures.awaitResult(
                    probe, Duration.ofNanos(deadline.timeRemaining(NANOSECONDS)), "a test upload");
              } catch (TidemarkException e) {
                probe.cancel(true);
                errors.put(task, String.valueOf(e.getMessage()));
              }
            });
    return errors;
  }

  private Map<String, Future<?>> startStorageProbes() {
    Map<String, Future<?>> probes = new HashMap<>();
    Multimaps.index(agents.values(), TaskAgent::getTaskName)
        .asMap()
        .forEach(
            (task, destinations) -> {
              var probe = new FutureTask<>(() -> probeAnyDestination(destinations));
              Thread.startVirtualThread(probe);
              probes.put(task, probe);
            });
    return probes;
  }

  /** Returns when the first probe succeeds, so that a destination that hangs does not delay it. */
  private static Object probeAnyDestination(Collection<TaskAgent> destinations)
      throws InterruptedException {
    ExecutorService executor = Executors.newVirtualThreadPerTaskExecutor();
    try {
      return executor.invokeAny(
          destinations.stream()
              .map(agent -> Executors.callable(agent::probeStorage, agent))
              .toList());
    } catch (ExecutionException e) {
      throw new UnavailableException(String.valueOf(requireNonNull(e.getCause()).getMessage()), e);
    } finally {
      executor.shutdownNow();
    }
  }

  private TaskAgent getTaskAgent(IncarnationId incarnation) {
    reconcileTasks();
    TaskAgent agent = agents.get(incarnation);
    if (agent == null) {
      throw new UnavailableException(
          "node '%s' does not run incarnation %s".formatted(environment.node(), incarnation));
    }
    return agent;
  }
}
