package io.tidemark.coordinator;

import static java.util.Objects.requireNonNull;

import com.google.common.base.Ticker;
import io.prometheus.metrics.model.registry.PrometheusRegistry;
import io.tidemark.api.proto.TaskQueryGrpc;
import io.tidemark.api.store.EmbeddedAdapter;
import io.tidemark.api.store.ShardedAdapter;
import io.tidemark.api.store.SidecarAdapter;
import io.tidemark.api.store.StoreAdapter;
import io.tidemark.archive.BackupLayout;
import io.tidemark.coordinator.admin.TaskAdminService;
import io.tidemark.coordinator.admin.TaskQueryService;
import io.tidemark.coordinator.admin.TaskRestarter;
import io.tidemark.coordinator.context.ClockStepRecorder;
import io.tidemark.coordinator.context.CoordinatorContext;
import io.tidemark.coordinator.context.StorageCache;
import io.tidemark.coordinator.failover.OwnerHealthChecks;
import io.tidemark.coordinator.failover.StandbyWarmUp;
import io.tidemark.coordinator.heap.HeapMonitor;
import io.tidemark.coordinator.owner.OwnerService;
import io.tidemark.coordinator.status.StandbyMetrics;
import io.tidemark.coordinator.status.StatusMonitor;
import io.tidemark.coordinator.status.StatusPage;
import io.tidemark.coordinator.status.StatusReader;
import io.tidemark.coordinator.status.TaskMetrics;
import io.tidemark.metadata.MetadataClient;
import io.tidemark.metadata.election.Candidate;
import io.tidemark.metadata.topology.MemberRole;
import io.tidemark.metadata.topology.Membership;
import io.tidemark.metadata.watchdog.TermWatchdog;
import io.tidemark.registry.standby.StandbyRegistry;
import io.tidemark.registry.timeline.TimelineSourceStore;
import io.tidemark.runtime.ServerContext;
import io.tidemark.runtime.concurrent.PeriodicTask;
import io.tidemark.runtime.rpc.Role;
import io.tidemark.runtime.rpc.RpcServer;
import io.tidemark.storage.ObjectStore;
import java.time.Duration;
import java.util.Map;
import java.util.function.Function;

/**
 * The coordinator role: serves task commands and status, and owns all tasks while it is elected.
 */
public final class Coordinator implements AutoCloseable {
  private static final Duration STATUS_READ_TIMEOUT = Duration.ofMillis(1500);
  private static final Duration WARM_UP_INTERVAL = Duration.ofSeconds(5);
  private static final Duration KEYSET_INTERVAL = Duration.ofSeconds(5);
  private static final Duration RESTART_INTERVAL = Duration.ofSeconds(1);
  private static final Duration CLOCK_STEP_INTERVAL = Duration.ofSeconds(1);

  private final CoordinatorContext context;
  private final Membership.Registration registration;
  private final Candidate candidate;
  private final HeapMonitor heapMonitor;
  private final StatusMonitor statusMonitor;
  private final TaskMetrics taskMetrics;
  private final StandbyMetrics standbyMetrics;
  private final PeriodicTask warmUpTask;
  private final PeriodicTask clockStepTask;
  private final PeriodicTask restartTask;
  private final PeriodicTask keysetTask;

