package io.tidemark.launcher.process;

import static java.util.stream.Collectors.joining;

import io.tidemark.api.InvalidInputException;
import io.tidemark.api.Key;
import io.tidemark.launcher.plan.ClusterPlan;
import io.tidemark.launcher.plan.ProcessRole;
import io.tidemark.launcher.plan.ProcessSpec;
import io.tidemark.launcher.plan.SplitKeys;
import io.tidemark.metadata.server.MetadataServer;
import io.tidemark.runtime.config.ClusterConfig;
import io.tidemark.runtime.file.LocalFiles;
import io.tidemark.runtime.file.TextFiles;
import io.tidemark.runtime.text.Json;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.regex.Pattern;
import tools.jackson.databind.MapperFeature;
import tools.jackson.databind.json.JsonMapper;

/** The files of a cluster on one machine. Their layout is specified in docs/deployment.md. */
public final class ClusterDirectory {
  private static final String BACKUP_DIRECTORY = "backup";
  private static final JsonMapper PLAN_MAPPER =
      Json.MAPPER.rebuild().enable(MapperFeature.INFER_RECORD_GETTERS_FROM_COMPONENTS_ONLY).build();

  private final Path root;

  /** Resolves symbolic links, because a process is recognized by this path in its command line. */
  public ClusterDirectory(Path path) {
    try {
      root = path.toFile().getCanonicalFile().toPath();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  public boolean holdsCluster() {
    return Files.exists(getPlanFile());
  }

  /** Writes the files of a new cluster, unless that would overwrite or adopt existing ones. */
  public void writeCluster(ClusterConfig config, ClusterPlan plan, List<Key> splitKeys) {
    for (Path path : List.of(getPlanFile(), getConfigFile(), getEnvironmentFile(), getDataRoot())) {
      if (Files.exists(path)) {
        throw new InvalidInputException(
            "cannot create a cluster in %s: %s already exists".formatted(root, path.getFileName()));
      }
    }
    try {
      LocalFiles.createPrivateDirectories(getDataRoot());
      if (!plan.hasObjectStore()) {
        LocalFiles.createPrivateDirectories(root.resolve(BACKUP_DIRECTORY));
      }
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    TextFiles.writeText(getConfigFile(), config.toToml());
    TextFiles.writeText(getEnvironmentFile(), formatExports(plan));
    TextFiles.writeText(
        getSplitKeysFile(), splitKeys.stream().map(Key::toHex).collect(joining("\n")));
    plan.processes().stream()
        .filter(process -> process.role() == ProcessRole.METADATA)
        .forEach(process -> MetadataServer.bootstrapDirectory(getDataDirectory(plan, process)));
    writePlan(plan);
  }

  public ClusterPlan readPlan() {
    if (!holdsCluster()) {
      throw new InvalidInputException(
          "%s holds no cluster; create one with 'cluster up'".formatted(root));
    }
    return PLAN_MAPPER.readValue(getPlanFile(), ClusterPlan.class);
  }

  public void writePlan(ClusterPlan plan) {
    TextFiles.writeText(
        getPlanFile(), PLAN_MAPPER.writerWithDefaultPrettyPrinter().writeValueAsString(plan));
  }

  /** Edits the text of the configuration file, which keeps an operator's comments. */
  public void replaceConfiguredAddress(String oldAddress, String newAddress) {
    String text = TextFiles.readText(getConfigFile());
    TextFiles.writeText(
        getConfigFile(), text.replaceAll(Pattern.quote(oldAddress) + "\\b", newAddress));
  }

  public List<Key> readSplitKeys() {
    return SplitKeys.readFile(getSplitKeysFile());
  }

  public Path getConfigFile() {
    return root.resolve("cluster.toml");
  }

  /** Returns the shell script that exports the variables that commands need. */
  public Path getEnvironmentFile() {
    return root.resolve("env.sh");
  }

  /** Returns the object store's bucket or, if the cluster has none, a local directory. */
  public String getStorageUrl(ClusterPlan plan) {
    return plan.hasObjectStore() ? Minio.STORAGE_URL : "file://" + root.resolve(BACKUP_DIRECTORY);
  }

  public Path getDataDirectory(ClusterPlan plan, ProcessSpec process) {
    return process.role() == ProcessRole.OBJECT_STORE && plan.objectStoreDirectory() != null
        ? plan.objectStoreDirectory()
        : getDataRoot()
            .resolve(process.role() == ProcessRole.OBJECT_STORE ? "object-store" : process.name());
  }

  public Path getTlsDirectory() {
    return root.resolve("tls");
  }

  public Path getLogFile(ProcessSpec process) {
    return root.resolve("logs", process.name() + ".log");
  }

  /** Returns the directory for the PID file, JVM options and temporary files of a process. */
  Path getRunDirectory(ProcessSpec process) {
    return root.resolve("run", process.name());
  }

  Path getAotCacheDirectory() {
    return root.resolve("run", "aot");
  }

  Path getNativeLibraryDirectory() {
    return root.resolve("run", "native");
  }

  private Path getDataRoot() {
    return root.resolve("data");
  }

  private Path getPlanFile() {
    return root.resolve("plan.json");
  }

  private Path getSplitKeysFile() {
    return root.resolve("initial-split-keys.hex");
  }

  /** Returns {@code text} as one word of a POSIX shell. */
  public static String quoteForShell(String text) {
    return "'" + text.replace("'", "'\\''") + "'";
  }

  private String formatExports(ClusterPlan plan) {
    Map<String, String> variables = new TreeMap<>(plan.environment());
    variables.put("TIDEMARK_CLUSTER", getConfigFile().toString());
    variables.put("STORAGE_URL", getStorageUrl(plan));
    return variables.entrySet().stream()
        .map(entry -> "export %s=%s\n".formatted(entry.getKey(), quoteForShell(entry.getValue())))
        .collect(joining());
  }
}
