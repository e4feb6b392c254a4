package io.tidemark.testkit.demo;

import com.google.protobuf.ByteString;
import io.tidemark.api.Key;
import io.tidemark.api.KeyRanges;
import io.tidemark.api.StateChecksum;
import io.tidemark.api.Timestamps;
import io.tidemark.client.CommitResult;
import io.tidemark.client.TidemarkClient;
import io.tidemark.launcher.LocalCluster;
import io.tidemark.launcher.plan.ClusterOptions;
import io.tidemark.launcher.plan.ProcessRole;
import io.tidemark.launcher.process.Minio;
import io.tidemark.runtime.concurrent.ConcurrentCalls;
import io.tidemark.testkit.bench.BackupHarness;
import io.tidemark.testkit.bench.RunningLoad;
import io.tidemark.testkit.bench.lag.LagSample;
import io.tidemark.testkit.bench.lag.LagSampler;
import io.tidemark.testkit.bench.lag.LagSummary;
import io.tidemark.testkit.history.ExpectedState;
import io.tidemark.testkit.standby.StandbyCommands;
import io.tidemark.testkit.workload.ChurnOptions;
import io.tidemark.testkit.workload.LedgerOptions;
import io.tidemark.testkit.workload.LedgerResult;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.Consumer;
import tools.jackson.databind.JsonNode;

/**
 * Backs up payments through churn and two crashes, destroys the cluster, restores a time in the
 * middle of the run into a new cluster, promotes a standby, and compares both with the clients'
 * history.
 */
public final class Demo {
  private static final int NODE_COUNT = 3;
  private static final int REGION_COUNT = 300;
  private static final int WRITES_PER_SECOND = 200;
  private static final int CHURN_PER_MINUTE = 120;
  private static final Duration FLUSH_INTERVAL = Duration.ofSeconds(2);
  private static final int SECONDS_PER_PHASE = 7;
  private static final int SECONDS_AFTER_RESTORE_POINT = 3;

  /** An upper bound only: the load is stopped when the last phase ends. */
  private static final Duration MAX_LOAD_DURATION = Duration.ofMinutes(10);

  private static final int BAR_CHARACTERS_PER_SECOND = 4;
  private static final int MAX_BAR_LENGTH = 40;

  private final long seed;
  private final Consumer<String> progress;
  private final List<LagSample> samples = new ArrayList<>();

  public Demo(long seed, Consumer<String> progress) {
    this.seed = seed;
    this.progress = progress;
  }

  /** Runs the demo with all its files under {@code directory}. */
  public DemoResult runDemo(Path directory) throws IOException, InterruptedException {
    if (!Minio.isInstalled()) {
      progress.accept("MinIO is not installed, so the backup goes to a file:// directory.");
    }
    try (var harness =
            new BackupHarness(directory, createClusterOptions(), /* keysetFile= */ null);
        LocalCluster standbyCluster =
            StandbyCommands.createCluster(
                harness.getSource(),
                directory.resolve("standby"),
                createClusterOptions()
                    .setNodeCount(1)
                    .setProcessCount(ProcessRole.COORDINATOR, 1))) {
      progress.accept(
          "1. Starting a cluster of %d nodes and %d regions, and one for a standby"
              .formatted(NODE_COUNT, REGION_COUNT));
      ConcurrentCalls.runAll(
          List.of(harness.getSource(), standbyCluster), 2, LocalCluster::startCluster);
      progress.accept(
          "2. Starting a backup task to %s, and its standby"
              .formatted(harness.getSource().getStorageUrl()));
      harness.startTask(FLUSH_INTERVAL);
      var standby =
          new StandbyCommands(
              harness.getSource(),
              standbyCluster,
              BackupHarness.TASK_NAME.value(),
              Optional.empty());
      standby.startStandby();
      try (var load =
          new RunningLoad(
              harness,
              LedgerOptions.of(WRITES_PER_SECOND, MAX_LOAD_DURATION, seed),
              new ChurnOptions(CHURN_PER_MINUTE, MAX_LOAD_DURATION, seed))) {
        long restoreTs = injectCrashes(harness, load);
        load.requestStop();
        progress.accept("   " + load.awaitChurn().formatSummary());
        return restoreAndCompare(harness, standby, restoreTs, load.awaitLedger());
      }
    }
  }

