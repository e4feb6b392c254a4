package io.tidemark.launcher.plan;

import static com.google.common.base.Preconditions.checkArgument;

import io.tidemark.api.InvalidInputException;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * One machine's share of a cluster, as stored in the cluster directory.
 *
 * @param nodeCount the number of nodes on all machines
 * @param environment the variables of every process, including the object store's credentials
 * @param hasObjectStore whether any machine runs an object store for the cluster
 * @param objectStoreDirectory the object store's data directory, if not in the cluster directory
 * @param processes the processes of this machine, in start order
 */
public record ClusterPlan(
    int formatVersion,
    int nodeCount,
    Map<String, String> environment,
    boolean hasObjectStore,
    @Nullable Path objectStoreDirectory,
    List<ProcessSpec> processes) {

  /** The node whose machine creates the groups and regions of a new cluster. */
  public static final String FIRST_NODE = "node-1";

  static final int FORMAT_VERSION = 1;

  public ClusterPlan {
    if (formatVersion != FORMAT_VERSION) {
      throw new InvalidInputException(
          "cluster plan has format_version %d; expected %d"
              .formatted(formatVersion, FORMAT_VERSION));
    }
  }

  public List<ProcessSpec> listProcesses(ProcessRole role) {
    return processes.stream().filter(process -> process.role() == role).toList();
  }

  public ProcessSpec getProcess(String name) {
    return processes.stream()
        .filter(process -> process.name().equals(name))
        .findFirst()
        .orElseThrow(
            () ->
                new InvalidInputException(
                    "unknown process '%s'; 'cluster status' lists the processes".formatted(name)));
  }

  /** Returns a copy in which {@code replacement} replaces the process of the same name. */
  public ClusterPlan withProcess(ProcessSpec replacement) {
    return new ClusterPlan(
        formatVersion,
        nodeCount,
        environment,
        hasObjectStore,
        objectStoreDirectory,
        processes.stream()
            .map(process -> process.name().equals(replacement.name()) ? replacement : process)
            .toList());
  }

  public ClusterPlan withNewProcess(ProcessSpec added) {
    checkArgument(
        processes.stream().noneMatch(process -> process.name().equals(added.name())),
        "process %s already exists",
        added.name());
    List<ProcessSpec> extended = Stream.concat(processes.stream(), Stream.of(added)).toList();
    return new ClusterPlan(
        formatVersion, nodeCount, environment, hasObjectStore, objectStoreDirectory, extended);
  }

  /** Omits the environment, which holds credentials. */
  @Override
  public String toString() {
    return "ClusterPlan" + processes;
  }
}
