package io.tidemark.metadata;

import com.google.common.io.Closer;
import io.tidemark.runtime.config.ClusterConfig;
import java.io.Closeable;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import org.apache.curator.test.InstanceSpec;
import org.apache.curator.test.TestingServer;

/** One ZooKeeper server on a loopback port. Closing it also closes its clients. */
public final class TestMetadataServer implements Closeable {
  private static final Duration TIMEOUT = Duration.ofSeconds(60);

  private final Closer resources = Closer.create();
  private final ClusterConfig config;

  public TestMetadataServer(Path directory) throws Exception {
    Map<String, Object> properties =
        Map.of("clientPortAddress", "127.0.0.1", "admin.enableServer", "false");
    var spec =
        new InstanceSpec(
            directory.toFile(), -1, -1, -1, false, -1, -1, -1, properties, "127.0.0.1");
    TestingServer server = resources.register(new TestingServer(spec, /* start= */ true));
    config = ClusterConfig.create("test", List.of(server.getConnectString()), List.of(), List.of());
  }

  public MetadataClient connectClient() {
    MetadataClient client = MetadataClient.connect(config, TIMEOUT, TIMEOUT);
    resources.register(client::close);
    return client;
  }

  @Override
  public void close() throws IOException {
    resources.close();
  }
}
