package io.tidemark.engine.storage;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import org.junit.jupiter.api.Test;

class MemoryFileTest {
  @Test
  void secondCloseLeavesTheNextFileOpen() throws IOException {
    var closedFile = new MemoryFile();
    closedFile.close();
    try (var file = new MemoryFile()) {
      Files.writeString(file.getPath(), "content");

      closedFile.close();

      assertThat(Files.readString(file.getPath())).isEqualTo("content");
    }
  }
}
