package io.tidemark.cli.option;

import io.tidemark.runtime.config.ClusterConfig;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Optional;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.ParameterException;
import picocli.CommandLine.Spec;

/** The {@code --cluster} option, which defaults to the variable {@code TIDEMARK_CLUSTER}. */
public final class ClusterOption {
  @Spec(Spec.Target.MIXEE)
  private CommandSpec commandSpec;

  @Option(
      names = "--cluster",
      paramLabel = "FILE",
      defaultValue = "${env:TIDEMARK_CLUSTER}",
      description = "The cluster's TOML configuration. Default: the variable TIDEMARK_CLUSTER.")
  private @Nullable Path configFile;

  /** For a command that needs no cluster. The variable may name a file that was lost with one. */
  public Optional<ClusterConfig> findConfig() {
    return Optional.ofNullable(configFile)
        .filter(file -> isExplicit() || Files.isRegularFile(file))
        .map(ClusterConfig::load);
  }

  /** Returns whether the command line has the option. */
  public boolean isExplicit() {
    return commandSpec.commandLine().getParseResult().hasMatchedOption("--cluster");
  }

  public ClusterConfig loadConfig() {
    if (configFile == null) {
      throw new ParameterException(
          commandSpec.commandLine(),
          "no cluster configuration: pass --cluster FILE or set TIDEMARK_CLUSTER");
    }
    return ClusterConfig.load(configFile);
  }
}
