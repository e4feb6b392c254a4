package io.tidemark.node.group;

import static io.tidemark.node.InProcessCluster.GROUPS;
import static io.tidemark.node.InProcessCluster.createValues;
import static io.tidemark.node.InProcessCluster.waitUpToTimeout;

import io.tidemark.node.InProcessCluster;
import io.tidemark.placement.metadata.StoreMetadata;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

class ProgressRecorderTest {
  private static final String RECORD_NAME = "recorded-node";

  @RegisterExtension static final InProcessCluster cluster = new InProcessCluster(Map.of());

  @Test
  void recordsBeforeTheIntervalEndsWhileAMemberIsMissing() throws IOException {
    var metadata = StoreMetadata.of(cluster.getMetadata());
    var recorder = new ProgressRecorder(RECORD_NAME, metadata, Duration.ofHours(1));
    cluster.stopNode("node-3");
    cluster.putValues(createValues("a/", 1, 1));

    waitUpToTimeout()
        .until(
            () -> {
              recorder.recordProgressIfDue(List.of(cluster.awaitLeaderReplica(GROUPS.getFirst())));
              return !metadata.readReplicaProgress(RECORD_NAME).durableIndexes().isEmpty();
            });
  }
}
