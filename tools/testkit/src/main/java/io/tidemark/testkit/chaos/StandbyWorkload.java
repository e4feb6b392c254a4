package io.tidemark.testkit.chaos;

import static io.tidemark.testkit.checker.Guarantee.BOUNDED_LAG;
import static io.tidemark.testkit.checker.Guarantee.EXACT_STANDBY;

import com.google.common.util.concurrent.Uninterruptibles;
import io.tidemark.api.Key;
import io.tidemark.api.KeyRanges;
import io.tidemark.api.StateChecksum;
import io.tidemark.api.TidemarkException;
import io.tidemark.api.Timestamps;
import io.tidemark.client.CommitResult;
import io.tidemark.client.Snapshot;
import io.tidemark.client.TidemarkClient;
import io.tidemark.launcher.LocalCluster;
import io.tidemark.testkit.checker.Findings;
import io.tidemark.testkit.fault.DiskFaults;
import io.tidemark.testkit.fault.Fault;
import io.tidemark.testkit.fault.FaultCluster;
import io.tidemark.testkit.fault.FaultInjector;
import io.tidemark.testkit.fault.FaultKind;
import io.tidemark.testkit.standby.StandbyCommands;
import io.tidemark.testkit.workload.ChurnOptions;
import io.tidemark.testkit.workload.ChurnWorkload;
import java.io.IOException;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Random;
import java.util.concurrent.ConcurrentNavigableMap;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import tools.jackson.databind.JsonNode;

/**
 * A standby in a second cluster, with churn and faults of its own. It is read all the time, and at
 * the end promoted by a command that is killed until one run finishes.
 */
final class StandbyWorkload implements AutoCloseable {
  private static final Duration READ_INTERVAL = Duration.ofSeconds(1);

  /** Covers the longest round of the source, and its recovery. */
  private static final Duration CATCH_UP_TIMEOUT = RecoveryMonitor.RECOVERY_TIMEOUT.multipliedBy(3);

  private final ChaosOptions options;
  private final Findings findings;
  private final Consumer<String> progress;
  private final FaultCluster faultCluster;
  private final StandbyCommands commands;
  private final Random random;
  private final ConcurrentNavigableMap<Long, StateChecksum> checksumsByTs =
      new ConcurrentSkipListMap<>();

  StandbyWorkload(
      ChaosOptions options,
      StandbyCommands commands,
      Findings findings,
      Consumer<String> progress) {
    this.options = options;
    this.commands = commands;
    this.findings = findings;
    this.progress = progress;
    faultCluster = FaultCluster.attachProxies(commands.cluster());
    random = new Random(options.seed() + 1);
  }

  /** Returns the state that each read has seen. */
  Map<Long, StateChecksum> getChecksums() {
    return checksumsByTs;
  }

  /** Starts the standby, and injects faults into it while {@code isRunning}. */
  void followUnderFaults(BooleanSupplier isRunning)
      throws IOException, InterruptedException, ExecutionException {
    LocalCluster cluster = commands.cluster();
    if (options.needsDiskLibrary()) {
      DiskFaults.preloadLibrary(cluster);
    }
    cluster.startCluster();
    commands.startStandby();
    var churn =
        new ChurnWorkload(
            cluster.loadConfig(),
            new ChurnOptions(
                options.churnPerMinute(), options.duration().plusHours(1), options.seed()));
    var isFinished = new AtomicBoolean();
    try (ExecutorService executor = Executors.newVirtualThreadPerTaskExecutor();
        var client = TidemarkClient.connect(cluster.loadConfig())) {
      Future<?> reads =
          executor.submit(
              () -> {
                while (!isFinished.get()) {
                  readState(client);
                  Uninterruptibles.sleepUninterruptibly(READ_INTERVAL);
                }
              });
      try {
        awaitCatchUp(List.of());
        var _ = executor.submit(churn::runChurn);
        runFaultRounds(isRunning);
      } finally {
        churn.requestStop();
        isFinished.set(true);
      }
      reads.get();
    }
  }

  private void runFaultRounds(BooleanSupplier isRunning) throws IOException, InterruptedException {
    LocalCluster cluster = commands.cluster();
    List<FaultKind> kinds =
        options.faultKinds().stream()
            .filter(kind -> kind.getLayer() != FaultKind.Layer.STORAGE)
            .toList();
    var planner = new FaultPlanner(kinds, cluster.listProcesses(), random);
    while (!kinds.isEmpty() && isRunning.getAsBoolean() && findings.getViolations().isEmpty()) {
      List<Fault> faults = planner.planRound().subList(0, 1);
      progress.accept(Instant.now() + " standby: " + faults);
      new FaultInjector(faultCluster, faults.getFirst()).injectFault();
      cluster.listProcesses().forEach(process -> cluster.waitUntilHealthy(process.name()));
      awaitCatchUp(faults);
    }
  }

  private void awaitCatchUp(List<Fault> faults) throws IOException, InterruptedException {
    try {
      var _ = commands.awaitAppliedTs(Timestamps.fromInstant(Instant.now()), CATCH_UP_TIMEOUT);
    } catch (TidemarkException e) {
      findings.checkCondition(BOUNDED_LAG, false, "after %s: %s", faults, e.getMessage());
    }
  }

  private void readState(TidemarkClient client) {
    try {
      Snapshot snapshot = client.openSnapshot();
      StateChecksum checksum = snapshot.computeChecksum(KeyRanges.ALL);
      long readTs = snapshot.getTimestamp();
      long previousTs = checksumsByTs.isEmpty() ? 0 : checksumsByTs.lastKey();
      StateChecksum previous = checksumsByTs.put(readTs, checksum);
      findings.checkCondition(
          EXACT_STANDBY,
          previous == null || previous.equals(checksum),
          "two reads at %d differ",
          readTs);
      findings.checkCondition(
          EXACT_STANDBY,
          readTs >= previousTs,
          "a read at %d followed one at %d",
          readTs,
          previousTs);
    } catch (TidemarkException _) {
      // A fault may refuse a read, but not falsify it.
    }
  }

  /** Promotes the standby once the source has published {@code finalTs}, its last write. */
  void promoteWithKills(long finalTs) throws IOException, InterruptedException {
    Optional<JsonNode> output = Optional.empty();
    int runCount = 0;
    for (long lifetimeMillis = 1000; output.isEmpty(); runCount++) {
      output = commands.tryPromoteStandby(Duration.ofMillis(lifetimeMillis));
      lifetimeMillis += random.nextLong(lifetimeMillis / 3);
    }
    long promotedTs = output.get().get("promoted_ts").asLong();
    progress.accept("Promoted the standby in run " + runCount);
    findings.checkCondition(
        EXACT_STANDBY, promotedTs >= finalTs, "promoted at %d, before %d", promotedTs, finalTs);
    try (var client = TidemarkClient.connect(commands.cluster().loadConfig())) {
      checksumsByTs.put(promotedTs, client.openSnapshot().computeChecksum(KeyRanges.ALL));
      CommitResult result = client.runTransaction(it -> it.delete(Key.ofUtf8("z")));
      findings.checkCondition(
          EXACT_STANDBY, result instanceof CommitResult.Committed, "the first write: %s", result);
    }
  }

  @Override
  public void close() {
    faultCluster.close();
  }
}
