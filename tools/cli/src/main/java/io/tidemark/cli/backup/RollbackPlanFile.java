package io.tidemark.cli.backup;

import com.google.protobuf.ByteString;
import io.tidemark.api.InvalidInputException;
import io.tidemark.api.Key;
import io.tidemark.api.TidemarkException;
import io.tidemark.cli.option.Encoding;
import io.tidemark.restore.rollback.StateDifference;
import io.tidemark.runtime.text.Json;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.List;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import tools.jackson.core.exc.JacksonIOException;
import tools.jackson.databind.SequenceWriter;
import tools.jackson.databind.SerializationFeature;

/**
 * The difference of a rollback as input for {@code kv apply}: one transaction for each key, which
 * expects its current value. The file appears only when it is complete.
 */
final class RollbackPlanFile {
  private record Pair(String key, @Nullable String value) {}

  private record Line(String id, List<Pair> puts, List<String> deletes, List<Pair> expect) {}

  private final Path file;
  private final Encoding encoding;

  /** Refuses an existing file, which may be a plan that an operator has edited. */
  RollbackPlanFile(Path file, Encoding encoding) {
    if (Files.exists(file)) {
      throw new InvalidInputException("--plan %s exists; choose a new file".formatted(file));
    }
    this.file = file.toAbsolutePath();
    this.encoding = encoding;
  }

  /** Stores the writes that {@code compare} passes to its sink, and returns its result. */
  <T> T writePlan(Function<StateDifference.WriteSink, T> compare) {
    try {
      Path temporaryFile = Files.createTempFile(file.getParent(), ".plan", ".tmp");
      try {
        T result;
        try (SequenceWriter lines =
            Json.MAPPER
                .writer()
                .withRootValueSeparator("\n")
                .without(SerializationFeature.FLUSH_AFTER_WRITE_VALUE)
                .writeValues(temporaryFile)) {
          result =
              compare.apply((key, value, liveValue) -> lines.write(toLine(key, value, liveValue)));
        }
        if (Files.size(temporaryFile) > 0) {
          Files.writeString(temporaryFile, "\n", StandardOpenOption.APPEND);
        }
        Files.move(temporaryFile, file);
        return result;
      } finally {
        Files.deleteIfExists(temporaryFile);
      }
    } catch (IOException | JacksonIOException e) {
      throw new TidemarkException("cannot write --plan %s: %s".formatted(file, e), e);
    }
  }

  private Line toLine(Key key, @Nullable ByteString value, @Nullable ByteString liveValue) {
    String keyText = encoding.formatKey(key);
    return new Line(
        keyText,
        value == null ? List.of() : List.of(new Pair(keyText, encoding.formatValue(value))),
        value == null ? List.of(keyText) : List.of(),
        List.of(new Pair(keyText, liveValue == null ? null : encoding.formatValue(liveValue))));
  }
}
