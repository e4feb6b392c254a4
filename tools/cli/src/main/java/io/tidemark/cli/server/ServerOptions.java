package io.tidemark.cli.server;

import io.tidemark.cli.option.ClusterOption;
import io.tidemark.cli.option.ConfigSettingOption;
import io.tidemark.runtime.ServerSettings;
import java.nio.file.Path;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** The options of every server process. */
public final class ServerOptions {
  @Option(
      names = "--name",
      required = true,
      paramLabel = "NAME",
      description = "The process name, unique in the cluster and stable across restarts.")
  private String name;

  @Mixin private ClusterOption clusterOption;
  @Mixin private ConfigSettingOption overrideOption;

  @Option(
      names = "--data-directory",
      required = true,
      paramLabel = "DIRECTORY",
      description = "The directory for this process's state. Created if absent.")
  private Path dataDirectory;

  @Option(
      names = "--listen",
      paramLabel = "HOST:PORT",
      defaultValue = "127.0.0.1:7400",
      description = "The address to bind for peers and clients. Default: ${DEFAULT-VALUE}.")
  private String listenAddress;

  @Option(
      names = "--advertise",
      paramLabel = "HOST:PORT",
      description = "The address that peers and clients connect to. Default: --listen.")
  private @Nullable String advertisedAddress;

  @Option(
      names = "--http-listen",
      paramLabel = "HOST:PORT",
      defaultValue = "127.0.0.1:7401",
      description = "The address to bind for /metrics and /healthz. Default: ${DEFAULT-VALUE}.")
  private String httpListenAddress;

  @Option(
      names = "--insecure",
      description =
          "Allow addresses other than loopback without mutual TLS. Anyone who can connect then has full access.")
  private boolean insecure;

  public ServerSettings loadSettings() {
    return new ServerSettings(
        name,
        clusterOption.loadConfig().withOverrides(overrideOption.getOverrides()),
        dataDirectory.toAbsolutePath(),
        listenAddress,
        advertisedAddress,
        httpListenAddress,
        insecure);
  }
}
