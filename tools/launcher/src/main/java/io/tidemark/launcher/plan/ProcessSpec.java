package io.tidemark.launcher.plan;

import com.google.common.collect.ImmutableMap;
import com.google.common.net.InetAddresses;
import io.tidemark.runtime.text.Addresses;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;

/**
 * How to start one process.
 *
 * @param host the name or IP address under which peers reach the process
 * @param arguments the arguments that are specific to the role or the process
 * @param environment variables that are set in addition to the cluster's
 */
public record ProcessSpec(
    String name,
    ProcessRole role,
    String host,
    int port,
    int httpPort,
    List<String> arguments,
    List<String> jvmOptions,
    Map<String, String> environment) {

  public String getAddress() {
    return Addresses.formatAddress(host, port);
  }

  public String getHttpAddress() {
    return Addresses.formatAddress(host, httpPort);
  }

  /** A machine often resolves its own name to loopback, so a name binds all interfaces. */
  public String getListenHost() {
    return InetAddresses.isInetAddress(host) ? host : "0.0.0.0";
  }

  public ProcessSpec withPort(int newPort) {
    return new ProcessSpec(name, role, host, newPort, httpPort, arguments, jvmOptions, environment);
  }

  /** Returns a copy with {@code options} appended; a later option overrides an earlier one. */
  public ProcessSpec withJvmOptions(List<String> options) {
    List<String> combined = Stream.concat(jvmOptions.stream(), options.stream()).toList();
    return new ProcessSpec(name, role, host, port, httpPort, arguments, combined, environment);
  }

  /** Returns a copy in which {@code variables} are added or replaced. */
  public ProcessSpec withEnvironment(Map<String, String> variables) {
    ImmutableMap<String, String> combined =
        ImmutableMap.<String, String>builder()
            .putAll(environment)
            .putAll(variables)
            .buildKeepingLast();
    return new ProcessSpec(name, role, host, port, httpPort, arguments, jvmOptions, combined);
  }

  /** Returns a copy that overrides keys of the cluster configuration for this process only. */
  public ProcessSpec withConfigOverrides(Map<String, String> overrides) {
    List<String> combined =
        Stream.concat(
                arguments.stream(),
                overrides.entrySet().stream()
                    .flatMap(entry -> Stream.of("--set", entry.getKey() + "=" + entry.getValue())))
            .toList();
    return new ProcessSpec(name, role, host, port, httpPort, combined, jvmOptions, environment);
  }

  /** Omits the environment, which can hold credentials. */
  @Override
  public String toString() {
    return name;
  }
}
