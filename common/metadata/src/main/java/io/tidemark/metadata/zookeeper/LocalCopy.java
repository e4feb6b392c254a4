package io.tidemark.metadata.zookeeper;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.hash.Hashing;
import io.tidemark.api.TidemarkException;
import io.tidemark.runtime.file.TextFiles;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Optional;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A process's copy of a metadata document, for the case that ZooKeeper loses it. The file has a
 * CRC32C in hex on its first line, followed by the document.
 */
public record LocalCopy<T>(Path file, Class<T> type) {
  private static final Logger logger = LoggerFactory.getLogger(LocalCopy.class);

  /** Returns empty if the file is absent or damaged; other processes have their own copies. */
  public Optional<T> readValue() {
    if (Files.notExists(file)) {
      return Optional.empty();
    }
    try {
      String text = TextFiles.readText(file);
      String json = text.substring(text.indexOf('\n') + 1);
      if (!text.equals(prependChecksum(json))) {
        throw new TidemarkException("its checksum does not match");
      }
      return Optional.of(DocumentCodec.decodeDocument(file.toString(), json.getBytes(UTF_8), type));
    } catch (TidemarkException e) {
      logger.warn("Ignoring {}: {}", file, e.getMessage());
      return Optional.empty();
    }
  }

  public void writeValue(T value) {
    TextFiles.writeText(
        file,
        prependChecksum(new String(DocumentCodec.encodeDocument(file.toString(), value), UTF_8)));
  }

  private static String prependChecksum(String json) {
    return Hashing.crc32c().hashString(json, UTF_8) + "\n" + json;
  }
}
