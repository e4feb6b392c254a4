package io.tidemark.engine;

import com.google.protobuf.ByteString;
import io.tidemark.api.Key;
import io.tidemark.api.Limits;
import io.tidemark.engine.mvcc.Version;
import io.tidemark.engine.proto.IngestFile;
import io.tidemark.engine.storage.SstFileBuilder;
import java.nio.ByteBuffer;
import java.nio.file.Path;

/** Builds the SST file of an {@link IngestFile} command. Not thread-safe. */
public final class IngestFileWriter implements AutoCloseable {
  private final SstFileBuilder builder = new SstFileBuilder();
  private final ByteBuffer keyBuffer = ByteBuffer.allocateDirect(Limits.MAX_KEY_BYTES);
  private ByteBuffer valueBuffer = ByteBuffer.allocateDirect(4096);

  /** Adds the only version of a live key, which must be greater than the previous key. */
  public void addVersion(
      byte[] key,
      int keyOffset,
      int keyLength,
      byte[] value,
      int valueOffset,
      int valueLength,
      long commitTs) {
    Limits.checkRestoredValueSize(
        valueLength, () -> Key.of(ByteString.copyFrom(key, keyOffset, keyLength)));
    int rowBytes = Version.HEADER_BYTES + valueLength;
    if (valueBuffer.capacity() < rowBytes) {
      valueBuffer = ByteBuffer.allocateDirect(2 * rowBytes);
    }
    keyBuffer.clear().put(key, keyOffset, keyLength).flip();
    Version.putRestoredHeader(valueBuffer.clear(), commitTs);
    valueBuffer.put(value, valueOffset, valueLength).flip();
    builder.addRow(keyBuffer, valueBuffer);
  }

  /** Returns the contents of the file, which must have at least one version. */
  public ByteString finishFile() {
    return builder.finishFile();
  }

  /** As {@link #finishFile}, but returns a path that is valid until {@link #close}. */
  public Path finishInPlace() {
    return builder.finishInPlace();
  }

  @Override
  public void close() {
    builder.close();
  }
}
