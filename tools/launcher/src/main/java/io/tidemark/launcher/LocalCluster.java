package io.tidemark.launcher;

import io.tidemark.launcher.ClusterStatus.ProcessStatus;
import io.tidemark.launcher.plan.ClusterOptions;
import io.tidemark.launcher.plan.ProcessRole;
import io.tidemark.launcher.plan.ProcessSpec;
import io.tidemark.launcher.process.ClusterDirectory;
import io.tidemark.launcher.process.JavaCommand;
import io.tidemark.launcher.process.PortReservation;
import io.tidemark.launcher.process.ProcessControl;
import io.tidemark.runtime.ServerContext;
import io.tidemark.runtime.config.ClusterConfig;
import io.tidemark.storage.ObjectStore;
import io.tidemark.storage.ObjectStores;
import io.tidemark.storage.S3Settings;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.UnaryOperator;

/**
 * The processes that this machine runs for one cluster, named {@code ROLE-NUMBER} from 1.
 *
 * <p>All state is in the cluster directory, so a later command can {@link #open} it again.
 * Processes are killed when this JVM exits unless {@link #detachProcesses} is called. Operations on
 * different processes may run concurrently.
 */
public final class LocalCluster implements AutoCloseable {
  public static final Duration DEFAULT_START_TIMEOUT = Duration.ofMinutes(5);

  /** Short, because a process cannot hand off its work when its peers stop too. */
  private static final Duration CLUSTER_STOP_TIMEOUT = Duration.ofSeconds(3);

  private final ClusterDirectory directory;
  private final ProcessControl control;
  private final PortReservation portReservation;
  private final ChildProcesses children = new ChildProcesses();
  private final StoredPlan storedPlan;

  private LocalCluster(ClusterDirectory directory, PortReservation portReservation) {
    this.directory = directory;
    this.control = new ProcessControl(directory);
    this.portReservation = portReservation;
    this.storedPlan = new StoredPlan(directory);
  }

  /** Writes a new cluster directory without starting a process. Invalid options write nothing. */
  public static LocalCluster create(Path path, ClusterOptions options) {
    var portReservation = new PortReservation();
    try {
      var directory = new ClusterDirectory(path);
      ClusterCreator.writeCluster(directory, options, portReservation);
      return new LocalCluster(directory, portReservation);
    } catch (RuntimeException e) {
      portReservation.close();
      throw e;
    }
  }

  /** Opens an existing cluster directory, whether or not its processes are running. */
  public static LocalCluster open(Path path) {
    return new LocalCluster(new ClusterDirectory(path), new PortReservation());
  }

  public static boolean exists(Path path) {
    return new ClusterDirectory(path).holdsCluster();
  }

  public void startCluster() {
    startCluster(DEFAULT_START_TIMEOUT);
  }

  /** Starts every process that is not running, and returns when the cluster serves. */
  public void startCluster(Duration stepTimeout) {
    new Startup(directory, storedPlan.getPlan(), children, stepTimeout).startCluster();
  }

  /** Stops every process, paused ones too, before those that it depends on. Keeps the data. */
  public void stopCluster() {
    for (ProcessRole role : List.of(ProcessRole.values()).reversed()) {
      control.stopProcesses(listProcesses(role), CLUSTER_STOP_TIMEOUT);
    }
  }

  /** Kills every process at once and waits for their exit. Keeps the data. */
  public void killCluster() {
    control.killProcesses(storedPlan.getPlan().processes());
  }

  /** Lets the processes started so far outlive this JVM. */
  public void detachProcesses() {
    children.detachAll();
  }

  /**
   * Starts a stopped process on whatever its data directory holds, and returns when it has bound
   * its ports. It may need other processes to become healthy; see {@link #waitUntilHealthy}.
   */
  public void startProcess(String name) {
    new Startup(directory, storedPlan.getPlan(), children, DEFAULT_START_TIMEOUT)
        .startProcess(getProcess(name));
  }

  public void waitUntilHealthy(String name) {
    new Startup(directory, storedPlan.getPlan(), children, DEFAULT_START_TIMEOUT)
        .waitUntilHealthy(getProcess(name));
  }

