package io.tidemark.cli.command;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.protobuf.ByteString;
import io.tidemark.api.Change;
import io.tidemark.api.Key;
import io.tidemark.api.Timestamps;
import io.tidemark.cli.option.Encoding;
import io.tidemark.runtime.text.Json;
import java.io.ByteArrayOutputStream;
import org.jspecify.annotations.Nullable;
import tools.jackson.core.JsonGenerator;
import tools.jackson.core.io.SerializedString;
import tools.jackson.databind.ObjectWriter;

/**
 * Collects JSON Lines of keys and values, with one generator and without a string for each field.
 * The text equals that of {@link Json#MAPPER}. Not thread-safe.
 */
public final class JsonLines {
  private static final ObjectWriter WRITER = Json.MAPPER.writer().withRootValueSeparator("");

  private final ByteArrayOutputStream buffer = new ByteArrayOutputStream(1 << 16);
  private final JsonGenerator generator = WRITER.createGenerator(buffer);
  private final Encoding encoding;

  /** Consecutive writes mostly have the same millisecond. */
  private long commitMillis = -1;

  private SerializedString commitTime = new SerializedString("");

  public JsonLines(Encoding encoding) {
    this.encoding = encoding;
  }

  /** Adds the line of a {@link KeyValueDocument}. */
  public void addPair(Key key, ByteString value) {
    byte[] keyText = encoding.formatUtf8(key.getBytes());
    byte[] valueText = encoding.formatUtf8(value.toByteArray());
    generator.writeStartObject();
    finishLine(keyText, valueText);
  }

  /** Adds a put or a delete, with its commit time. */
  public void addWrite(Change change) {
    ByteString value = change.value();
    byte[] keyText = encoding.formatUtf8(change.key().getBytes());
    byte[] valueText = value == null ? null : encoding.formatUtf8(value.toByteArray());
    if (Timestamps.toMillis(change.commitTs()) != commitMillis) {
      commitMillis = Timestamps.toMillis(change.commitTs());
      commitTime = new SerializedString(Timestamps.toInstant(change.commitTs()).toString());
    }
    generator.writeStartObject();
    generator.writeStringProperty("commit_ts", Long.toString(change.commitTs()));
    generator.writeName("commit_time").writeString(commitTime);
    finishLine(keyText, valueText);
  }

  private void finishLine(byte[] keyText, byte @Nullable [] valueText) {
    generator.writeName("key").writeUTF8String(keyText, 0, keyText.length).writeName("value");
    if (valueText == null) {
      generator.writeNull();
    } else {
      generator.writeUTF8String(valueText, 0, valueText.length);
    }
    generator.writeEndObject().writeRaw('\n');
  }

  public int getSizeBytes() {
    return buffer.size() + generator.streamWriteOutputBuffered();
  }

  /** Returns the lines since the previous call. */
  public String takeText() {
    generator.flush();
    String text = buffer.toString(UTF_8);
    buffer.reset();
    return text;
  }
}
