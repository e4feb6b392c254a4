package io.tidemark.metadata.task;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import io.tidemark.api.IncarnationId;
import io.tidemark.api.Key;
import io.tidemark.api.KeyRange;
import io.tidemark.api.KeyRanges;
import io.tidemark.api.TaskName;
import io.tidemark.metadata.MetadataClient;
import io.tidemark.runtime.config.ClusterConfig;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Callable;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.atomic.AtomicInteger;
import org.apache.curator.test.InstanceSpec;
import org.apache.curator.test.TestingServer;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class TaskRegistryTest {
  private static final Duration TIMEOUT = Duration.ofSeconds(60);

  private TestingServer server;
  private MetadataClient first;
  private MetadataClient second;

  @BeforeEach
  void startServer(@TempDir Path directory) throws Exception {
    Map<String, Object> properties =
        Map.of("clientPortAddress", "127.0.0.1", "admin.enableServer", "false");
    server =
        new TestingServer(
            new InstanceSpec(
                directory.toFile(), -1, -1, -1, false, -1, -1, -1, properties, "127.0.0.1"),
            /* start= */ true);
    var config =
        ClusterConfig.create("test", List.of(server.getConnectString()), List.of(), List.of());
    first = MetadataClient.connect(config, TIMEOUT, TIMEOUT);
    second = MetadataClient.connect(config, TIMEOUT, TIMEOUT);
  }

  @AfterEach
  void stopServer() throws IOException {
    first.close();
    second.close();
    server.close();
  }

  @Test
  void registrySurvivesSerializationAndReachesWatchers() {
    var notificationCount = new AtomicInteger();
    TaskRegistry.of(second).addListener(notificationCount::incrementAndGet);
    TaskSpec spec = createSpec("ledger");
    TaskRegistry.of(first).registerTask(spec);
    RegistryState expected =
        TaskRegistry.of(first)
            .reserveRestore(
                new RestoreReservation("r", spec.ranges().complement(), spec.incarnation(), 5));

    await()
        .atMost(TIMEOUT)
        .until(
            () ->
                TaskRegistry.of(second).getCachedState().equals(expected)
                    && notificationCount.get() > 0);
    assertThat(TaskRegistry.of(second).readState()).isEqualTo(expected);
  }

  @Test
  void concurrentRegistrationsOfOneNameHaveOneWinner() throws Exception {
    List<Callable<RegistryState>> registrations = new ArrayList<>();
    for (int index = 0; index < 12; index++) {
      TaskRegistry registry = TaskRegistry.of(index % 2 == 0 ? first : second);
      TaskSpec spec = createSpec("task-" + index / 4);
      registrations.add(() -> registry.registerTask(spec));
    }
    try (var executor = Executors.newVirtualThreadPerTaskExecutor()) {
      assertThat(executor.invokeAll(registrations))
          .filteredOn(future -> future.state() == Future.State.SUCCESS)
          .hasSize(3);
    }
    assertThat(TaskRegistry.of(first).readState().tasks())
        .extracting(TaskRecord::registryVersion)
        .containsExactly(1L, 2L, 3L);
  }

  private static TaskSpec createSpec(String name) {
    var ranges =
        KeyRanges.of(
            new KeyRange(Key.MINIMUM, Key.parseHex("00")),
            new KeyRange(Key.parseHex("ff"), Key.MAXIMUM));
    return new TaskSpec(
        new TaskName(name),
        IncarnationId.generate(),
        "s3://bucket/prefix",
        100,
        ranges,
        Duration.ofMillis(1500),
        Duration.ofDays(35),
        "/etc/keyset.json");
  }
}
