package io.tidemark.testkit.fault;

import static java.util.Objects.requireNonNullElseGet;

import io.tidemark.launcher.LocalCluster;
import io.tidemark.launcher.plan.ProcessRole;
import io.tidemark.launcher.plan.ProcessSpec;
import io.tidemark.testkit.network.NetworkProxy;
import io.tidemark.testkit.storage.StorageProxy;
import java.io.Closeable;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.net.Proxy;
import java.net.ProxySelector;
import java.net.SocketAddress;
import java.net.URI;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;

/**
 * A local cluster whose processes reach storage, ZooKeeper and each other through proxies in this
 * JVM. Clients connect directly by default.
 *
 * @param cloneNamesByPort the ports of the clones that faults have started
 */
public record FaultCluster(
    LocalCluster cluster,
    StorageProxy storage,
    NetworkProxy network,
    Map<Integer, String> cloneNamesByPort)
    implements AutoCloseable {
  /** The name of this JVM's clients in a partition. */
  static final String CLIENTS = "clients";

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
      if (process.role() == ProcessRole.METADATA) {
        cluster.updateProcess(process.name(), faultCluster::routePeersThroughProxy);
      } else if (process.role() != ProcessRole.OBJECT_STORE) {
        cluster.updateProcess(process.name(), faultCluster::routeThroughProxies);
      }
    }
    return faultCluster;
  }

  /** Routes every new gRPC connection of this JVM through the proxy, until the result is closed. */
  public Closeable routeClients() {
    ProxySelector previous = ProxySelector.getDefault();
    var proxy =
        new Proxy(
            Proxy.Type.HTTP, new InetSocketAddress("127.0.0.1", network.openConnectProxy(CLIENTS)));
    ProxySelector.setDefault(
        new ProxySelector() {
          @Override
          public List<Proxy> select(URI uri) {
            // gRPC asks with the scheme https. Health checks use it too, but on other ports.
            boolean isRpc =
                uri.getScheme().equals("https")
                    && cluster.listProcesses().stream()
                        .anyMatch(process -> process.port() == uri.getPort());
            return isRpc ? List.of(proxy) : previous.select(uri);
          }

          @Override
          public void connectFailed(URI uri, SocketAddress address, IOException cause) {}
        });
    return () -> ProxySelector.setDefault(previous);
  }

  /** Returns the quorum port of a metadata server. Its election port is the next one. */
  public static int getQuorumPort(ProcessSpec server) {
    return server.port() + 2;
  }

  private static String findListener(LocalCluster cluster, int port) {
    return cluster.listProcesses().stream()
        .filter(
            process ->
                process.port() == port
                    || (process.role() == ProcessRole.METADATA
                        && (port == getQuorumPort(process) || port == getQuorumPort(process) + 1)))
        .findFirst()
        .orElseThrow()
        .name();
  }

  /** A forwarder would not do, because ZooKeeper's servers tell each other their own addresses. */
  private ProcessSpec routePeersThroughProxy(ProcessSpec server) {
    return server.withJvmOptions(
        List.of(
            "-DsocksProxyHost=127.0.0.1",
            "-DsocksProxyPort=" + network.openSocksProxy(server.name()),
            "-DsocksNonProxyHosts="));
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
