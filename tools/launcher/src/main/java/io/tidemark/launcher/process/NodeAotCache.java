package io.tidemark.launcher.process;

import java.io.File;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;
import org.apache.commons.io.FileUtils;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The ahead-of-time cache that the nodes of a dense machine share. It holds the linked classes and
 * the method profiles of a training run, so each node compiles its hot methods while it starts
 * instead of under load. See journal/dense-cluster.md.
 */
public record NodeAotCache(ClusterDirectory directory) {
  private static final Logger logger = LoggerFactory.getLogger(NodeAotCache.class);
  private static final String TRAINING_CLASS = "io.tidemark.cli.NodeTraining";

  /** Runs the training unless the cache exists. After a failure, nodes only warm up more slowly. */
  public void createCache() {
    findFile().filter(Files::notExists).ifPresent(NodeAotCache::runTraining);
  }

  /** Returns the options that make a node use the cache, or none if it does not exist. */
  List<String> listJvmOptions() {
    return findFile()
        .filter(Files::exists)
        .map(
            file ->
                List.of(
                    "-XX:AOTCache=" + file,
                    "-XX:+UnlockExperimentalVMOptions",
                    "-XX:+AOTCompileEagerly",
                    // Relocation would give each process a private copy of the cache.
                    "-XX:+UnlockDiagnosticVMOptions",
                    "-XX:ArchiveRelocationMode=0"))
        .orElse(List.of());
  }

  /** The name changes with each build, as the modification time of the commands' cache does. */
  private Optional<Path> findFile() {
    return Optional.ofNullable(JavaCommand.STARTUP_CACHE)
        .map(
            cache ->
                directory.getAotCacheDirectory().resolve(new File(cache).lastModified() + ".aot"));
  }

  private static void runTraining(Path cacheFile) {
    Path temporaryDirectory = cacheFile.resolveSibling("training");
    Path outputFile = temporaryDirectory.resolve("output.aot");
    try {
      FileUtils.deleteDirectory(cacheFile.toFile().getParentFile());
      List<String> options =
          List.of(
              "-XX:AOTCacheOutput=" + outputFile,
              "-Djava.io.tmpdir=" + Files.createDirectories(temporaryDirectory));
      Programs.Result result =
          Programs.runProgram(
              JavaCommand.createUncachedCommand(options, TRAINING_CLASS).toArray(String[]::new));
      if (result.succeeded() && Files.exists(outputFile)) {
        Files.move(outputFile, cacheFile);
      } else {
        Path logFile = Files.writeString(cacheFile.resolveSibling("training.log"), result.output());
        logger.warn("Nodes will warm up slowly, because the training run failed; see {}", logFile);
      }
      FileUtils.deleteDirectory(temporaryDirectory.toFile());
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
