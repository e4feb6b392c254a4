package io.tidemark.mongodb.bson;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import com.google.errorprone.annotations.CanIgnoreReturnValue;
import org.bson.BsonDocument;
import org.bson.BsonType;

/** Builds one BSON document or array from raw values. Not thread-safe. */
public final class RawDocumentWriter {
  private final org.bson.io.BasicOutputBuffer buffer;

  public RawDocumentWriter(int capacityBytes) {
    buffer = new org.bson.io.BasicOutputBuffer(capacityBytes);
    buffer.writeInt32(0);
  }

  /** Returns the document that has only one field. */
  public static RawElement wrapField(String name, RawElement value) {
    return new RawDocumentWriter(value.getValueSize() + 32)
        .addField(name, value)
        .finish(BsonType.DOCUMENT);
  }

  /** Adds a field whose {@code name} has one character for each byte. */
  @CanIgnoreReturnValue
  public RawDocumentWriter addField(String name, RawElement value) {
    buffer.writeByte(value.type().getValue());
    buffer.writeBytes(name.getBytes(ISO_8859_1));
    buffer.writeByte(0);
    buffer.writeBytes(value.bytes(), value.valueOffset(), value.getValueSize());
    return this;
  }

  @CanIgnoreReturnValue
  public RawDocumentWriter addFields(BsonDocument document) {
    RawElement.ofDocument(document).listFields().forEach(field -> addField(field.getName(), field));
    return this;
  }

  public RawElement finish(BsonType type) {
    buffer.writeByte(0);
    buffer.writeInt32(0, buffer.getSize());
    return new RawElement(buffer.getInternalBuffer(), type, -1, 0, buffer.getSize());
  }
}
