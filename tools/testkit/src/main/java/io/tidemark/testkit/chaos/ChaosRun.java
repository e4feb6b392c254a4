package io.tidemark.testkit.chaos;

import static io.tidemark.testkit.checker.Guarantee.BOUNDED_LAG;
import static java.util.stream.Collectors.toMap;

import com.google.common.base.Stopwatch;
import com.google.common.collect.Maps;
import com.google.protobuf.ByteString;
import io.tidemark.api.Key;
import io.tidemark.api.KeyRanges;
import io.tidemark.api.TaskName;
import io.tidemark.api.TidemarkException;
import io.tidemark.api.UnavailableException;
import io.tidemark.archive.encryption.Keysets;
import io.tidemark.client.KeyValue;
import io.tidemark.client.TidemarkClient;
import io.tidemark.coordinator.client.TaskAdminClient;
import io.tidemark.launcher.LocalCluster;
import io.tidemark.launcher.plan.ClusterOptions;
import io.tidemark.runtime.concurrent.ConcurrentCalls;
import io.tidemark.runtime.config.ClusterConfig;
import io.tidemark.storage.ObjectStores;
import io.tidemark.storage.S3Settings;
import io.tidemark.testkit.chaos.ChaosResult.Round;
import io.tidemark.testkit.checker.Findings;
import io.tidemark.testkit.checker.HistoryChecker;
import io.tidemark.testkit.fault.DiskFaults;
import io.tidemark.testkit.fault.Fault;
import io.tidemark.testkit.fault.FaultCluster;
import io.tidemark.testkit.fault.FaultInjector;
import io.tidemark.testkit.fault.FaultKind;
import io.tidemark.testkit.fault.Leaders;
import io.tidemark.testkit.recording.LifecycleEvent.Bounds;
import io.tidemark.testkit.recording.Recorder;
import io.tidemark.testkit.recording.Recording;
import io.tidemark.testkit.standby.StandbyCommands;
import io.tidemark.testkit.workload.ChurnOptions;
import io.tidemark.testkit.workload.ChurnResult;
import io.tidemark.testkit.workload.ChurnWorkload;
import io.tidemark.testkit.workload.LedgerOptions;
import io.tidemark.testkit.workload.LedgerResult;
import io.tidemark.testkit.workload.LedgerWorkload;
import io.tidemark.testkit.workload.SharedKeys;
import io.tidemark.testkit.workload.StressOptions;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Collections;
import java.util.EnumSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.Random;
import java.util.Set;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Consumer;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** One fault run: starts a cluster, records it under load and faults, and checks the recording. */
public final class ChaosRun {
  private static final String MAIN_TASK = "main";
  private static final Duration RETENTION = Duration.ofSeconds(45);
  private static final StressOptions STRESS =
      new StressOptions(
          Duration.ofSeconds(20),
          Duration.ofSeconds(3),
          Duration.ofSeconds(60),
          /* burst= */ null,
          new SharedKeys(/* keyCount= */ 4, /* paymentsPerKeyPerSecond= */ 5));

  /** The checkpoint must advance during each of these, if it is the only fault. */
  private static final Set<FaultKind> PARTIAL_FAULTS =
      EnumSet.of(
          FaultKind.POWER_CUT,
          FaultKind.HUNG_DISK,
          FaultKind.NO_MEMORY,
          FaultKind.WRONG_CERTIFICATE,
          FaultKind.ISOLATE_FROM_PEERS,
          FaultKind.CUT_LINKS,
          FaultKind.CUT_FROM_NODES,
          FaultKind.CUT_FROM_SOME_NODES,
          FaultKind.CUT_FROM_CLIENTS,
          FaultKind.ISOLATE_EXCEPT_METADATA,
          FaultKind.DROP_LARGE_PACKETS,
          FaultKind.DROP_LARGE_PACKETS_ON_LINKS,
          FaultKind.NO_FILE_DESCRIPTORS,
          FaultKind.NO_THREADS,
          FaultKind.READ_ONLY_DISK,
          FaultKind.FOREIGN_PROCESS,
          FaultKind.CLOCK_OFF_BY_AN_HOUR);

  private static final int MAX_PARTIAL_FAULT_LAG_SECONDS = 10;

