package io.tidemark.testkit.standby;

import com.google.common.collect.Lists;
import io.tidemark.api.TidemarkException;
import io.tidemark.launcher.LocalCluster;
import io.tidemark.launcher.plan.ClusterOptions;
import io.tidemark.launcher.process.JavaCommand;
import io.tidemark.runtime.text.Durations;
import io.tidemark.runtime.text.Json;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import tools.jackson.databind.JsonNode;

/** Runs the commands of the standby of {@code task} in {@code cluster}, as an operator would. */
public record StandbyCommands(
    LocalCluster source, LocalCluster cluster, String task, Optional<Path> keysetFile) {
  private static final Duration COMMAND_TIMEOUT = Duration.ofMinutes(10);

  /** Creates a cluster that can read the storage of {@code source}, without starting it. */
  public static LocalCluster createCluster(
      LocalCluster source, Path directory, ClusterOptions options) {
    return LocalCluster.create(
        directory, options.setObjectStore(false).addEnvironment(source.getEnvironment()));
  }

  public void startStandby() throws IOException, InterruptedException {
    List<String> arguments =
        Lists.newArrayList("start", "--storage=" + source.getStorageUrl(), "--task=" + task);
    keysetFile.ifPresent(file -> arguments.add("--encryption-keyset=" + file));
    var _ = runCommand(arguments);
  }

  /** Returns the applied time once it has reached {@code timestamp}. */
  public long awaitAppliedTs(long timestamp, Duration timeout)
      throws IOException, InterruptedException {
    return runCommand(
            List.of(
                "wait", "--until=" + timestamp, "--timeout=" + Durations.formatDuration(timeout)))
        .get("applied_ts")
        .asLong();
  }

  /** Promotes the standby as after the loss of the source, and returns the command's output. */
  public JsonNode promoteStandby() throws IOException, InterruptedException {
    return tryPromoteStandby(COMMAND_TIMEOUT).orElseThrow();
  }

  /** As {@link #promoteStandby}, but kills the command after {@code lifetime}. */
  public Optional<JsonNode> tryPromoteStandby(Duration lifetime)
      throws IOException, InterruptedException {
    return tryRunCommand(
        List.of("promote", "--yes", "--lost-cluster=" + source.loadConfig().clusterId()), lifetime);
  }

  private JsonNode runCommand(List<String> arguments) throws IOException, InterruptedException {
    return tryRunCommand(arguments, COMMAND_TIMEOUT).orElseThrow();
  }

  private Optional<JsonNode> tryRunCommand(List<String> arguments, Duration lifetime)
      throws IOException, InterruptedException {
    List<String> command = Lists.newArrayList("standby");
    command.addAll(arguments);
    command.addAll(List.of("--json", "--cluster=" + cluster.getConfigFile()));
    Path logFile = cluster.getConfigFile().resolveSibling("standby-command.log");
    var builder =
        new ProcessBuilder(
                JavaCommand.createCommand(
                    List.of("-XX:+UseSerialGC", "-XX:TieredStopAtLevel=1"), command))
            .redirectError(logFile.toFile());
    builder.environment().keySet().removeIf(name -> name.startsWith("AWS_"));
    builder.environment().putAll(source.getEnvironment());
    Process process = builder.start();
    try {
      if (!process.waitFor(lifetime)) {
        return Optional.empty();
      }
      if (process.exitValue() != 0) {
        throw new TidemarkException(
            "standby %s failed: %s"
                .formatted(arguments.getFirst(), Files.readString(logFile).strip()));
      }
      return Optional.of(Json.MAPPER.readTree(process.getInputStream()));
    } finally {
      process.destroyForcibly().waitFor();
    }
  }
}
