package io.tidemark.runtime;

import static io.tidemark.runtime.text.Addresses.formatAddress;
import static io.tidemark.runtime.text.Addresses.parseAddress;
import static java.util.Objects.requireNonNullElse;

import io.tidemark.api.TidemarkException;
import io.tidemark.runtime.config.ClusterConfig;
import io.tidemark.runtime.file.DiskReserve;
import io.tidemark.runtime.rpc.ChannelPool;
import io.tidemark.runtime.rpc.ProcessIdentity;
import io.tidemark.runtime.rpc.RpcServer;
import io.tidemark.runtime.text.Addresses;
import java.io.IOException;
import java.net.InetAddress;
import java.net.NetworkInterface;
import java.nio.file.Path;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;

/**
 * The identity, bound ports and outgoing channels of one server process. A role adds its services
 * and handlers to the context, and is closed before it.
 */
public final class ServerContext implements AutoCloseable {
  /** How long a server may take after SIGTERM to hand off its work and close. */
  public static final Duration SHUTDOWN_TIMEOUT = Duration.ofSeconds(20);

  private final ServerSettings settings;
  private final ProcessIdentity identity;
  private final RpcServer rpcServer;
  private final HttpEndpoint httpEndpoint;
  private final ChannelPool channelPool;
  private final CompletableFuture<TidemarkException> failure = new CompletableFuture<>();

  private ServerContext(ServerSettings settings, ProcessIdentity identity, RpcServer rpcServer) {
    this.settings = settings;
    this.identity = identity;
    this.rpcServer = rpcServer;
    this.httpEndpoint = HttpEndpoint.start(settings.httpListenAddress(), settings.config().tls());
    this.channelPool = createChannelPool();
  }

  /** Binds both ports, so that a port in use is reported before the role changes anything. */
  public static ServerContext open(ServerSettings settings) {
    Addresses.parseRpcAddress(
        requireNonNullElse(settings.advertisedAddress(), settings.listenAddress()));
    var identity = ProcessIdentity.ofServer(settings.config().clusterId(), settings.name());
    RpcServer rpcServer =
        RpcServer.start(settings.listenAddress(), identity, settings.config().tls());
    try {
      return new ServerContext(settings, identity, rpcServer);
    } catch (RuntimeException e) {
      rpcServer.close();
      throw e;
    }
  }

  public String getName() {
    return settings.name();
  }

  public ProcessIdentity getIdentity() {
    return identity;
  }

  public ClusterConfig getConfig() {
    return settings.config();
  }

  public Path getDataDirectory() {
    return settings.dataDirectory();
  }

  /** Returns the reserve on the disk of the data directory, which must exist. */
  public DiskReserve getDiskReserve() {
    return DiskReserve.forDirectory(getDataDirectory(), getConfig().store().diskReserveBytes());
  }

  /** Returns the RPC address that peers connect to. */
  public String getAdvertisedAddress() {
    return requireNonNullElse(
        settings.advertisedAddress(),
        formatAddress(parseAddress(settings.listenAddress()).getHost(), rpcServer.getPort()));
  }

  /**
   * Returns whether {@code address} is this server's and leads to this machine. A cloned machine
   * advertises an address that leads to the original.
   */
  public boolean ownsAddress(String address) {
    try {
      return address.equals(getAdvertisedAddress())
          && NetworkInterface.getByInetAddress(
                  InetAddress.getByName(parseAddress(address).getHost()))
              != null;
    } catch (IOException _) {
      return false;
    }
  }

  /** Returns the address of the HTTP endpoint, with the advertised host if it binds all. */
  public String getHttpAddress() {
    String listenAddress = settings.httpListenAddress();
    boolean wildcard = Addresses.resolveAddress(listenAddress).getAddress().isAnyLocalAddress();
    String host = parseAddress(wildcard ? getAdvertisedAddress() : listenAddress).getHost();
    return formatAddress(host, httpEndpoint.getPort());
  }

  public RpcServer getRpcServer() {
    return rpcServer;
  }

  public HttpEndpoint getHttpEndpoint() {
    return httpEndpoint;
  }

  public ChannelPool getChannelPool() {
    return channelPool;
  }

  /** Creates a pool with connections of its own, which the caller must close. */
  public ChannelPool createChannelPool() {
    return new ChannelPool(settings.config(), identity);
  }

  /** Asks the process to close its role and exit with {@code cause}. Never blocks. */
  public void reportFailure(TidemarkException cause) {
    failure.complete(cause);
  }

  /** Returns a future that completes with the first cause given to {@link #reportFailure}. */
  public CompletableFuture<TidemarkException> getFailure() {
    return failure.copy();
  }

  @Override
  public void close() {
    rpcServer.close();
    channelPool.close();
    httpEndpoint.close();
  }
}
