package io.tidemark.archive.checkpoint;

import static com.google.common.base.Preconditions.checkArgument;
import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.annotation.JsonSetter;
import com.fasterxml.jackson.annotation.Nulls;
import com.google.common.hash.Hashing;
import com.google.common.primitives.Bytes;
import io.tidemark.api.DamagedBackupException;
import io.tidemark.api.InvalidInputException;
import io.tidemark.api.TidemarkException;
import java.util.Arrays;
import java.util.HexFormat;
import tools.jackson.core.JacksonException;
import tools.jackson.core.StreamReadFeature;
import tools.jackson.databind.JsonNode;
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

  private CheckpointCodec() {}

  public static byte[] encodeCheckpoint(Checkpoint checkpoint) {
    return encodeMirror(new CheckpointMirror.Content(checkpoint, /* isSynchronous= */ false));
  }

  static byte[] encodeMirror(CheckpointMirror.Content content) {
    byte[] fields =
        MAPPER.writeValueAsBytes(
            CheckpointDocument.fromCheckpoint(content.checkpoint(), content.isSynchronous()));
    // Encoding adds to the lag, so the checksum replaces the closing brace without a second pass.
    String ending = ",\"%s\":\"%s\"}".formatted(CHECKSUM_FIELD, computeChecksum(fields));
    return Bytes.concat(Arrays.copyOf(fields, fields.length - 1), ending.getBytes(UTF_8));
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
      if (!(MAPPER.readTree(content) instanceof ObjectNode fields)) {
        throw new IllegalArgumentException("the content is not a JSON object");
      }
      JsonNode storedChecksum = fields.remove(CHECKSUM_FIELD);
      JsonNode computedChecksum =
          fields.stringNode(computeChecksum(MAPPER.writeValueAsBytes(fields)));
      checkArgument(
          computedChecksum.equals(storedChecksum),
          "checksum mismatch: stored=%s, computed=%s",
          storedChecksum,
          computedChecksum);
      checkFormatVersion(objectName, fields.required("format_version").intValue());
      CheckpointDocument document = MAPPER.treeToValue(fields, CheckpointDocument.class);
      return new CheckpointMirror.Content(
          document.toCheckpoint(), Boolean.TRUE.equals(document.synchronousMirror()));
    } catch (JacksonException | IllegalArgumentException | InvalidInputException e) {
      throw new DamagedBackupException(
          "checkpoint %s is damaged: %s".formatted(objectName, e.getMessage()), e);
    }
  }

  private static void checkFormatVersion(String objectName, int formatVersion) {
    if (formatVersion != CheckpointDocument.FORMAT_VERSION
        && formatVersion != CheckpointDocument.CONTINUED_FORMAT_VERSION) {
      throw new TidemarkException(
          "checkpoint %s has format_version %d, but this release reads only versions up to %d"
              .formatted(objectName, formatVersion, CheckpointDocument.CONTINUED_FORMAT_VERSION));
    }
  }

  private static String computeChecksum(byte[] fields) {
    int checksum = Hashing.crc32c().hashBytes(fields).asInt();
    return HexFormat.of().toHexDigits(checksum);
  }
}