  private static ClusterOptions createClusterOptions() {
    return new ClusterOptions()
        .minimizeFootprint()
        .setNodeCount(NODE_COUNT)
        .setRegionCount(REGION_COUNT);
  }

  /** Returns a timestamp that lies after both crashes and before the last payments. */
  private long injectCrashes(BackupHarness harness, RunningLoad load) throws InterruptedException {
    LocalCluster source = harness.getSource();
    try (var sampler = LagSampler.open(harness.getStorage(), harness.getLayout());
        var client = TidemarkClient.connect(source.loadConfig())) {
      progress.accept("3. Running payments while regions split, merge and move");
      showLag(sampler, load, SECONDS_PER_PHASE);

      String owner = harness.getTasks().getTaskStatus(BackupHarness.TASK_NAME).getOwner();
      progress.accept("4. Killing " + owner + ", which publishes the checkpoint");
      source.killProcess(owner);
      showLag(sampler, load, SECONDS_PER_PHASE);

      String node = client.getAdmin().listGroups().getFirst().getLeader().getName();
      progress.accept("5. Killing " + node + ", which leads a replication group");
      source.killProcess(node);
      showLag(sampler, load, SECONDS_PER_PHASE);

      long restoreTs = client.fetchTimestamp();
      progress.accept("6. Choosing the restore point " + Timestamps.toInstant(restoreTs));
      showLag(sampler, load, SECONDS_AFTER_RESTORE_POINT);
      return restoreTs;
    }
  }

  private void showLag(LagSampler sampler, RunningLoad load, int seconds)
      throws InterruptedException {
    for (int second = 0; second < seconds; second++) {
      samples.addAll(sampler.collectSamples(Duration.ofSeconds(1)));
      double lagSeconds = samples.getLast().getLagSeconds();
      int barLength =
          Math.clamp(Math.round(lagSeconds * BAR_CHARACTERS_PER_SECOND), 1, MAX_BAR_LENGTH);
      progress.accept(
          "   %5d payments   checkpoint lag %4.1f s %s"
              .formatted(load.getCommittedCount(), lagSeconds, "#".repeat(barLength)));
    }
  }

  private DemoResult restoreAndCompare(
      BackupHarness harness, StandbyCommands standby, long restoreTs, LedgerResult ledger)
      throws IOException, InterruptedException {
    harness.waitForCheckpoint();
    progress.accept("7. Destroying the cluster; only the backup storage remains");
    harness.destroySource();
    progress.accept("8. Restoring to " + Timestamps.toInstant(restoreTs) + " in a new cluster");
    StateChecksum restored =
        harness.restoreIntoNewCluster(
            new ClusterOptions().setLightweight(true).setNodeCount(NODE_COUNT), restoreTs);
    ExpectedState expected = harness.computeExpectedStates(List.of(restoreTs)).getFirst();
    return new DemoResult(
        expected.matchesChecksum(restored) && restored.keyCount() > 0,
        restoreTs,
        restored.keyCount(),
        expected.checksum().toString(),
        restored.toString(),
        ledger.committedCount(),
        promoteAndCompare(harness, standby),
        LagSummary.fromSamples(samples));
  }

  private DemoResult.Promotion promoteAndCompare(BackupHarness harness, StandbyCommands standby)
      throws IOException, InterruptedException {
    progress.accept("9. Promoting the standby, and writing to it");
    var _ = standby.awaitAppliedTs(0, MAX_LOAD_DURATION);
    JsonNode output = standby.promoteStandby();
    long promotedTs = output.get("promoted_ts").asLong();
    ExpectedState expected = harness.computeExpectedStates(List.of(promotedTs)).getFirst();
    try (var client = TidemarkClient.connect(standby.cluster().loadConfig())) {
      StateChecksum checksum = client.openSnapshot().computeChecksum(KeyRanges.ALL);
      CommitResult write =
          client.runTransaction(it -> it.put(Key.ofUtf8("demo"), ByteString.EMPTY));
      return new DemoResult.Promotion(
          expected.matchesChecksum(checksum) && write instanceof CommitResult.Committed,
          promotedTs,
          output.get("elapsed_seconds").asDouble());
    }
  }
}
