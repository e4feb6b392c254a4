package io.tidemark.backupadapter;

import io.tidemark.api.restore.RestoreSink;
import io.tidemark.engine.IngestFileWriter;
import io.tidemark.engine.mvcc.Version;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Writes ascending versions into consecutive SST files of a limited size. Not thread-safe. */
final class IngestFileSequence implements RestoreSink.VersionWriter, AutoCloseable {
  private final long maxRowBytes;
  private final Consumer<IngestFileWriter> consumer;
  private @Nullable IngestFileWriter file;
  private long rowBytes;

  /** {@code consumer} finishes each file, which is closed afterward. */
  IngestFileSequence(long maxRowBytes, Consumer<IngestFileWriter> consumer) {
    this.maxRowBytes = maxRowBytes;
    this.consumer = consumer;
  }

  @Override
  public void addVersion(
      byte[] data, int keyOffset, int keyLength, int valueLength, long commitTs) {
    int byteCount = keyLength + Version.HEADER_BYTES + valueLength;
    if (rowBytes + byteCount > maxRowBytes) {
      finishFile();
    }
    if (file == null) {
      file = new IngestFileWriter();
    }
    file.addVersion(data, keyOffset, keyLength, data, keyOffset + keyLength, valueLength, commitTs);
    rowBytes += byteCount;
  }

  /** Passes the current file to the consumer, if there is one. */
  void finishFile() {
    if (file != null) {
      consumer.accept(file);
      close();
    }
  }

  @Override
  public void close() {
    if (file != null) {
      file.close();
      file = null;
      rowBytes = 0;
    }
  }
}
