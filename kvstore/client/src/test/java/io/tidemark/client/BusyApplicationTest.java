package io.tidemark.client;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.tidemark.api.Key;
import io.tidemark.api.Timestamps;
import io.tidemark.runtime.config.ClusterConfig;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;

/** Checks the heartbeats of an application that computes while its transaction is prepared. */
class BusyApplicationTest {
  private static final String READY_LINE = "computing";

  @AutoClose private final FakeCluster cluster = new FakeCluster();

  /** Runs in its own JVM with one carrier thread, so that the servers are not starved too. */
  static final class Application {
    private Application() {}

    /** {@code arguments} are "virtual" or "platform", and the placement addresses. */
    public static void main(String[] arguments) throws IOException, InterruptedException {
      ClusterConfig config =
          ClusterConfig.create("test", List.of(), List.of(arguments[1].split(",")), List.of())
              .withOverrides(Map.of("client.lock_ttl", "300ms"));
      Transaction transaction = TidemarkClient.connect(config).beginTransaction();
      transaction.put(Key.ofUtf8("a"), ByteString.EMPTY);
      transaction.prepare();
      Thread.Builder builder =
          arguments[0].equals("virtual") ? Thread.ofVirtual() : Thread.ofPlatform();
      var computationStart = new CountDownLatch(1);
      builder.start(
          () -> {
            computationStart.countDown();
            while (true) {
              Thread.onSpinWait();
            }
          });
      // The JDK would add a carrier for a virtual thread that prints.
      computationStart.await();
      System.out.println(READY_LINE);
      var _ = System.in.read(); // Returns if the test's JVM dies.
      Runtime.getRuntime().halt(0);
    }
  }

  @Test
  void renewsLocksWhileAPlatformThreadComputes() throws Exception {
    assertThat(awaitHeartbeats("platform", Duration.ofSeconds(60))).isTrue();
  }

  @Test
  void renewsLocksWhileAVirtualThreadComputes() throws Exception {
    assertThat(awaitHeartbeats("virtual", Duration.ofSeconds(60))).isTrue();
  }

  /** Returns whether heartbeats that were not already in flight arrive within {@code timeout}. */
  private boolean awaitHeartbeats(String threadKind, Duration timeout) throws Exception {
    Process application =
        new ProcessBuilder(
                Path.of(System.getProperty("java.home"), "bin", "java").toString(),
                "-Djdk.virtualThreadScheduler.parallelism=1",
                "-XX:TieredStopAtLevel=1",
                "--class-path=" + System.getProperty("java.class.path"),
                Application.class.getName(),
                threadKind,
                String.join(",", cluster.getConfig().placementAddresses()))
            .redirectErrorStream(true)
            .start();
    try (var output = application.inputReader()) {
      assertThat(output.lines().anyMatch(READY_LINE::equals))
          .as("the application's start")
          .isTrue();
      // A heartbeat in flight was built before the computation, so its expiry time is older.
      cluster.advanceClock(Duration.ofHours(1));
      long minExpiryTs = Timestamps.fromMillis(Duration.ofHours(1).toMillis());
      var renewal = new CountDownLatch(1);
      cluster.handler =
          (_, operation) -> {
            if (operation.getHeartbeat().getExpiryTs() > minExpiryTs) {
              renewal.countDown();
            }
            return FakeCluster.createSuccess(operation);
          };
      return renewal.await(timeout.toMillis(), TimeUnit.MILLISECONDS);
    } finally {
      application.destroyForcibly().waitFor();
    }
  }
}
