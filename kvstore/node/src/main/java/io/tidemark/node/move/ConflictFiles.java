package io.tidemark.node.move;

import com.google.protobuf.ByteString;
import io.tidemark.api.KeyRanges;
import io.tidemark.api.TidemarkException;
import io.tidemark.node.group.HostedGroup;
import io.tidemark.placement.metadata.LossyOverride;
import io.tidemark.runtime.file.LocalFiles;
import io.tidemark.runtime.text.Json;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.io.Writer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.HexFormat;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Saves the rows that the repair of a skipped group erases. Another group has served the same keys
 * from an older copy, so each side can hold writes that the other lacks. Only an operator can merge
 * them, and the node never deletes a file.
 */
public record ConflictFiles(Path dataDirectory) {
  /** The first line. Each range is {@code START..END} in hex. */
  private record Header(int formatVersion, List<String> ranges) {}

  /** A null {@code value} is a delete. */
  private record VersionLine(String key, @Nullable String value, String commitTs) {}

  /** A write that may or may not have committed. */
  private record LockLine(String key, @Nullable String value, String startTs, String primaryKey) {}

  /**
   * Writes the applied rows of {@code ranges} durably as JSON lines, and returns the file.
   *
   * @param moveSequence the group's next move sequence. Each repair raises it, so a file is
   *     replaced only by another attempt of the same repair, before which nothing was erased.
   */
  Path saveRows(HostedGroup group, KeyRanges ranges, LossyOverride override, long moveSequence) {
    Path directory = dataDirectory.resolve("conflicts");
    Path file =
        directory.resolve(
            "group-%s-%d-%d-%d.jsonl"
                .formatted(group.getId(), override.number(), override.revision(), moveSequence));
    Path temporaryFile = directory.resolve("group-%s.tmp".formatted(group.getId()));
    try {
      LocalFiles.createPrivateDirectories(directory);
      try {
        writeRows(temporaryFile, group, ranges);
        LocalFiles.syncPath(temporaryFile);
        Files.move(temporaryFile, file, StandardCopyOption.ATOMIC_MOVE);
      } finally {
        Files.deleteIfExists(temporaryFile);
      }
      LocalFiles.syncPath(directory);
      LocalFiles.syncPath(dataDirectory);
      return file;
    } catch (IOException | UncheckedIOException e) {
      throw new TidemarkException(
          "the repair of group %s waits until it can save its rows of %s in %s: %s"
              .formatted(group.getId(), ranges, file, e),
          e);
    }
  }

  private static void writeRows(Path file, HostedGroup group, KeyRanges ranges) throws IOException {
    try (Writer writer = Files.newBufferedWriter(file)) {
      writeLine(
          writer,
          new Header(
              1,
              ranges.ranges().stream()
                  .map(range -> range.startKey().toHex() + ".." + range.endKey().toHex())
                  .toList()));
      group
          .getStore()
          .forEachRow(
              ranges,
              (key, version) ->
                  writeLine(
                      writer,
                      new VersionLine(
                          key.toHex(),
                          formatValue(version.value()),
                          Long.toString(version.commitTs()))),
              lock ->
                  writeLine(
                      writer,
                      new LockLine(
                          lock.key().toHex(),
                          formatValue(lock.value()),
                          Long.toString(lock.startTs()),
                          lock.primaryKey().toHex())));
    }
  }

  private static void writeLine(Writer writer, Record line) {
    try {
      writer.write(Json.MAPPER.writeValueAsString(line) + "\n");
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private static @Nullable String formatValue(@Nullable ByteString value) {
    return value == null ? null : HexFormat.of().formatHex(value.toByteArray());
  }
}
