package io.tidemark.launcher.plan;

import static io.tidemark.launcher.plan.ProcessRole.COORDINATOR;
import static io.tidemark.launcher.plan.ProcessRole.METADATA;
import static io.tidemark.launcher.plan.ProcessRole.NODE;
import static io.tidemark.launcher.plan.ProcessRole.OBJECT_STORE;
import static io.tidemark.launcher.plan.ProcessRole.PLACEMENT;

import io.tidemark.api.InvalidInputException;
import io.tidemark.launcher.plan.HostList.Host;
import io.tidemark.runtime.ServerSettings;
import io.tidemark.runtime.config.ClusterConfig;
import io.tidemark.runtime.config.TlsConfig;
import io.tidemark.runtime.rpc.Role;
import io.tidemark.runtime.text.Addresses;
import io.tidemark.runtime.text.InputChecks;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/**
 * Assigns every process of a cluster to a host and to consecutive ports. The assignment depends
 * only on the options, so machines that are given the same options agree without communicating.
 */
public final class ClusterPlanner {
  /** The process numbered {@code number} within its role, whose ports start at {@code port}. */
  private record Assignment(ProcessRole role, int number, Host host, int port) {
    String getAddress() {
      return Addresses.formatAddress(host.name(), port);
    }
  }

  private final ClusterOptions options;
  private final Machine machine;
  private final List<Assignment> assignments;
  private final int localNodeCount;
  private final ClusterConfig config;

  public ClusterPlanner(ClusterOptions options, int basePort, Machine machine) {
    this.options = options;
    this.machine = machine;
    this.assignments = assignProcesses(options, basePort);
    this.localNodeCount = (int) listAssignments(NODE).stream().filter(this::isLocal).count();
    this.config = createConfig();
  }

  /** Returns the number of ports that the cluster needs if it runs on one machine. */
  public static int countPorts(ClusterOptions options) {
    return Arrays.stream(ProcessRole.values())
        .mapToInt(role -> options.getProcessCount(role) * getPortCount(role))
        .sum();
  }

  public ClusterConfig getConfig() {
    return config;
  }

  private ClusterConfig createConfig() {
    return ClusterConfig.create(
            options.clusterId,
            listAddresses(METADATA),
            listAddresses(PLACEMENT),
            listAddresses(COORDINATOR))
        .withTls(
            options.authority == null ? null : options.authority.getFiles(Role.ADMIN.toString()))
        .withOverrides(machine.selectConfigOverrides(localNodeCount))
        .withOverrides(options.source == null ? Map.of() : Map.of("source", options.source))
        .withOverrides(options.configOverrides);
  }

  /** Returns this machine's share. {@code callerEnvironment} can supply MinIO's credentials. */
  public ClusterPlan createPlan(Map<String, String> callerEnvironment) {
    List<String> objectStoreAddresses = listAddresses(OBJECT_STORE);
    Map<String, String> environment = new TreeMap<>();
    if (!objectStoreAddresses.isEmpty()) {
      List<String> hostNames = options.hostList.hosts().stream().map(Host::name).toList();
      // Any server of a distributed MinIO serves any object, so the machines spread over them.
      String address =
          objectStoreAddresses.get(
              hostNames.indexOf(options.localHost) % objectStoreAddresses.size());
      ObjectStoreCredentials credentials =
          hostNames.size() == 1
              ? ObjectStoreCredentials.generateCredentials()
              : ObjectStoreCredentials.fromEnvironment(callerEnvironment);
      environment.putAll(credentials.toAwsEnvironment("http://" + address));
    }
    environment.putAll(options.environment);
    return new ClusterPlan(
        ClusterPlan.FORMAT_VERSION,
        options.getProcessCount(NODE),
        environment,
        !objectStoreAddresses.isEmpty(),
        options.objectStoreDirectory,
        assignments.stream().filter(this::isLocal).map(this::createProcess).toList());
  }

