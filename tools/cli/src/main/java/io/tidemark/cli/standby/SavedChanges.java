package io.tidemark.cli.standby;

import static java.util.Objects.requireNonNullElse;

import io.tidemark.api.Change;
import io.tidemark.api.InvalidInputException;
import io.tidemark.api.TidemarkException;
import io.tidemark.api.Timestamps;
import io.tidemark.cli.option.Encoding;
import io.tidemark.restore.standby.StandbyDriver;
import io.tidemark.runtime.file.LocalFiles;
import io.tidemark.runtime.text.Json;
import io.tidemark.runtime.text.JsonTimestamp;
import java.io.IOException;
import java.io.PrintWriter;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.LinkOption;
import java.nio.file.Path;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** The file of {@code --save-changes}. It appears complete or not at all, and is never replaced. */
final class SavedChanges implements StandbyDriver.ChangeFile {
  /** As in {@code backup changes}. The times are null if the store has no history. */
  private record Write(
      @JsonTimestamp @Nullable Long commitTs,
      @Nullable String commitTime,
      String key,
      @Nullable String value) {}

  private final Path file;
  private final Path directory;
  private final Encoding encoding;
  private @Nullable Long savedCount;

  SavedChanges(Path file, Encoding encoding) {
    this.file = file.toAbsolutePath();
    directory = requireNonNullElse(this.file.getParent(), this.file);
    this.encoding = encoding;
  }

  /** Returns the number of lines, or null if this command has not written the file. */
  @Nullable Long getSavedCount() {
    return savedCount;
  }

  @Override
  public Path getPath() {
    return file;
  }

  @Override
  public void checkCreatable() {
    if (Files.exists(file, LinkOption.NOFOLLOW_LINKS)) {
      throw new InvalidInputException(
          "--save-changes %s exists; nothing has been discarded, so name a new file"
              .formatted(file));
    }
    if (!Files.isDirectory(directory) || !Files.isWritable(directory)) {
      throw new InvalidInputException(
          "--save-changes %s is not in a writable directory".formatted(file));
    }
  }

  @Override
  public void writeChanges(Consumer<Consumer<Change>> producer) {
    try {
      Path temporaryFile = Files.createTempFile(directory, ".changes", null);
      try {
        savedCount = writeLines(temporaryFile, producer);
        LocalFiles.syncPath(temporaryFile);
        Files.createLink(file, temporaryFile); // Unlike a rename, it fails if the file exists.
      } finally {
        Files.delete(temporaryFile);
      }
      LocalFiles.syncPath(directory);
    } catch (IOException | UncheckedIOException e) {
      throw new TidemarkException(
          "cannot write %s, so nothing has been discarded: %s".formatted(file, e), e);
    }
  }

  private long writeLines(Path output, Consumer<Consumer<Change>> producer) throws IOException {
    var lineCount = new AtomicLong();
    try (var writer = new PrintWriter(Files.newBufferedWriter(output))) {
      producer.accept(
          change -> {
            writer.println(Json.MAPPER.writeValueAsString(formatWrite(change)));
            lineCount.incrementAndGet();
          });
      if (writer.checkError()) {
        throw new IOException("a write has failed; is the disk full?");
      }
    }
    return lineCount.get();
  }

  private Write formatWrite(Change change) {
    boolean hasTime = change.commitTs() != 0;
    return new Write(
        hasTime ? change.commitTs() : null,
        hasTime ? Timestamps.toInstant(change.commitTs()).toString() : null,
        encoding.formatKey(change.key()),
        change.value() == null ? null : encoding.formatValue(change.value()));
  }
}
