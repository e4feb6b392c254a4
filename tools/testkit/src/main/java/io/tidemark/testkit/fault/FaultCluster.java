package io.tidemark.testkit.fault;

import static java.util.Objects.requireNonNullElseGet;

import io.tidemark.launcher.LocalCluster;
import io.tidemark.launcher.plan.ProcessRole;
import io.tidemark.launcher.plan.ProcessSpec;
import io.tidemark.testkit.network.NetworkProxy;
import io.tidemark.testkit.storage.StorageProxy;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;

/**
 * A local cluster whose processes reach storage, ZooKeeper and each other through proxies in this
 * JVM. Clients, and ZooKeeper servers among themselves, connect directly.
 *
 * @param cloneNamesByPort the RPC ports of the clones that faults have started
 */
public record FaultCluster(
    LocalCluster cluster,
    StorageProxy storage,
    NetworkProxy network,
    Map<Integer, String> cloneNamesByPort)
    implements AutoCloseable {
  /** Routes the traffic of {@code cluster}, which has an object store and has not been started. */
  public static FaultCluster attachProxies(LocalCluster cluster) {
    Map<Integer, String> cloneNamesByPort = new ConcurrentHashMap<>();
    var faultCluster =
        new FaultCluster(
            cluster,
            new StorageProxy(cluster.getEnvironment()),
            new NetworkProxy(
                port ->
                    requireNonNullElseGet(
                        cloneNamesByPort.get(port), () -> findListener(cluster, port))),
            cloneNamesByPort);
    for (ProcessSpec process : cluster.listProcesses()) {
      if (process.role() != ProcessRole.OBJECT_STORE && process.role() != ProcessRole.METADATA) {
        cluster.updateProcess(process.name(), faultCluster::routeThroughProxies);
      }
    }
    return faultCluster;
  }

  private static String findListener(LocalCluster cluster, int port) {
    return cluster.listProcesses().stream()
        .filter(process -> process.port() == port)
        .findFirst()
        .orElseThrow()
        .name();
  }

  private ProcessSpec routeThroughProxies(ProcessSpec process) {
    String name = process.name();
    List<String> metadataAddresses =
        cluster.listProcesses(ProcessRole.METADATA).stream()
            .map(server -> "127.0.0.1:" + network.openForwarder(name, server.port()))
            .toList();
    return process
        .withEnvironment(Map.of("AWS_ENDPOINT_URL", storage.openEndpoint(name)))
        .withConfigOverrides(
            Map.of(
                "metadata_addresses",
                String.join(",", metadataAddresses),
                // Finds a flipped bit within its round, and compares the replicas under every
                // fault.
                "store.scrub_period",
                "10s"))
        // gRPC uses the JVM's HTTPS proxy. An empty nonProxyHosts applies it to loopback too.
        .withJvmOptions(
            List.of(
                "-Dhttps.proxyHost=127.0.0.1",
                "-Dhttps.proxyPort=" + network.openConnectProxy(name),
                "-Dhttp.nonProxyHosts="));
  }

  @Override
  public void close() {
    try (storage;
        network) {
      cluster.close();
    }
  }
}