  /** Sends SIGTERM if the process is running, and waits for its exit. */
  public void stopProcess(String name) {
    control.stopProcesses(List.of(getProcess(name)), ServerContext.SHUTDOWN_TIMEOUT);
  }

  /** Sends SIGKILL if the process is running, and waits for its exit. */
  public void killProcess(String name) {
    control.killProcesses(List.of(getProcess(name)));
  }

  public void pauseProcess(String name) {
    control.sendSignal(getProcess(name), "STOP");
  }

  public void resumeProcess(String name) {
    control.sendSignal(getProcess(name), "CONT");
  }

  /** Changes how a process is started, from its next start on. */
  public void updateProcess(String name, UnaryOperator<ProcessSpec> update) {
    storedPlan.updateProcess(name, update);
  }

  /**
   * Gives a process an RPC port that the cluster has not used, from its next start on. If the
   * configuration file lists the address, processes that start later read the new one.
   */
  public void changePort(String name) {
    storedPlan.changePort(name);
  }

  /** Adds a stopped node that has the settings and labels of the node {@code templateName}. */
  public void addNode(String name, String templateName) {
    storedPlan.addNode(name, templateName);
  }

  /** Returns the number of nodes that the cluster was created with, on all machines. */
  public int getNodeCount() {
    return storedPlan.getPlan().nodeCount();
  }

  public ProcessSpec getProcess(String name) {
    return storedPlan.getPlan().getProcess(name);
  }

  public List<ProcessSpec> listProcesses() {
    return storedPlan.getPlan().processes();
  }

  public List<ProcessSpec> listProcesses(ProcessRole role) {
    return storedPlan.getPlan().listProcesses(role);
  }

  /**
   * Returns the operating-system process, with its PID and CPU time, if it is running or paused.
   */
  public Optional<ProcessHandle> findHandle(String name) {
    return control.findHandle(getProcess(name));
  }

  /** Returns the lines of a server's Prometheus endpoint. */
  public List<String> readMetrics(String name) {
    return new HttpProbe(loadConfig().tls()).readMetrics(getProcess(name));
  }

  /** Returns the arguments with which {@code tidemark} runs a server. */
  public List<String> listServerArguments(String name) {
    return JavaCommand.listServerArguments(directory, storedPlan.getPlan(), getProcess(name));
  }

  public Path getDataDirectory(String name) {
    return directory.getDataDirectory(storedPlan.getPlan(), getProcess(name));
  }

  public Path getLogFile(String name) {
    return directory.getLogFile(getProcess(name));
  }

  public Path getConfigFile() {
    return directory.getConfigFile();
  }

  public Path getEnvironmentFile() {
    return directory.getEnvironmentFile();
  }

  public ClusterConfig loadConfig() {
    return ClusterConfig.load(getConfigFile());
  }

  /**
   * Returns the cluster's MinIO bucket or, if it has none, a {@code file://} URL in its directory.
   */
  public String getStorageUrl() {
    return directory.getStorageUrl(storedPlan.getPlan());
  }

  /** Returns the variables of the processes: the AWS settings, and any that the options added. */
  public Map<String, String> getEnvironment() {
    return storedPlan.getPlan().environment();
  }

  /** Opens {@link #getStorageUrl} with the cluster's credentials. The caller closes it. */
  public ObjectStore openStorage() {
    return ObjectStores.open(
        getStorageUrl(),
        storedPlan.getPlan().hasObjectStore()
            ? S3Settings.fromEnvironment(getEnvironment())
            : null);
  }

  public ClusterStatus getStatus() {
    return new ClusterStatus(
        getConfigFile(),
        getStorageUrl(),
        getEnvironment(),
        storedPlan.getPlan().processes().stream()
            .map(process -> getProcessStatus(process.name()))
            .toList());
  }

  public ProcessStatus getProcessStatus(String name) {
    ProcessSpec process = getProcess(name);
    return new ProcessStatus(
        name,
        process.role(),
        findHandle(name).map(ProcessHandle::pid).orElse(null),
        getDataDirectory(name),
        process.getAddress(),
        process.getHttpAddress(),
        getLogFile(name));
  }

  /** Kills every process and releases the ports. Keeps the data. */
  @Override
  public void close() {
    try (portReservation) {
      killCluster();
    }
  }
}
