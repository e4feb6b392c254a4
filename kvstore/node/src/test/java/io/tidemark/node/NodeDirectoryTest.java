package io.tidemark.node;

import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tidemark.api.InvalidInputException;
import java.io.IOException;
import java.nio.file.Path;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class NodeDirectoryTest {
  @TempDir Path directory;

  @ParameterizedTest
  @CsvSource({"other, node-1", "payments, node-2"})
  void refusesDirectoryOfAnotherClusterOrNode(String clusterId, String nodeName)
      throws IOException {
    NodeDirectory.lockDirectory(directory, "payments", "node-1").close();

    assertThatThrownBy(() -> NodeDirectory.lockDirectory(directory, clusterId, nodeName))
        .isInstanceOf(InvalidInputException.class)
        .hasMessageContaining("belongs to 'format_version=1 cluster=payments node=node-1'");
    NodeDirectory.lockDirectory(directory, "payments", "node-1").close();
  }
}
