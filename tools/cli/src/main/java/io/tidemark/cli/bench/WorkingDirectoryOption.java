package io.tidemark.cli.bench;

import com.google.common.io.MoreFiles;
import io.tidemark.api.InvalidInputException;
import io.tidemark.api.TidemarkException;
import io.tidemark.cli.command.ShutdownGuard;
import java.io.IOException;
import java.nio.file.FileSystems;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.PathMatcher;
import org.apache.commons.io.file.PathUtils;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import picocli.CommandLine.Option;

/** The {@code --directory} option of a command that runs disposable clusters. */
public final class WorkingDirectoryOption {
  private static final Logger logger = LoggerFactory.getLogger(WorkingDirectoryOption.class);
  private static final PathMatcher LOG_FILES =
      FileSystems.getDefault().getPathMatcher("glob:**/logs/*.log");

  /** Work that keeps all its files under one directory, and cleans up when it is interrupted. */
  @FunctionalInterface
  public interface Action<T> {
    T run(Path directory) throws IOException, InterruptedException;
  }

  @Option(
      names = "--directory",
      paramLabel = "D",
      description =
          "Keep data and logs in this new or empty directory. Default: a temporary directory"
              + " that is deleted afterward, except for the logs of a failed run.")
  private @Nullable Path directory;

  /** Runs {@code action}, which SIGINT and SIGTERM interrupt. */
  public <T> T runInDirectory(Action<T> action) throws IOException, InterruptedException {
    return runInDirectory(action, new ShutdownGuard());
  }

  <T> T runInDirectory(Action<T> action, ShutdownGuard guard)
      throws IOException, InterruptedException {
    try (guard) {
      return runAction(action, guard);
    } catch (IOException | InterruptedException | RuntimeException e) {
      // Each library reports an interrupt with an exception type of its own.
      if (guard.isStopRequested()) {
        throw new TidemarkException("the run was interrupted", e);
      }
      throw e;
    }
  }

  private <T> T runAction(Action<T> action, ShutdownGuard guard)
      throws IOException, InterruptedException {
    if (directory != null) {
      if (!PathUtils.isEmptyDirectory(Files.createDirectories(directory))) {
        throw new InvalidInputException("--directory is not empty: " + directory);
      }
      return action.run(directory.toAbsolutePath());
    }
    Path temporaryDirectory = Files.createTempDirectory("tidemark-");
    boolean hasSucceeded = false;
    try {
      T result = action.run(temporaryDirectory);
      hasSucceeded = true;
      return result;
    } finally {
      deleteFiles(temporaryDirectory, /* keepsLogs= */ !hasSucceeded && !guard.isStopRequested());
    }
  }

  private static void deleteFiles(Path directory, boolean keepsLogs) {
    for (Path path : MoreFiles.fileTraverser().depthFirstPostOrder(directory)) {
      if (!(keepsLogs && LOG_FILES.matches(path))) {
        // This leaves a directory that is not empty.
        var _ = path.toFile().delete();
      }
    }
    if (keepsLogs && Files.exists(directory)) {
      logger.warn("The logs of the failed run remain in {}", directory);
    }
  }
}
