package io.tidemark.metadata;

import java.nio.file.Path;
import java.util.Map;
import org.apache.curator.test.InstanceSpec;
import org.apache.curator.test.TestingServer;

/** Starts a single ZooKeeper server in this JVM, on the loopback address. */
public final class TestZooKeeper {
  private static final String HOST = "127.0.0.1";

  private TestZooKeeper() {}

  public static TestingServer startServer(Path directory) throws Exception {
    return startServer(directory, /* port= */ -1, /* tickMillis= */ -1);
  }

  /** A {@code port} or {@code tickMillis} of -1 selects a free port or the default. */
  public static TestingServer startServer(Path directory, int port, int tickMillis)
      throws Exception {
    Map<String, Object> properties =
        Map.of("clientPortAddress", HOST, "admin.enableServer", "false");
    return new TestingServer(
        new InstanceSpec(
            directory.toFile(), port, -1, -1, false, -1, tickMillis, -1, properties, HOST),
        /* start= */ true);
  }
}
