package io.tidemark.cli.cluster;

import java.nio.file.Path;
import picocli.CommandLine.Option;

/** The {@code --directory} option of the {@code cluster} commands. */
final class DirectoryOption {
  @Option(
      names = "--directory",
      required = true,
      paramLabel = "DIRECTORY",
      description = "The directory that holds the cluster's configuration, data and logs.")
  private Path directory;

  Path getDirectory() {
    return directory;
  }
}
