package io.tidemark.archive.checkpoint;

import static com.google.common.base.Preconditions.checkArgument;
import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.annotation.JsonSetter;
import com.fasterxml.jackson.annotation.Nulls;
import io.tidemark.api.DamagedBackupException;
import io.tidemark.api.InvalidInputException;
import io.tidemark.api.TidemarkException;
import java.util.Arrays;
import java.util.HexFormat;
import java.util.zip.CRC32C;
import tools.jackson.core.JacksonException;
import tools.jackson.core.StreamReadFeature;
import tools.jackson.databind.DeserializationFeature;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.ObjectReader;
import tools.jackson.databind.PropertyNamingStrategies;
import tools.jackson.databind.json.JsonMapper;
import tools.jackson.databind.node.ObjectNode;

/**
 * Converts a checkpoint to and from JSON. The {@code checksum} field is the CRC-32C of the compact
 * encoding of all other fields, in their stored order.
 */
public final class CheckpointCodec {
  private static final String CHECKSUM_FIELD = "checksum";
  private static final JsonMapper MAPPER =
      JsonMapper.builder()
          .propertyNamingStrategy(PropertyNamingStrategies.SNAKE_CASE)
          .changeDefaultNullHandling(_ -> JsonSetter.Value.construct(Nulls.FAIL, Nulls.FAIL))
          .enable(StreamReadFeature.STRICT_DUPLICATE_DETECTION)
          .build();

  private static final ObjectReader VERSION_READER =
      MAPPER.reader().without(DeserializationFeature.FAIL_ON_TRAILING_TOKENS).at("/format_version");
  private static final int ENDING_BYTES = formatEnding("00000000").length;

  private CheckpointCodec() {}

  public static byte[] encodeCheckpoint(Checkpoint checkpoint) {
    return encodeMirror(new CheckpointMirror.Content(checkpoint, /* isSynchronous= */ false));
  }

  static byte[] encodeMirror(CheckpointMirror.Content content) {
    byte[] fields =
        MAPPER.writeValueAsBytes(
            CheckpointDocument.fromCheckpoint(content.checkpoint(), content.isSynchronous()));
    // Encoding adds to the lag, so the checksum replaces the closing brace without a second pass.
    byte[] ending = formatEnding(computeChecksum(fields, fields.length - 1));
    byte[] encoded = Arrays.copyOf(fields, fields.length - 1 + ending.length);
    System.arraycopy(ending, 0, encoded, fields.length - 1, ending.length);
    return encoded;
  }

  private static byte[] formatEnding(String checksum) {
    return ",\"%s\":\"%s\"}".formatted(CHECKSUM_FIELD, checksum).getBytes(UTF_8);
  }

  /**
   * Parses and validates {@code content}.
   *
   * @param objectName names the object in error messages
   * @throws DamagedBackupException if {@code content} is malformed or fails its checksum
   * @throws TidemarkException if it is intact but has an unsupported format version
   */
  public static Checkpoint decodeCheckpoint(String objectName, byte[] content) {
    return decodeMirror(objectName, content).checkpoint();
  }

  static CheckpointMirror.Content decodeMirror(String objectName, byte[] content) {
    try {
      if (!hasOriginalEncoding(content)) {
        checkReformattedContent(content);
      }
      checkFormatVersion(objectName, readFormatVersion(content));
      CheckpointDocument document = MAPPER.readValue(content, CheckpointDocument.class);
      return new CheckpointMirror.Content(
          document.toCheckpoint(), Boolean.TRUE.equals(document.synchronousMirror()));
    } catch (JacksonException | IllegalArgumentException | InvalidInputException e) {
      throw new DamagedBackupException(
          "checkpoint %s is damaged: %s".formatted(objectName, e.getMessage()), e);
    }
  }

  /** Returns whether {@code content} is compact and ends with its checksum, as it was written. */
  private static boolean hasOriginalEncoding(byte[] content) {
    int length = content.length - ENDING_BYTES;
    return length > 0
        && Arrays.equals(
            content,
            length,
            content.length,
            formatEnding(computeChecksum(content, length)),
            0,
            ENDING_BYTES);
  }

  private static void checkReformattedContent(byte[] content) {
    if (!(MAPPER.readTree(content) instanceof ObjectNode fields)) {
      throw new IllegalArgumentException("the content is not a JSON object");
    }
    JsonNode storedChecksum = fields.remove(CHECKSUM_FIELD);
    byte[] compact = MAPPER.writeValueAsBytes(fields);
    JsonNode computedChecksum = fields.stringNode(computeChecksum(compact, compact.length - 1));
    checkArgument(
        computedChecksum.equals(storedChecksum),
        "checksum mismatch: stored=%s, computed=%s",
        storedChecksum,
        computedChecksum);
  }

  /** Stops at the field, which comes first: another version may give the others new types. */
  private static int readFormatVersion(byte[] content) {
    JsonNode version = VERSION_READER.readTree(content);
    checkArgument(version != null && version.isInt(), "format_version is %s", version);
    return version.intValue();
  }

  private static void checkFormatVersion(String objectName, int formatVersion) {
    if (formatVersion != CheckpointDocument.FORMAT_VERSION
        && formatVersion != CheckpointDocument.CONTINUED_FORMAT_VERSION) {
      throw new TidemarkException(
          "checkpoint %s has format_version %d, but this release reads only versions up to %d"
              .formatted(objectName, formatVersion, CheckpointDocument.CONTINUED_FORMAT_VERSION));
    }
  }

  /** Returns the checksum of the first {@code length} bytes and a closing brace. */
  private static String computeChecksum(byte[] fields, int length) {
    var checksum = new CRC32C();
    checksum.update(fields, 0, length);
    checksum.update('}');
    return HexFormat.of().toHexDigits((int) checksum.getValue());
  }
}
