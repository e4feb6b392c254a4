package io.tidemark.cli.server;

import static java.util.Objects.requireNonNullElse;

import io.prometheus.metrics.instrumentation.jvm.JvmMetrics;
import io.tidemark.cli.command.BaseCommand;
import io.tidemark.cli.logging.LogFormat;
import io.tidemark.cli.logging.Logging;
import io.tidemark.runtime.ServerSettings;
import io.tidemark.runtime.config.TlsConfig;
import io.tidemark.runtime.file.LocalFiles;
import io.tidemark.runtime.rpc.TlsCredentials;
import io.tidemark.runtime.text.Addresses;
import picocli.CommandLine.Mixin;

/** The superclass of every {@code server} command. With {@code --json}, the log is JSON Lines. */
abstract class ProcessCommand extends BaseCommand {
  @Mixin private ServerOptions serverOptions;

  /** Serves until the process is terminated. */
  abstract void runServer(ServerSettings settings) throws Exception;

  @Override
  protected final void execute() throws Exception {
    Addresses.limitDnsCaching();
    ServerSettings settings = serverOptions.loadSettings();
    Logging.configureServer(isJson() ? LogFormat.JSON : LogFormat.TEXT);
    JvmMetrics.builder().register();
    TlsConfig tls = settings.config().tls();
    if (tls != null) {
      String address = requireNonNullElse(settings.advertisedAddress(), settings.listenAddress());
      TlsCredentials.forConfig(tls).addAdvertisedHost(Addresses.parseAddress(address).getHost());
    }
    LocalFiles.createPrivateDirectories(settings.dataDirectory());
    runServer(settings);
  }
}
