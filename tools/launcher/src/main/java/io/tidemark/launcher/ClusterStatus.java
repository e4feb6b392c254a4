package io.tidemark.launcher;

import io.tidemark.launcher.plan.ProcessRole;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** The document that {@code cluster status} prints. */
public record ClusterStatus(
    Path configPath,
    String storageUrl,
    Map<String, String> environment,
    List<ProcessStatus> processes) {

  /** One process. Its {@code pid} is null unless it is running or paused. */
  public record ProcessStatus(
      String name,
      ProcessRole role,
      @Nullable Long pid,
      Path dataDirectory,
      String address,
      String httpAddress,
      Path logPath) {}
}