  private final ChaosOptions options;
  private final Consumer<String> progress;
  private final Recording recording;
  private final Random random;
  private final Findings findings = new Findings();
  private final List<Round> rounds = new ArrayList<>();
  private final ExecutorService executor = Executors.newVirtualThreadPerTaskExecutor();

  private record LoadResult(
      LedgerResult ledger, ChurnResult churn, long finalTs, Map<Key, ByteString> finalState) {}

  public ChaosRun(ChaosOptions options, Consumer<String> progress) {
    this.options = options;
    this.progress = progress;
    this.recording = new Recording(options.directory().resolve("recording"));
    this.random = new Random(options.seed());
  }

  public ChaosResult runAndCheck() throws IOException, InterruptedException {
    LocalCluster cluster = LocalCluster.create(options.directory(), options.cluster());
    try (var faultCluster = FaultCluster.attachProxies(cluster);
        var _ = faultCluster.routeClients();
        StandbyWorkload standby = createStandby(cluster)) {
      LoadResult load = recordRun(faultCluster, standby);
      progress.accept("Checking the recording in " + recording.directory());
      var checker = new HistoryChecker(recording, findings);
      checker.checkSourceState(load.finalState(), load.finalTs());
      if (standby != null) {
        standby.getChecksums().forEach(checker::checkStandbyState);
      }
      var s3Settings = S3Settings.fromEnvironment(cluster.getEnvironment());
      checker.checkRecording(
          task -> ObjectStores.open(task.toStorageUrl(cluster.getStorageUrl()), s3Settings),
          /* sampleCount= */ 3,
          random);
      return new ChaosResult(
          rounds, load.ledger(), load.churn(), findings.getCheckCounts(), findings.getViolations());
    } catch (ExecutionException e) {
      throw new TidemarkException("the fault run failed: " + e.getCause(), e);
    } finally {
      executor.shutdownNow();
    }
  }

  private @Nullable StandbyWorkload createStandby(LocalCluster source) {
    ClusterOptions clusterOptions = options.standbyCluster();
    if (clusterOptions == null) {
      return null;
    }
    LocalCluster cluster =
        StandbyCommands.createCluster(
            source, options.directory().resolve("standby"), clusterOptions);
    Optional<Path> keysetFile =
        Optional.of(recording.getKeysetFile()).filter(_ -> options.encrypted());
    return new StandbyWorkload(
        options, new StandbyCommands(source, cluster, MAIN_TASK, keysetFile), findings, progress);
  }

