package io.tidemark.testkit.bench.rollback;

import static java.util.Objects.requireNonNull;

import com.google.common.base.Stopwatch;
import com.google.common.math.Quantiles;
import com.google.common.util.concurrent.Futures;
import io.tidemark.api.StateChecksum;
import io.tidemark.client.TidemarkClient;
import io.tidemark.launcher.plan.ClusterOptions;
import io.tidemark.runtime.text.Durations;
import io.tidemark.runtime.text.Json;
import io.tidemark.testkit.bench.BackupHarness;
import io.tidemark.testkit.bench.lag.LagSample;
import io.tidemark.testkit.bench.lag.LagSampler;
import io.tidemark.testkit.bench.lag.LagSummary;
import io.tidemark.testkit.history.TransactionRecord;
import io.tidemark.testkit.workload.LedgerOptions;
import io.tidemark.testkit.workload.LedgerWorkload;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import tools.jackson.databind.JsonNode;

/**
 * Overwrites every key of a tenant, and runs {@code rollback} while payments use other ranges of
 * the same groups.
 *
 * @param tenantBytes the size of the tenant's keys and values
 * @param groupCount the number of groups that hold the tenant
 */
public record RollbackBenchmark(
    ClusterOptions cluster,
    long tenantBytes,
    int groupCount,
    int writesPerSecond,
    long seed,
    Consumer<String> progress) {
  private static final Duration BASELINE_DURATION = Duration.ofSeconds(10);
  private static final Duration SAMPLE_BATCH_DURATION = Duration.ofMillis(500);
  private static final Duration MAX_LOAD_DURATION = Duration.ofHours(1);

  /** The payments and the lag in one period. A latency is that of one commit attempt. */
  public record Period(
      double latencyP50Seconds,
      double latencyP99Seconds,
      double lagP99Seconds,
      double lagMaxSeconds) {}

  /**
   * The figures of one run.
   *
   * @param exact whether the cluster and the backup both have the tenant's earlier state
   */
  public record Result(
      long putCount, double elapsedSeconds, Period before, Period during, boolean exact) {}

  /** Runs the benchmark with all its files under {@code directory}. */
  public Result runBenchmark(Path directory) throws IOException, InterruptedException {
    try (var harness = new BackupHarness(directory, cluster, /* keysetFile= */ null)) {
      harness.getSource().startCluster();
      try (var client = TidemarkClient.connect(harness.getSource().loadConfig())) {
        var tenant = new Tenant(client, Math.toIntExact(tenantBytes / Tenant.PAIR_BYTES));
        progress.accept("Writing %,d keys".formatted(tenant.keyCount()));
        tenant.placeRegions(groupCount);
        tenant.writeAllKeys(/* generation= */ 1);
        StateChecksum expected = client.openSnapshot().computeChecksum(Tenant.RANGES);
        harness.startTask(/* flushInterval= */ null);
        long restoredTs = harness.waitForCheckpoint();
        progress.accept("Overwriting them");
        tenant.writeAllKeys(/* generation= */ 2);
        harness.waitForCheckpoint();
        return measureRollback(harness, client, restoredTs, expected);
      }
    }
  }

  private Result measureRollback(
      BackupHarness harness, TidemarkClient client, long restoredTs, StateChecksum expected)
      throws InterruptedException {
    Queue<TransactionRecord> attempts = new ConcurrentLinkedQueue<>();
    var ledger =
        new LedgerWorkload(
            harness.getSource().loadConfig(),
            LedgerOptions.of(writesPerSecond, MAX_LOAD_DURATION, seed),
            attempts::add);
    try (ExecutorService executor = Executors.newCachedThreadPool();
        var sampler = LagSampler.open(harness.getStorage(), harness.getLayout())) {
      Future<?> payments = executor.submit(ledger::runPayments);
      try {
        progress.accept("Running payments");
        Thread.sleep(BASELINE_DURATION);
        var stopwatch = Stopwatch.createStarted();
        Period before =
            measurePeriod(
                sampler, attempts, () -> stopwatch.elapsed().compareTo(BASELINE_DURATION) >= 0);

        progress.accept("Rolling back");
        stopwatch.reset().start();
        Future<String> output = executor.submit(() -> runRollback(harness, restoredTs));
        Period during = measurePeriod(sampler, attempts, output::isDone);
        double elapsedSeconds = Durations.toSeconds(stopwatch.elapsed());
        JsonNode result = Json.MAPPER.readTree(Futures.getUnchecked(output));

        ledger.requestStop();
        Futures.getUnchecked(payments);
        boolean exact =
            client.openSnapshot().computeChecksum(Tenant.RANGES).equals(expected)
                && harness
                    .readBackupChecksum(harness.waitForCheckpoint(), Tenant.RANGES)
                    .equals(expected);
        return new Result(result.get("put_count").asLong(), elapsedSeconds, before, during, exact);
      } finally {
        executor.shutdownNow();
      }
    }
  }

  private static String runRollback(BackupHarness harness, long restoredTs)
      throws IOException, InterruptedException {
    return harness.runBackupCommand(
        "rollback", harness.getSource(), restoredTs, "--prefix=" + Tenant.PREFIX, "--yes");
  }

  private static Period measurePeriod(
      LagSampler sampler, Queue<TransactionRecord> attempts, BooleanSupplier hasEnded)
      throws InterruptedException {
    attempts.clear();
    List<LagSample> samples = new ArrayList<>();
    do {
      samples.addAll(sampler.collectSamples(SAMPLE_BATCH_DURATION));
    } while (!hasEnded.getAsBoolean());
    Map<Integer, Double> latencies =
        Quantiles.percentiles()
            .indexes(50, 99)
            .compute(
                attempts.stream()
                    .map(
                        attempt ->
                            Durations.toSeconds(
                                Duration.between(
                                    attempt.invocationTime(), attempt.completionTime())))
                    .toList());
    LagSummary lag = LagSummary.fromSamples(samples);
    return new Period(
        requireNonNull(latencies.get(50)),
        requireNonNull(latencies.get(99)),
        lag.lagP99Seconds(),
        lag.lagMaxSeconds());
  }
}
