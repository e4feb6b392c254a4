package io.tidemark.testkit.bench.lag;

import com.google.common.collect.Comparators;
import io.tidemark.api.StateChecksum;
import io.tidemark.api.Timestamps;
import io.tidemark.archive.encryption.Keysets;
import io.tidemark.launcher.LocalCluster;
import io.tidemark.launcher.plan.ClusterOptions;
import io.tidemark.launcher.plan.ProcessSpec;
import io.tidemark.launcher.process.Minio;
import io.tidemark.storage.ObjectStore;
import io.tidemark.storage.ObjectStores;
import io.tidemark.storage.S3Settings;
import io.tidemark.testkit.bench.BackupHarness;
import io.tidemark.testkit.bench.RunningLoad;
import io.tidemark.testkit.history.ExpectedState;
import io.tidemark.testkit.storage.StorageProxy;
import io.tidemark.testkit.workload.ChurnResult;
import io.tidemark.testkit.workload.LedgerResult;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.function.Consumer;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;

/**
 * Measures checkpoint lag on a new local cluster under payments and churn. It then destroys the
 * cluster and compares the backup with the clients' history.
 *
 * @param sampleConsumer receives the lag samples when the measured period ends
 */
public record LagBenchmark(
    LagOptions options, Consumer<List<LagSample>> sampleConsumer, Consumer<String> progress) {
  private static final double MIN_COMPLETED_FRACTION = 0.95;
  private static final int CHECKED_TIME_COUNT = 10;
  private static final int TARGET_NODE_COUNT = 3;
  private static final Duration PROGRESS_INTERVAL = Duration.ofSeconds(10);

  /** Runs the benchmark with all its files under {@code directory}. */
  public LagResult runBenchmark(Path directory) throws IOException, InterruptedException {
    try (var harness = new BackupHarness(directory, options.cluster(), createKeyset(directory));
        var proxy = options.cloudStorage() ? startCloudProxy(harness.getSource()) : null) {
      LocalCluster source = harness.getSource();
      progress.accept(
          "Starting %d nodes in %s, backing up to %s"
              .formatted(source.getNodeCount(), directory, source.getStorageUrl()));
      source.startCluster();
      harness.fillRegions(options.initialBytes());
      harness.startTask(options.flushInterval());
      long firstTs = harness.waitForCheckpoint();
      try (var clients = new ClientProcesses();
          var load = new RunningLoad(harness, options.ledger(), options.churn())) {
        clients.startClients(harness, options.ledger());
        progress.accept("Ramping up");
        Thread.sleep(options.ledger().load().rampUp());
        UsageCounters startCounters = UsageCounters.readCounters(source);
        LagSummary lag = measureLag(harness, load, proxy);
        ResourceUsage usage =
            UsageCounters.readCounters(source)
                .computeUsageSince(
                    startCounters, harness.readFlushInterval(), source.getNodeCount());
        LedgerResult ledger = clients.awaitResult(load.awaitLedger());
        ChurnResult churn = load.awaitChurn();
        boolean valid =
            ledger.committedWritesPerSecond()
                    >= MIN_COMPLETED_FRACTION * ledger.offeredWritesPerSecond()
                && churn.hasCompletedFraction(MIN_COMPLETED_FRACTION);
        boolean restoreExact = checkBackup(harness, firstTs, harness.waitForCheckpoint());
        return new LagResult(
            lag, ledger, valid, restoreExact, churn, usage, options.ledger().seed());
      }
    }
  }

  private @Nullable Path createKeyset(Path directory) {
    if (!options.encrypted()) {
      return null;
    }
    Path keysetFile = directory.resolve("keyset.json");
    Keysets.createKeyset(keysetFile);
    return keysetFile;
  }

  private StorageProxy startCloudProxy(LocalCluster cluster) {
    Minio.checkInstalled();
    var proxy = new StorageProxy(cluster.getEnvironment());
    proxy.emulateCloudStorage(options.ledger().seed());
    Map<String, String> endpoint = Map.of("AWS_ENDPOINT_URL", proxy.openEndpoint("cluster"));
    for (ProcessSpec process : cluster.listProcesses()) {
      cluster.updateProcess(process.name(), spec -> spec.withEnvironment(endpoint));
    }
    return proxy;
  }

  /** The observer reads through {@code proxy}, so that the lag includes the latency of its read. */
  private static ObjectStore openObservedStorage(
      LocalCluster cluster, @Nullable StorageProxy proxy) {
    if (proxy == null) {
      return cluster.openStorage();
    }
    Map<String, String> environment = new HashMap<>(cluster.getEnvironment());
    environment.put("AWS_ENDPOINT_URL", proxy.openEndpoint("observer"));
    return ObjectStores.open(cluster.getStorageUrl(), S3Settings.fromEnvironment(environment));
  }

  private LagSummary measureLag(
      BackupHarness harness, RunningLoad load, @Nullable StorageProxy proxy)
      throws InterruptedException {
    List<LagSample> samples = new ArrayList<>();
    try (ObjectStore storage = openObservedStorage(harness.getSource(), proxy);
        var sampler = LagSampler.open(storage, harness.getLayout())) {
      for (Duration remaining = options.ledger().load().duration();
          remaining.isPositive();
          remaining = remaining.minus(PROGRESS_INTERVAL)) {
        List<LagSample> part =
            sampler.collectSamples(Comparators.min(remaining, PROGRESS_INTERVAL));
        samples.addAll(part);
        progress.accept(
            "%s; %d payments of this process so far"
                .formatted(LagSummary.fromSamples(part).formatSummary(), load.getCommittedCount()));
      }
    }
    sampleConsumer.accept(samples);
    return LagSummary.fromSamples(samples);
  }

  /** Reads random times and the final checkpoint from storage, and restores the first of them. */
  private boolean checkBackup(BackupHarness harness, long firstTs, long lastTs)
      throws IOException, InterruptedException {
    progress.accept("Destroying the source cluster");
    harness.destroySource();
    LongStream randomTimes =
        new SplittableRandom(options.ledger().seed()).longs(CHECKED_TIME_COUNT, firstTs, lastTs);
    List<ExpectedState> states =
        harness.computeExpectedStates(
            LongStream.concat(randomTimes, LongStream.of(lastTs)).boxed().toList());
    boolean exact = true;
    for (ExpectedState state : states) {
      exact &= compareState("Backup", state, harness.readBackupChecksum(state.timestamp()));
    }
    ExpectedState restoredState = states.getFirst();
    StateChecksum restoredChecksum =
        harness.restoreIntoNewCluster(
            new ClusterOptions().setNodeCount(TARGET_NODE_COUNT), restoredState.timestamp());
    return compareState("Restored cluster", restoredState, restoredChecksum) && exact;
  }

  private boolean compareState(String subject, ExpectedState expected, StateChecksum actual) {
    boolean matches = expected.matchesChecksum(actual);
    progress.accept(
        "%s at %s: %s"
            .formatted(
                subject,
                Timestamps.format(expected.timestamp()),
                matches
                    ? actual.keyCount() + " keys, equal to the history"
                    : "MISMATCH: expected=%s, actual=%s".formatted(expected.checksum(), actual)));
    return matches;
  }
}