  private static List<Assignment> assignProcesses(ClusterOptions options, int basePort) {
    List<Assignment> assignments = new ArrayList<>();
    Map<Host, Integer> nextPorts = new HashMap<>();
    for (ProcessRole role : ProcessRole.values()) {
      int count = options.getProcessCount(role);
      if (role == OBJECT_STORE) {
        count *= Math.max(1, options.hostList.listDedicatedHosts(role).size());
      }
      for (int index = 0; index < count; index++) {
        Host host = options.hostList.selectHost(role, index);
        int port = nextPorts.getOrDefault(host, basePort);
        int nextPort = port + getPortCount(role);
        InputChecks.checkRange("last port", nextPort - 1, basePort, Addresses.MAX_PORT);
        nextPorts.put(host, nextPort);
        assignments.add(new Assignment(role, index + 1, host, port));
      }
    }
    return assignments;
  }

  private static int getPortCount(ProcessRole role) {
    return switch (role) {
      case OBJECT_STORE -> 1;
      case METADATA -> 4; // Clients, HTTP, quorum and election.
      case PLACEMENT, NODE, AGENT, COORDINATOR, COMPACTOR -> 2; // RPC and HTTP.
    };
  }

  private ProcessSpec createProcess(Assignment assignment) {
    ProcessRole role = assignment.role();
    var process =
        new ProcessSpec(
            role + "-" + assignment.number(),
            role,
            assignment.host().name(),
            assignment.port(),
            role == OBJECT_STORE ? assignment.port() : assignment.port() + 1,
            role == OBJECT_STORE ? listAddresses(OBJECT_STORE) : listServerArguments(assignment),
            role == OBJECT_STORE
                ? List.of()
                : machine.selectJvmOptions(role, localNodeCount, options.lightweight),
            Map.of());
    if (!options.insecure) {
      checkSecure(process);
    }
    return process.withJvmOptions(options.jvmOptions.get(role));
  }

  private void checkSecure(ProcessSpec process) {
    String listenAddress = Addresses.formatAddress(process.getListenHost(), process.port());
    if (config.tls() == null) {
      ServerSettings.checkLoopback(process.name(), listenAddress);
    } else if (process.role() == OBJECT_STORE && !Addresses.isLoopback(listenAddress)) {
      throw new InvalidInputException(
          "MinIO would serve plain HTTP on %s; pass --no-object-store to use other storage, or --insecure"
              .formatted(listenAddress));
    }
  }

  private List<String> listServerArguments(Assignment assignment) {
    List<String> arguments = new ArrayList<>();
    if (options.insecure) {
      arguments.add("--insecure");
    }
    if (options.authority != null) {
      TlsConfig files = options.authority.getFiles(Role.NODE.toString());
      arguments.add("--set=tls.certificate_file=" + files.certificateFile());
      arguments.add("--set=tls.key_file=" + files.keyFile());
    }
    if (assignment.role() == METADATA) {
      arguments.add("--id=" + assignment.number());
      for (Assignment peer : listAssignments(METADATA)) {
        String quorumAddress = Addresses.formatAddress(peer.host().name(), peer.port() + 2);
        arguments.add("--peer=%d=%s:%d".formatted(peer.number(), quorumAddress, peer.port() + 3));
      }
    }
    if (assignment.role() == NODE) {
      arguments.add("--host=" + assignment.host().name());
      if (assignment.host().zone() != null) {
        arguments.add("--zone=" + assignment.host().zone());
      }
    }
    return arguments;
  }

  private boolean isLocal(Assignment assignment) {
    return assignment.host().name().equals(options.localHost);
  }

  private List<Assignment> listAssignments(ProcessRole role) {
    return assignments.stream().filter(assignment -> assignment.role() == role).toList();
  }

  private List<String> listAddresses(ProcessRole role) {
    return listAssignments(role).stream().map(Assignment::getAddress).toList();
  }
}
