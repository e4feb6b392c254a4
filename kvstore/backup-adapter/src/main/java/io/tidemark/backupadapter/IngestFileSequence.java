package io.tidemark.backupadapter;

import io.tidemark.api.restore.RestoreSink;
import io.tidemark.engine.IngestFileWriter;
import io.tidemark.engine.mvcc.Version;
import java.io.FileInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.util.function.Consumer;
import java.util.function.ObjLongConsumer;
import org.jspecify.annotations.Nullable;

/** Writes ascending versions into consecutive SST files of a limited size. Not thread-safe. */
final class IngestFileSequence implements RestoreSink.VersionWriter, AutoCloseable {
  private final long maxRowBytes;
  private final Consumer<IngestFileWriter> consumer;
  private @Nullable IngestFileWriter file;
  private long rowBytes;

  private IngestFileSequence(long maxRowBytes, Consumer<IngestFileWriter> consumer) {
    this.maxRowBytes = maxRowBytes;
    this.consumer = consumer;
  }

  /** {@code consumer} finishes each file, which is closed afterward. */
  static void buildFiles(
      Consumer<RestoreSink.VersionWriter> producer,
      long maxRowBytes,
      Consumer<IngestFileWriter> consumer) {
    try (var files = new IngestFileSequence(maxRowBytes, consumer)) {
      producer.accept(files);
      files.finishFile();
    }
  }

  /** Finishes {@code file}, and passes its contents and its size to {@code consumer}. */
  static void readFile(IngestFileWriter file, ObjLongConsumer<InputStream> consumer) {
    try (var contents = new FileInputStream(file.finishInPlace().toFile())) {
      consumer.accept(contents, contents.getChannel().size());
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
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
  private void finishFile() {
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
