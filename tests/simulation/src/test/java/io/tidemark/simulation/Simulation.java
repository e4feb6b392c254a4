package io.tidemark.simulation;

import static io.tidemark.simulation.check.Violations.checkProperty;
import static java.util.Objects.requireNonNull;

import com.google.common.collect.Multiset;
import io.tidemark.api.IncarnationId;
import io.tidemark.api.Key;
import io.tidemark.simulation.backup.Agent;
import io.tidemark.simulation.backup.Backup;
import io.tidemark.simulation.backup.Coordinators;
import io.tidemark.simulation.backup.Tasks;
import io.tidemark.simulation.check.CommitHistory;
import io.tidemark.simulation.cluster.BackgroundWork;
import io.tidemark.simulation.cluster.Cluster;
import io.tidemark.simulation.cluster.Group;
import io.tidemark.simulation.cluster.MachineFactory;
import io.tidemark.simulation.cluster.Standby;
import io.tidemark.simulation.cluster.Workload;
import io.tidemark.simulation.environment.Environment;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Set;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;

/**
 * One seeded run. Safety is checked at each step that could violate it. Then the faults stop and
 * the checkpoints must advance under load; then the load stops and nothing may be left behind.
 */
final class Simulation implements AutoCloseable {
  private static final Duration FAULT_DURATION = Duration.ofSeconds(60);

  /** Delayed messages, outages and deposed owners last up to 15 seconds beyond the last fault. */
  private static final int RECOVERY_TIMEOUT_SECONDS = 60;

  private final Environment environment;
  private final Cluster cluster;
  private final Tasks tasks;
  private final Workload workload;
  private final @Nullable Standby standby;
  private final @Nullable Workload standbyWorkload;

  private Simulation(
      Environment environment,
      MachineFactory machineFactory,
      Path scratchDirectory,
      boolean hasStandby) {
    this.environment = environment;
    var history = new CommitHistory();
    cluster = new Cluster(environment, history, machineFactory);
    environment.runFor(Duration.ofSeconds(1));
    standby = hasStandby ? new Standby(environment, history, machineFactory) : null;
    tasks = new Tasks(environment, history);
    workload = new Workload(environment, cluster, history);
    new BackgroundWork(environment, cluster).scheduleWork(tasks::getRegistry, scratchDirectory);
    if (standby == null) {
      standbyWorkload = null;
    } else {
      standby.scheduleWork(tasks::getPublishedTs);
      standbyWorkload = Workload.startRegionChanges(environment, standby.getCluster());
      new BackgroundWork(environment, standby.getCluster())
          .scheduleWork(tasks::getRegistry, scratchDirectory);
    }
    var coordinators = new Coordinators(environment, cluster, tasks);
    Cluster.NODES.forEach(
        node -> new Agent(environment, cluster, tasks, coordinators, node).scheduleWork());
  }

  /** Returns the counters of the run, or throws an error that names the seed. */
  static Multiset<String> runSeed(long seed, MachineFactory machineFactory, Path scratchDirectory) {
    return runSeed(seed, machineFactory, scratchDirectory, /* hasStandby= */ false);
  }

  static Multiset<String> runSeed(
      long seed, MachineFactory machineFactory, Path scratchDirectory, boolean hasStandby) {
    var environment = new Environment(seed);
    try (var simulation =
        new Simulation(environment, machineFactory, scratchDirectory, hasStandby)) {
      simulation.runPhases();
      return environment.getCounters();
    } catch (AssertionError | RuntimeException failure) {
      throw new AssertionError(
          "seed %d: %s (%s)".formatted(seed, failure.getMessage(), environment), failure);
    }
  }

  @Override
  public void close() {
    cluster.listReplicas().forEach(replica -> replica.getMachine().close());
    if (standby != null) {
      standby.getCluster().listReplicas().forEach(replica -> replica.getMachine().close());
    }
  }

  private void runPhases() {
    environment.runFor(FAULT_DURATION);

    environment.stopFaults();
    tasks.stopOperator();
    awaitCheckpoints();

    workload.stopWorkload();
    awaitCondition("the end of all locks, pins, moves and ended streams", this::isQuiescent);
    awaitCheckpoints();

    for (Key key : CommitHistory.KEYS) {
      awaitCondition(
          "a read of key " + key, () -> cluster.checkRead(key, environment.issueTimestamp()));
    }
    cluster.listGroups().forEach(Group::replicateLog);
    tasks.listBackups().forEach(Backup::checkRestorable);
    if (standby != null) {
      checkStandby(standby);
    }
  }

  /** Without region changes, it must reach the checkpoint, and serve every key at its time. */
  private void checkStandby(Standby following) {
    requireNonNull(standbyWorkload).stopWorkload();
    long publishedTs = tasks.getPublishedTs();
    awaitCondition("the standby", () -> following.getAppliedTs() >= publishedTs);
    for (Key key : CommitHistory.KEYS) {
      awaitCondition(
          "a read of key %s from the standby".formatted(key),
          () -> following.getCluster().checkRead(key, following.getAppliedTs()));
    }
    following.getCluster().listGroups().forEach(Group::replicateLog);
  }

  /** Waits until every removal is finished and every other task has reached the present. */
  private void awaitCheckpoints() {
    long targetTs = environment.issueTimestamp();
    awaitCondition(
        "a checkpoint at " + targetTs,
        () ->
            tasks.getRegistry().tasks().stream()
                .allMatch(
                    task -> tasks.getBackup(task).getCheckpoint().getBaselineTs() >= targetTs));
  }

  private boolean isQuiescent() {
    Set<IncarnationId> liveIncarnations = tasks.getRegistry().listLiveIncarnations();
    return cluster.listGroups().stream()
        .map(Group::getLeaderMachine)
        .allMatch(
            machine ->
                machine.getStatus().lockCount() == 0
                    && machine.listOutgoingMoves().isEmpty()
                    && machine.listIncompleteImports().isEmpty()
                    && machine.listStoredPins(Long.MAX_VALUE, /* limit= */ 1).isEmpty()
                    && machine.listStreams().stream()
                        .allMatch(
                            stream ->
                                liveIncarnations.contains(
                                    new IncarnationId(stream.getIncarnation()))));
  }

  private void awaitCondition(String description, BooleanSupplier condition) {
    for (int elapsedSeconds = 0; !condition.getAsBoolean(); elapsedSeconds++) {
      checkProperty(
          elapsedSeconds < RECOVERY_TIMEOUT_SECONDS, "timed out waiting for %s", description);
      environment.runFor(Duration.ofSeconds(1));
    }
  }
}
