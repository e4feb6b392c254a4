package io.tidemark.cli.backup;

import io.tidemark.api.InvalidInputException;
import io.tidemark.api.KeyRange;
import io.tidemark.api.Timestamps;
import io.tidemark.catalog.Backup;
import io.tidemark.restore.verify.VerificationProgress;
import io.tidemark.restore.verify.VerificationRequest;
import io.tidemark.runtime.file.TextFiles;
import io.tidemark.runtime.text.Json;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HexFormat;
import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;
import tools.jackson.core.JacksonException;

/** The local file from which {@code backup verify} resumes. */
final class VerificationProgressFile {
  /** What a command must have in common with the one that it resumes. */
  private record Scope(
      String storageUrl,
      String task,
      String incarnation,
      VerificationRequest.Depth depth,
      String shard,
      List<String> ranges) {}

  private record Document(@Nullable Scope scope, VerificationProgress progress) {}

  private final Path file;
  private final Scope scope;
  private final long fromTs;

  VerificationProgressFile(
      Path file, String storageUrl, Backup backup, VerificationRequest request) {
    this.file = file;
    this.fromTs = request.fromTs().orElse(backup.getEarliestTs());
    this.scope =
        new Scope(
            storageUrl,
            backup.layout().task().value(),
            backup.layout().incarnation().value(),
            request.depth(),
            request.shard().toString(),
            request.ranges().ranges().stream().map(VerificationProgressFile::encodeRange).toList());
  }

  private static String encodeRange(KeyRange range) {
    return HexFormat.of().formatHex(range.toMessage().toByteArray());
  }

  /** Returns the saved progress, or empty if the file does not exist. */
  Optional<VerificationProgress> readProgress() {
    if (!Files.exists(file)) {
      return Optional.empty();
    }
    Document document;
    try {
      document = Json.MAPPER.readValue(TextFiles.readText(file), Document.class);
    } catch (JacksonException _) {
      throw new InvalidInputException(
          "%s is not a progress file of 'backup verify'".formatted(file));
    }
    if (document == null || !scope.equals(document.scope())) {
      throw new InvalidInputException(
          "%s does not hold the progress of a verification with this storage, incarnation, --structure, --shard and ranges; name another file"
              .formatted(file));
    }
    if (fromTs < document.progress().fromTs()) {
      throw new InvalidInputException(
          "%s holds the progress of a verification from %s, which is after %s; name another file"
              .formatted(
                  file,
                  Timestamps.format(document.progress().fromTs()),
                  Timestamps.format(fromTs)));
    }
    return Optional.of(document.progress());
  }

  void saveProgress(VerificationProgress progress) {
    TextFiles.writeText(file, Json.MAPPER.writeValueAsString(new Document(scope, progress)));
  }

  void deleteFile() throws IOException {
    Files.deleteIfExists(file);
  }
}