  /** Adds the role's services to {@code server}, and joins the election. */
  private Coordinator(ServerContext server, CoordinatorContext context) {
    this.context = context;
    MetadataClient metadata = context.metadata();
    context.getRegistry().saveUnrecordedEndsVersion();
    registration = metadata.registerServer(server, MemberRole.COORDINATOR);
    heapMonitor = new HeapMonitor(context);
    var watchdog =
        new TermWatchdog(
            metadata,
            MemberRole.COORDINATOR,
            context.channels(),
            new OwnerHealthChecks(context)::probeDuties,
            OwnerHealthChecks.TIMEOUT,
            Ticker.systemTicker());
    var ownerService = new OwnerService(context, watchdog, heapMonitor);
    var statusReader =
        new StatusReader(metadata, context.channels(), context.storages(), STATUS_READ_TIMEOUT);
    statusMonitor = new StatusMonitor(statusReader);
    taskMetrics = new TaskMetrics(statusMonitor);
    PrometheusRegistry.defaultRegistry.register(taskMetrics);
    standbyMetrics = new StandbyMetrics(StandbyRegistry.of(metadata));
    PrometheusRegistry.defaultRegistry.register(standbyMetrics);
    server
        .getHttpEndpoint()
        .addHandler(
            "/",
            new StatusPage(
                server.getName(), statusReader, statusMonitor, standbyMetrics::findStatus));
    RpcServer rpcServer = server.getRpcServer();
    rpcServer.addService(ownerService, Role.READER);
    rpcServer.addService(watchdog, Role.NODE);
    rpcServer.addService(new TaskAdminService(context, heapMonitor), Role.ADMIN);
    rpcServer.addService(
        new TaskQueryService(context, statusReader),
        Role.READER,
        Map.of(TaskQueryGrpc.getPollCheckpointMethod(), Role.CLIENT));
    warmUpTask =
        PeriodicTask.start("warm-up", WARM_UP_INTERVAL, new StandbyWarmUp(context, heapMonitor));
    clockStepTask =
        PeriodicTask.start(
            "record-clock-steps",
            CLOCK_STEP_INTERVAL,
            new ClockStepRecorder(
                context.name(),
                context.sourceStore(),
                context.getRegistry()::getCachedState,
                context.storages()));
    keysetTask =
        PeriodicTask.start(
            "preload-keysets",
            KEYSET_INTERVAL,
            new KeysetPreloader(context.getRegistry()::getCachedState));
    var restarter = new TaskRestarter(context, heapMonitor);
    restartTask =
        PeriodicTask.start(
            "restart-tasks",
            RESTART_INTERVAL,
            () -> {
              if (ownerService.isOwner()) {
                restarter.restartTasks();
              }
            });
    candidate = metadata.joinElection(server, MemberRole.COORDINATOR, ownerService);
  }

  /**
   * Starts a coordinator for the store whose {@link StoreAdapter} serves the configuration.
   *
   * @param storeFactory opens a storage URL
   */
  public static Coordinator start(
      ServerContext server, Function<String, ObjectStore> storeFactory) {

    StoreAdapter adapter = StoreAdapter.loadAdapter(server.getConfig().source());
    MetadataClient metadata =
        MetadataClient.connectServer(server.getConfig(), MetadataClient.ELECTION_SESSION_TIMEOUT);
    var storages = new StorageCache(storeFactory);
    return new Coordinator(
        server,
        new CoordinatorContext(
            server.getName(),
            metadata,
            server.getChannelPool(),
            storages,
            switch (adapter) {
              case EmbeddedAdapter embedded -> embedded.openSourceStore(server, metadata);
              case SidecarAdapter sidecar ->
                  new TimelineSourceStore(
                      metadata,
                      sidecar.openSource(requireNonNull(server.getConfig().source())),
                      task ->
                          storages
                              .getStore(task.storageUrl())
                              .readTime(
                                  new BackupLayout(task.name(), task.incarnation())
                                      .getRootDirectory()));
              case ShardedAdapter sharded ->
                  new ShardedSourceStore(
                      sharded.openSource(requireNonNull(server.getConfig().source())));
              default ->
                  throw new IllegalArgumentException(
                      "adapter %s implements none of EmbeddedAdapter, SidecarAdapter and ShardedAdapter"
                          .formatted(adapter.getClass().getName()));
            }));
  }

  /** Leaves the election first, so that a successor takes over without waiting for a timeout. */
  @Override
  public void close() {
    candidate.close();
    heapMonitor.close();
    warmUpTask.close();
    clockStepTask.close();
    restartTask.close();
    keysetTask.close();
    PrometheusRegistry.defaultRegistry.unregister(taskMetrics);
    PrometheusRegistry.defaultRegistry.unregister(standbyMetrics);
    statusMonitor.close();
    registration.close();
    context.sourceStore().close();
    context.metadata().close();
    context.storages().close();
  }
}
