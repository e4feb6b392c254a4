package io.tidemark.runtime;

import io.tidemark.api.InvalidInputException;
import io.tidemark.api.Names;
import io.tidemark.runtime.config.ClusterConfig;
import io.tidemark.runtime.text.Addresses;
import java.nio.file.Path;
import org.jspecify.annotations.Nullable;

/**
 * The settings that every server process has.
 *
 * @param name the process name, unique in the cluster
 * @param listenAddress the RPC address to bind; port 0 selects a free port
 * @param advertisedAddress the RPC address that peers connect to; null for the bound address
 * @param httpListenAddress the address to bind for metrics and health checks
 * @param insecure whether an address other than loopback may be bound without mutual TLS
 */
public record ServerSettings(
    String name,
    ClusterConfig config,
    Path dataDirectory,
    String listenAddress,
    @Nullable String advertisedAddress,
    String httpListenAddress,
    boolean insecure) {

  public ServerSettings {
    Names.checkName("--name", name);
    if (config.tls() == null && !insecure) {
      checkLoopback("--listen", listenAddress);
      checkLoopback("--http-listen", httpListenAddress);
    }
    if (advertisedAddress != null) {
      Addresses.parseAddress(advertisedAddress);
    } else if (Addresses.resolveAddress(listenAddress).getAddress().isAnyLocalAddress()) {
      throw new InvalidInputException(
          "--advertise is required because peers cannot connect to --listen " + listenAddress);
    }
  }

  /** Returns settings that bind free loopback ports. */
  public static ServerSettings onLoopback(String name, ClusterConfig config, Path dataDirectory) {
    String address = Addresses.formatAddress(Addresses.LOOPBACK_HOST, 0);
    return new ServerSettings(name, config, dataDirectory, address, null, address, false);
  }

  /** Refuses to serve {@code address} without authentication unless it is a loopback address. */
  public static void checkLoopback(String option, String address) {
    if (!Addresses.isLoopback(address)) {
      throw new InvalidInputException(
          ("%s %s is not a loopback address and the cluster configuration has no [tls] section;"
                  + " configure mutual TLS, or pass --insecure to serve without authentication")
              .formatted(option, address));
    }
  }
}
