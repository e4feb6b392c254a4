package io.tidemark.testkit.bench.advancer;

import static io.tidemark.runtime.text.Durations.toSeconds;

import com.google.common.base.Stopwatch;
import com.google.common.collect.Comparators;
import com.google.common.math.Quantiles;
import com.google.common.util.concurrent.RateLimiter;
import com.google.errorprone.annotations.CanIgnoreReturnValue;
import io.tidemark.api.IncarnationId;
import io.tidemark.api.KeyRanges;
import io.tidemark.api.TaskName;
import io.tidemark.api.TidemarkException;
import io.tidemark.api.Timestamps;
import io.tidemark.api.feed.RegionWatermark;
import io.tidemark.api.feed.Watermark;
import io.tidemark.api.proto.SnapshotRangesResponse;
import io.tidemark.api.proto.TaskReference;
import io.tidemark.archive.BackupLayout;
import io.tidemark.archive.checkpoint.Checkpoint;
import io.tidemark.archive.checkpoint.CheckpointStore;
import io.tidemark.archive.encryption.Encryption;
import io.tidemark.archive.format.BlockFileWriter;
import io.tidemark.client.TidemarkClient;
import io.tidemark.coordinator.client.TaskAdminClient;
import io.tidemark.coordinator.client.TaskOptions;
import io.tidemark.launcher.LocalCluster;
import io.tidemark.launcher.plan.ClusterOptions;
import io.tidemark.launcher.plan.ProcessRole;
import io.tidemark.launcher.process.Minio;
import io.tidemark.runtime.concurrent.PeriodicTask;
import io.tidemark.runtime.concurrent.RetryPolicy;
import io.tidemark.runtime.config.ClusterConfig;
import io.tidemark.runtime.text.Durations;
import io.tidemark.storage.ObjectStore;
import io.tidemark.testkit.bench.ProcessProbe;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.LongSupplier;
import java.util.function.Predicate;

/**
 * Runs a cluster without storage nodes, and feeds its owner from a {@link SyntheticFleet}. The
 * phases are warm-up, steady state, a pause of the owner, and flushes that omit one region.
 */
public final class AdvancerBenchmark {
  private static final TaskName TASK_NAME = new TaskName("benchmark");
  private static final Duration STEP_TIMEOUT = Duration.ofMinutes(3);
  private static final Duration POLL_INTERVAL = Duration.ofMillis(10);
  private static final Duration WRONG_PUBLISH_TIMEOUT = Duration.ofSeconds(2);
  private static final Duration MAX_WARM_UP = Duration.ofSeconds(20);
  private static final Duration HEARTBEAT_CHECK_INTERVAL = Duration.ofMillis(50);

  /** Older than any lock, so that a final watermark never decides the expected checkpoint. */
  private static final Duration MOVE_AGE = Duration.ofSeconds(1);

  /** The share of a flush interval over which the reports of a real cluster arrive. */
  private static final double REPORT_SPREAD = 0.5;

  private final AdvancerOptions options;
  private final Consumer<String> progressListener;
  private final LocalCluster cluster;
  private final SyntheticFleet fleet;
  private final LongSupplier timestampSource;
  private final CheckpointStore checkpoints;
  private final SyntheticStore store;
  private final RateLimiter flushLimiter;
  private boolean checkpointsExact = true;

  private AdvancerBenchmark(
      AdvancerOptions options,
      Consumer<String> progressListener,
      LocalCluster cluster,
      SyntheticFleet fleet,
      LongSupplier timestampSource,
      CheckpointStore checkpoints) {
    this.options = options;
    this.progressListener = progressListener;
    this.cluster = cluster;
    this.fleet = fleet;
    this.timestampSource = timestampSource;
    this.checkpoints = checkpoints;
    flushLimiter = RateLimiter.create(1 / toSeconds(options.flushInterval()), Duration.ofMillis(1));
    this.store = new SyntheticStore(options);
  }

