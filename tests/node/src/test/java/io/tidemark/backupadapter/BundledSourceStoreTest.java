package io.tidemark.backupadapter;

import static io.tidemark.node.InProcessCluster.waitUpToTimeout;

import io.tidemark.node.InProcessCluster;
import io.tidemark.runtime.ServerContext;
import io.tidemark.runtime.ServerSettings;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

class BundledSourceStoreTest {
  @RegisterExtension static final InProcessCluster cluster = new InProcessCluster(Map.of());

  /** The replicated bound is above every issued timestamp, so it never passes this check. */
  @Test
  void boundForReportsIsBelowTheNextIssuedTimestamp() {
    String name = "coordinator-1";
    var settings =
        ServerSettings.onLoopback(name, cluster.getConfig(), cluster.getDataDirectory(name));
    try (var context = ServerContext.open(settings);
        var store = new BundledSourceStore(context, cluster.getMetadata())) {
      // A request that takes over 100 ms falls back to the replicated bound.
      waitUpToTimeout().until(() -> store.fetchTimestampBound() < store.fetchTimestamp());
    }
  }
}
