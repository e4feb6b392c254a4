package io.tidemark.launcher.plan;

import static io.tidemark.runtime.text.InputChecks.checkRange;

import com.google.common.collect.ArrayListMultimap;
import com.google.common.collect.ListMultimap;
import io.tidemark.api.InvalidInputException;
import io.tidemark.api.Key;
import io.tidemark.launcher.tls.CertificateAuthority;
import io.tidemark.runtime.text.Addresses;
import java.nio.file.Path;
import java.util.EnumMap;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.OptionalInt;
import java.util.UUID;
import org.jspecify.annotations.Nullable;

/** The parameters of a new cluster. Every setter validates its argument and returns this object. */
public final class ClusterOptions {
  private static final int MAX_PROCESSES_PER_ROLE = 3000;
  private static final int MAX_INITIAL_REGIONS = 6_000_000;
  private static final int MIN_BASE_PORT = 1024;

  final Map<ProcessRole, Integer> processCounts =
      new EnumMap<>(
          Map.of(
              ProcessRole.OBJECT_STORE, 1,
              ProcessRole.METADATA, 3,
              ProcessRole.PLACEMENT, 2,
              ProcessRole.NODE, 3,
              ProcessRole.COORDINATOR, 3,
              ProcessRole.COMPACTOR, 1));
  final Map<String, String> configOverrides = new HashMap<>();
  final Map<String, String> environment = new HashMap<>();
  final ListMultimap<ProcessRole, String> jvmOptions = ArrayListMultimap.create();
  String clusterId = UUID.randomUUID().toString();
  HostList hostList = HostList.LOOPBACK;
  String localHost = Addresses.LOOPBACK_HOST;
  @Nullable String source;
  @Nullable Path objectStoreDirectory;
  @Nullable CertificateAuthority authority;
  boolean insecure;
  boolean lightweight;

  private boolean generatesAuthority;
  private List<Key> splitKeys = List.of();
  private OptionalInt basePort = OptionalInt.empty();

  public ClusterOptions setNodeCount(int nodeCount) {
    return setProcessCount(ProcessRole.NODE, nodeCount);
  }

  /** Starts no storage nodes, for a benchmark that registers synthetic ones. */
  public ClusterOptions omitNodes() {
    processCounts.put(ProcessRole.NODE, 0);
    return this;
  }

  /** Backs up the store at {@code url} with two sidecar agents, instead of running a store. */
  public ClusterOptions setSource(String url) {
    source = url;
    processCounts.putAll(
        Map.of(ProcessRole.NODE, 0, ProcessRole.PLACEMENT, 0, ProcessRole.AGENT, 2));
    return this;
  }

  /** Sets the number of processes of {@code role} on all machines together. */
  public ClusterOptions setProcessCount(ProcessRole role, int count) {
    int minimum =
        switch (role) {
          case METADATA, PLACEMENT, NODE, AGENT -> 1;
          case OBJECT_STORE, COORDINATOR, COMPACTOR -> 0;
        };
    checkRange(
        role + " count",
        count,
        minimum,
        role == ProcessRole.OBJECT_STORE ? 1 : MAX_PROCESSES_PER_ROLE);
    processCounts.put(role, count);
    return this;
  }

  /** Sets whether MinIO is started. Without it, processes inherit the caller's AWS variables. */
  public ClusterOptions setObjectStore(boolean enabled) {
    return setProcessCount(ProcessRole.OBJECT_STORE, enabled ? 1 : 0);
  }

  /** Keeps MinIO's data outside the cluster directory, at the same path on every machine. */
  public ClusterOptions setObjectStoreDirectory(Path directory) {
    objectStoreDirectory = directory.toAbsolutePath();
    return this;
  }

  /** Divides the key space of the ledger workload evenly into {@code regionCount} regions. */
  public ClusterOptions setRegionCount(int regionCount) {
    checkRange("region count", regionCount, 1, MAX_INITIAL_REGIONS);
    return setSplitKeys(SplitKeys.divideLedger(regionCount));
  }

  /** Sets the region boundaries, which must be distinct and in order. */
  public ClusterOptions setSplitKeys(List<Key> keys) {
    splitKeys = List.copyOf(keys);
    return this;
  }

  /** Sets the first port of each machine. By default a free range of ports is selected. */
  public ClusterOptions setBasePort(int port) {
    checkRange("base port", port, MIN_BASE_PORT, Addresses.MAX_PORT);
    basePort = OptionalInt.of(port);
    return this;
  }

  /**
   * Replaces the random cluster ID. No two clusters that share backup storage may have the same.
   */
  public ClusterOptions setClusterId(String id) {
    clusterId = id;
    return this;
  }

  /**
   * Distributes the cluster over {@code hosts}, of which this machine is {@code hostName}. Every
   * machine must be given the same options otherwise, including the cluster ID and the base port.
   */
  public ClusterOptions setHosts(HostList hosts, String hostName) {
    if (hosts.hosts().stream().noneMatch(host -> host.name().equals(hostName))) {
      throw new InvalidInputException("host '%s' is not in the host list".formatted(hostName));
    }
    hostList = hosts;
    localHost = hostName;
    return this;
  }

  /** Enables mutual TLS: servers present the node certificate, and commands the admin one. */
  public ClusterOptions setAuthority(CertificateAuthority certificateAuthority) {
    authority = certificateAuthority;
    return this;
  }

  /** Sets whether a single-machine cluster uses mutual TLS with an authority of its own. */
  public ClusterOptions setTls(boolean enabled) {
    generatesAuthority = enabled;
    return this;
  }

  /**
   * Runs every JVM with the C1 compiler only, the serial collector and a small heap. That saves the
   * CPU time of warming up. It is off by default because it lowers peak throughput; turn it on for
   * short runs at low load, such as tests. See journal/launcher.md.
   */
  public ClusterOptions setLightweight(boolean enabled) {
    lightweight = enabled;
    return this;
  }

  /**
   * Selects lightweight JVMs, one metadata server, one placement server, two coordinators and no
   * compactor: the smallest cluster in which the owner can fail over.
   */
  public ClusterOptions minimizeFootprint() {
    return setLightweight(true)
        .setProcessCount(ProcessRole.METADATA, 1)
        .setProcessCount(ProcessRole.PLACEMENT, 1)
        .setProcessCount(ProcessRole.COORDINATOR, 2)
        .setProcessCount(ProcessRole.COMPACTOR, 0);
  }

  /** Allows addresses other than loopback without mutual TLS. */
  public ClusterOptions setInsecure(boolean allowed) {
    insecure = allowed;
    return this;
  }

  /** Sets keys of the generated configuration file, such as {@code store.history_window}. */
  public ClusterOptions addConfigOverrides(Map<String, String> overrides) {
    configOverrides.putAll(overrides);
    return this;
  }

  /** Sets variables for every process, such as the AWS variables of another cluster's storage. */
  public ClusterOptions addEnvironment(Map<String, String> variables) {
    environment.putAll(variables);
    return this;
  }

  public ClusterOptions addJvmOption(ProcessRole role, String option) {
    jvmOptions.put(role, option);
    return this;
  }

  public int getProcessCount(ProcessRole role) {
    return processCounts.getOrDefault(role, 0);
  }

  public boolean generatesAuthority() {
    return generatesAuthority;
  }

  public List<Key> getSplitKeys() {
    return splitKeys;
  }

  public OptionalInt getBasePort() {
    return basePort;
  }
}
