package io.tidemark.node;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tidemark.api.InvalidInputException;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class NodeDirectoryTest {
  @TempDir Path directory;

  /** An earlier release has created {@code raft}, with the mode that the umask gave it. */
  @Test
  void otherUsersCannotReadDataInAPublicDirectory() throws IOException {
    var publicMode = PosixFilePermissions.fromString("rwxr-xr-x");
    Files.setPosixFilePermissions(directory, publicMode);
    Files.setPosixFilePermissions(Files.createDirectory(directory.resolve("raft")), publicMode);

    try (var locked = NodeDirectory.lockDirectory(directory, "payments", "node-1")) {
      var privateMode = PosixFilePermissions.fromString("rwx------");
      assertThat(Files.getPosixFilePermissions(locked.getRaftDirectory())).isEqualTo(privateMode);
      assertThat(Files.getPosixFilePermissions(locked.getStoreDirectory())).isEqualTo(privateMode);
    }
  }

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
