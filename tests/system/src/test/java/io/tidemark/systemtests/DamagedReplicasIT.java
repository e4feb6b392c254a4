package io.tidemark.systemtests;

import static io.tidemark.systemtests.fixture.TaskFaultFixture.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.launcher.LocalCluster;
import io.tidemark.systemtests.fixture.Cli;
import io.tidemark.systemtests.fixture.ClusterExtension;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

/** Two replicas of one group are damaged so that neither starts. */
class DamagedReplicasIT {
  @RegisterExtension static final ClusterExtension fixture = new ClusterExtension();

  private final LocalCluster cluster = fixture.getCluster();
  private final Cli cli = fixture.getCli();

  @Test
  void statusAsksForAnOperatorAndItsAdviceRecoversTheGroup() throws IOException {
    cli.run("kv", "put", "key", "value").assertSuccess();
    cli.run("node", "wait").assertSuccess();
    List<String> nodes = List.of("node-1", "node-2");
    for (String node : nodes) {
      cluster.stopProcess(node);
      damageTermFile(node);
    }
    nodes.forEach(cluster::startProcess);

    waitUntil(
        "a status that names both replicas",
        () ->
            cli.run("node", "list")
                .stdout()
                .contains(
                    "the replicas on [node-1, node-2] cannot start and wait for an operator"));

    nodes.forEach(cluster::stopProcess);
    nodes.forEach(node -> cli.run("node", "remove", node, "--force").assertSuccess());

    cli.run("node", "wait", "--timeout=2m").assertSuccess();
    assertThat(cli.run("kv", "get", "key").assertSuccess().stdout()).contains("value");
  }

  private void damageTermFile(String node) throws IOException {
    try (Stream<Path> paths = Files.walk(cluster.getDataDirectory(node).resolve("raft/group-1"))) {
      Path file =
          paths
              .filter(path -> path.endsWith("raft_meta") && Files.isRegularFile(path))
              .findAny()
              .orElseThrow();
      byte[] content = Files.readAllBytes(file);
      content[content.length / 2] ^= 1;
      Files.write(file, content);
    }
  }
}
