package io.tidemark.cli;

import static io.tidemark.cli.StartupTraining.runCommand;

import com.google.common.collect.ObjectArrays;
import io.tidemark.cli.command.ExitCode;
import io.tidemark.launcher.LocalCluster;
import io.tidemark.launcher.plan.ClusterOptions;
import io.tidemark.launcher.plan.ProcessRole;
import io.tidemark.launcher.plan.ProcessSpec;
import io.tidemark.runtime.concurrent.Futures;
import io.tidemark.storage.ObjectStore;
import java.nio.file.Path;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import org.slf4j.LoggerFactory;

/**
 * The training run for the launcher's {@code NodeAotCache}. It runs a cluster in this process, on
 * loopback ports, under payments, churn and a task. The caller deletes {@code java.io.tmpdir}
 * afterward.
 */
final class NodeTraining {
  private static final String DURATION_OPTION = "--duration=6s";
  private static final int UPLOAD_COUNT = 300;
  private static final Duration TIMEOUT = Duration.ofMinutes(2);

  private NodeTraining() {}

  public static void main(String[] arguments) {
    int exitCode = ExitCode.SUCCESS;
    try {
      Futures.awaitResult(startThread(NodeTraining::runWorkloads), TIMEOUT, "the training run");
    } catch (RuntimeException e) {
      LoggerFactory.getLogger(NodeTraining.class).error("The training run failed", e);
      exitCode = ExitCode.FAILURE;
    }
    // Skips the shutdown hooks, in which the servers would wait to hand off their work.
    Runtime.getRuntime().halt(exitCode);
  }

  private static void runWorkloads() {
    var uploads = startThread(() -> StorageTraining.runRequests(NodeTraining::uploadObjects));
    LocalCluster cluster = startCluster();
    String storageOption = "--storage=" + cluster.getStorageUrl();
    runClientCommand(cluster, "task", "start", "training", storageOption, "--flush-interval=100ms");
    var churn =
        startThread(
            () ->
                runClientCommand(
                    cluster, "workload", "churn", "--per-minute=3000", DURATION_OPTION));
    runClientCommand(cluster, "workload", "ledger", "--rate=2000", DURATION_OPTION);
    CompletableFuture.allOf(uploads, churn).join();
  }

  private static CompletableFuture<Void> startThread(Runnable task) {
    return CompletableFuture.runAsync(task, Thread::startVirtualThread);
  }

  private static LocalCluster startCluster() {
    ClusterOptions options =
        new ClusterOptions()
            .setObjectStore(false)
            .setProcessCount(ProcessRole.METADATA, 1)
            .setProcessCount(ProcessRole.PLACEMENT, 1)
            .setProcessCount(ProcessRole.COORDINATOR, 1)
            .setProcessCount(ProcessRole.COMPACTOR, 0);
    var cluster =
        LocalCluster.create(Path.of(System.getProperty("java.io.tmpdir"), "cluster"), options);
    for (ProcessSpec process : cluster.listProcesses()) {
      String[] arguments = cluster.listServerArguments(process.name()).toArray(String[]::new);
      Thread.ofPlatform().daemon().start(() -> runCommand(arguments));
    }
    runClientCommand(cluster, "cluster", "initialize", "--nodes=" + cluster.getNodeCount());
    return cluster;
  }

  private static void runClientCommand(LocalCluster cluster, String... arguments) {
    runCommand(ObjectArrays.concat(arguments, "--cluster=" + cluster.getConfigFile()));
  }

  /** The task writes to a directory, so the S3 client needs its own training. */
  private static void uploadObjects(ObjectStore store) {
    for (int index = 0; index < UPLOAD_COUNT; index++) {
      store.putImmutable("object-" + index, new byte[1024]);
    }
  }
}