  private LoadResult recordRun(FaultCluster faultCluster, @Nullable StandbyWorkload standby)
      throws IOException, InterruptedException, ExecutionException {
    LocalCluster cluster = faultCluster.cluster();
    ClusterConfig config = cluster.loadConfig();
    Duration maxDuration = options.duration().plusHours(1);
    var ledgerOptions =
        LedgerOptions.of(options.writesPerSecond(), maxDuration, options.seed()).withStress(STRESS);
    var churn =
        new ChurnWorkload(
            config, new ChurnOptions(options.churnPerMinute(), maxDuration, options.seed()));
    if (options.needsDiskLibrary()) {
      DiskFaults.preloadLibrary(cluster);
    }
    cluster.startCluster();
    try (var recorder = new Recorder(recording, cluster.getStorageUrl());
        var client = TidemarkClient.connect(config);
        var admin =
            TaskAdminClient.connect(config, S3Settings.fromEnvironment(cluster.getEnvironment()))) {
      faultCluster.storage().addListener(recorder::recordStorageWrite);
      if (options.encrypted()) {
        Keysets.createKeyset(recording.getKeysetFile());
      }
      long warmUpTs = warmUpTransactions(client);
      var tasks =
          new TaskCommandWorkload(
              admin,
              cluster.getStorageUrl(),
              options.destinationCount(),
              recording.findKeysetFile(),
              recorder);
      List<RecoveryMonitor> monitors =
          tasks
              .startTask(
                  MAIN_TASK, List.of(new Bounds("", "")), RETENTION, UnaryOperator.identity())
              .stream()
              .map(RecoveryMonitor::new)
              .toList();
      monitors.forEach(monitor -> faultCluster.storage().addListener(monitor::observeWrite));

      var ledger = new LedgerWorkload(config, ledgerOptions, recorder::recordTransaction);
      Future<LedgerResult> ledgerResult = executor.submit(ledger::runPayments);
      Future<ChurnResult> churnResult = executor.submit(churn::runChurn);
      Future<?> taskCycles =
          executor.submit(
              () -> {
                tasks.cycleTask(new Random(options.seed()), warmUpTs, () -> !ledgerResult.isDone());
                return null;
              });
      Instant endTime = Instant.now().plus(options.duration());
      // The first round has no faults: it waits for the first checkpoint. Before that, commands
      // that read the backup fail at once, so their workloads would only keep starting JVMs.
      boolean hasStarted = runRound(faultCluster, List.of(), monitors, ledger);
      var commands = new BackupCommands(cluster, MAIN_TASK, recording);
      var tenant =
          new RollbackWorkload(
              client, commands, recorder, new Random(options.seed()), () -> !ledgerResult.isDone());
      Future<Integer> rollbacks = executor.submit(tenant::runRollbacks);
      Future<?> tenantReads =
          executor.submit(
              () -> {
                tenant.runReads(rollbacks::isDone);
                return null;
              });
      Future<Boolean> copies =
          executor.submit(
              () ->
                  new CopyWorkload(commands, recording)
                      .runCopies(new Random(options.seed()), () -> !ledgerResult.isDone()));
      var hasFaults = new AtomicBoolean(hasStarted);
      Future<?> following =
          executor.submit(
              () -> {
                if (standby != null) {
                  standby.followUnderFaults(hasFaults::get);
                }
                return null;
              });
      if (hasStarted) {
        runFaultRounds(faultCluster, monitors, ledger, endTime);
      }
      hasFaults.set(false);
      following.get();
      ledger.requestStop();
      churn.requestStop();
      churnResult.get();
      taskCycles.get();
      progress.accept("Rollbacks that committed: " + rollbacks.get());
      tenantReads.get();
      findings.checkCondition(
          BOUNDED_LAG, copies.get(), "the last backup copy failed; see copy.log");

      long finalTs =
          admin.waitForCheckpoint(
              new TaskName(MAIN_TASK), OptionalLong.empty(), RecoveryMonitor.RECOVERY_TIMEOUT);
      var finalState =
          client.openSnapshot().scan(KeyRanges.ALL).collect(toMap(KeyValue::key, KeyValue::value));
      if (standby != null) {
        standby.promoteWithKills(finalTs);
      }
      return new LoadResult(ledgerResult.get(), churnResult.get(), finalTs, finalState);
    }
  }

  /**
   * Loads the classes of a transaction in this process and on the nodes, without changing any
   * value. The first one takes seconds, in which an open-loop workload would build up a backlog.
   *
   * @return a timestamp after that transaction, which the history does not record
   */
  private static long warmUpTransactions(TidemarkClient client) {
    List<Key> keys = Stream.of("a/0", "a/8", "a/f", "z").map(Key::ofUtf8).toList();
    var _ =
        client.runTransaction(
            transaction -> {
              var _ = transaction.getAll(keys);
              keys.forEach(transaction::delete);
            });
    return client.fetchTimestamp();
  }

  private void runFaultRounds(
      FaultCluster faultCluster,
      List<RecoveryMonitor> monitors,
      LedgerWorkload ledger,
      Instant endTime)
      throws InterruptedException, ExecutionException {
    LocalCluster cluster = faultCluster.cluster();
    boolean hasRecovered = true;
    var leaders = new Leaders(cluster);
    for (RoundScript script : options.scripts()) {
      hasRecovered =
          hasRecovered
              && runRound(
                  faultCluster,
                  script.createFaults(leaders::resolveTarget, random),
                  monitors,
                  ledger);
    }
    var planner = new FaultPlanner(options.faultKinds(), cluster.listProcesses(), random);
    while (options.scripts().isEmpty()
        && Instant.now().isBefore(endTime)
        && findings.getViolations().isEmpty()) {
      var _ = runRound(faultCluster, planner.planRound(), monitors, ledger);
    }
  }