  /** Runs the benchmark with all its files under {@code directory}. */
  public static AdvancerResult runBenchmark(
      AdvancerOptions options, Path directory, Consumer<String> progressListener)
      throws IOException, InterruptedException {
    ClusterOptions clusterOptions =
        new ClusterOptions()
            .omitNodes()
            .setProcessCount(ProcessRole.COORDINATOR, 2)
            .setProcessCount(ProcessRole.PLACEMENT, 1)
            .setProcessCount(ProcessRole.COMPACTOR, 0)
            .setObjectStore(Minio.isInstalled());
    options
        .jvmOptions()
        .forEach(option -> clusterOptions.addJvmOption(ProcessRole.COORDINATOR, option));
    progressListener.accept(
        "Starting the coordinators and %d synthetic nodes".formatted(options.nodeCount()));
    try (var cluster = LocalCluster.create(directory.resolve("cluster"), clusterOptions)) {
      cluster.startCluster();
      ClusterConfig config = cluster.loadConfig();
      try (ObjectStore storage = cluster.openStorage();
          var tasks = TaskAdminClient.connect(config);
          var client = TidemarkClient.connect(config);
          var fleet = new SyntheticFleet(config)) {
        TaskReference task =
            tasks.startTask(
                TaskOptions.of(TASK_NAME, cluster.getStorageUrl())
                    .withFlushInterval(options.flushInterval()),
                STEP_TIMEOUT);
        var layout = new BackupLayout(TASK_NAME, new IncarnationId(task.getIncarnation()));
        SnapshotRangesResponse snapshotFile =
            writeEmptySnapshot(storage, layout, task.getStartTs());
        fleet.startNodes(
            options.nodeCount(),
            name ->
                new SyntheticAgent(
                    name, layout.incarnation(), options.deltaReports(), snapshotFile));
        fleet.storeObjects(
            storage,
            layout,
            options.duration().plus(MAX_WARM_UP).dividedBy(options.flushInterval()));
        try (var _ =
            PeriodicTask.start("heartbeats", HEARTBEAT_CHECK_INTERVAL, fleet::sendHeartbeats)) {
          return new AdvancerBenchmark(
                  options,
                  progressListener,
                  cluster,
                  fleet,
                  client::fetchTimestamp,
                  new CheckpointStore(storage, layout))
              .runPhases();
        }
      }
    }
  }

  private static SnapshotRangesResponse writeEmptySnapshot(
      ObjectStore storage, BackupLayout layout, long startTs) {
    byte[] content =
        new BlockFileWriter(layout.incarnation(), Encryption.NONE)
            .sealSnapshotFile(startTs, KeyRanges.ALL)
            .content();
    String name = layout.generateSnapshotFileName(startTs);
    storage.putImmutable(name, content);
    return SnapshotRangesResponse.newBuilder()
        .setObjectName(layout.toRelativeName(name))
        .setObjectBytes(content.length)
        .build();
  }

  private AdvancerResult runPhases() throws IOException, InterruptedException {
    progressListener.accept("Warming up");
    flushLimiter.acquire();
    runFlushes(Comparators.min(options.duration(), MAX_WARM_UP));
    String owner = checkpoints.readCheckpoint().owner().orElseThrow().name();
    var probe = new ProcessProbe(cluster, owner);

    progressListener.accept("Measuring " + owner);
    Duration initialCpuTime = probe.readCpuTime();
    double initialReportBytes = probe.readMetric("tidemark_coordinator_report_bytes_total");
    List<Double> publishSeconds = runFlushes(options.duration());
    double cpuSeconds = toSeconds(probe.readCpuTime().minus(initialCpuTime));
    // Each flush waits for its checkpoint, so the wall time would understate the rates.
    double nominalSeconds = publishSeconds.size() * toSeconds(options.flushInterval());
    double reportBytes =
        probe.readMetric("tidemark_coordinator_report_bytes_total") - initialReportBytes;
    long heapBytes = probe.measureLiveHeap();

    progressListener.accept("Pausing " + owner);
    Duration rebuildTime = measureRebuild(owner);
    checkUnreportedRegion();
    return new AdvancerResult(
        (double) options.regionCount() * publishSeconds.size() / cpuSeconds,
        cpuSeconds / nominalSeconds,
        toSeconds(rebuildTime),
        heapBytes,
        Quantiles.median().compute(publishSeconds),
        Collections.max(publishSeconds),
        reportBytes / nominalSeconds,
        checkpointsExact,
        ManagementFactory.getOperatingSystemMXBean().getSystemLoadAverage(),
        options.seed());
  }

