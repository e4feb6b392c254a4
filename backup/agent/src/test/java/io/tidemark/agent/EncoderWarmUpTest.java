package io.tidemark.agent;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import com.github.luben.zstd.util.Native;
import io.tidemark.agent.upload.RelayPeers;
import io.tidemark.api.IncarnationId;
import io.tidemark.api.KeyRanges;
import io.tidemark.api.TaskName;
import io.tidemark.registry.task.RegistryState;
import io.tidemark.registry.task.TaskSpec;
import io.tidemark.runtime.config.BackupConfig;
import io.tidemark.storage.ObjectStores;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Runs in a new JVM, because any earlier test has already loaded the compression library. */
class EncoderWarmUpTest {
  @Test
  void agentLoadsCompressionLibraryBeforeItsFirstLeadership(@TempDir Path directory)
      throws IOException, InterruptedException {
    Path output = directory.resolve("output.log");
    Process process =
        new ProcessBuilder(
                ProcessHandle.current().info().command().orElseThrow(),
                "-cp",
                System.getProperty("java.class.path"),
                EncoderWarmUpTest.class.getName(),
                directory.toString())
            .redirectErrorStream(true)
            .redirectOutput(output.toFile())
            .start();

    assertThat(process.waitFor()).as(Files.readString(output)).isZero();
  }

  /** Starts a task in the directory {@code arguments[0]}, on a node that leads no group. */
  static void main(String[] arguments) {
    var spec =
        new TaskSpec(
            new TaskName("ledger"),
            IncarnationId.generate(),
            "file://" + arguments[0],
            1,
            KeyRanges.ALL,
            Duration.ofHours(1));
    var environment =
        new AgentEnvironment(
            "node-1",
            new BackupConfig(true, true, false, true, true, 1),
            new InMemoryFeed(),
            (_, _, _, _) -> {
              throw new AssertionError("no snapshot was requested");
            },
            ObjectStores::open,
            1000,
            1000,
            (_, _) -> {},
            new RelayPeers(
                List::of,
                _ -> {
                  throw new AssertionError("the node has no peers");
                }));
    RegistryState registry = RegistryState.EMPTY.registerTask(spec);
    assertThat(Native.isLoaded()).isFalse();
    try (var agent = new BackupAgent(environment, () -> registry)) {
      agent.reconcileTasks();
      await().atMost(Duration.ofSeconds(60)).until(Native::isLoaded);
    }
  }
}
