package io.tidemark.runtime;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import io.grpc.Channel;
import io.tidemark.runtime.config.ClusterConfig;
import io.tidemark.runtime.rpc.ChannelPool;
import io.tidemark.runtime.rpc.ProcessIdentity;
import io.tidemark.runtime.rpc.RpcServer;
import io.tidemark.runtime.rpc.RunProbe;
import io.tidemark.runtime.text.Addresses;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** The resolver and its cache belong to the JVM, so the test starts one with its own hosts file. */
class DnsCachingTest {
  static final class ReconnectProgram {
    /** Less than the default lifetime of a cached address, 30 seconds. */
    private static final Duration TIMEOUT = Duration.ofSeconds(27);

    private ReconnectProgram() {}

    public static void main(String[] arguments) throws IOException {
      Addresses.limitDnsCaching();
      Path hostsFile = Path.of(System.getProperty("jdk.net.hosts.file"));
      try (var server = startServer("127.0.0.1:0", "node-1");
          var _ = startServer("127.0.0.3:" + server.getPort(), "node-2");
          var channels =
              new ChannelPool(ClusterConfig.create("test", List.of(), List.of(), List.of()))) {
        String address = "peer:" + server.getPort();
        Files.writeString(hostsFile, "127.0.0.2 peer");
        assertThat(isAnswering(channels.getChannel(address))).isFalse();
        Files.writeString(hostsFile, "127.0.0.3 peer");
        await().atMost(TIMEOUT).until(() -> isAnswering(channels.getChannel("node-2", address)));
        // The connection to node-2 stays healthy, so only its refusals can cause a new lookup.
        Files.writeString(hostsFile, "127.0.0.1 peer");
        await().atMost(TIMEOUT).until(() -> isAnswering(channels.getChannel("node-1", address)));
      }
    }

    private static RpcServer startServer(String address, String name) {
      return RpcServer.start(address, ProcessIdentity.ofServer("test", name));
    }

    private static boolean isAnswering(Channel channel) {
      return RunProbe.isRunning(channel, ProcessIdentity.UNREGISTERED_RUN, TIMEOUT);
    }
  }

  @Test
  void channelFollowsHostNameToNewAddress(@TempDir Path directory)
      throws IOException, InterruptedException {
    Process process =
        new ProcessBuilder(
                Path.of(System.getProperty("java.home"), "bin", "java").toString(),
                "-Djdk.net.hosts.file=" + Files.createFile(directory.resolve("hosts")),
                "--class-path=" + System.getProperty("java.class.path"),
                ReconnectProgram.class.getName())
            .redirectErrorStream(true)
            .start();
    String output = process.inputReader().readAllAsString();
    assertThat(process.waitFor()).as(output).isZero();
  }
}
