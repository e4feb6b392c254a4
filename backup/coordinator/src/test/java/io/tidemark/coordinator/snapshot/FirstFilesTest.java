package io.tidemark.coordinator.snapshot;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.api.KeyRange;
import io.tidemark.archive.proto.FileReference;
import java.util.List;
import org.junit.jupiter.api.Test;

class FirstFilesTest {
  @Test
  void skipsNoLargeEntryForALaterSmallOne() {
    var files = new FirstFiles(100);

    List.of(createFile("b", 200), createFile("a", 10), createFile("c", 10)).forEach(files::addFile);

    assertThat(files.listFiles()).containsExactly(createFile("a", 10));
  }

  @Test
  void keepsOneEntryOfAnySize() {
    var files = new FirstFiles(100);

    List.of(createFile("b", 200), createFile("a", 200)).forEach(files::addFile);

    assertThat(files.listFiles()).containsExactly(createFile("a", 200));
  }

  private static FileReference createFile(String startKey, int nameLength) {
    return FileReference.newBuilder()
        .setName("n".repeat(nameLength))
        .addCoveredRanges(KeyRange.ofUtf8(startKey, "").toMessage())
        .build();
  }
}