  /** Returns whether the cluster has recovered from {@code faults}. */
  private boolean runRound(
      FaultCluster faultCluster,
      List<Fault> faults,
      List<RecoveryMonitor> monitors,
      LedgerWorkload ledger)
      throws InterruptedException, ExecutionException {
    progress.accept(Instant.now() + " " + faults);
    long initialCommitCount = ledger.getCommittedCount();
    var stopwatch = Stopwatch.createStarted();
    injectFaults(faultCluster, faults, monitors);
    double commitsPerSecond =
        (ledger.getCommittedCount() - initialCommitCount)
            * 1e3
            / Math.max(1, stopwatch.elapsed().toMillis());
    stopwatch.reset().start();
    boolean hasRecovered =
        !ConcurrentCalls.mapAll(
                monitors, monitors.size(), monitor -> waitUntilRecovered(monitor, ledger))
            .contains(false);
    Map<RecoveryMonitor, Double> maxLags = Maps.toMap(monitors, RecoveryMonitor::takeMaxLagSeconds);
    checkOtherDestinations(faults, monitors, maxLags);
    findings.checkCondition(
        BOUNDED_LAG,
        hasRecovered,
        "no recovery within %s after %s",
        RecoveryMonitor.RECOVERY_TIMEOUT,
        faults);
    var round =
        new Round(
            faults,
            commitsPerSecond,
            Collections.max(maxLags.values()),
            stopwatch.elapsed().toMillis() / 1e3);
    rounds.add(round);
    if (faults.size() == 1 && PARTIAL_FAULTS.contains(faults.getFirst().kind())) {
      findings.checkCondition(
          BOUNDED_LAG,
          round.maxLagSeconds() <= MAX_PARTIAL_FAULT_LAG_SECONDS,
          "a lag of %s s under %s; the limit is %s s",
          round.maxLagSeconds(),
          faults,
          MAX_PARTIAL_FAULT_LAG_SECONDS);
    }
    progress.accept(
        "  %.0f commits/s, maximum lag %.1f s, recovery %.1f s"
            .formatted(commitsPerSecond, round.maxLagSeconds(), round.recoverySeconds()));
    LocalCluster cluster = faultCluster.cluster();
    cluster.listProcesses().forEach(process -> cluster.waitUntilHealthy(process.name()));
    return hasRecovered;
  }

  private static boolean waitUntilRecovered(RecoveryMonitor monitor, LedgerWorkload ledger) {
    try {
      return monitor.waitUntilRecovered(ledger::getCommittedCount);
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
      throw new UnavailableException("interrupted while waiting for a recovery", e);
    }
  }

  /** Returns the one destination on which {@code fault} acts, or empty if it acts on all. */
  private static Optional<RecoveryMonitor> findFaultyDestination(
      Fault fault, List<RecoveryMonitor> monitors) {
    return monitors.size() > 1 && fault.kind().name().startsWith("STORAGE_")
        ? Optional.of(monitors.get(Math.floorMod(fault.seed(), monitors.size())))
        : Optional.empty();
  }

  /** Requires a normal lag of the other destinations while one has the only fault. */
  private void checkOtherDestinations(
      List<Fault> faults, List<RecoveryMonitor> monitors, Map<RecoveryMonitor, Double> maxLags) {
    if (faults.size() == 1) {
      findFaultyDestination(faults.getFirst(), monitors)
          .ifPresent(
              faulty -> {
                double lagSeconds =
                    Collections.max(
                        Maps.filterKeys(maxLags, monitor -> !monitor.equals(faulty)).values());
                progress.accept(
                    "  maximum lag of the other destinations %.1f s".formatted(lagSeconds));
                findings.checkCondition(
                    BOUNDED_LAG,
                    lagSeconds * 1e3 <= RecoveryMonitor.NORMAL_LAG_MILLIS,
                    "a lag of %s s while another destination had %s",
                    lagSeconds,
                    faults);
              });
    }
  }

  private void injectFaults(
      FaultCluster faultCluster, List<Fault> faults, List<RecoveryMonitor> monitors)
      throws InterruptedException, ExecutionException {
    List<Future<Runnable>> injections = new ArrayList<>();
    for (Fault fault : faults) {
      injections.add(
          executor.submit(
              () -> {
                Optional<RecoveryMonitor> faulty = findFaultyDestination(fault, monitors);
                return new FaultInjector(
                        faultCluster,
                        fault,
                        request ->
                            faulty.map(monitor -> monitor.isOwnRequest(request)).orElse(true))
                    .injectConcurrentFault();
              }));
    }
    List<Runnable> removalSteps = new ArrayList<>();
    for (Future<Runnable> injection : injections) {
      removalSteps.add(injection.get());
    }
    removalSteps.forEach(Runnable::run);
  }
}
