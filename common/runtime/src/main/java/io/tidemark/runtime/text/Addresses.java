package io.tidemark.runtime.text;

import static com.google.common.base.Preconditions.checkArgument;

import com.google.common.base.Throwables;
import com.google.common.net.HostAndPort;
import com.google.common.net.InetAddresses;
import io.tidemark.api.InvalidInputException;
import io.tidemark.api.TidemarkException;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.net.URI;
import java.security.Security;
import java.util.regex.Pattern;

/** The text form of network addresses: {@code HOST:PORT}, with an IPv6 host in brackets. */
public final class Addresses {
  public static final String LOOPBACK_HOST = "127.0.0.1";

  public static final int MAX_PORT = 65_535;

  private static final Pattern HOST_NAME = Pattern.compile("[A-Za-z0-9._-]+");

  private static final String DNS_CACHE_SECONDS = "2";

  private Addresses() {}

  /**
   * Lets this process find a peer whose host name has moved. By default the JDK and gRPC each cache
   * an address for 30 seconds. Call it before the first lookup.
   */
  public static void limitDnsCaching() {
    Security.setProperty("networkaddress.cache.ttl", DNS_CACHE_SECONDS);
    Security.setProperty("networkaddress.cache.negative.ttl", DNS_CACHE_SECONDS);
    System.setProperty("networkaddress.cache.ttl", DNS_CACHE_SECONDS); // gRPC reads this one.
  }

  /** Parses {@code address} without resolving it, or throws {@link InvalidInputException}. */
  public static HostAndPort parseAddress(String address) {
    try {
      HostAndPort parsed = HostAndPort.fromString(address);
      checkArgument(parsed.hasPort());
      checkHost(parsed.getHost());
      return parsed;
    } catch (IllegalArgumentException e) {
      throw new InvalidInputException("address must be HOST:PORT: '%s'".formatted(address), e);
    }
  }

  /** As {@link #parseAddress}, for gRPC, which needs a host name that is valid in a URI. */
  public static HostAndPort parseRpcAddress(String address) {
    HostAndPort parsed = parseAddress(address);
    if (URI.create("//" + parsed).getHost() == null) {
      throw new InvalidInputException(
          "the host of address '%s' must be an IP address or a DNS name without '_'"
              .formatted(address));
    }
    return parsed;
  }

  /** Throws {@link InvalidInputException} unless {@code host} is a host name or an IP address. */
  public static void checkHost(String host) {
    if (!HOST_NAME.matcher(host).matches() && !InetAddresses.isInetAddress(host)) {
      throw new InvalidInputException("expected a host name or an IP address: '" + host + "'");
    }
  }

  public static String formatAddress(String host, int port) {
    return HostAndPort.fromParts(host, port).toString();
  }

  /** Parses and resolves {@code address}, or throws {@link InvalidInputException}. */
  public static InetSocketAddress resolveAddress(String address) {
    HostAndPort parsed = parseAddress(address);
    var resolved = new InetSocketAddress(parsed.getHost(), parsed.getPort());
    if (resolved.isUnresolved()) {
      throw new InvalidInputException("cannot resolve the host of address '" + address + "'");
    }
    return resolved;
  }

  public static boolean isLoopback(String address) {
    return resolveAddress(address).getAddress().isLoopbackAddress();
  }

  /** Returns the error to report when a server socket cannot be bound to {@code address}. */
  public static TidemarkException createBindError(String address, IOException cause) {
    return new TidemarkException(
        "cannot listen on %s: %s".formatted(address, Throwables.getRootCause(cause).getMessage()),
        cause);
  }
}