  /** Returns, for each flush, the seconds until storage showed its checkpoint. */
  private List<Double> runFlushes(Duration duration) throws InterruptedException {
    List<Double> publishSeconds = new ArrayList<>();
    for (long index = 0; index < duration.dividedBy(options.flushInterval()); index++) {
      store.applyChurn(Timestamps.minus(timestampSource.getAsLong(), MOVE_AGE));
      List<Watermark> watermarks = closeNextFlush();
      Stopwatch stopwatch = reportFlush(watermarks);
      waitForPublish(watermarks);
      publishSeconds.add(toSeconds(stopwatch.elapsed()));
    }
    return publishSeconds;
  }

  /** Returns a stopwatch that started after the last report. */
  private Stopwatch reportFlush(List<Watermark> watermarks) throws InterruptedException {
    int lastIndex = watermarks.size() - 1;
    Duration spread = Duration.ofNanos((long) (options.flushInterval().toNanos() * REPORT_SPREAD));
    fleet.reportFlush(watermarks.subList(0, lastIndex), store.getTransactions(), spread);
    Thread.sleep(options.slowNodeDelay());
    fleet.reportWatermark(lastIndex, watermarks.get(lastIndex), store.getTransactions());
    return Stopwatch.createStarted();
  }

  private Duration measureRebuild(String owner) throws InterruptedException {
    List<Watermark> watermarks = closeNextFlush();
    cluster.pauseProcess(owner);
    fleet.reportFlush(watermarks, store.getTransactions(), Duration.ZERO);
    waitForCheckpoint(
        "the claim of the standby",
        checkpoint -> !checkpoint.owner().orElseThrow().name().equals(owner));
    var stopwatch = Stopwatch.createStarted();
    waitForPublish(watermarks);
    return stopwatch.elapsed();
  }

  /** One missing region must hold the checkpoint at the timestamp last reported for it. */
  private void checkUnreportedRegion() throws InterruptedException {
    long droppedTs = timestampSource.getAsLong();
    store.dropRegion();
    Thread.sleep(MOVE_AGE);
    fleet.reportFlush(closeNextFlush(), store.getTransactions(), Duration.ZERO);
    Thread.sleep(WRONG_PUBLISH_TIMEOUT);
    checkpointsExact &= checkpoints.readCheckpoint().getBaselineTs() < droppedTs;
  }

  private List<Watermark> closeNextFlush() {
    flushLimiter.acquire();
    return store.closeTimestamp(timestampSource.getAsLong());
  }

  /** The expected checkpoint is computed without a coverage map: the reports tile the key space. */
  private void waitForPublish(List<Watermark> watermarks) throws InterruptedException {
    long expectedTs =
        watermarks.stream()
            .mapToLong(
                watermark ->
                    watermark.lockedRegions().stream()
                        .mapToLong(RegionWatermark::resolvedTs)
                        .min()
                        .orElse(watermark.closedTs()))
            .min()
            .orElseThrow();
    Checkpoint published =
        waitForCheckpoint(
            "checkpoint " + expectedTs,
            checkpoint ->
                checkpoint.publication().isPresent() && checkpoint.getBaselineTs() >= expectedTs);
    checkpointsExact &= published.getBaselineTs() == expectedTs;
  }

  @CanIgnoreReturnValue
  private Checkpoint waitForCheckpoint(String description, Predicate<Checkpoint> condition) {
    Checkpoint checkpoint =
        RetryPolicy.forPolling(STEP_TIMEOUT, POLL_INTERVAL)
            .pollUntil(checkpoints::readCheckpoint, condition);
    if (!condition.test(checkpoint)) {
      throw new TidemarkException(
          "timed out after %s waiting for %s"
              .formatted(Durations.formatDuration(STEP_TIMEOUT), description));
    }
    return checkpoint;
  }
}
