package io.tidemark.launcher.process;

import io.tidemark.api.TidemarkException;
import io.tidemark.launcher.plan.ProcessSpec;
import io.tidemark.runtime.text.Addresses;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.net.ServerSocket;
import java.util.Optional;

/** Tests whether TCP ports can be bound. */
public final class Ports {
  private Ports() {}

  public static boolean isFree(String host, int port) {
    return findBindError(host, port).isEmpty();
  }

  /** Throws the error that {@code process} would report if one of its ports is in use. */
  public static void checkFree(ProcessSpec process) {
    Optional<TidemarkException> error = findBindError(process);
    if (error.isPresent()) {
      throw new TidemarkException(process.name() + " " + error.get().getMessage(), error.get());
    }
  }

  static Optional<TidemarkException> findBindError(ProcessSpec process) {
    return findBindError(process.getListenHost(), process.port())
        .or(() -> findBindError(process.getListenHost(), process.httpPort()));
  }

  private static Optional<TidemarkException> findBindError(String host, int port) {
    try (var socket = new ServerSocket()) {
      socket.setReuseAddress(true);
      socket.bind(new InetSocketAddress(host, port));
      return Optional.empty();
    } catch (IOException e) {
      return Optional.of(Addresses.createBindError(Addresses.formatAddress(host, port), e));
    }
  }
}
