package io.tidemark.node.group;

import com.google.common.primitives.Longs;
import io.tidemark.api.InvalidInputException;
import io.tidemark.runtime.file.TextFiles;
import java.nio.file.Files;
import java.nio.file.Path;

/** A text file with one decimal number, which is 0 while the file does not exist. */
record NumberFile(Path path) {
  long readNumber() {
    if (Files.notExists(path)) {
      return 0;
    }
    Long number = Longs.tryParse(TextFiles.readText(path).strip());
    if (number == null) {
      throw new InvalidInputException(
          "%s does not contain a decimal number; delete it".formatted(path));
    }
    return number;
  }

  void writeNumber(long number) {
    TextFiles.writeText(path, number + "\n");
  }
}
