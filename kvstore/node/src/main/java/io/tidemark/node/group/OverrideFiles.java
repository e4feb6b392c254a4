package io.tidemark.node.group;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.tidemark.api.GroupId;
import io.tidemark.api.InvalidInputException;
import io.tidemark.api.TidemarkException;
import io.tidemark.metadata.zookeeper.DocumentCodec;
import io.tidemark.placement.metadata.LossyOverrides;
import io.tidemark.runtime.file.TextFiles;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.OptionalLong;

/** What a node's disk says about {@link LossyOverrides}, which must outlive the metadata. */
public record OverrideFiles(Path dataDirectory) {
  /**
   * Returns the node's copy of the record.
   *
   * @throws InvalidInputException if the file is unreadable or damaged
   */
  public LossyOverrides readCopy() {
    Path path = getCopyPath();
    if (Files.notExists(path)) {
      return LossyOverrides.EMPTY;
    }
    byte[] bytes = TextFiles.readText(path).getBytes(UTF_8);
    try {
      return DocumentCodec.decodeDocument(path.toString(), bytes, LossyOverrides.class);
    } catch (TidemarkException e) {
      throw new InvalidInputException(
          "%s; replace it with the file of another node".formatted(e.getMessage()), e);
    }
  }

  /**
   * Returns the last override for which the node has discarded its files of {@code group}, or 0.
   * Empty means that the replica has not been current under protocol version 3, so that an override
   * of an earlier release may have excluded it without a record.
   */
  public OptionalLong findNumber(GroupId group) {
    NumberFile file = getNumberFile(group);
    return Files.notExists(file.path()) ? OptionalLong.empty() : OptionalLong.of(file.readNumber());
  }

  void writeNumber(GroupId group, long number) {
    getNumberFile(group).writeNumber(number);
  }

  void writeCopy(LossyOverrides overrides) {
    Path path = getCopyPath();
    TextFiles.writeText(
        path, new String(DocumentCodec.encodeDocument(path.toString(), overrides), UTF_8));
  }

  void deleteCopy() throws IOException {
    Files.deleteIfExists(getCopyPath());
  }

  private Path getCopyPath() {
    return dataDirectory.resolve("lossy-overrides");
  }

  private NumberFile getNumberFile(GroupId group) {
    return new NumberFile(dataDirectory.resolve("override-group-" + group));
  }
}
