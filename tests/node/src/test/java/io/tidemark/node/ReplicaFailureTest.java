package io.tidemark.node;

import static io.tidemark.node.InProcessCluster.NODE_NAMES;
import static io.tidemark.node.InProcessCluster.createValues;
import static io.tidemark.node.InProcessCluster.waitUpToTimeout;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.io.MoreFiles;
import com.google.protobuf.ByteString;
import io.tidemark.api.Key;
import io.tidemark.api.proto.NodeStatus;
import io.tidemark.client.TidemarkClient;
import io.tidemark.client.admin.FleetAdmin;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Map;
import java.util.function.Predicate;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

/** A file at the path of a replica's working directory fails its start, as a full disk does. */
class ReplicaFailureTest {
  private static final String FAILURE_PATTERN =
      ".*group 1 on node-. failed with \\d+ bytes of free disk space: .*FileAlreadyExistsException.*";

  @RegisterExtension static final InProcessCluster cluster = new InProcessCluster(Map.of());

  @Test
  void reportsCauseUntilReplicasRecover() throws IOException {
    Map<Key, ByteString> values = createValues("a/", 10, 10);
    cluster.putValues(values);
    for (String name : NODE_NAMES) {
      cluster.stopNode(name);
      MoreFiles.deleteRecursively(getWorkingDirectory(name));
      Files.createFile(getWorkingDirectory(name));
      cluster.startNode(name);
    }

    waitForReplicaFailures(failure -> failure.matches(FAILURE_PATTERN));
    try (var client =
        TidemarkClient.connect(
            cluster.getConfig().withOverrides(Map.of("client.operation_timeout", "2s")))) {
      waitUpToTimeout()
          .untilAsserted(
              () ->
                  assertThatThrownBy(() -> client.openSnapshot().get(Key.ofUtf8("a")))
                      .hasMessageMatching(FAILURE_PATTERN));
    }

    for (String name : NODE_NAMES) {
      Files.delete(getWorkingDirectory(name));
    }

    waitForReplicaFailures(String::isEmpty);
    assertThat(cluster.scanPrefix("a/")).isEqualTo(values);
  }

  private static void waitForReplicaFailures(Predicate<String> isExpected) {
    try (var fleet = new FleetAdmin(cluster.getConfig())) {
      waitUpToTimeout()
          .untilAsserted(
              () ->
                  assertThat(fleet.describeFleet().getNodesList())
                      .map(NodeStatus::getReplicaFailure)
                      .hasSameSizeAs(NODE_NAMES)
                      .allMatch(isExpected));
    }
  }

  private static Path getWorkingDirectory(String name) {
    return cluster.getDataDirectory(name).resolve("store", "group-1");
  }
}
