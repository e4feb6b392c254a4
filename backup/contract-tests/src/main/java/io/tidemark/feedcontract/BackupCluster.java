package io.tidemark.feedcontract;

import com.google.common.io.Closer;
import com.google.errorprone.annotations.CanIgnoreReturnValue;
import io.tidemark.api.IncarnationId;
import io.tidemark.api.TaskName;
import io.tidemark.archive.BackupLayout;
import io.tidemark.coordinator.Coordinator;
import io.tidemark.coordinator.client.TaskAdminClient;
import io.tidemark.coordinator.client.TaskOptions;
import io.tidemark.runtime.ServerContext;
import io.tidemark.runtime.ServerSettings;
import io.tidemark.runtime.config.ClusterConfig;
import io.tidemark.sidecar.Sidecar;
import io.tidemark.storage.ObjectStores;
import java.io.Closeable;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.function.Function;
import org.apache.curator.test.InstanceSpec;
import org.apache.curator.test.TestingServer;

/** Runs a metadata server, a coordinator and two sidecars in this process. Not thread-safe. */
final class BackupCluster implements AutoCloseable {
  static final Duration TIMEOUT = Duration.ofMinutes(2);
  private static final int SIDECAR_COUNT = 2;

  private final Path directory;
  private final String sourceUrl;
  private final TestingServer metadataServer;
  private final ClusterConfig config;
  private final Deque<Closer> sidecars = new ArrayDeque<>();
  private String coordinatorAddress = "";
  private Closer coordinator;
  private int startCount;

  BackupCluster(Path directory, String sourceUrl) throws Exception {
    this.directory = directory;
    this.sourceUrl = sourceUrl;
    metadataServer = startMetadataServer(Files.createDirectories(directory.resolve("metadata")));
    config =
        ClusterConfig.create(
                "contract", List.of(metadataServer.getConnectString()), List.of(), List.of())
            .withOverrides(Map.of("source", sourceUrl));
    coordinator = startCoordinator();
    for (int index = 0; index < SIDECAR_COUNT; index++) {
      sidecars.add(startSidecar());
    }
  }

  static TestingServer startMetadataServer(Path dataDirectory) throws Exception {
    Map<String, Object> properties =
        Map.of("clientPortAddress", "127.0.0.1", "admin.enableServer", "false");
    return new TestingServer(
        new InstanceSpec(
            dataDirectory.toFile(), -1, -1, -1, false, -1, -1, -1, properties, "127.0.0.1"),
        /* start= */ true);
  }

  /** Runs one command against the current coordinator. */
  @CanIgnoreReturnValue
  <T> T runCommand(Function<TaskAdminClient, T> command) {
    var clientConfig =
        ClusterConfig.create(
            config.clusterId(), config.metadataAddresses(), List.of(), List.of(coordinatorAddress));
    try (TaskAdminClient client = TaskAdminClient.connect(clientConfig)) {
      return command.apply(client);
    }
  }

  BackupLayout startTask(TaskName name, TaskOptions options) {
    return new BackupLayout(
        name,
        new IncarnationId(
            runCommand(client -> client.startTask(options, TIMEOUT)).getIncarnation()));
  }

  /** Waits until every commit so far is restorable. */
  void awaitCheckpoint(TaskName name) {
    runCommand(client -> client.waitForCheckpoint(name, OptionalLong.empty(), TIMEOUT));
  }

  /** Replaces the sidecar that has run longest. */
  void replaceSidecar() throws IOException {
    sidecars.remove().close();
    sidecars.add(startSidecar());
  }

  void replaceCoordinator() throws IOException {
    coordinator.close();
    coordinator = startCoordinator();
  }

  private Closer startCoordinator() throws IOException {
    return startServer(
        "coordinator",
        context -> {
          coordinatorAddress = context.getAdvertisedAddress();
          return Coordinator.start(context, ObjectStores::open)::close;
        });
  }

  private Closer startSidecar() throws IOException {
    return startServer("agent", context -> Sidecar.start(context, sourceUrl));
  }

  private Closer startServer(String role, Function<ServerContext, Closeable> startRole)
      throws IOException {
    String name = role + "-" + ++startCount;
    ServerContext context =
        ServerContext.open(
            ServerSettings.onLoopback(
                name, config, Files.createDirectories(directory.resolve(name))));
    Closer parts = Closer.create();
    parts.register(context::close);
    parts.register(startRole.apply(context));
    return parts;
  }

  @Override
  public void close() throws IOException {
    try (Closer parts = Closer.create()) {
      parts.register(metadataServer);
      parts.register(coordinator);
      sidecars.forEach(parts::register);
    }
  }
}
