package io.tidemark.launcher;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.collect.Lists;
import io.tidemark.api.TidemarkException;
import io.tidemark.api.UnavailableException;
import io.tidemark.launcher.plan.ClusterPlan;
import io.tidemark.launcher.plan.Machine;
import io.tidemark.launcher.plan.ProcessRole;
import io.tidemark.launcher.plan.ProcessSpec;
import io.tidemark.launcher.process.ClusterDirectory;
import io.tidemark.launcher.process.Minio;
import io.tidemark.launcher.process.NodeAotCache;
import io.tidemark.launcher.process.ProcessControl;
import io.tidemark.launcher.process.ProcessControl.CpuPriority;
import io.tidemark.metadata.MetadataClient;
import io.tidemark.metadata.zookeeper.Document;
import io.tidemark.runtime.concurrent.RetryPolicy;
import io.tidemark.runtime.config.ClusterConfig;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.apache.commons.io.input.ReversedLinesFileReader;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * One attempt to start processes and wait until they serve. Each step may take {@code stepTimeout}.
 * The attempt fails early if a process that it started exits. Not thread-safe.
 */
final class Startup {
  private static final Logger logger = LoggerFactory.getLogger(Startup.class);
  private static final int LOG_TAIL_LINES = 10;

  private final ClusterDirectory directory;
  private final ClusterPlan plan;
  private final ClusterConfig config;
  private final ChildProcesses children;
  private final Duration stepTimeout;
  private final ProcessControl control;
  private final HttpProbe probe;
  private final boolean isDense;
  private final Map<ProcessSpec, Process> startedProcesses = new LinkedHashMap<>();

  Startup(
      ClusterDirectory directory, ClusterPlan plan, ChildProcesses children, Duration stepTimeout) {
    this.directory = directory;
    this.plan = plan;
    this.config = ClusterConfig.load(directory.getConfigFile());
    this.probe = new HttpProbe(config.tls());
    this.children = children;
    this.stepTimeout = stepTimeout;
    this.control = new ProcessControl(directory);
    this.isDense =
        Machine.detectLocalMachine().isDense(plan.listProcesses(ProcessRole.NODE).size());
  }

  /** Starts every process of this machine that is not running, and waits for the whole cluster. */
  void startCluster() {
    // The training binds free ports, which running peers might know as those of stopped processes.
    if (isDense
        && plan.processes().stream().allMatch(process -> control.findHandle(process).isEmpty())) {
      new NodeAotCache(directory).createCache();
    }
    List<ProcessSpec> dependencies =
        plan.processes().stream()
            .filter(process -> process.role().compareTo(ProcessRole.METADATA) <= 0)
            .toList();
    startStoppedProcesses(dependencies);
    if (plan.hasObjectStore()) {
      waitFor("the object store", this::prepareBucket);
    }
    dependencies.forEach(this::waitUntilHealthy);
    // Connecting also waits for metadata servers that run on other machines.
    try (MetadataClient metadata =
        MetadataClient.connect(config, MetadataClient.DEFAULT_SESSION_TIMEOUT, stepTimeout)) {
      startStoppedProcesses(plan.processes());
      if (plan.nodeCount() > 0) {
        initializeCluster(metadata);
      }
    }
    plan.processes().forEach(this::waitUntilHealthy);
  }

  /** Starts {@code process} and waits until it has bound its ports. */
  void startProcess(ProcessSpec process) {
    if (process.role() == ProcessRole.COORDINATOR
        && plan.hasObjectStore()
        && !Files.exists(getBucketMarker())) {
      // Release 0.6.0 has not tagged the bucket, and a rolling upgrade runs no 'cluster up'.
      try {
        prepareBucket();
      } catch (UnavailableException e) {
        logger.warn("Run 'tidemark cluster up' before the next 'task start': {}", e.getMessage());
      }
    }
    startBatch(List.of(process));
  }

  private void prepareBucket() {
    Minio.createBucket(plan);
    try {
      Files.write(getBucketMarker(), new byte[0]);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private Path getBucketMarker() {
    return directory.getConfigFile().resolveSibling("bucket-prepared");
  }

  void waitUntilHealthy(ProcessSpec process) {
    waitFor(process.name() + " to become healthy", () -> probe.checkHealthy(process));
  }

  /** Starts in batches, because hundreds of starting JVMs would starve those already running. */
  private void startStoppedProcesses(List<ProcessSpec> processes) {
    int batchSize = Math.max(8, Runtime.getRuntime().availableProcessors());
    List<ProcessSpec> stopped =
        processes.stream().filter(process -> control.findHandle(process).isEmpty()).toList();
    Lists.partition(stopped, batchSize).forEach(this::startBatch);
  }

  private void startBatch(List<ProcessSpec> processes) {
    for (ProcessSpec process : processes) {
      // With equal shares, nodes starve the servers and clients that they wait for. See
      // journal/dense-cluster.md.
      CpuPriority priority =
          isDense && process.role() == ProcessRole.NODE ? CpuPriority.LOW : CpuPriority.NORMAL;
      startedProcesses.put(
          process, children.startChild(() -> control.startProcess(plan, process, priority)));
    }
    for (ProcessSpec process : processes) {
      waitFor(process.name() + " to listen", () -> probe.checkListening(process));
    }
  }

  /** The machine of the first node initializes the cluster and tells the others through a flag. */
  private void initializeCluster(MetadataClient metadata) {
    Document<Boolean> initializedFlag = metadata.openDocument("initialized", Boolean.class, false);
    if (plan.processes().stream()
        .noneMatch(process -> process.name().equals(ClusterPlan.FIRST_NODE))) {
      waitFor(
          "the replication groups",
          () -> {
            if (!initializedFlag.readValue()) {
              throw new UnavailableException(
                  "'cluster up' has not completed on the host of " + ClusterPlan.FIRST_NODE);
            }
          });
      return;
    }
    var initialization = new ClusterInitialization(plan.nodeCount(), directory.readSplitKeys());
    waitFor(
        "the replication groups",
        () -> {
          initialization.sendRequest(config, metadata.getMembership());
          initializedFlag.updateValue(_ -> true);
        });
  }

  private void waitFor(String description, Runnable step) {
    RetryPolicy.forPolling(stepTimeout)
        .retryStep(
            description,
            () -> {
              startedProcesses.forEach(this::checkAlive);
              step.run();
            });
  }

  private void checkAlive(ProcessSpec process, Process started) {
    if (!started.isAlive()) {
      Path logFile = directory.getLogFile(process);
      throw new TidemarkException(
          "%s exited with status %d; %s ends with:%n%s"
              .formatted(process.name(), started.exitValue(), logFile, readTail(logFile)));
    }
  }

  private static String readTail(Path logFile) {
    try (var reader = ReversedLinesFileReader.builder().setPath(logFile).setCharset(UTF_8).get()) {
      return reader.toString(LOG_TAIL_LINES).strip();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
