package io.tidemark.testkit.bench.restore;

import com.google.common.base.Stopwatch;
import com.google.common.collect.Iterables;
import io.tidemark.api.StateChecksum;
import io.tidemark.client.TidemarkClient;
import io.tidemark.launcher.LocalCluster;
import io.tidemark.launcher.plan.ProcessRole;
import io.tidemark.launcher.plan.ProcessSpec;
import io.tidemark.metadata.MetadataClient;
import io.tidemark.metadata.topology.MemberRole;
import io.tidemark.restore.driver.RestoreDriver;
import io.tidemark.restore.driver.RestoreRequest;
import io.tidemark.restore.driver.RestoreResult;
import io.tidemark.restore.proto.GetCpuTimeRequest;
import io.tidemark.restore.proto.RestoreWorkerGrpc;
import io.tidemark.restore.scan.ScanTotals;
import io.tidemark.runtime.config.ClusterConfig;
import io.tidemark.runtime.rpc.ChannelPool;
import io.tidemark.runtime.rpc.RpcErrors;
import io.tidemark.runtime.text.Durations;
import io.tidemark.storage.ObjectStore;
import io.tidemark.testkit.bench.MetricsScraper;
import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.Locale;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Predicate;

/** Measures one restore into a running, empty cluster on one or more machines. Not thread-safe. */
public final class RestoreMeasurement {
  private static final String CPU_METRIC = "process_cpu_seconds_total";
  private static final Duration IDLE_SAMPLE_INTERVAL = Duration.ofSeconds(1);
  private static final int MAX_IDLE_SAMPLES = 30;

  /** The target is idle once it uses less than this fraction of the restore's CPU rate. */
  private static final double IDLE_FRACTION = 0.2;

  private final LocalCluster target;
  private final Map<String, Double> stageSeconds = new LinkedHashMap<>();
  private final Stopwatch sinceProgress = Stopwatch.createUnstarted();
  private String currentStage = "preparing";

  public RestoreMeasurement(LocalCluster target) {
    this.target = target;
  }

  /** Runs the restore in this process, and checks the target's state with {@code isExpected}. */
  public RestoreFigures measureRestore(
      ObjectStore store, RestoreRequest request, Predicate<StateChecksum> isExpected)
      throws InterruptedException {
    Map<String, Double> initialCpuSeconds = readCpuSeconds();
    RestoreResult result;
    sinceProgress.start();
    ClusterConfig config = target.loadConfig();
    try (var driver = new RestoreDriver(config)) {
      result =
          driver.runRestore(
              store, request, (stage, _) -> enterStage(stage.name().toLowerCase(Locale.ROOT)));
      enterStage(currentStage);
    }
    double elapsedSeconds = sumValues(stageSeconds);
    Map<String, Double> cpuSeconds = waitUntilIdle(sumValues(initialCpuSeconds), elapsedSeconds);
    initialCpuSeconds.forEach((role, seconds) -> cpuSeconds.merge(role, -seconds, Double::sum));
    StateChecksum storedChecksum;
    try (var client = TidemarkClient.connect(config)) {
      storedChecksum = client.openSnapshot().computeChecksum(request.ranges());
    }
    ScanTotals totals = result.totals();
    return new RestoreFigures(
        totals.recordCount() / sumValues(cpuSeconds),
        totals.recordCount() / elapsedSeconds,
        totals.logicalBytes() / elapsedSeconds,
        storedChecksum.equals(result.checksum()) && isExpected.test(storedChecksum),
        totals.recordCount(),
        storedChecksum.keyCount(),
        totals.objectCount(),
        storedChecksum.toString(),
        elapsedSeconds,
        stageSeconds,
        cpuSeconds);
  }

  private void enterStage(String stage) {
    stageSeconds.merge(currentStage, Durations.toSeconds(sinceProgress.elapsed()), Double::sum);
    sinceProgress.reset().start();
    currentStage = stage;
  }

  /** Waits for lagging replicas and background work, and returns the CPU times after that. */
  private Map<String, Double> waitUntilIdle(double initialCpuSeconds, double elapsedSeconds)
      throws InterruptedException {
    Map<String, Double> cpuSeconds = readCpuSeconds();
    double idleCores = IDLE_FRACTION * (sumValues(cpuSeconds) - initialCpuSeconds) / elapsedSeconds;
    for (int sample = 0; sample < MAX_IDLE_SAMPLES; sample++) {
      double previousSeconds = sumValues(cpuSeconds);
      Thread.sleep(IDLE_SAMPLE_INTERVAL);
      cpuSeconds = readCpuSeconds();
      if (sumValues(cpuSeconds) - previousSeconds < idleCores * IDLE_SAMPLE_INTERVAL.toSeconds()) {
        break;
      }
    }
    return cpuSeconds;
  }

  private Map<String, Double> readCpuSeconds() {
    Map<String, Double> cpuSeconds = new TreeMap<>();
    target.listProcesses().stream()
        .map(ProcessSpec::role)
        .distinct()
        .filter(role -> role != ProcessRole.OBJECT_STORE && role != ProcessRole.NODE)
        .forEach(
            role ->
                cpuSeconds.put(
                    role.toString(),
                    Iterables.getOnlyElement(
                        MetricsScraper.sumSamples(target, target.listProcesses(role), CPU_METRIC)
                            .values())));
    cpuSeconds.put(ProcessRole.NODE.toString(), readNodeCpuSeconds());
    cpuSeconds.put(
        "command",
        Durations.toSeconds(ProcessHandle.current().info().totalCpuDuration().orElseThrow()));
    return cpuSeconds;
  }

  /** Asks every member, because the cluster directory lists only this machine's processes. */
  private double readNodeCpuSeconds() {
    ClusterConfig config = target.loadConfig();
    try (var metadata = MetadataClient.connect(config);
        var channels = new ChannelPool(config)) {
      return metadata.getMembership().readMembers(MemberRole.NODE).stream()
              .map(
                  node ->
                      RestoreWorkerGrpc.newBlockingStub(
                              channels.getChannel(node.name(), node.address()))
                          .withDeadlineAfter(config.client().operationTimeout()))
              .mapToLong(
                  stub ->
                      RpcErrors.call(() -> stub.getCpuTime(GetCpuTimeRequest.getDefaultInstance()))
                          .getCpuNanos())
              .sum()
          / 1e9;
    }
  }

  private static double sumValues(Map<String, Double> values) {
    return values.values().stream().mapToDouble(Double::doubleValue).sum();
  }
}
