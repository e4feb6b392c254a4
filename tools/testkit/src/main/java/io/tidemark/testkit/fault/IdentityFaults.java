package io.tidemark.testkit.fault;

import io.tidemark.api.TidemarkException;
import io.tidemark.launcher.LocalCluster;
import io.tidemark.launcher.plan.ProcessRole;
import io.tidemark.launcher.plan.ProcessSpec;
import io.tidemark.launcher.process.JavaCommand;
import io.tidemark.runtime.concurrent.RetryPolicy;
import java.io.IOException;
import java.lang.ProcessBuilder.Redirect;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.stream.Stream;
import org.apache.commons.io.file.PathUtils;

/** Faults in which a name or an address belongs to another process than before. */
record IdentityFaults(FaultCluster faultCluster, Duration duration) {
  /** Covers a start, and a partition from the metadata servers that lasts for the longest fault. */
  private static final Duration EXIT_TIMEOUT = Duration.ofMinutes(2);

  /** Starts a clone of a running process. At most one of the two may keep running. */
  void startClone(String name) throws IOException, InterruptedException {
    runClone(name, Duration.ZERO);
  }

  /** Starts a clone while the process is paused, so that it only seems dead, and resumes it. */
  void replacePausedProcess(String name) throws IOException, InterruptedException {
    runClone(name, duration);
  }

  /** Starts a process of another cluster, with the same name and metadata servers. It must exit. */
  void startForeignProcess(String name) throws IOException, InterruptedException {
    LocalCluster cluster = faultCluster.cluster();
    Path directory = cluster.getDataDirectory(name).resolveSibling(name + ".foreign");
    Path configFile = cluster.getConfigFile().resolveSibling("foreign.toml");
    Files.writeString(
        configFile,
        Files.readString(cluster.getConfigFile())
            .replace(cluster.loadConfig().clusterId(), "foreign"));
    Process foreign = launchClone(name, directory, configFile);
    try {
      if (!foreign.waitFor(EXIT_TIMEOUT)) {
        throw new TidemarkException(
            "%s of another cluster has run for %d s".formatted(name, EXIT_TIMEOUT.toSeconds()));
      }
    } finally {
      foreign.destroyForcibly().waitFor();
    }
    PathUtils.deleteDirectory(directory);
  }

  /** Restarts the node {@code name} and another node, each on the previous port of the other. */
  void swapPorts(String name, Random random) {
    LocalCluster cluster = faultCluster.cluster();
    ProcessSpec node = cluster.getProcess(name);
    List<ProcessSpec> otherNodes = new ArrayList<>(cluster.listProcesses(ProcessRole.NODE));
    otherNodes.remove(node);
    ProcessSpec other =
        otherNodes.isEmpty() ? node : otherNodes.get(random.nextInt(otherNodes.size()));
    List<String> names = Stream.of(name, other.name()).distinct().toList();
    names.forEach(cluster::killProcess);
    cluster.updateProcess(name, _ -> node.withPort(other.port()));
    cluster.updateProcess(other.name(), _ -> other.withPort(node.port()));
    names.forEach(cluster::startProcess);
  }

  private void runClone(String name, Duration pauseDuration)
      throws IOException, InterruptedException {
    LocalCluster cluster = faultCluster.cluster();
    ProcessHandle original = cluster.findHandle(name).orElseThrow();
    Path cloneDirectory = cluster.getDataDirectory(name).resolveSibling(name + ".clone");
    cluster.pauseProcess(name);
    PathUtils.copyDirectory(cluster.getDataDirectory(name), cloneDirectory);
    Process clone = launchClone(name, cloneDirectory, cluster.getConfigFile());
    try {
      Thread.sleep(pauseDuration);
      cluster.resumeProcess(name);
      if (!RetryPolicy.forPolling(EXIT_TIMEOUT)
          .waitUntil(() -> !clone.isAlive() || !original.isAlive())) {
        throw new TidemarkException(
            "two processes have run as %s for %d s".formatted(name, EXIT_TIMEOUT.toSeconds()));
      }
      Thread.sleep(duration);
    } finally {
      clone.destroyForcibly().waitFor();
    }
    PathUtils.deleteDirectory(cloneDirectory);
    if (cluster.findHandle(name).isEmpty()) {
      cluster.startProcess(name);
    }
  }

  private Process launchClone(String name, Path dataDirectory, Path configFile) throws IOException {
    LocalCluster cluster = faultCluster.cluster();
    ProcessSpec process = cluster.getProcess(name);
    int port = reserveClonePort(name);
    List<String> arguments = new ArrayList<>(cluster.listServerArguments(name));
    arguments.removeIf(
        argument -> argument.matches("--(cluster|data-directory|listen|advertise|http-listen)=.*"));
    if (process.role() == ProcessRole.METADATA) {
      // As on another machine, the clone binds other ports, and the peers keep the original's.
      String peerPorts = ":%d:%d".formatted(reserveClonePort(name), reserveClonePort(name));
      String originalPorts = ":%d:\\d+$".formatted(FaultCluster.getQuorumPort(process));
      arguments.replaceAll(argument -> argument.replaceFirst(originalPorts, peerPorts));
    }
    arguments.add("--cluster=" + configFile);
    arguments.add("--data-directory=" + dataDirectory);
    arguments.add("--listen=127.0.0.1:" + port);
    arguments.add("--http-listen=127.0.0.1:0");
    List<String> jvmOptions = new ArrayList<>(process.jvmOptions());
    jvmOptions.add("-Djava.io.tmpdir=" + Files.createDirectories(dataDirectory.resolve("tmp")));
    Path logFile = cluster.getLogFile(name).resolveSibling(name + ".clone.log");
    ProcessBuilder builder =
        new ProcessBuilder(JavaCommand.createCommand(jvmOptions, arguments))
            .redirectOutput(Redirect.appendTo(logFile.toFile()))
            .redirectErrorStream(true);
    builder.environment().keySet().removeIf(variable -> variable.startsWith("AWS_"));
    builder.environment().putAll(cluster.getEnvironment());
    builder.environment().putAll(process.environment());
    return builder.start();
  }

  private int reserveClonePort(String name) throws IOException {
    try (var socket = new ServerSocket(0, 1, InetAddress.getLoopbackAddress())) {
      faultCluster.cloneNamesByPort().put(socket.getLocalPort(), name);
      return socket.getLocalPort();
    }
  }
}
