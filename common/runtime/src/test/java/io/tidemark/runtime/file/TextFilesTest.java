package io.tidemark.runtime.file;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class TextFilesTest {
  @Test
  void failedWritesLeaveNoTemporaryFile(@TempDir Path directory) throws IOException {
    Path target = Files.createDirectory(directory.resolve("target"));

    assertThatThrownBy(() -> TextFiles.writeText(target, "text"))
        .hasMessageContaining("cannot write");
    assertThatThrownBy(() -> TextFiles.replaceText(target, "text"))
        .hasMessageContaining("cannot replace");

    assertThat(directory.toFile().list()).containsExactly("target");
  }
}
