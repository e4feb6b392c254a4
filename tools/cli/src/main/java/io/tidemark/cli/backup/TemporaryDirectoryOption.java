package io.tidemark.cli.backup;

import io.tidemark.restore.sort.SortResources;
import java.nio.file.Path;
import picocli.CommandLine.Option;

/** The {@code --temporary-directory} option of commands that sort. */
public final class TemporaryDirectoryOption {
  @Option(
      names = "--temporary-directory",
      paramLabel = "DIRECTORY",
      defaultValue = "${sys:java.io.tmpdir}",
      description =
          "Where to sort; needs slightly more than the size of the data. Default: ${DEFAULT-VALUE}.")
  private Path directory;

  public SortResources getResources() {
    return SortResources.forProcess(directory);
  }
}
