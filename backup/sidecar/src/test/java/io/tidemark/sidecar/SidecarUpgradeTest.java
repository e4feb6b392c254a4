package io.tidemark.sidecar;

import static org.awaitility.Awaitility.await;

import io.tidemark.api.KeyRange;
import io.tidemark.api.ProtocolVersion;
import io.tidemark.api.UnavailableException;
import io.tidemark.api.source.ChangeSource;
import io.tidemark.api.source.CommitReader;
import io.tidemark.api.source.Row;
import io.tidemark.api.source.SourceWatermark;
import io.tidemark.metadata.MetadataClient;
import io.tidemark.metadata.zookeeper.Document;
import io.tidemark.runtime.ServerContext;
import io.tidemark.runtime.ServerSettings;
import io.tidemark.runtime.config.ClusterConfig;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import org.apache.curator.test.InstanceSpec;
import org.apache.curator.test.TestingServer;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class SidecarUpgradeTest {
  private static final Duration TIMEOUT = Duration.ofSeconds(45);

  private record Identity(int formatVersion, String clusterId) {}

  private record UnreachableSource() implements ChangeSource {
    @Override
    public SourceWatermark readWatermark() {
      throw new UnavailableException("the source is down");
    }

    @Override
    public CommitReader openReader(int partition, SourceWatermark after) {
      throw new UnavailableException("the source is down");
    }

    @Override
    public List<Row> scanSnapshot(long version, KeyRange range, int maxBytes) {
      throw new UnavailableException("the source is down");
    }

    @Override
    public void close() {}
  }

  @Test
  void activatesTheLatestVersionWithoutAPlacementServer(
      @TempDir Path metadataDirectory, @TempDir Path dataDirectory) throws Exception {
    Map<String, Object> properties =
        Map.of("clientPortAddress", "127.0.0.1", "admin.enableServer", "false");
    var spec =
        new InstanceSpec(
            metadataDirectory.toFile(), -1, -1, -1, false, -1, -1, -1, properties, "127.0.0.1");
    try (var server = new TestingServer(spec, /* start= */ true)) {
      var config =
          ClusterConfig.create("test", List.of(server.getConnectString()), List.of(), List.of());
      try (var metadata = MetadataClient.connectServer(config, TIMEOUT);
          var context =
              ServerContext.open(ServerSettings.onLoopback("agent-1", config, dataDirectory))) {
        var previous = new Identity(ProtocolVersion.OLDEST_ACTIVE.getNumber(), "test");
        var identity = new Document<>(metadata.getSession(), "/cluster", Identity.class, previous);
        identity.updateValue(_ -> previous);

        try (var _ = new Sidecar(context, new UnreachableSource())) {
          await()
              .atMost(TIMEOUT)
              .until(
                  () -> identity.readValue().formatVersion() == ProtocolVersion.LATEST.getNumber());
        }
      }
    }
  }
}
